//! The web page, and the routes that exist only for it.

mod batches;
mod comparisons;
mod download_links;
mod forwarding;
mod page;
mod shapefile_moves;
mod shapefile_restores;
mod volume_moves;

pub use batches::{BatchRunner, run_batch};
pub use comparisons::compare_upload;
pub use download_links::{LinkSigner, create_download_link};
pub use forwarding::forward_tree_changes;
pub use page::render_page;
pub use shapefile_moves::move_shapefile;
pub use shapefile_restores::restore_shapefile;
pub use volume_moves::move_between_volumes;

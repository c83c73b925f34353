//! The web page, and the routes that exist only for it.

mod comparisons;
mod download_links;
mod forwarding;
mod page;

pub use self::forwarding::forward_tree_changes;
mod shapefile_restores;

pub use comparisons::compare_upload;
pub use download_links::{LinkSigner, create_download_link};
pub use page::render_page;
pub use shapefile_restores::restore_shapefile;

//! The web page, and the one route that exists only for it.

mod download_links;
mod page;

pub use download_links::{LinkSigner, create_download_link};
pub use page::render_page;

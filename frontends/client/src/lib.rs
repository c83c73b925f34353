//! What the front ends share: the [`wire`] formats and the client of a peer's HTTP API, the rules for base versions,
//! and operations on whole [`trees`].
//!
//! [`HttpDrive`] implements the same traits as the peer itself:
//!
//! ```no_run
//! use meshdrive_client::{HttpDrive, retry_write};
//! use meshdrive_core::interface::{Drive, WriteMode, WriteOptions};
//!
//! # async fn run() -> meshdrive_core::interface::DriveResult<()> {
//! let drive = HttpDrive::from_data_directory("/var/lib/meshdrive".as_ref())?;
//! let (path, line) = ("log.csv".parse()?, bytes::Bytes::from("station,12\n"));
//! let append = |options| drive.write_file(&path, WriteMode::Append, line.clone().into(), options);
//! let saved = retry_write(WriteOptions::default(), append).await?;
//! println!("saved version {}", saved.version);
//! # Ok(())
//! # }
//! ```

mod administration;
mod bases;
mod call;
pub mod compression;
mod drive;
mod endpoint;
mod history;
mod lease;
mod local_database;
pub mod lock_files;
mod min_version;
mod moved_files;
mod outages;
mod pager;
mod reader;
mod request_body;
mod retry;
pub mod shapefile;
pub mod sqlite_files;
pub mod trees;
mod version_order;
pub mod wire;

pub use bases::*;
pub use endpoint::HttpDrive;
pub use lease::Lease;
pub use local_database::{open_local_database, run_transaction};
pub use min_version::read_at_least;
pub use moved_files::find_moved_path;
pub use outages::{is_outage, retry_during_outage, stream_across_outages};
pub use pager::{DirectoryPager, list_all_entries};
pub use retry::{OVERLOAD_RETRY_DELAY, generate_idempotency_key, retry_write};
pub use version_order::{VersionOrder, compare_versions};

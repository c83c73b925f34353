//! A client of a peer's HTTP API. [`HttpDrive`] implements the same traits as the peer itself.
//!
//! ```no_run
//! use meshdrive_client::{HttpDrive, retry_write};
//! use meshdrive_drive::{Drive, WriteMode, WriteOptions};
//!
//! # async fn run() -> meshdrive_drive::DriveResult<()> {
//! let drive = HttpDrive::from_data_directory("/var/lib/meshdrive".as_ref())?;
//! let (path, line) = ("log.csv".parse()?, bytes::Bytes::from("station,12\n"));
//! let append = |options| drive.write_file(&path, WriteMode::Append, line.clone().into(), options);
//! let saved = retry_write(WriteOptions::default(), append).await?;
//! println!("saved version {}", saved.version);
//! # Ok(())
//! # }
//! ```

mod administration;
mod call;
mod drive;
mod endpoint;
mod lease;
mod reader;
mod request_body;
mod retry;

pub use endpoint::HttpDrive;
pub use lease::Lease;
pub use retry::{generate_idempotency_key, retry_write};

//! A peer's storage: metadata in SQLite, and encrypted objects in pack files. See docs/design/storage.md.
//!
//! Both stores hold only the bytes that they are given, and no key. Their futures run on any executor.

mod blocking;
mod byte_cache;
mod chunks;
mod database;
mod directory;
mod error;

pub use chunks::{PackDescriptor, PackDirectory, PackId, PackStore, PackStoreOptions};
pub use database::{SqliteDatabase, set_corruption_handler};
pub use error::OpenError;

//! A peer's storage: metadata in SQLite, and encrypted objects in pack files. See docs/storage.md.
//!
//! Both stores hold only the bytes that they are given, and no key. Their futures run on any executor.

mod byte_cache;
mod chunks;
mod database;
mod directory;
mod error;

pub use chunks::{ChunkStore, ChunkStoreOptions, Protection, Retention, Usage};
pub use database::SqliteDatabase;
pub use error::OpenError;

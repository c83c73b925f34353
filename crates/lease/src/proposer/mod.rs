//! The proposer: commits, linearizable reads, renewals and slot completion.

mod accept;
mod assembly;
mod commit;
mod draft;
mod history;
mod intents;
mod locks;
mod prepare;
mod read;
mod renew;
mod replication;
mod retry;
mod view;

pub use locks::{LogLocks, QueueWait};
pub use retry::Retry;

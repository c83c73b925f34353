//! Placement and scheduling decisions. Nothing here performs I/O or reads a clock.

pub mod broadcast;
pub mod placement;
pub mod sources;
#[cfg(test)]
mod tests;
pub mod token_bucket;
pub mod topology;
pub mod tracker;
pub mod window;

/// The most object bytes in one message: 1 MiB of content, with its authentication tags and index pages.
pub const MAX_MESSAGE_BYTES: usize = (1 << 20) + (1 << 17);

/// Returns whether a transfer of `length` bytes is long enough to be striped and pipelined.
pub fn is_long_transfer(length: u64, chunk_size: u32) -> bool {
    length > (8 * u64::from(chunk_size)).max(MAX_MESSAGE_BYTES as u64)
}

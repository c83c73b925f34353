//! Placement and scheduling decisions. Nothing here performs I/O or reads a clock.

pub mod broadcast;
pub mod forest;
pub mod former_homes;
pub mod keepers;
pub mod outage;
pub mod placement;
pub mod sources;
#[cfg(test)]
mod tests;
pub mod tracker;
pub mod weights;
pub mod window;

/// The most bytes of a *short* save. It overtakes longer ones, and needs no memory reservation.
pub const MAX_SHORT_BYTES: usize = 128 << 10;
/// The most object bytes in one message: 1 MiB of content, with its authentication tags and index pages.
pub const MAX_MESSAGE_BYTES: usize = (1 << 20) + (1 << 17);

/// The most object bytes of a save that travel with its requests for receipts: 4 MiB of content, with its overhead.
pub const MAX_INLINE_BYTES: usize = (4 << 20) + (1 << 17);
/// A transfer of more chunks than this is striped and pipelined.
const MAX_SHORT_CHUNK_COUNT: u64 = 8;

/// Returns whether a save of `length` new bytes travels with its requests for receipts.
pub fn is_inline_length(length: u64, chunk_size: u32) -> bool {
    length <= MAX_INLINE_BYTES as u64 && !is_long_transfer(length, chunk_size)
}

/// Returns whether a transfer of `length` bytes is long enough to be striped and pipelined.
pub fn is_long_transfer(length: u64, chunk_size: u32) -> bool {
    length > (MAX_SHORT_CHUNK_COUNT * u64::from(chunk_size)).max(MAX_MESSAGE_BYTES as u64)
}

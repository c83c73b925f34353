//! The parts of a shapefile: their headers, their history, their move and their restore.

mod history;
mod moves;
mod restores;

pub use meshdrive_core::shapefile::*;

pub use self::history::{Certainty, ShapefileHistory, ShapefileState};
pub use self::moves::ShapefileMove;
pub use self::restores::{PartRestore, ShapefileRestore};

/// The length of the header of a `.shp` or `.shx`.
pub const HEADER_BYTES: u64 = 100;
const FILE_CODE: [u8; 4] = 9994_u32.to_be_bytes();
const INDEX_RECORD_BYTES: u64 = 8;

/// The header and the size of the `.shp`, the `.shx` and the `.dbf`.
pub type PartHeaders = [(Vec<u8>, u64); RECORD_PART_COUNT];

/// What the parts say about their features.
#[derive(PartialEq, Eq)]
pub struct Mismatch<'a> {
    /// The shape type and the bounding box in the `.shp` and in the `.shx`.
    extents: [&'a [u8]; 2],
    /// By the `.shx` and by the `.dbf`.
    record_counts: [u64; 2],
}

/// Returns a value if the parts are well formed, but describe different sets of features.
pub fn find_mismatch([(shapes, _), (index, index_size), (table, table_size)]: &PartHeaders) -> Option<Mismatch<'_>> {
    let read_number = |start: usize, length: usize| {
        table.iter().skip(start).take(length).rev().fold(0, |number, byte| number << 8 | u64::from(*byte))
    };
    let (record_count, header_length, record_length) = (read_number(4, 4), read_number(8, 2), read_number(10, 2));
    // A table may end with an end-of-file byte.
    let is_table = table_size.checked_sub(header_length + record_count * record_length).is_some_and(|rest| rest <= 1);
    let is_geometry = |header: &Vec<u8>| header.len() as u64 == HEADER_BYTES && header.starts_with(&FILE_CODE);
    if !is_table || !is_geometry(shapes) || !is_geometry(index) {
        return None;
    }
    let extents = [&shapes[32..], &index[32..]];
    let record_counts = [(index_size - HEADER_BYTES) / INDEX_RECORD_BYTES, record_count];
    (extents[0] != extents[1] || record_counts[0] != record_counts[1]).then_some(Mismatch { extents, record_counts })
}

//! Reads compressed files, whose bytes say nothing about the differences between their contents.

use std::io::{self, BufRead, BufReader, Read, Seek};

use flate2::bufread::MultiGzDecoder;
use zip::ZipArchive;

/// The first bytes of a gzip file.
pub const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b, 0x08];
const ZIP_MAGIC: &[u8] = b"PK\x03\x04";

/// Passes the content of a gzip file, each member of a ZIP archive, or else `file` itself to `read_content`.
pub fn read_decompressed(
    file: impl Read + Seek,
    read_content: &mut dyn FnMut(&mut dyn BufRead) -> io::Result<()>,
) -> io::Result<()> {
    let mut file = BufReader::new(file);
    if file.fill_buf()?.starts_with(GZIP_MAGIC) {
        read_content(&mut BufReader::new(MultiGzDecoder::new(file)))
    } else if file.fill_buf()?.starts_with(ZIP_MAGIC) {
        let mut archive = ZipArchive::new(file)?;
        (0..archive.len()).try_for_each(|index| read_content(&mut BufReader::new(archive.by_index(index)?)))
    } else {
        read_content(&mut file)
    }
}

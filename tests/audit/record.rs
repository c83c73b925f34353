//! What the programs record, and the format of the files that they edit.
//!
//! Each edit adds one line that begins with its ID, so version `n` of a file lists the `n` edits that led to it.

use meshdrive_testbed::record::Timestamp;
use serde::{Deserialize, Serialize};

/// A file spans several chunks of 4 KiB, and several kernel pages, after a few edits.
pub const LINE_BYTES: usize = 700;
const ID_BYTES: usize = 16;

/// One read or edit of a file, from its first system call to its last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub start: Timestamp,
    pub end: Timestamp,
    pub peer: String,
    pub path: String,
    pub action: Action,
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// A missing file reads as empty.
    Read(Digest),
    /// `expected` is the content that the program meant to save. An append does not know it.
    Edit { id: String, method: SaveMethod, expected: Option<Digest> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveMethod {
    /// `O_CREAT | O_EXCL`, after a read found no file.
    Create,
    /// `O_TRUNC`, after an earlier read.
    Truncate,
    /// A temporary file and `rename`, after an earlier read.
    Rename,
    /// `O_APPEND`, without a read.
    Append,
    /// `O_RDWR`: a read, then writes to the first line and at the end.
    Patch,
}

/// The first system call of an operation that failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub call: SystemCall,
    pub errno: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SystemCall {
    Mkdir,
    Open,
    Read,
    Write,
    Fsync,
    Close,
    Rename,
}

/// Identifies the content of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub line_count: usize,
    hash: String,
}

impl Digest {
    pub fn new(content: &[u8]) -> Self {
        Self { line_count: content.len() / LINE_BYTES, hash: blake3::hash(content).to_hex()[..ID_BYTES].to_owned() }
    }
}

pub fn format_edit_id(number: u64) -> String {
    format!("{number:0ID_BYTES$x}")
}

pub fn list_edit_ids(content: &[u8]) -> Vec<&[u8]> {
    content.chunks(LINE_BYTES).map(|line| &line[..ID_BYTES.min(line.len())]).collect()
}

/// Adds the line of the edit `id` to `base`, and refills the first `rewritten_count` lines with `id`, so that a mixture
/// of two versions equals neither.
pub fn build_content(base: &[u8], id: &str, rewritten_count: usize) -> Vec<u8> {
    let new_line: Vec<u8> = id.bytes().cycle().take(LINE_BYTES - 1).chain(*b"\n").collect();
    let mut content = [base, &new_line].concat();
    for line in content.chunks_exact_mut(LINE_BYTES).take(rewritten_count) {
        line[ID_BYTES..].copy_from_slice(&new_line[ID_BYTES..]);
    }
    content
}

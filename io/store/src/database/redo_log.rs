//! The batches that were synced before SQLite had them.
//!
//! A commit in SQLite writes a whole page for each row's index entry. Appending the batch here writes only its
//! bytes, and lets one commit cover many syncs.
//!
//! Two files take turns. Each holds frames with consecutive batch numbers from its start, and after them whatever an
//! earlier turn left. A frame is a CRC-32 of its other fields, the batch number, the batch's length and the batch.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use meshdrive_platform::FileExt;

use super::append_suffix;

pub(super) const FILE_SUFFIXES: [&str; 2] = ["-redo0", "-redo1"];
/// The least length of a turn. Syncing bytes that overwrite others is cheaper than syncing a file that has grown.
const MIN_TURN_BYTES: u64 = 256 << 10;
const CHECKSUM_BYTES: usize = size_of::<u32>();

struct LogFile {
    file: File,
    /// The end of the current turn's frames.
    length: u64,
    /// The number of the last of those frames, or 0.
    last_number: u64,
}

pub(super) struct RedoLog {
    /// The older file, and the one that takes new frames.
    files: [LogFile; 2],
}

struct Frame {
    number: u64,
    batch: Bytes,
    end_offset: usize,
}

/// Returns the frame at `offset` of `content`, unless it is incomplete or damaged.
fn parse_frame(content: &Bytes, offset: usize) -> Option<Frame> {
    let mut rest = &content[offset..];
    let (checksum, number, length) = (rest.try_get_u32().ok()?, rest.try_get_u64().ok()?, rest.try_get_u32().ok()?);
    let (batch, rest) = rest.split_at_checked(length as usize)?;
    let end_offset = content.len() - rest.len();
    let is_intact = crc32fast::hash(&content[offset + CHECKSUM_BYTES..end_offset]) == checksum;
    is_intact.then(|| Frame { number, batch: content.slice_ref(batch), end_offset })
}

/// Returns the frames of the last turn of a file.
fn parse_frames(content: &Bytes) -> Vec<Frame> {
    let parse_next =
        |frame: &Frame| parse_frame(content, frame.end_offset).filter(|next| next.number == frame.number + 1);
    std::iter::successors(parse_frame(content, 0), parse_next).collect()
}

/// Returns the intact batches above number `committed_count` of the database at `path`, in order, with any gaps.
pub(super) fn read_intact_batches(path: &Path, committed_count: u64) -> Vec<Bytes> {
    let contents =
        FILE_SUFFIXES.map(|suffix| Bytes::from(std::fs::read(append_suffix(path, suffix)).unwrap_or_default()));
    let mut frames: Vec<_> =
        contents.iter().flat_map(parse_frames).filter(|frame| frame.number > committed_count).collect();
    frames.sort_by_cached_key(|frame| frame.number);
    frames.into_iter().map(|frame| frame.batch).collect()
}

impl RedoLog {
    /// Opens the log of the database at `path`, and returns it with the batches that follow `committed_count`.
    pub fn open(path: &Path, committed_count: u64) -> io::Result<(Self, Vec<Bytes>)> {
        let [first, second] = FILE_SUFFIXES.map(|suffix| {
            let path = append_suffix(path, suffix);
            let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let mut content = Vec::new();
            file.read_to_end(&mut content)?;
            let content = Bytes::from(content);
            io::Result::Ok((parse_frames(&content), content, file))
        });
        let mut files = [first?, second?];
        files.sort_by_cached_key(|(frames, ..)| frames.first().map(|frame| frame.number));
        let mut batches = Vec::new();
        let [first, second] = files.map(|(frames, content, file)| {
            let (mut length, mut last_number) = (0, 0);
            for Frame { number, batch, end_offset } in frames {
                if number == committed_count + batches.len() as u64 + 1 {
                    batches.push(batch);
                    (length, last_number) = (end_offset, number);
                }
            }
            // Frames after a gap were never confirmed, and their numbers will be used again. The others are written
            // again, because after a failed sync they may be in the page cache only.
            if !content.is_empty() {
                file.set_len(length as u64)?;
                file.write_all_at(&content[..length], 0)?;
                file.sync_data()?;
            }
            io::Result::Ok(LogFile { file, length: length as u64, last_number })
        });
        let mut files = [first?, second?];
        files.sort_by_cached_key(|file| file.last_number);
        Ok((Self { files }, batches))
    }

    /// Writes `batches`, which are numbered from `first_number`, without a sync.
    ///
    /// SQLite has synced the first `durable_count` batches. Any others before `first_number` must be in this log.
    pub fn append_batches(&mut self, first_number: u64, batches: &[Bytes], durable_count: u64) -> io::Result<()> {
        let mut frames = Vec::new();
        for (number, batch) in (first_number..).zip(batches) {
            let start = frames.len();
            frames.put_u32(0);
            frames.put_u64(number);
            frames.put_u32(batch.len().try_into().map_err(io::Error::other)?);
            frames.put_slice(batch);
            let (checksum, fields) = frames[start..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&crc32fast::hash(fields).to_be_bytes());
        }
        let [older, current] = &mut self.files;
        let is_contiguous = current.last_number + 1 == first_number;
        if (!is_contiguous || current.length >= MIN_TURN_BYTES) && older.last_number <= durable_count {
            std::mem::swap(older, current);
            (current.length, current.last_number) = (0, first_number - 1);
        }
        current.file.write_all_at(&frames, current.length)?;
        current.length += frames.len() as u64;
        current.last_number += batches.len() as u64;
        Ok(())
    }

    /// Makes the last append durable.
    pub fn sync(&self) -> io::Result<()> {
        self.files[1].file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Keeps a random subset of the sectors that differ from `synced_content`, as a power loss may.
    fn tear_file(path: &Path, mut synced_content: Vec<u8>, random: &mut SmallRng) {
        let content = std::fs::read(path).unwrap();
        synced_content.resize(content.len(), 0);
        for (old_sector, new_sector) in synced_content.chunks_mut(4096).zip(content.chunks(4096)) {
            if random.random_bool(0.9) {
                old_sector.copy_from_slice(new_sector);
            }
        }
        std::fs::write(path, synced_content).unwrap();
    }

    #[test]
    fn power_loss_leaves_a_prefix_with_every_synced_batch() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("database");
        let paths = FILE_SUFFIXES.map(|suffix| append_suffix(&path, suffix));
        let mut random = SmallRng::seed_from_u64(1);
        let (mut history, mut durable_count, mut synced_count) = (Vec::<Bytes>::new(), 0, 0);
        for _ in 0..200 {
            let (mut log, recovered) = RedoLog::open(&path, durable_count as u64).unwrap();
            history.truncate(durable_count + recovered.len());
            assert!(history.len() >= synced_count && history[durable_count..] == recovered);
            let mut synced_contents = [Vec::new(), Vec::new()];
            for _ in 0..random.random_range(1..20) {
                // Equal lengths align new frames with those of earlier turns.
                let create_batch = |random: &mut SmallRng| Bytes::from(vec![random.random(); 20_000]);
                match random.random_range(0..12) {
                    0 => {
                        history.push(create_batch(&mut random));
                        durable_count = history.len();
                    }
                    1..4 => durable_count = random.random_range(durable_count..=history.len()),
                    _ => {}
                }
                synced_count = history.len();
                synced_contents = paths.each_ref().map(|path| std::fs::read(path).unwrap());
                history.extend((0..random.random_range(1..5)).map(|_| create_batch(&mut random)));
                log.append_batches(synced_count as u64 + 1, &history[synced_count..], durable_count as u64).unwrap();
            }
            paths.iter().zip(synced_contents).for_each(|(path, content)| tear_file(path, content, &mut random));
        }
    }

    #[test]
    fn fuzz_redo_log() {
        bolero::check!().for_each(|bytes: &[u8]| {
            // The input is also read with a right checksum, which the fuzzer would not find.
            for content in [bytes.to_vec(), [&crc32fast::hash(bytes).to_be_bytes(), bytes].concat()] {
                let content = Bytes::from(content);
                assert!(parse_frames(&content).iter().all(|frame| frame.end_offset <= content.len()));
            }
        });
    }
}

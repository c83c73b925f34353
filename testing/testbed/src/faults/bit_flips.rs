//! Flips bits in the files of a peer's data directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use walkdir::WalkDir;

use crate::fleet::Peer;

/// A fault flips 2 to the power of a number below this many bits. One flip seldom hits bytes that are read again.
const FLIP_COUNT_EXPONENT_LIMIT: u32 = 8;
/// The operator writes this file, and any value in it is a valid setting.
const SETTINGS_FILE: &str = "config.toml";

/// A peer never reads a corrupt database that it has set aside, nor the file that reserves disk space.
const UNREAD_ENTRIES: [&str; 2] = ["damaged", "chunks-ballast"];

/// Files whose paths within the data directory differ only in their digits, each with its length.
type FileKind = (String, Vec<(PathBuf, u64)>);

fn list_file_kinds(data_directory: &Path) -> Vec<FileKind> {
    let mut kinds: BTreeMap<String, Vec<_>> = BTreeMap::new();
    // A running peer deletes files during the walk.
    let entries = WalkDir::new(data_directory).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|entry| UNREAD_ENTRIES.iter().all(|name| entry.file_name() != *name)).flatten() {
        let length = entry.metadata().map_or(0, |metadata| metadata.len());
        if entry.file_type().is_file() && length > 0 && entry.file_name() != SETTINGS_FILE {
            let path = entry.path().strip_prefix(data_directory).expect("the walk stays below its root");
            let kind = path.to_string_lossy().replace(char::is_numeric, "");
            kinds.entry(kind).or_default().push((entry.into_path(), length));
        }
    }
    kinds.into_iter().collect()
}

/// Flips one bit of one of `files`. Does nothing if that file has been deleted or truncated meanwhile.
fn flip_bit(files: &[(PathBuf, u64)], rng: &mut SmallRng) -> Result<()> {
    let (path, length) = files.choose_weighted(rng, |(_, length)| *length)?;
    let (offset, mut byte) = (rng.random_range(0..*length), [0]);
    if let Ok(file) = File::options().read(true).write(true).open(path)
        && file.read_at(&mut byte, offset)? == 1
    {
        file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
    }
    Ok(())
}

/// Damages one kind of file of `peer`, while it runs or across a restart.
///
/// Damage under `state/` stays, and the peer must recover alone. Other files cannot be recomputed, so they are restored
/// after `duration`, as an operator would restore them.
pub(super) async fn flip_bits(peer: &Peer, duration: Duration, rng: &mut SmallRng) -> Result<()> {
    let kinds = list_file_kinds(&peer.data_directory);
    // The database and the packs hold nearly all stored bytes. Logs and the files outside `state/` hold the rest.
    let get_weight = |(kind, _): &FileKind| if kind.ends_with(".sqlite") || kind.contains(".pack") { 4 } else { 1 };
    let (kind, files) = kinds.choose_weighted(rng, get_weight).context("the data directory has no files")?;
    let is_state = files[0].0.starts_with(peer.get_state_directory());
    // SQLite's `-shm` file is the memory of a running process.
    let is_stopped = !is_state || kind.ends_with("-shm") || rng.random();
    let flip_count = 1 << rng.random_range(0..FLIP_COUNT_EXPONENT_LIMIT);
    eprintln!("flipping {flip_count} bits in {kind} of {}; stopped: {is_stopped}", peer.spec.name);

    peer.enable_restarts();
    if is_stopped {
        peer.kill()?;
    }
    let backup = (!is_state).then(|| fs::read(&files[0].0)).transpose()?;
    if let Some(content) = &backup {
        // Provisioning links one file into the directories of all peers.
        let copy = tempfile::NamedTempFile::new_in(&peer.data_directory)?;
        fs::write(&copy, content)?;
        copy.persist(&files[0].0)?;
    }
    (0..flip_count).try_for_each(|_| flip_bit(files, rng))?;
    if is_stopped {
        peer.start()?;
    }
    sleep(duration).await;
    // A running peer does not read its logs, and has their content in memory.
    if backup.is_some() || (!is_stopped && kind.contains(".sqlite-")) {
        peer.kill()?;
        backup.map(|content| fs::write(&files[0].0, content)).transpose()?;
        peer.start()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_flip_changes_one_bit_among_the_files_of_one_kind() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["1.pack", "2.pack", "roster", SETTINGS_FILE] {
            fs::write(directory.path().join(name), [0; 100]).unwrap();
        }
        let kinds = list_file_kinds(directory.path());
        assert_eq!(Vec::from_iter(kinds.iter().map(|(kind, _)| kind)), [".pack", "roster"]);
        flip_bit(&kinds[0].1, &mut SmallRng::seed_from_u64(1)).unwrap();
        let bytes = kinds[0].1.iter().flat_map(|(path, _)| fs::read(path).unwrap());
        assert_eq!(bytes.map(u8::count_ones).sum::<u32>(), 1);
    }
}

//! Scenarios that move a directory tree or a large file between sites.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;

use crate::check::VISIBILITY_BOUND;
use crate::client::Client;
use crate::fleet::{Fleet, Peer, run_command};
use crate::large_file::LargeFile;

const MAX_PEAK_RSS: ByteSize = ByteSize::mb(256);

pub(super) fn check_peak_memory(fleet: &Fleet) -> Result<()> {
    let usages = fleet.peers.iter().map(|peer| Ok((ByteSize(peer.measure_usage()?.peak_rss_bytes), &peer.spec.name)));
    let (peak, name) = usages.collect::<Result<Vec<_>>>()?.into_iter().max().context("the fleet has no peers")?;
    println!("highest peak RSS: {} on {name}", peak.display().si());
    ensure!(peak <= MAX_PEAK_RSS, "{name} exceeded {} of memory", MAX_PEAK_RSS.display().si());
    Ok(())
}

/// Returns the hash of each regular file under `root`, by relative path.
fn hash_tree(root: &Path) -> Result<BTreeMap<PathBuf, blake3::Hash>> {
    let mut hashes = BTreeMap::new();
    for entry in walkdir::WalkDir::new(root) {
        let entry = entry?;
        if entry.file_type().is_file() {
            let hash = blake3::Hasher::new().update_reader(std::fs::File::open(entry.path())?)?.finalize();
            hashes.insert(entry.path().strip_prefix(root)?.to_owned(), hash);
        }
    }
    Ok(hashes)
}

pub(super) fn copy_tree(fleet: &Fleet, writer: &Peer, reader: &Peer, source: &Path) -> Result<()> {
    let expected = hash_tree(source)?;
    ensure!(!expected.is_empty(), "{} has no files", source.display());
    let destination = fleet.directory.join("tree");
    let run_transfer = |peer: &Peer, subcommand: &str, from: &Path, to: &Path| {
        let start = Instant::now();
        let mut command = Command::new(&fleet.binary);
        run_command(command.args([subcommand, "--recursive", "--data-dir"]).args([&peer.data_directory, from, to]))?;
        println!("{subcommand} of {} files on {}: {:.1?}", expected.len(), peer.spec.name, start.elapsed());
        anyhow::Ok(())
    };
    let fetch_tree =
        || run_transfer(reader, "get", Path::new("tree"), &destination).and_then(|()| hash_tree(&destination));
    run_transfer(writer, "put", source, Path::new("tree"))?;
    let visibility_deadline = Instant::now() + VISIBILITY_BOUND;
    let mut actual = fetch_tree()?;
    // A `local` listing may lack the last saves until `visibility_deadline`, but no fetched file may differ.
    if actual.len() < expected.len() && actual.iter().all(|(path, hash)| expected.get(path) == Some(hash)) {
        println!("{} files were not visible yet", expected.len() - actual.len());
        std::thread::sleep(visibility_deadline.saturating_duration_since(Instant::now()));
        actual = fetch_tree()?;
    }
    let difference = expected.keys().chain(actual.keys()).find(|path| expected.get(*path) != actual.get(*path));
    ensure!(
        difference.is_none(),
        "the copy of {} differs at {difference:?}, with {} of {} files",
        source.display(),
        actual.len(),
        expected.len()
    );
    Ok(())
}

pub(super) async fn copy_large_file(writer: &Client, reader: &Client, size: ByteSize) -> Result<()> {
    let (file, start) = (LargeFile::generate(size.0), Instant::now());
    let saved = writer.create("large.bin", file.to_body()).with_header("content-length", size.0).await?;
    println!("saved {} in {:.1?}", size.display().si(), start.elapsed());

    let start = Instant::now();
    file.verify_response(reader.read("large.bin").with_min_version(saved.version).open_stream().await?).await?;
    println!("read and compared in {:.1?}", start.elapsed());
    Ok(())
}

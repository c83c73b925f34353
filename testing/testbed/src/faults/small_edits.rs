//! Small edits of long-lived files, so that versions share chunks and are stored as chains of patches.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::large_files::{self, is_large_file};
use super::workload::Workload;
use crate::content::{CELL_BYTES, Content, WriteId};
use crate::deployment::Endpoint;
use crate::record::{Base, Change, ReadMode, ReadPart, Reply, Write, WritePart, split_path};
use crate::wan::LinkClass;

/// The files change after this many generations, which bounds the extents of a version.
const GENERATIONS_PER_FILE: u64 = 8;
const SMALL_FILE_COUNT: usize = 12;
const SMALL_SIZES: Range<u64> = 8 << 10..256 << 10;
const LARGE_FILE_COUNT: usize = 2;
/// Above the size up to which acceptors store a whole tree.
const LARGE_SIZES: Range<u64> = (4 << 20) + (256 << 10)..5 << 20;
const LARGE_FILE_PROBABILITY: f64 = 0.125;
const MAX_EDIT_SIZE: u64 = 1500;

/// Reads a file, changes a few cells, and saves it whole, by temporary file and rename, by a patch or by an append.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let (directory, file_count, sizes) = match rng.random_bool(LARGE_FILE_PROBABILITY) {
        true => (large_files::DIRECTORY, LARGE_FILE_COUNT, LARGE_SIZES),
        false => ("/edits/", SMALL_FILE_COUNT, SMALL_SIZES),
    };
    let (recorder, generation) = (&workload.recorder, workload.get_generation() / GENERATIONS_PER_FILE);
    let path = format!("{}{directory}edited-{generation}-{}", recorder.run_name, rng.random_range(0..file_count));
    let is_fast_enough = |writer: &&Endpoint| !is_large_file(&path) || writer.link != LinkClass::Geo;
    let Some(writer) = workload.list_active_endpoints().into_iter().filter(is_fast_enough).choose(rng) else { return };
    let reply = workload.read_file(writer, &path, ReadMode::Local, ReadPart::Whole).await;
    let id = recorder.allocate_write_id();
    let write = match reply {
        Reply::File { version, etag, content, .. } => {
            let (size, offset) = (rng.random_range(0..MAX_EDIT_SIZE), rng.random_range(0..content.count_cells()));
            let (base, new_cells) = (Some(Base { version, etag }), sample_content(rng, id, size));
            let removed_count = rng.random_range(0..MAX_EDIT_SIZE / CELL_BYTES) as u32;
            let edited = content.replace_cells(offset..offset + removed_count, &new_cells);
            match rng.random_range(0..6) {
                0 => Some(build_write(id, path, base, Change::Patch(offset, new_cells))),
                1 => Some(build_write(id, path, None, Change::Append(new_cells))),
                2 => prepare_rename(workload, rng, writer, build_write(id, path, base, Change::Move(edited))).await,
                _ => Some(build_write(id, path, base, Change::Put(edited))),
            }
        }
        _ if reply.is_answer() => {
            let size = rng.random_range(sizes);
            Some(build_write(id, path, None, Change::Put(sample_content(rng, id, size))))
        }
        _ => None,
    };
    if let Some(write) = write {
        workload.run_write(rng, writer, write).await;
    }
}

fn sample_content(rng: &mut SmallRng, id: WriteId, size: u64) -> Content {
    if rng.random() { Content::new(id, size) } else { Content::new_compressible(id, size) }
}

fn build_write(id: WriteId, path: String, base: Option<Base>, change: Change) -> Write {
    Write { id, parts: vec![WritePart { path, base, change }], lease_epoch: None }
}

/// Saves the content of `rename`, which has only its target part, as a temporary file, and adds that as its source.
async fn prepare_rename(
    workload: &Workload,
    rng: &mut SmallRng,
    writer: &Endpoint,
    mut rename: Write,
) -> Option<Write> {
    let WritePart { path: target, change: Change::Move(content), .. } = &rename.parts[0] else { return None };
    let (recorder, (directory, name)) = (&workload.recorder, split_path(target));
    let path = format!("{directory}/.{name}.{}", rename.id);
    let create = build_write(recorder.allocate_write_id(), path.clone(), None, Change::Put(content.clone()));
    workload.settle_write(recorder, rng, writer, create).await;
    let base = Some(recorder.get_known_file(&path).to_base()?);
    rename.parts.insert(0, WritePart { path, base, change: Change::Delete });
    Some(rename)
}

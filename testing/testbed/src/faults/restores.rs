//! Restores, which make a new version depend on chunks that a collector may be releasing.

use rand::RngExt;
use rand::rngs::SmallRng;

use super::workload::Workload;
use crate::load::WriteKind;
use crate::record::{Change, ReadMode, ReadPart, Reply};

const FILE_COUNT: usize = 16;
/// With chunks of 4 KiB, about half of the versions are striped.
const MAX_SIZE: u64 = 64 << 10;
/// A file gets a version about every 6 s, so the restored ones were superseded up to about a minute ago.
const MAX_VERSION_DISTANCE: u64 = 10;

/// Overwrites or patches a file, or reads one of its recent versions and restores it through another peer.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let recorder = &workload.recorder;
    let path = format!("{}/restored/file-{}", recorder.run_name, rng.random_range(0..FILE_COUNT));
    let version = recorder.get_known_file(&path).version.saturating_sub(rng.random_range(1..=MAX_VERSION_DISTANCE));
    let write = if version > 0 && rng.random() {
        let read =
            workload.read_file(workload.sample_endpoint(rng), &path, ReadMode::Version(version), ReadPart::Whole);
        let Reply::File { content, .. } = read.await else { return };
        let mut write = recorder.build_write(path, WriteKind::Overwrite, 0);
        write.parts[0].change = Change::Restore(version, content);
        write
    } else {
        let kind = if rng.random() { WriteKind::Overwrite } else { WriteKind::Patch(rng.random()) };
        recorder.build_write(path, kind, rng.random_range(0..MAX_SIZE))
    };
    let writer = workload.sample_endpoint(rng);
    workload.run_write(rng, writer, write).await;
}

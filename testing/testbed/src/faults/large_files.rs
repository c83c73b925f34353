//! Writes that are streamed, striped over several servers and indexed by several levels of pages.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::workload::Workload;
use crate::load::{WriteKind, sample_weighted};
use crate::wan::LinkClass;

pub(super) const DIRECTORY: &str = "/large/";
const FILES_PER_GENERATION: usize = 3;
const SIZES: Range<u64> = (2 << 20) + 4096..8 << 20;

pub(super) fn is_large_file(path: &str) -> bool {
    path.contains(DIRECTORY)
}

/// Writes to a large file and reads it on two peers.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let (run_name, generation) = (&workload.recorder.run_name, workload.get_generation());
    let path = format!("{run_name}{DIRECTORY}file-{generation}-{}", rng.random_range(0..FILES_PER_GENERATION));
    let mix = [(WriteKind::Overwrite, 5.0), (WriteKind::Patch(rng.random()), 3.0), (WriteKind::Append, 2.0)];
    let write = workload.recorder.build_write(path, sample_weighted(rng, &mix), rng.random_range(SIZES));
    // A geostationary uplink cannot carry such a file within the client's timeout.
    let writers = workload.list_active_endpoints().into_iter().filter(|writer| writer.link != LinkClass::Geo);
    let Some(writer) = writers.choose(rng) else { return };
    workload.run_write(rng, writer, write).await;
}

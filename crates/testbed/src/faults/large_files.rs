//! Writes that are streamed, striped over several servers and indexed by several levels of pages.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;

use super::workload::Workload;
use crate::load::{WriteKind, sample_weighted};

const FILES_PER_GENERATION: usize = 3;
const SIZES: Range<u64> = (2 << 20) + 4096..8 << 20;

/// Writes to a large file and reads it on two peers.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let (run_name, generation) = (&workload.recorder.run_name, workload.get_generation());
    let path = format!("{run_name}/large/file-{generation}-{}", rng.random_range(0..FILES_PER_GENERATION));
    let mix = [(WriteKind::Overwrite, 5.0), (WriteKind::Patch(rng.random()), 3.0), (WriteKind::Append, 2.0)];
    let write = workload.recorder.build_write(path, sample_weighted(rng, &mix), rng.random_range(SIZES));
    let writer = workload.sample_endpoint(rng);
    workload.run_write(rng, writer, write).await;
}

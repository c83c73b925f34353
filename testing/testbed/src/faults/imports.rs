//! Bursts of concurrent writes through one peer, as from `put -r`. The peer commits them in batches.
//!
//! A burst also has writes that must be refused, since each record of a batch keeps its own outcome.

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::workload::Workload;
use crate::load::{WriteKind, sample_size, sample_weighted};

/// A peer batches from 16 commits in progress on.
const BURST_LENGTH: usize = 48;
/// Files are drawn with replacement, so a fifth of the writes race another one of their burst.
const FILE_COUNT: usize = 96;
const DIRECTORY_COUNT: usize = 6;
const MEDIAN_SIZE: f64 = 1e3;
const MEAN_SIZE: f64 = 3e3;
const MAX_SIZE: u64 = 100_000;

/// Sends one burst, and reads what it saved.
pub(super) async fn run_operation(workload: &Workload, rng: &mut SmallRng) {
    let (writer, top_name) = (workload.sample_endpoint(rng), workload.sample_top_name(rng));
    let directory = format!("{top_name}/import-{}", workload.get_generation());
    let writes = (0..BURST_LENGTH).map(|_| {
        let index = rng.random_range(0..FILE_COUNT);
        let path = format!("{directory}/directory-{}/file-{index}", index % DIRECTORY_COUNT);
        let mix =
            [(WriteKind::Overwrite, 7.0), (WriteKind::Append, 1.0), (WriteKind::Delete, 1.0), (WriteKind::Create, 1.0)];
        let size = sample_size(rng, MEDIAN_SIZE, MEAN_SIZE).min(MAX_SIZE);
        let write = workload.recorder.build_write(path, sample_weighted(rng, &mix), size);
        let mut rng = SmallRng::from_rng(rng);
        async move { workload.run_write(&mut rng, writer, write).await }
    });
    join_all(writes).await;
}

//! A laptop whose uplink is always saturated, so that its saves stay in flight across whole membership changes.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::sync::Semaphore;

use super::workload::Workload;
use crate::deployment::SLOW_LAPTOP_NAME;
use crate::load::WriteKind;
use crate::record::Request;

/// With their replicas, this many uploads take about 15 s together.
pub(super) const CONCURRENCY: usize = 16;
const SIZES: Range<u64> = 30_000..120_000;
/// Above 1 MiB, holders are chosen before the body is streamed to them.
const STREAMED_SIZES: Range<u64> = 1_100_000..1_300_000;
const STREAMED_PROBABILITY: f64 = 0.02;

/// Creates a file through the slow laptop, unless all `permits` are in use.
pub(super) async fn run_operation(workload: &Workload, permits: &Semaphore, rng: &mut SmallRng) {
    let laptop = workload.deployment.endpoints.iter().find(|endpoint| endpoint.name == SLOW_LAPTOP_NAME);
    let (Some(laptop), Ok(_permit)) = (laptop, permits.try_acquire()) else { return };
    let recorder = &workload.recorder;
    let path = format!("slow-{}/file-{}", recorder.run_name, recorder.allocate_write_id());
    let sizes = if rng.random_bool(STREAMED_PROBABILITY) { STREAMED_SIZES } else { SIZES };
    let write = recorder.build_write(path, WriteKind::Create, rng.random_range(sizes));
    recorder.send_call(laptop, Request::Write(write)).await;
}

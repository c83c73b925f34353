//! `serve`: runs one peer in the foreground.

use std::cell::Cell;
use std::io;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use meshdrive_api::{ApiServer, Backend, create_router};
use meshdrive_drive::PeerKind;
use meshdrive_node::Node;
use meshdrive_provision::DataDirectory;
use tokio::runtime::{self, Runtime};

use crate::signals::ShutdownSignals;
use crate::terminal::initialize_logging;

/// The most threads of a peer's runtime.
struct ThreadLimits {
    workers: usize,
    /// For disk access. They are started on demand and end when idle.
    blocking: usize,
}

/// Two workers overlap the HTTP and QUIC halves of a transfer. Each further thread costs memory on an idle laptop.
const LAPTOP_THREADS: ThreadLimits = ThreadLimits { workers: 2, blocking: 4 };
const SERVER_THREADS: ThreadLimits = ThreadLimits { workers: 4, blocking: 16 };
/// Memory that is used again after a release costs page faults, which are negligible at this interval.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct ServeArguments {
    /// Worker threads [default: 4 on a server and 2 on a laptop, but at most one for each core]
    #[arg(long, value_name = "N", env = "MESHDRIVE_THREADS", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// Stop at the end of standard input. `cluster up` uses this, so that its peers stop even if it is killed.
    #[arg(long, hide = true)]
    stop_on_stdin_close: bool,
}

pub fn serve_peer(data_directory: &Path, arguments: &ServeArguments) -> Result<()> {
    initialize_logging("info")?;
    let directory = DataDirectory::open(data_directory)?;
    let runtime = build_runtime(directory.config.kind, arguments.threads)?;
    let result = runtime.block_on(run_until_stopped(directory, arguments));
    runtime.shutdown_background();
    result
}

fn build_runtime(kind: PeerKind, worker_count: Option<u8>) -> io::Result<Runtime> {
    let limits = if kind == PeerKind::Server { SERVER_THREADS } else { LAPTOP_THREADS };
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let worker_count = worker_count.map_or(limits.workers.min(core_count), usize::from);
    runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .max_blocking_threads(limits.blocking)
        .on_thread_park(release_free_memory)
        .enable_all()
        .build()
}

/// Returns free pages to the operating system. The allocator itself does so only while the peer keeps allocating.
fn release_free_memory() {
    thread_local!(static RELEASE_TIME: Cell<Instant> = Cell::new(Instant::now()));
    if RELEASE_TIME.get().elapsed() >= MEMORY_RELEASE_INTERVAL {
        RELEASE_TIME.set(Instant::now());
        mimalloc::collect(true);
    }
}

async fn run_until_stopped(directory: DataDirectory, arguments: &ServeArguments) -> Result<()> {
    let mut signals = ShutdownSignals::install_handlers()?;
    let config = directory.config.clone();
    let server = ApiServer::bind(&directory.path, config.api, &directory.api_token).await?;
    let webdav_key = directory.identity.derive_grant_seed().derive_key("webdav", &());
    let node = Node::start(directory).await?;
    tracing::info!(peer = config.name, listen = %config.listen, api = config.api.map(tracing::field::display), "started");
    let router = create_router(Backend { drive: node.clone(), administration: node.clone() })
        .merge(meshdrive_webdav::create_router(node.clone(), node.get_database(), webdav_key));
    let read_stdin_to_end = async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
    tokio::select! {
        never = server.serve(router) => match never {},
        _ = signals.receive_signal() => {}
        _ = read_stdin_to_end, if arguments.stop_on_stdin_close => {}
    }
    node.stop().await;
    tracing::info!("stopped");
    Ok(())
}

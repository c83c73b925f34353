//! `serve`: runs one peer in the foreground.

use std::cell::Cell;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use meshdrive_client::PossessionStore;
use meshdrive_core::interface::PeerKind;
use meshdrive_http::api::{ApiServer, Backend, Tokens, create_router};
use meshdrive_node::provision::DataDirectory;
use meshdrive_node::{Node, set_corruption_handler};
use meshdrive_platform::task_gate::set_max_task_threads;
use meshdrive_platform::{ShutdownSignals, replace_process};
use tokio::runtime::{self, Runtime};

use crate::terminal::initialize_logging;

/// The most threads of a peer's runtime.
struct ThreadLimits {
    workers: usize,
    /// For disk access, and to replace the workers that wait for a slow disk. They are started on demand and end when idle.
    blocking: usize,
}

/// One laptop does all the work of an import that several servers share. Each worker adds about 0.4 MB to an idle one.
const LAPTOP_THREADS: ThreadLimits = ThreadLimits { workers: 6, blocking: 32 };
const SERVER_THREADS: ThreadLimits = ThreadLimits { workers: 4, blocking: 64 };
/// Memory that is used again after a release costs page faults, which are negligible at this interval.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(3);
/// Set for a process that has replaced one with a corrupt database.
const RESTARTED_VARIABLE: &str = "MESHDRIVE_RESTARTED";
/// A disk that corrupts a new database within this time is not worth another attempt.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(60);

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Read at the start, because the operating system no longer has the path once an upgrade has replaced the file.
static PROGRAM_PATH: LazyLock<io::Result<PathBuf>> = LazyLock::new(std::env::current_exe);

#[derive(Args)]
pub struct ServeArguments {
    /// Worker threads [default: 4 on a server and 6 on a laptop, but at most one for each core]
    #[arg(long, value_name = "N", env = "MESHDRIVE_THREADS", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// Stop at the end of standard input. `cluster up` uses this, so that its peers stop even if it is killed.
    #[arg(long, hide = true)]
    stop_on_stdin_close: bool,
}

pub fn serve_peer(data_directory: &Path, arguments: &ServeArguments) -> Result<()> {
    initialize_logging("info")?;
    LazyLock::force(&START_TIME);
    LazyLock::force(&PROGRAM_PATH);
    set_corruption_handler(restart_process);
    let directory = DataDirectory::open(data_directory)?;
    let runtime = build_runtime(directory.config.kind, arguments.threads)?;
    let result = runtime.block_on(run_until_stopped(directory, arguments));
    meshdrive_platform::shut_down_runtime(runtime);
    result
}

/// Replaces this process by a new one, whose start sets the corrupt database aside. It needs no service manager.
fn restart_process() {
    if std::env::var_os(RESTARTED_VARIABLE).is_none() || START_TIME.elapsed() >= MIN_RESTART_INTERVAL {
        rerun_program();
    }
}

/// Returns only if it fails.
fn rerun_program() {
    let run_program =
        |program| replace_process(Command::new(program).args(std::env::args_os().skip(1)).env(RESTARTED_VARIABLE, "1"));
    let error = PROGRAM_PATH.as_ref().map_or_else(ToString::to_string, |path| run_program(path).to_string());
    tracing::error!(%error, "cannot restart this process");
}

fn build_runtime(kind: PeerKind, worker_count: Option<u8>) -> io::Result<Runtime> {
    let limits = if kind == PeerKind::Server { SERVER_THREADS } else { LAPTOP_THREADS };
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let worker_count = worker_count.map_or(limits.workers.min(core_count), usize::from);
    // The other half replaces the waiting workers, and runs jobs such as compression.
    set_max_task_threads(limits.blocking / 2);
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
    let (api_token, server) = (directory.api_token.clone(), ApiServer::bind(&directory.path, config.api).await?);
    let webdav_key = directory.identity.derive_grant_seed().derive_key("webdav", &());
    let data_directory = directory.path.clone();
    let node = Node::start(directory).await?;
    tracing::info!(peer = config.name, listen = %config.listen, api = config.api.map(tracing::field::display), "started");
    meshdrive_http::api::store_range_series(node.get_database(), webdav_key.derive_key("range series", &()));
    let possessions = Arc::new(PossessionStore::new(node.get_database(), webdav_key.derive_key("possessions", &())));
    let backend = Backend { drive: node.clone(), administration: node.clone(), possessions: Some(possessions.clone()) };
    let webdav = meshdrive_http::webdav::create_router(
        node.clone(),
        node.get_database(),
        possessions,
        webdav_key,
        &data_directory,
    );
    let (router, tokens) =
        (create_router(backend).merge(webdav), Tokens { api_token, user_tokens: Some(node.clone()) });
    let read_stdin_to_end = async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
    tokio::select! {
        never = server.serve(router, &tokens) => match never {},
        () = node.wait_until_restart_is_needed() => {
            tracing::info!("restarting for a change of the roster");
            node.stop().await;
            rerun_program();
            anyhow::bail!("this peer has stopped for a change of the roster; start it again");
        }
        _ = signals.receive_signal() => {}
        _ = read_stdin_to_end, if arguments.stop_on_stdin_close => {}
    }
    node.stop().await;
    tracing::info!("stopped");
    Ok(())
}

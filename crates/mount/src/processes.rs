//! What `/proc` tells about the process behind a request. FUSE itself gives only a thread ID.

use std::path::PathBuf;
use std::time::Duration;

use procfs::ProcResult;
use procfs::process::{FDPermissions, FDTarget, Process};
use serde::{Deserialize, Serialize};

/// Parts of `/proc` block while their process is in `execve`, which may in turn be waiting for this mount.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// A process ID with the start time that tells it from a later process with the same ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessKey {
    pub process_id: i32,
    pub start_time: u64,
}

impl ProcessKey {
    fn read(process_id: i32) -> ProcResult<Self> {
        Ok(Self { process_id, start_time: Process::new(process_id)?.stat()?.starttime })
    }

    pub fn is_running(self) -> bool {
        Self::read(self.process_id).is_ok_and(|key| key == self)
    }
}

/// The origin of a request. All callers that `/proc` does not show share the default value.
#[derive(Clone, Copy, Debug, Default)]
pub struct Caller {
    pub process: ProcessKey,
    pub parent: ProcessKey,
    pub session_leader: ProcessKey,
}

async fn query_proc<T: Default + Send + 'static>(query: impl FnOnce() -> ProcResult<T> + Send + 'static) -> T {
    match tokio::time::timeout(QUERY_TIMEOUT, tokio::task::spawn_blocking(query)).await {
        Ok(Ok(Ok(answer))) => answer,
        _ => T::default(),
    }
}

pub async fn identify_caller(thread_id: u32) -> Caller {
    query_proc(move || {
        let process_id = Process::new(thread_id.cast_signed())?.status()?.tgid;
        let stat = Process::new(process_id)?.stat()?;
        Ok(Caller {
            process: ProcessKey { process_id, start_time: stat.starttime },
            parent: ProcessKey::read(stat.ppid).unwrap_or_default(),
            session_leader: ProcessKey::read(stat.session).unwrap_or_default(),
        })
    })
    .await
}

/// Returns whether `process` is known to have a writable descriptor of `path`.
pub async fn has_writable_descriptor(process: ProcessKey, path: PathBuf) -> bool {
    query_proc(move || {
        Ok(Process::new(process.process_id)?.fd()?.flatten().any(|descriptor| {
            descriptor.mode().contains(FDPermissions::WRITE)
                && matches!(&descriptor.target, FDTarget::Path(target) if *target == path)
        }))
    })
    .await
}

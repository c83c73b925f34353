//! What the mount reads from its peer: local data while the peer is offline, and never an older version than before.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use hashlink::LruCache;
use meshdrive_client::{HttpDrive, PossessionQuery, VersionOrder, compare_versions};
use meshdrive_core::interface::{
    Administration, Consistency, DirectoryPage, Drive, DriveError, DriveResult, FileId, PageRequest, Problem,
    ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::base_store::BaseStore;

/// A call that takes longer starts to poll the peer's status.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that has just started needs a moment to reach its servers.
const MIN_OFFLINE_DURATION: Duration = Duration::from_secs(1);
/// The codes of the problems that a peer reports while it reaches too few servers to save.
const OFFLINE_PROBLEM_CODES: [&str; 3] = ["too_few_servers", "removed", "enrolment_undone"];
/// An entry takes about 250 bytes.
const MAX_MIN_VERSION_COUNT: usize = 262_144;

/// The part of a peer's status that says whether it can save.
pub struct Health {
    pub is_ready: bool,
    pub problems: Vec<Problem>,
}

/// What the mount needs of its peer besides the files.
#[async_trait]
pub trait PeerControl: Send + Sync {
    async fn get_health(&self) -> DriveResult<Health>;

    /// Returns an older version of a file that the user has had through another interface.
    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>>;
}

#[async_trait]
impl PeerControl for HttpDrive {
    async fn get_health(&self) -> DriveResult<Health> {
        self.get_status().await.map(|status| Health { is_ready: status.ready, problems: status.problems })
    }

    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>> {
        Self::find_possession(self, query).await
    }
}

pub struct PeerView {
    drive: Arc<dyn Drive>,
    pub control: Arc<dyn PeerControl>,
    /// Has the versions that the user read or saved in earlier mounts, and through other peers.
    bases: Arc<BaseStore>,
    timeout: Duration,
    /// When the first of the latest consecutive status replies that say "offline" arrived.
    offline_start_time: Mutex<Option<Instant>>,
    /// When the first status request was sent that neither a reply nor the end of another call has followed.
    silence_start_time: Mutex<Option<Instant>>,
    /// The file ID and the newest version that this mount has shown or saved, by folded path.
    min_versions: Mutex<LruCache<String, (FileId, u64)>>,
}

impl PeerView {
    pub fn new(drive: Arc<dyn Drive>, control: Arc<dyn PeerControl>, bases: Arc<BaseStore>, timeout: Duration) -> Self {
        let min_versions = Mutex::new(LruCache::new(MAX_MIN_VERSION_COUNT));
        Self {
            drive,
            control,
            bases,
            timeout,
            offline_start_time: Mutex::default(),
            silence_start_time: Mutex::default(),
            min_versions,
        }
    }

    /// Returns the result of `call`, or `None` as soon as the peer is known to be offline or unresponsive.
    pub async fn run_unless_offline<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            result = call => {
                *self.silence_start_time.lock() = None;
                Some(result)
            }
            () = self.wait_until_offline() => None,
        }
    }

    /// As [`Self::run_unless_offline`], with an error in place of `None`.
    pub async fn run_online<T>(&self, call: impl Future<Output = DriveResult<T>>) -> DriveResult<T> {
        self.run_unless_offline(call)
            .await
            .unwrap_or_else(|| Err(DriveError::Unavailable("the peer is offline".to_owned())))
    }

    /// One system call makes a request for each name of its path, and they share the timeout.
    fn is_unresponsive(&self) -> bool {
        self.silence_start_time.lock().is_some_and(|time| time.elapsed() >= self.timeout)
    }

    /// Returns the problems that the peer reports, or `None` once it is unresponsive.
    async fn fetch_problems(&self) -> Option<Vec<Problem>> {
        self.silence_start_time.lock().get_or_insert_with(Instant::now);
        let mut request = pin!(self.control.get_health());
        // After a pause of the mount, the peer gets one more interval.
        let mut is_overdue = false;
        loop {
            match tokio::time::timeout(STATUS_POLL_INTERVAL, &mut request).await {
                Ok(result) => {
                    *self.silence_start_time.lock() = None;
                    return Some(result.map(|health| health.problems).unwrap_or_default());
                }
                Err(_) if is_overdue && self.is_unresponsive() => return None,
                Err(_) => is_overdue = self.is_unresponsive(),
            }
        }
    }

    async fn wait_until_offline(&self) {
        if self.offline_start_time.lock().is_none() {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        while let Some(problems) = self.fetch_problems().await {
            if !problems.iter().any(|problem| OFFLINE_PROBLEM_CODES.contains(&problem.code.as_str())) {
                *self.offline_start_time.lock() = None;
            } else if self.offline_start_time.lock().get_or_insert_with(Instant::now).elapsed() >= MIN_OFFLINE_DURATION
            {
                return;
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    /// Calls `read` with local consistency, and with offline consistency if the peer cannot catch up.
    async fn run_read<T, F>(&self, options: ReadOptions, read: impl Fn(ReadOptions) -> F) -> DriveResult<T>
    where
        F: Future<Output = DriveResult<T>>,
    {
        let options = ReadOptions { timeout: self.timeout, ..options };
        match self.run_unless_offline(read(options)).await {
            None if self.is_unresponsive() => {
                Err(DriveError::Unavailable(format!("the peer has not answered for {:?}", self.timeout)))
            }
            None | Some(Err(DriveError::CatchingUp(_))) => {
                read(ReadOptions { consistency: Consistency::Offline, ..options }).await
            }
            Some(result) => result,
        }
    }

    /// Returns the newest version of `path`, or with `prefer_pinned` the newest that is completely on the peer.
    pub async fn get_info(&self, path: &DrivePath, prefer_pinned: bool) -> DriveResult<VersionInfo> {
        let key = path.fold();
        let (file_id, min_version) = self.min_versions.lock().get(&key).cloned().unwrap_or_default();
        let read = |options: ReadOptions| {
            let file_id = &file_id;
            async move {
                let result = self.drive.get_info(path, options).await;
                let min_version = result.as_ref().map_or(min_version, |info| {
                    self.bases.get_min_version(&info.file_id.to_string()).max(if info.file_id == *file_id {
                        min_version
                    } else {
                        0
                    })
                });
                let is_backward = match &result {
                    Ok(info) => info.version < min_version,
                    // A peer that has caught up is right: a directory above the path may have been replaced.
                    Err(DriveError::NotFound { version, .. }) => {
                        options.consistency == Consistency::Offline && version.unwrap_or(0) < min_version
                    }
                    Err(_) => false,
                };
                if !is_backward {
                    return result;
                }
                if options.consistency != Consistency::Offline
                    && let Some(info) = self.detect_recovery(path, min_version).await
                {
                    return Ok(info);
                }
                self.drive.get_info(path, ReadOptions { min_version, ..options }).await
            }
        };
        let result = self.run_read(ReadOptions { prefer_pinned, ..ReadOptions::default() }, read).await;
        match &result {
            Ok(info) => self.raise_min_version(path, info.file_id, info.version),
            Err(DriveError::NotFound { version: Some(version), .. }) if *version >= min_version && min_version > 0 => {
                self.raise_min_version(path, file_id, *version);
            }
            Err(DriveError::NotFound { .. }) => drop(self.min_versions.lock().remove(&key)),
            Err(_) => {}
        }
        result
    }

    /// Returns the version that a quorum has at `path` if it is below `min_version`, and removes that minimum. A recovery
    /// of the drive has then undone the later versions.
    async fn detect_recovery(&self, path: &DrivePath, min_version: u64) -> Option<VersionInfo> {
        let options = ReadOptions { consistency: Consistency::Latest, timeout: self.timeout, ..ReadOptions::default() };
        let info = self.drive.get_info(path, options).await.ok().filter(|info| info.version < min_version)?;
        self.min_versions.lock().remove(&path.fold());
        self.bases.remove_undone_versions(&info.file_id.to_string(), info.version);
        Some(info)
    }

    /// Returns whether a recovery or a restore of the drive has undone `saved`, as the peer's `answer` suggests. An older
    /// answer can also have raced with the save.
    pub async fn is_undone(&self, saved: &VersionInfo, answer: &VersionInfo) -> bool {
        let is_behind = answer.file_id == saved.file_id && answer.version <= saved.version && answer.etag != saved.etag;
        let order = compare_versions(&*self.drive, saved.into(), Some(answer.into()), self.timeout);
        is_behind && matches!(self.run_online(order).await, Ok(VersionOrder::Undone | VersionOrder::SavedAgain))
    }

    /// As [`Self::get_info`], with `None` for a path that does not exist.
    pub async fn find_info(&self, path: &DrivePath) -> DriveResult<Option<VersionInfo>> {
        match self.get_info(path, false).await {
            Err(DriveError::NotFound { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub async fn list_directory(&self, path: &DrivePath, page: PageRequest) -> DriveResult<DirectoryPage> {
        let options = ReadOptions { prefer_pinned: true, ..ReadOptions::default() };
        self.run_read(options, |options| self.drive.list_directory(path, page.clone(), options)).await
    }

    /// Records a version from a listing or a save. Returns false if the mount has shown a newer one.
    pub fn record_version(&self, info: &VersionInfo) -> bool {
        self.raise_min_version(&info.path, info.file_id, info.version);
        self.min_versions.lock().get(&info.path.fold()).is_none_or(|(_, min_version)| *min_version == info.version)
    }

    fn raise_min_version(&self, path: &DrivePath, file_id: FileId, version: u64) {
        let (key, mut min_versions) = (path.fold(), self.min_versions.lock());
        if min_versions.get(&key).is_none_or(|(known_id, min_version)| *known_id != file_id || *min_version < version) {
            min_versions.insert(key, (file_id, version));
        }
    }
}

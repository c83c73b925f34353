//! What the mount reads from its peer: local data while the peer is offline, and never an older version than before.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use hashlink::LruCache;
use meshdrive_client::{HttpDrive, PossessionQuery, VersionOrder, compare_versions};
use meshdrive_core::interface::{
    Administration, Consistency, DirectoryPage, Drive, DriveError, DriveResult, FileId, PageRequest, Problem,
    ReadOptions, VersionInfo, VolumeInfo, VolumeStatus, find_volume,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::base_store::BaseStore;

/// A call that takes longer starts to poll the peer's status.
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that has just started needs a moment to reach its servers.
const MIN_OFFLINE_DURATION: Duration = Duration::from_secs(1);
/// The codes of the problems that keep a peer from saving anywhere.
const EXCLUSION_PROBLEM_CODES: [&str; 2] = ["removed", "enrolment_undone"];
/// An entry takes about 250 bytes.
const MAX_MIN_VERSION_COUNT: usize = 262_144;

/// The part of a peer's status that says whether it can save.
#[derive(Clone, Default)]
pub struct Health {
    pub is_ready: bool,
    pub problems: Vec<Problem>,
    pub volumes: Vec<VolumeStatus>,
}

impl Health {
    /// A volume with a home is available or not by itself. `is_ready` and `too_few_servers` describe all other paths.
    fn find_home(&self, path: &DrivePath) -> Option<&VolumeStatus> {
        find_volume(&self.volumes, path).filter(|volume| volume.site.is_some())
    }

    pub fn is_ready_at(&self, path: &DrivePath) -> bool {
        self.find_home(path).map_or(self.is_ready, |home| home.available)
    }

    /// Returns whether the peer reaches too few servers to save at `path`.
    fn is_offline_at(&self, path: &DrivePath) -> bool {
        let has_problem = |code| self.problems.iter().any(|problem| problem.code == code);
        EXCLUSION_PROBLEM_CODES.into_iter().any(has_problem)
            || self.find_home(path).map_or_else(|| has_problem("too_few_servers"), |home| !home.available)
    }
}

/// What the mount needs of its peer besides the files.
#[async_trait]
pub trait PeerControl: Send + Sync {
    async fn get_health(&self) -> DriveResult<Health>;

    /// Returns the volumes with their current usage. It is called only if the health shows a quota.
    async fn list_volumes(&self) -> DriveResult<Vec<VolumeInfo>> {
        Ok(Vec::new())
    }

    /// Returns an older version of a file that the user has had through another interface.
    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>>;
}

#[async_trait]
impl PeerControl for HttpDrive {
    async fn get_health(&self) -> DriveResult<Health> {
        self.get_status().await.map(|status| Health {
            is_ready: status.ready,
            problems: status.problems,
            volumes: status.volumes,
        })
    }

    async fn list_volumes(&self) -> DriveResult<Vec<VolumeInfo>> {
        Administration::list_volumes(self).await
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
    last_health: Mutex<Health>,
    /// When the first of the latest consecutive status replies that say "offline" arrived, by the path of the home. The
    /// root stands for all paths outside the homes.
    offline_start_times: Mutex<HashMap<DrivePath, Instant>>,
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
            last_health: Mutex::default(),
            offline_start_times: Mutex::default(),
            silence_start_time: Mutex::default(),
            min_versions,
        }
    }

    /// Returns the result of `call`, or `None` as soon as the peer is known to be unresponsive, or offline at `path`.
    pub async fn run_unless_offline<T>(&self, path: &DrivePath, call: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            result = call => {
                *self.silence_start_time.lock() = None;
                Some(result)
            }
            () = self.wait_until_offline(path) => None,
        }
    }

    /// As [`Self::run_unless_offline`], with an error in place of `None`.
    pub async fn run_online<T>(&self, path: &DrivePath, call: impl Future<Output = DriveResult<T>>) -> DriveResult<T> {
        let describe_outage = || format!("the peer is offline for {:?}", path.as_str());
        self.run_unless_offline(path, call).await.unwrap_or_else(|| Err(DriveError::Unavailable(describe_outage())))
    }

    /// One system call makes a request for each name of its path, and they share the timeout.
    fn is_unresponsive(&self) -> bool {
        self.silence_start_time.lock().is_some_and(|time| time.elapsed() >= self.timeout)
    }

    /// Returns `None` once the peer is unresponsive.
    async fn fetch_health(&self) -> Option<Health> {
        self.silence_start_time.lock().get_or_insert_with(Instant::now);
        let mut request = pin!(self.control.get_health());
        // After a pause of the mount, the peer gets one more interval.
        let mut is_overdue = false;
        loop {
            match tokio::time::timeout(STATUS_POLL_INTERVAL, &mut request).await {
                Ok(result) => {
                    *self.silence_start_time.lock() = None;
                    return Some(result.unwrap_or_default());
                }
                Err(_) if is_overdue && self.is_unresponsive() => return None,
                Err(_) => is_overdue = self.is_unresponsive(),
            }
        }
    }

    /// Returns the peer's health, and records it.
    pub async fn update_health(&self) -> DriveResult<Health> {
        let health = self.control.get_health().await?;
        *self.last_health.lock() = health.clone();
        Ok(health)
    }

    /// Returns whether the last status has shown `path` in an available home. Another one would wait for other sites.
    pub fn was_in_available_home(&self, path: &DrivePath) -> bool {
        self.last_health.lock().find_home(path).is_some_and(|home| home.available)
    }

    /// Fails if the last status and then a server show that the volume of `path` has no room for `growth_bytes`.
    pub async fn check_quota(&self, path: &DrivePath, growth_bytes: u64) -> DriveResult<()> {
        let is_full = |used_bytes: Option<u64>, quota_bytes: Option<u64>| {
            growth_bytes > 0
                && used_bytes.zip(quota_bytes).is_some_and(|(used, quota)| used.saturating_add(growth_bytes) > quota)
        };
        let volume = find_volume(&self.last_health.lock().volumes, path).cloned();
        let Some(volume) = volume.filter(|volume| is_full(volume.used_bytes, volume.quota_bytes)) else {
            return Ok(());
        };
        let (name, volumes) = (volume.path.as_str(), self.control.list_volumes().await?);
        match volumes.iter().any(|volume| volume.name == name && is_full(volume.used_bytes, volume.quota_bytes)) {
            true => Err(DriveError::QuotaExceeded(format!(
                "{growth_bytes} more bytes exceed the quota of the volume {name:?}"
            ))),
            false => Ok(()),
        }
    }

    /// Records `health`, and returns for how long the peer has been offline at `path`.
    fn measure_outage(&self, health: Health, path: &DrivePath) -> Option<Duration> {
        let mut start_times = self.offline_start_times.lock();
        start_times.retain(|scope, _| health.is_offline_at(scope));
        let scope = health.find_home(path).map_or(DrivePath::ROOT, |home| home.path.clone());
        let is_offline = health.is_offline_at(path);
        *self.last_health.lock() = health;
        is_offline.then(|| start_times.entry(scope).or_insert_with(Instant::now).elapsed())
    }

    async fn wait_until_offline(&self, path: &DrivePath) {
        if !self.last_health.lock().is_offline_at(path) {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        while let Some(health) = self.fetch_health().await {
            if self.measure_outage(health, path).is_some_and(|duration| duration >= MIN_OFFLINE_DURATION) {
                return;
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    /// Calls `read` with local consistency, and with offline consistency if the peer cannot catch up.
    async fn run_read<T, F>(
        &self,
        path: &DrivePath,
        options: ReadOptions,
        read: impl Fn(ReadOptions) -> F,
    ) -> DriveResult<T>
    where
        F: Future<Output = DriveResult<T>>,
    {
        let options = ReadOptions { timeout: self.timeout, ..options };
        let is_offline = async || self.fetch_health().await.is_some_and(|health| health.is_offline_at(path));
        let result = match self.run_unless_offline(path, read(options)).await {
            Some(Err(DriveError::Unavailable(_))) if is_offline().await => None,
            result => result,
        };
        match result {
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
        let result = self.run_read(path, ReadOptions { prefer_pinned, ..ReadOptions::default() }, read).await;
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
        is_behind
            && matches!(self.run_online(&saved.path, order).await, Ok(VersionOrder::Undone | VersionOrder::SavedAgain))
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
        self.run_read(path, options, |options| self.drive.list_directory(path, page.clone(), options)).await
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

//! A drive as a FUSE file system, on top of a peer's HTTP API. docs/mount.md describes its behaviour.
//!
//! `fuse` translates the kernel's requests into calls of `volume`, which holds the rules. An inode stands for one
//! version and this mount's own changes to it, so a colleague's save never changes an open file. Writes collect in a
//! `draft` until `close` or `fsync` saves them, and what cannot be saved goes to the [`UnsavedStore`].
#![cfg(target_os = "linux")]

mod block_cache;
mod draft;
mod encrypted_file;
mod error;
mod fuse;
mod inodes;
mod listed_versions;
mod opened_versions;
mod opened_versions_file;
mod processes;
mod recent_drafts;
mod unsaved;
mod volume;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fuser::asynchronous::AsyncAdapter;
use fuser::{Config, MountOption, Session, SessionUnmounter};
use meshdrive_client::HttpDrive;
use tokio::task::JoinHandle;

pub use unsaved::{UnsavedEdit, UnsavedStore};

/// A mounted drive.
pub struct Mount {
    unmounter: SessionUnmounter,
    session: JoinHandle<std::io::Result<()>>,
}

impl Mount {
    /// Mounts `drive` on the empty directory `mount_point`. Requests run on the current tokio runtime.
    pub async fn start(drive: HttpDrive, mount_point: &Path, unsaved: UnsavedStore, timeout: Duration) -> Result<Self> {
        let describe_failure = || format!("cannot mount on {}", mount_point.display());
        let mount_point = mount_point.canonicalize().with_context(describe_failure)?;
        // Mounting would hide the directory's files, which may include the peer's own.
        let is_empty = mount_point.read_dir().with_context(describe_failure)?.next().is_none();
        ensure!(is_empty, "{}: the directory is not empty", describe_failure());
        for edit in unsaved.list_edits()? {
            unsaved.complete_in_background(edit);
        }
        let volume = volume::Volume::connect(drive, mount_point.clone(), unsaved, timeout).await?;
        let adapter = AsyncAdapter::with_runtime(fuse::FuseAdapter(volume), tokio::runtime::Handle::current());
        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName("meshdrive".to_owned()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
            MountOption::NoDev,
            MountOption::NoSuid,
        ];
        let mut session = Session::new(adapter, &mount_point, &config).with_context(describe_failure)?;
        Ok(Self { unmounter: session.unmount_callable(), session: tokio::task::spawn_blocking(|| session.run()) })
    }

    /// Detaches the mount. Files that are open keep working until they are closed.
    pub fn unmount(&mut self) -> Result<()> {
        self.unmounter.unmount().context("cannot unmount")
    }

    /// Waits until the drive is unmounted and its last file is closed.
    pub async fn wait_until_closed(&mut self) -> Result<()> {
        Ok((&mut self.session).await??)
    }
}

//! The ways in which a user copies a directory into the drive.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use tokio::process::Command;

use crate::fleet::{Fleet, Peer};
use crate::retry_until_ok;

/// The web page sends this many files at once.
const PAGE_UPLOAD_COUNT: usize = 3;
const MOUNT_TIMEOUT: Duration = Duration::from_secs(30);

/// How files reach a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Interface {
    /// `meshdrive put -r`.
    Put,
    /// `meshdrive sync --once`.
    Sync,
    /// `cp -r` to a mount.
    Mount,
    /// The API, with 3 calls at once, as the web page uses it.
    Page,
    /// The API, with all calls at once and no retry.
    Burst,
}

impl Interface {
    /// Copies the files of `source` through `writer`, to the directory that has the name of `writer`.
    pub(super) async fn copy_directory(self, fleet: &Fleet, writer: &Peer, source: &Path) -> Result<()> {
        let (mut command, directory) = (Command::new(&fleet.binary), &writer.spec.name);
        command.env("HOME", &fleet.directory).env_remove("XDG_STATE_HOME").env_remove("XDG_DATA_HOME");
        command.arg("--data-dir").arg(&writer.data_directory).stdout(Stdio::null()).kill_on_drop(true);
        match self {
            Self::Put => run_to_success(command.args(["put", "-r"]).arg(source).arg(directory)).await,
            Self::Sync => run_to_success(command.args(["sync", "--once"]).arg(source).arg(directory)).await,
            Self::Mount => {
                let mount_point = MountPoint(&source.with_extension("mount"));
                let _mount = command.arg("mount").arg(mount_point.0).stderr(Stdio::null()).spawn()?;
                let check_mount = async || {
                    ensure!(fs::metadata(mount_point.0)?.dev() != fs::metadata(source)?.dev(), "nothing is mounted");
                    Ok(())
                };
                retry_until_ok(MOUNT_TIMEOUT, check_mount).await?;
                run_to_success(Command::new("cp").arg("-r").arg(source).arg(mount_point.0).kill_on_drop(true)).await
            }
            Self::Page => send_files(writer, source, PAGE_UPLOAD_COUNT).await,
            Self::Burst => send_files(writer, source, usize::MAX).await,
        }
    }
}

/// Detaches the file system at its path when it is dropped.
struct MountPoint<'a>(&'a Path);

impl Drop for MountPoint<'_> {
    fn drop(&mut self) {
        // This fails only if nothing is mounted.
        _ = std::process::Command::new("umount").arg("--lazy").arg(self.0).stderr(Stdio::null()).status();
    }
}

async fn run_to_success(command: &mut Command) -> Result<()> {
    let output = command.output().await?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}: {}", output.status, stderr.lines().next().unwrap_or_default());
    Ok(())
}

/// Saves each file of `source` with one call. Returns the first error, after all calls have ended.
async fn send_files(writer: &Peer, source: &Path, concurrent_count: usize) -> Result<()> {
    let send_file = async |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry?;
        let path = format!("{}/{}", writer.spec.name, entry.file_name().display());
        writer.client.create(&path, tokio::fs::read(entry.path()).await?).await?;
        Ok(())
    };
    let results = stream::iter(fs::read_dir(source)?).map(send_file).buffer_unordered(concurrent_count);
    results.collect::<Vec<Result<()>>>().await.into_iter().collect()
}

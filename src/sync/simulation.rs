//! Runs the engine in the client simulator. Programs use a real directory, and each synchronization is a single pass.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::{Interface, PossessionQuery};
use meshdrive_clientsim::{Call, Client, Failure, ProgramId, Reply, UserPeer, WithApiReads, check_schedules};
use meshdrive_core::interface::{
    DEFAULT_TIMEOUT, Drive, DriveResult, DriveStream, FileReader, SyncFileState, SyncStatus, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use super::engine::{Engine, PeerConnection, SyncOptions};
use super::peer::PeerControl;
use super::roots::Roots;
use super::store::{Answer, Store};
use crate::peer_selection::PeerLocation;
use crate::transfer::secrets::Secrets;

/// The file system's times are real, and advance in ticks of up to this length. Each call and pass gets its own.
const CLOCK_TICK: Duration = Duration::from_millis(10);

struct SimulatedSync(UserPeer);

struct VersionReader(UserPeer, VersionInfo);

#[async_trait]
impl FileReader for VersionReader {
    fn get_info(&self) -> &VersionInfo {
        &self.1
    }

    /// Tokio's clock stands still while a thread waits for the next block, so all are read first.
    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        let blocks: Vec<_> = self.0.services.read_version(&self.1, range, timeout).await?.try_collect().await?;
        Ok(stream::iter(blocks).map(Ok).boxed())
    }

    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.read_range(range, timeout).await
    }
}

#[async_trait]
impl PeerControl for SimulatedSync {
    fn open_version(&self, info: VersionInfo) -> Arc<dyn FileReader> {
        Arc::new(VersionReader(self.0.clone(), info))
    }

    async fn get_history_id(&self) -> DriveResult<String> {
        Ok(String::new())
    }

    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>> {
        self.0.possessions.find_older_version(&*self.0.services, Interface::Sync, query).await
    }

    async fn is_ready(&self, _: &DrivePath) -> bool {
        !self.0.is_offline()
    }

    async fn list_homes(&self) -> Vec<DrivePath> {
        Vec::new()
    }

    async fn report_status(&self, _: SyncStatus) {}
}

impl SimulatedSync {
    fn get_local_path(&self, path: &DrivePath) -> PathBuf {
        self.0.directory.join("work").join(path.as_str())
    }

    fn execute_local_call(&self, call: &Call) -> io::Result<Reply> {
        let path = self.get_local_path(call.get_path());
        match call {
            Call::Read(_) => return fs::read(path).map(Reply::Content),
            Call::List(_) => {
                let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
                return names.collect::<io::Result<_>>().map(Reply::Names);
            }
            Call::Write(_, content) => fs::write(path, content)?,
            Call::Overwrite(_, content) => {
                let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
                file.write_all(content)?;
                file.set_len(content.len() as u64)?;
            }
            Call::Append(_, content) => File::options().append(true).open(path)?.write_all(content)?,
            Call::Remove(_) => fs::remove_file(path)?,
            Call::Rename(_, to) => fs::rename(path, self.get_local_path(to))?,
            Call::CreateDirectory(_) => fs::create_dir(path)?,
            Call::RemoveDirectory(_) => fs::remove_dir(path)?,
        }
        Ok(Reply::Done)
    }

    async fn run_pass(&self) -> Result<SyncStatus> {
        let Self(peer) = self;
        let connection = PeerConnection {
            drive: peer.services.clone(),
            control: Arc::new(Self(peer.clone())),
            peer_name: peer.name.clone(),
            member: peer.name.clone(),
            timeout: DEFAULT_TIMEOUT,
            secrets: Secrets::load(&PeerLocation::DataDirectory(peer.directory.clone())),
        };
        let options = SyncOptions {
            history_id: String::new(),
            roots: Roots::new(peer.directory.join("work"), DrivePath::ROOT, Vec::new()),
            is_single_pass: true,
            answer: Some(Answer::Confirm),
            job_count: 8,
            handle_notice: Box::new(|_| ()),
        };
        let store = Store::open(&peer.directory.join("state"))?.context("an earlier pass has the store open")?;
        let mut engine = Engine::new(connection, store, options)?;
        engine.run_engine().await.and(engine.stop_engine().await).map(|()| engine.build_status())
    }
}

impl Client for SimulatedSync {
    async fn start(peer: UserPeer) -> Self {
        fs::create_dir_all(peer.directory.join("work")).expect("the temporary directory is writable");
        Self(peer)
    }

    async fn execute_call(&mut self, _: ProgramId, call: &Call) -> Result<Reply, Failure> {
        std::thread::sleep(CLOCK_TICK);
        self.execute_local_call(call).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Failure::NotFound,
            io::ErrorKind::AlreadyExists => Failure::Exists,
            _ => Failure::Unexpected(error.to_string()),
        })
    }

    async fn synchronize(&mut self) -> Result<(), Failure> {
        let status = self.run_pass().await.map_err(|error| Failure::Unexpected(format!("{error:#}")))?;
        match status.files.iter().find(|file| file.state == SyncFileState::Failed) {
            Some(file) => Err(Failure::Unexpected(format!("{}: {}", file.path, file.detail))),
            None if status.pending_count > 0 || !status.connected => Err(Failure::Unavailable),
            None => Ok(()),
        }
    }
}

#[test]
fn generated_saves_lose_no_edit() {
    check_schedules::<SimulatedSync>(0..100);
}

#[test]
fn files_that_were_read_through_the_api_lose_no_edit() {
    check_schedules::<WithApiReads<SimulatedSync>>(0..20);
}

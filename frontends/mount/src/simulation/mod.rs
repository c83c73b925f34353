//! Runs a [`Volume`] without FUSE, on the simulated drive. See docs/testing/client-simulation.md.

mod kernel;
mod processes;
mod scripts;

use std::sync::Arc;

use async_trait::async_trait;
use fuser::Errno;
use meshdrive_client::{Interface, PossessionQuery};
use meshdrive_clientsim::{Call, Client, Failure, ProgramId, Reply, UserPeer, WithApiReads, check_schedules};
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveResult, Problem};
use tokio_util::task::AbortOnDropHandle;

use self::kernel::SystemCall;
use self::processes::SimulatedProcesses;
use crate::UnsavedStore;
use crate::base_store::BaseStore;
use crate::lease_records::LeaseRecords;
use crate::peer_view::{Health, PeerControl};
use crate::volume::Volume;

#[async_trait]
impl PeerControl for UserPeer {
    async fn get_health(&self) -> DriveResult<Health> {
        let problem = Problem { code: "too_few_servers".to_owned(), detail: String::new(), remedy: String::new() };
        let problems = Vec::from_iter(self.is_offline().then_some(problem));
        Ok(Health { is_ready: !self.is_offline(), problems, volumes: Vec::new() })
    }

    async fn find_possession(&self, query: &PossessionQuery) -> DriveResult<Option<String>> {
        self.possessions.find_older_version(&*self.services, Interface::Mount, query).await
    }
}

struct SimulatedMount {
    volume: Arc<Volume>,
    _tasks: AbortOnDropHandle<()>,
}

impl Client for SimulatedMount {
    async fn start(peer: UserPeer) -> Self {
        let [edits_path, key_path, bases_path, version_1_path, mount_point] =
            ["edits", "key", "bases", "opened", "drive"].map(|name| peer.directory.join(name));
        let (drive, processes) = (peer.services.clone(), Arc::new(SimulatedProcesses));
        let unsaved = UnsavedStore::open(edits_path, &key_path, drive.clone(), DEFAULT_TIMEOUT).unwrap();
        let bases = BaseStore::open_database(&bases_path, &version_1_path, "boot", processes.clone()).unwrap().into();
        let records = LeaseRecords::open(unsaved.clone(), peer.name.clone()).unwrap();
        let peer_name = peer.name.clone();
        let volume =
            Volume::new((drive, Arc::new(peer)), processes, mount_point, unsaved, bases, records, DEFAULT_TIMEOUT);
        let watched_volume = volume.clone();
        let tasks = tokio::spawn(async move {
            tokio::join!(biased; watched_volume.watch_drive(&peer_name), watched_volume.retry_unreported_edits());
        });
        Self { volume, _tasks: AbortOnDropHandle::new(tasks) }
    }

    async fn execute_call(&mut self, program: ProgramId, call: &Call) -> Result<Reply, Failure> {
        SystemCall::new(&self.volume, program).execute_call(call).await.map_err(|errno| match errno {
            Errno::ESTALE => Failure::Refused,
            Errno::ENOENT => Failure::NotFound,
            Errno::EEXIST => Failure::Exists,
            Errno::EIO | Errno::EROFS | Errno::EBUSY => Failure::Unavailable,
            errno => Failure::Unexpected(format!("{errno:?}")),
        })
    }
}

#[test]
fn generated_saves_lose_no_edit_and_turns_are_never_refused() {
    check_schedules::<SimulatedMount>(0..200);
}

#[test]
fn files_that_were_read_through_the_api_lose_no_edit() {
    check_schedules::<WithApiReads<SimulatedMount>>(0..60);
}

//! A user who reads most files through another interface than the one that saves them.

use futures::TryStreamExt;
use meshdrive_client::Interface;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveError, DriveResult, ReadOptions};
use meshdrive_core::path::DrivePath;

use crate::{Call, Client, Failure, ProgramId, Reply, UserPeer};

/// Three of four programs read through the HTTP API, as `get` does. All other calls go to `C`.
pub struct WithApiReads<C> {
    client: C,
    peer: UserPeer,
}

impl<C> WithApiReads<C> {
    async fn read_file(&self, path: &DrivePath) -> DriveResult<Vec<u8>> {
        let reader = self.peer.services.open_file(path, ReadOptions::default()).await?;
        let blocks: Vec<_> = reader.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?.try_collect().await?;
        self.peer.possessions.record_read(Interface::Api, reader.get_info());
        Ok(blocks.concat())
    }
}

impl<C: Client> Client for WithApiReads<C> {
    const SEES_ALL_READS: bool = false;

    async fn start(peer: UserPeer) -> Self {
        Self { client: C::start(peer.clone()).await, peer }
    }

    async fn stop(self) {
        self.client.stop().await;
    }

    async fn execute_call(&mut self, program: ProgramId, call: &Call) -> Result<Reply, Failure> {
        match call {
            Call::Read(path) if !program.is_multiple_of(4) => match self.read_file(path).await {
                Ok(content) => Ok(Reply::Content(content)),
                Err(DriveError::NotFound { .. }) => Err(Failure::NotFound),
                Err(_) => Err(Failure::Unavailable),
            },
            call => self.client.execute_call(program, call).await,
        }
    }

    async fn synchronize(&mut self) -> Result<(), Failure> {
        self.client.synchronize().await
    }
}

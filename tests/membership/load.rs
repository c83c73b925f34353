//! Continuous saves, none of which may fail, each read back on another peer.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::{Client, Consistency, Peer};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::support::TIMEOUT;

/// Each file has its own directory, so that the load covers many shards.
const FILE_COUNT: usize = 24;
const SAVE_INTERVAL: Duration = Duration::from_millis(20);

pub struct Load {
    /// The task ends when this is dropped.
    keep_running: oneshot::Receiver<()>,
    task: JoinHandle<Result<SavedFiles>>,
}

/// The content of every saved version, by path.
#[derive(Default)]
pub struct SavedFiles(BTreeMap<String, Vec<Vec<u8>>>);

impl Load {
    /// Creates the files, then keeps appending to them in the background.
    pub async fn start(writer: &Peer, reader: &Peer) -> Result<Self> {
        let (writer, reader, mut files) = (writer.client.clone(), reader.client.clone(), SavedFiles::default());
        for index in 0..FILE_COUNT {
            files.append_and_read(index, &writer, &reader).await?;
        }
        let (stop_signal, keep_running) = oneshot::channel();
        let task = tokio::spawn(async move {
            for index in (0..FILE_COUNT).cycle().take_while(|_| !stop_signal.is_closed()) {
                files.append_and_read(index, &writer, &reader).await?;
                tokio::time::sleep(SAVE_INTERVAL).await;
            }
            Ok(files)
        });
        Ok(Self { keep_running, task })
    }

    pub async fn stop(self) -> Result<SavedFiles> {
        drop(self.keep_running);
        self.task.await?
    }
}

impl SavedFiles {
    async fn append_and_read(&mut self, index: usize, writer: &Client, reader: &Client) -> Result<()> {
        let (path, suffix) = (format!("load-{index}/file"), rand::random::<[u8; 100]>().to_vec());
        let versions = self.0.entry(path.clone()).or_default();
        let expected = [versions.last().map_or(&[][..], Vec::as_slice), &suffix].concat();
        let saved =
            writer.append(&path, suffix).with_timeout(TIMEOUT).await.with_context(|| format!("cannot save {path}"))?;
        let file = reader.read(&path).with_min_version(saved.version).with_timeout(TIMEOUT).await;
        ensure!(
            file.with_context(|| format!("cannot read {saved:?}"))?.bytes == expected,
            "wrong content of {saved:?}"
        );
        versions.push(expected);
        Ok(())
    }

    /// Checks that `reader` has the newest version of each file, and reads every version.
    pub async fn verify_on(&self, reader: &Peer) -> Result<()> {
        for (path, versions) in &self.0 {
            let read_file = || reader.client.read(path).with_timeout(TIMEOUT);
            let latest = read_file()
                .with_consistency(Consistency::Latest)
                .await
                .with_context(|| format!("cannot read {path}"))?;
            ensure!(latest.version == versions.len() as u64, "{path} is at version {}", latest.version);
            for (version, expected) in (1..).zip(versions) {
                let file = read_file()
                    .with_version(version)
                    .await
                    .with_context(|| format!("cannot read version {version} of {path}"))?;
                ensure!(file.bytes == *expected, "wrong content of version {version} of {path}");
            }
        }
        Ok(())
    }
}

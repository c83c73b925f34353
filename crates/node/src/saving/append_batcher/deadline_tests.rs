//! Checks that a batcher's late refusal does not restart the timeout of an append.

use std::time::{Duration, Instant};

use futures::future::pending;
use meshdrive_drive::{Drive, DriveError, WriteOptions};
use meshdrive_lease::messages::{Envelope, Prepare, ReadLog};

use super::fuzz_tests::start_servers;
use super::*;

const TIMEOUT: Duration = Duration::from_secs(8);

/// Makes each of `servers` leave requests of type `R` unanswered.
fn ignore_requests<R: Request>(servers: &[Environment]) {
    servers.iter().for_each(|server| server.serve(&Arc::new(()), |_, _, _: R| pending()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn append_that_is_declined_late_ends_at_its_deadline() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let (servers, path) = (start_servers(directory.path(), 11).await?, "log".parse()?);
    let append_byte = |timeout| {
        let options = WriteOptions { timeout, ..WriteOptions::default() };
        servers[0].write_file(&path, WriteMode::Append, Bytes::from("x").into(), options)
    };
    append_byte(TIMEOUT * 10).await?;

    let environments: Arc<Vec<_>> = Arc::new(servers.iter().map(|server| server.saver.environment.clone()).collect());
    ignore_requests::<Envelope<Prepare>>(&environments);
    for environment in environments.iter() {
        environment.serve(&environments, async |environments: Arc<Vec<_>>, _, _: ForwardedAppend| {
            ignore_requests::<Envelope<ReadLog>>(&environments);
            tokio::time::sleep(TIMEOUT * 3 / 4).await;
            None
        });
    }
    let start_time = Instant::now();
    assert_eq!(append_byte(TIMEOUT).await, Err(DriveError::OutcomeUnknown));
    assert!(start_time.elapsed() < TIMEOUT * 3 / 2, "{:?}", start_time.elapsed());
    Ok(())
}

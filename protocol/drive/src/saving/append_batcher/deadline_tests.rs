//! Checks that a batcher's late refusal does not restart the timeout of an append.

use std::time::Duration;

use futures::future::pending;
use meshdrive_consensus::paxos::messages::{Envelope, FastAccept, Prepare, ReadLog};
use meshdrive_core::interface::DriveError;
use meshdrive_simenv::Simulation;

use super::fuzz_tests::{append_text, start_servers};
use super::*;

const TIMEOUT: Duration = Duration::from_secs(8);

/// Makes each of `servers` leave requests of type `R` unanswered.
fn ignore_requests<R: Request>(servers: &[Environment]) {
    servers.iter().for_each(|server| server.serve(&Arc::new(()), |_, _, _: R| pending()));
}

#[test]
fn append_that_is_declined_late_ends_at_its_deadline() -> anyhow::Result<()> {
    let (simulation, directory) = (Simulation::new(1), tempfile::tempdir()?);
    let servers = start_servers(&simulation, directory.path())?;
    simulation.block_on(async {
        let (author, path) = (&servers[0], "log".parse()?);
        append_text(author, &path, "x", TIMEOUT * 10).await?;

        let environments: Arc<Vec<_>> = Arc::new(servers.iter().map(|server| server.environment.clone()).collect());
        ignore_requests::<Envelope<Prepare>>(&environments);
        ignore_requests::<Envelope<FastAccept>>(&environments);
        for environment in environments.iter() {
            environment.serve(&environments, async |environments: Arc<Vec<_>>, _, _: ForwardedAppend| {
                ignore_requests::<Envelope<ReadLog>>(&environments);
                environments[0].sleep(TIMEOUT * 3 / 4).await;
                Err(AppendRefusal::Declined)
            });
        }
        let start_time = simulation.get_time();
        assert_eq!(append_text(author, &path, "x", TIMEOUT).await, Err(DriveError::OutcomeUnknown));
        let duration = simulation.get_time() - start_time;
        assert!(duration < TIMEOUT * 3 / 2, "{duration:?}");
        Ok(())
    })
}

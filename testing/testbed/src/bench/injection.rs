//! The faults that the benchmark can inject during the middle third of a run.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde::Serialize;
use tokio::time::sleep;

use super::BenchOptions;
use crate::deployment::{Deployment, Endpoint};
use crate::fleet::Peer;
use crate::load::Recorder;
use crate::record::{Entry, Fault, Request, Timestamp};

/// How long after a removal returns its window lasts, while peers fetch the new key.
const REMOVAL_WINDOW_EXTENSION: Duration = Duration::from_secs(2);
/// A removed member's saves are tried for at most this long.
const MAX_LOCKOUT_TIME: Duration = Duration::from_secs(10);

/// What happens to the victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(super) enum BenchFault {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Their members are removed, one by one at even intervals. Each window ends 2 s after the removal returns.
    Remove,
    /// Their sites lose their links.
    Outage,
    /// Whatever --fault-command does.
    Command,
}

/// Returns, for each victim, the peers that its fault affects.
pub(super) fn list_affected_peers<'a>(
    options: &BenchOptions,
    endpoints: &'a [Endpoint],
) -> Result<Vec<Vec<&'a Endpoint>>> {
    let Some(kind) = options.fault else { return Ok(Vec::new()) };
    let groups = options.victims.iter().map(|name| {
        let victim = endpoints.iter().find(|endpoint| endpoint.name == *name);
        let victim = victim.with_context(|| format!("--victims names the unknown peer {name}"))?;
        Ok(match kind {
            BenchFault::Remove => endpoints.iter().filter(|endpoint| endpoint.member == victim.member).collect(),
            BenchFault::Outage => endpoints.iter().filter(|endpoint| endpoint.site == victim.site).collect(),
            _ => vec![victim],
        })
    });
    groups.collect()
}

/// Creates one file after another on `victim` from `start` on, and returns when the last successful save ended.
async fn save_until_refused(victim: &Endpoint, run_name: &str, start: Timestamp) -> Timestamp {
    let mut last_end = start;
    while last_end < start + MAX_LOCKOUT_TIME {
        let path = format!("{run_name}-removed/{}-{}", victim.name, last_end.0);
        if victim.client.create(&path, Vec::new()).await.is_err() {
            break;
        }
        last_end = Timestamp::now();
    }
    last_end
}

async fn run_fault_command(script: &str, victim: &Peer, duration: Duration) -> Result<()> {
    let process_id = victim.get_pid()?.as_raw_pid().to_string();
    let mut command = tokio::process::Command::new("nsenter");
    command
        .args(["--net", "--target", &process_id, "bash", "-ec", script])
        .env("VICTIM_PID", &process_id)
        .env("VICTIM_PORT", victim.spec.listen.rsplit(':').next().unwrap_or_default())
        .env("VICTIM_DIRECTORY", &victim.data_directory)
        .env("FAULT_SECONDS", duration.as_secs().to_string());
    let status = command.kill_on_drop(true).status().await?;
    ensure!(status.success(), "--fault-command ended with {status}");
    Ok(())
}

/// Injects and records `options.fault` in a measurement that begins at `start`, and returns the fault windows.
pub(super) async fn inject_faults(
    options: &BenchOptions,
    deployment: &Deployment,
    recorder: &Recorder,
    start: Timestamp,
) -> Result<Vec<Fault>> {
    let Some(kind) = options.fault else { return Ok(Vec::new()) };
    let (groups, third) = (list_affected_peers(options, &deployment.endpoints)?, options.duration / 3);
    let spacing = if kind == BenchFault::Remove { third / groups.len() as u32 } else { Duration::ZERO };
    let faults = groups.iter().zip(0..).map(async |(group, index)| {
        sleep(start + third + spacing * index - Timestamp::now()).await;
        let (start, peers) = (Timestamp::now(), Vec::from_iter(group.iter().map(|endpoint| endpoint.name.clone())));
        let hold = async |inject: fn(&Peer) -> Result<()>, undo: fn(&Peer) -> Result<()>| {
            let victims = deployment.get_fleet()?.peers.iter().filter(|peer| peers.contains(&peer.spec.name));
            victims.clone().try_for_each(inject)?;
            sleep(third).await;
            victims.clone().try_for_each(undo).map(|()| Timestamp::now())
        };
        let end = match kind {
            BenchFault::Kill => hold(Peer::kill, Peer::start).await?,
            BenchFault::Pause => hold(Peer::pause, Peer::resume).await?,
            BenchFault::Outage => {
                let victim = deployment.get_fleet()?.peers.iter().find(|peer| peer.spec.name == peers[0]);
                let (wan, site) = victim.and_then(Peer::get_wan_site).context("an outage needs an emulated WAN")?;
                wan.isolate_site(site);
                sleep(third).await;
                wan.heal_partitions();
                Timestamp::now()
            }
            BenchFault::Command => {
                let victim = deployment.get_fleet()?.peers.iter().find(|peer| peer.spec.name == peers[0]);
                let command = options.fault_command.as_deref().unwrap_or_default();
                run_fault_command(command, victim.context("the victim is not in the fleet")?, third).await?;
                Timestamp::now()
            }
            BenchFault::Remove => {
                let member = &group[0].member;
                let request = Request::Remove { member: Some(member.clone()), peers: peers.clone() };
                let removal =
                    recorder.send_call(&deployment.endpoints[0], request).map(|reply| (reply, Timestamp::now()));
                let ((reply, end), last_save) =
                    tokio::join!(removal, save_until_refused(group[0], &recorder.run_name, start));
                ensure!(reply.is_success(), "cannot remove {member}: {reply:?}");
                let [duration_ms, lockout_ms] = [end, last_save].map(|time| time.count_ms_since(start));
                println!(
                    "the removal of {member} took {duration_ms:.1} ms; its last save ended after {lockout_ms:.1} ms"
                );
                end + REMOVAL_WINDOW_EXTENSION
            }
        };
        let fault = Fault { start, end, kind: format!("{kind:?}"), peers };
        recorder.append_entry(&Entry::Fault(fault.clone()));
        Ok(fault)
    });
    futures::future::try_join_all(faults).await
}

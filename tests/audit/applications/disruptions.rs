//! Two disruptions that random faults seldom cause: the rename of the programs' working directory, and a connection to a
//! database that is opened offline and commits after a colleague has.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use meshdrive_testbed::client::{Call, Method, Version};
use meshdrive_testbed::record::{Fault, Timestamp};
use meshdrive_testbed::{Client, Consistency, Peer, retry_until_ok};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::check::{DIRECTORY_RENAME, RENAME_DELAY, Rule};
use super::record::{Action, Format, Operation, Outcome};
use super::{Phase, TURN_INTERVAL, User, allocate_edit_id, take_turns};
use crate::AUDIT_TIMEOUT;
use crate::mount::Mount;

/// It is the only entry of its parent, and has this name before and after its renames.
pub const RENAMED_DIRECTORY: &str = "renamed/job";
const RENAME_INTERVALS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(4);
const OUTAGE_DIRECTORY: &str = "outage";
/// The connection of the isolated user commits this long after it was opened.
const OFFLINE_THINK_TIME: Duration = Duration::from_secs(7);
const OUTAGE_DURATION: Duration = Duration::from_secs(4);

fn get_info(client: &Client, path: &str) -> Call<Version> {
    client.build_call(Method::GET, &format!("/v1/info/{path}"))
}

async fn rename_directory(client: &Client, from: &str, to: &str) -> Result<()> {
    let directory = get_info(client, from).with_consistency(Consistency::Latest).await?;
    client.move_path(from, &directory.etag, to, None).await?;
    Ok(())
}

/// Lets the users of `mounts` take turns inside a directory that `client` renames again and again.
///
/// Only SQLite and `rsync` may fail, if they run during a rename: as on a local disk, it invalidates their path from `getcwd`.
pub async fn test_renames(mounts: &[Mount<'_>], client: &Client, mut rng: StdRng) -> Result<Vec<(Rule, String)>> {
    let mut phase = Phase::create_documents(RENAMED_DIRECTORY, &Format::ALL, &mounts[0]).await?;
    let mut create_users = |format| {
        let users = mounts.iter().map(|mount| User::new(mount, RENAMED_DIRECTORY, format, &mut rng));
        Vec::from_iter(users.map(User::enter_directory))
    };
    let turns = try_join_all(Format::ALL.map(|format| take_turns(create_users(format))));
    let (mut turns, mut faults, mut path) = (std::pin::pin!(turns), Vec::new(), RENAMED_DIRECTORY.to_owned());
    let peers = Vec::from_iter(mounts.iter().map(|mount| mount.peer.spec.name.clone()));
    phase.operations = loop {
        tokio::select! {
            operations = &mut turns => break operations?.concat(),
            () = sleep(rng.random_range(RENAME_INTERVALS)) => {}
        }
        let (start, new_path) = (Timestamp::now(), format!("{RENAMED_DIRECTORY}-{}", faults.len()));
        rename_directory(client, &path, &new_path).await?;
        let (end, kind) = (Timestamp::now(), DIRECTORY_RENAME.to_owned());
        faults.push(Fault { start, end, kind, peers: peers.clone() });
        path = new_path;
    };
    rename_directory(client, &path, RENAMED_DIRECTORY).await?;
    sleep(RENAME_DELAY).await;
    let last_turns = Format::ALL.map(|format| {
        let mut user = User::new(&mounts[0], RENAMED_DIRECTORY, format, &mut rng);
        async move { anyhow::Ok(vec![user.run_operation(false).await?, user.run_operation(true).await?]) }
    });
    phase.operations.extend(try_join_all(last_turns).await?.concat());
    phase.audit_documents(&mounts[0], &faults, &[]).await
}

/// Cuts `peer` off from the drive, or connects it again.
fn set_isolation(peer: &Peer, is_isolated: bool) -> Result<()> {
    match (peer.get_wan_site(), is_isolated) {
        (Some((wan, site)), true) => wan.isolate_site(site),
        (Some((wan, _)), false) => wan.heal_partitions(),
        (None, true) => peer.pause()?,
        (None, false) => peer.resume()?,
    }
    Ok(())
}

/// Creates the databases for [`test_outage`], and has the peer of `isolated` store them.
pub async fn prepare_outage(isolated: &Mount<'_>, rng: &mut StdRng) -> Result<Phase> {
    let formats = [Format::RollbackDatabase, Format::WalDatabase];
    let mut phase = Phase::create_documents(OUTAGE_DIRECTORY, &formats, isolated).await?;
    for format in formats {
        phase.operations.push(User::new(isolated, OUTAGE_DIRECTORY, format, rng).run_operation(false).await?);
    }
    Ok(phase)
}

/// The user of the first of `mounts` opens each database offline, and commits after a colleague at another site has.
pub async fn test_outage(mut phase: Phase, mounts: &[Mount<'_>], rng: &mut StdRng) -> Result<Vec<(Rule, String)>> {
    let (isolated, get_site) = (&mounts[0], |mount: &Mount<'_>| mount.peer.get_wan_site().map(|(_, site)| site));
    let colleague =
        mounts[1..].iter().find(|mount| get_site(mount).is_none_or(|site| Some(site) != get_site(isolated)));
    let colleague = colleague.context("the test needs laptops at 2 sites")?;
    let start = Timestamp::now();
    set_isolation(isolated.peer, true)?;
    let edits = phase.first_versions.keys().map(|&format| {
        let [mut user, mut other_user] =
            [isolated, colleague].map(|mount| User::new(mount, OUTAGE_DIRECTORY, format, rng));
        async move {
            let late_edit = async {
                let (id, delays) = (allocate_edit_id(), [OFFLINE_THINK_TIME, Duration::ZERO]);
                let (command, outcome) = user.document.edit_database(id, delays, &mut user.rng).await?;
                let action = Action::Edit { id, command, outcome };
                anyhow::Ok(Operation { start, end: Timestamp::now(), peer: user.peer.clone(), format, action })
            };
            let colleagues_edits = async {
                let mut operations = Vec::new();
                while !operations.last().is_some_and(is_confirmed) && Timestamp::now() < start + AUDIT_TIMEOUT {
                    operations.push(other_user.run_operation(true).await?);
                }
                anyhow::Ok(operations)
            };
            let (late_edit, colleagues_edits) = tokio::try_join!(late_edit, colleagues_edits)?;
            anyhow::Ok([vec![late_edit], colleagues_edits].concat())
        }
    });
    let reconnection = async {
        sleep(OUTAGE_DURATION).await;
        set_isolation(isolated.peer, false)
    };
    phase.operations.extend(tokio::try_join!(try_join_all(edits), reconnection)?.0.concat());
    for mount in mounts {
        mount.peer.wait_until_ready().await?;
        let read_directory = || get_info(&mount.peer.client, OUTAGE_DIRECTORY).with_consistency(Consistency::Latest);
        retry_until_ok(AUDIT_TIMEOUT, read_directory).await?;
    }
    sleep(TURN_INTERVAL).await;
    let (end, peers) = (Timestamp::now(), vec![isolated.peer.spec.name.clone()]);
    phase.audit_documents(colleague, &[Fault { start, end, kind: "Outage".to_owned(), peers }], &[]).await
}

fn is_confirmed(edit: &Operation) -> bool {
    matches!(edit.action, Action::Edit { outcome: Outcome::Confirmed, .. })
}

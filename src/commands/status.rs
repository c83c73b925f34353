//! `status`.

use std::io;
use std::time::Duration;

use anyhow::Result;
use meshdrive_core::interface::{Administration, MassChange, Problem, Status, SyncStatus, VolumeStatus};
use serde::Serialize;

use crate::failure::{EXIT_UNAVAILABLE, SilentExit};
use crate::session::Session;
use crate::sync::report::{find_sync_problem, print_sync_status};
use crate::terminal::{
    OutputFormat, format_count, format_size, format_time, format_variant, print_json, print_line, quote_argument,
};

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    syncs: Vec<SyncStatus>,
}

/// Prints the status. The exit code says whether the peer is ready, so that scripts can wait for it.
pub async fn show_status(session: &Session) -> Result<()> {
    let mut status = session.drive.get_status().await?;
    #[cfg(target_os = "linux")]
    status.problems.extend(super::mount::check_unsaved_edits(&status.drive_id));
    let syncs = session.drive.list_syncs().await?;
    status.problems.extend(syncs.iter().filter_map(find_sync_problem));
    status.problems.extend(status.mass_changes.iter().map(describe_mass_change));
    match session.format {
        OutputFormat::Json => print_json(&Report { status: &status, syncs })?,
        OutputFormat::Text => print_report(&status, &syncs)?,
    }
    if status.ready { Ok(()) } else { Err(SilentExit(EXIT_UNAVAILABLE).into()) }
}

fn describe_mass_change(change: &MassChange) -> Problem {
    let MassChange { member, peer, command, .. } = change;
    let counts =
        [(change.overwrite_count, "overwrite"), (change.rename_count, "rename"), (change.deletion_count, "deletion")];
    let [overwrites, renames, deletions] = counts.map(|(count, noun)| format_count(count, noun));
    let other_paths = change.has_other_paths.then(|| "directories that this peer cannot read".to_owned());
    let volumes = change.unreadable_volumes.iter().map(|name| format!("/{name} (no access)"));
    let paths = change.paths.iter().map(|path| format!("/{path}")).chain(volumes).chain(other_paths);
    let paths = Vec::from_iter(paths).join(", ");
    let grants = String::from_iter(change.grant_commands.iter().map(|grant| format!("`{grant}`, ")));
    let grants = if grants.is_empty() { grants } else { format!("{grants}and then, on your laptop, ") };
    let (time, peer_word) = (format_time(change.last_change_ns), quote_argument(peer));
    Problem {
        code: "mass_change".to_owned(),
        detail: format!(
            "{member} has made {overwrites}, {renames} and {deletions} on {peer}, the last at {time}, in {paths}"
        ),
        remedy: format!(
            "Ask {member}. If it is ransomware or a mistake, stop {peer} and run {grants}`{command}`. In any case, \
             `meshdrive peer dismiss {peer_word}` then ends this report."
        ),
    }
}

fn format_home_row(home: &VolumeStatus) -> [String; 5] {
    let age = home.oldest_single_site_seconds.filter(|_| home.single_site_bytes != Some(0)).map(Duration::from_secs);
    let prefix = if home.single_site_is_lower_bound { "at least " } else { "" };
    [
        home.path.as_str().to_owned(),
        home.site.clone().unwrap_or_default(),
        if home.available { "yes" } else { "NO" }.to_owned(),
        home.single_site_bytes.map_or("unknown".to_owned(), |bytes| format!("{prefix}{}", format_size(bytes))),
        age.map_or("-".to_owned(), |age| format!("{prefix}{}", humantime::format_duration(age))),
    ]
}

fn print_report(status: &Status, syncs: &[SyncStatus]) -> io::Result<()> {
    let Status { drive, peer, member, site, key_version, .. } = status;
    print_line(format!("{peer} is a {} of {member} at {site}, in the drive {drive}.", format_variant(status.kind)))?;
    let homes = Vec::from_iter(status.volumes.iter().filter(|volume| volume.site.is_some()));
    let (negation, scope) =
        (if status.ready { "" } else { "NOT " }, if homes.is_empty() { "" } else { " outside the homes" });
    print_line(format!("It is {negation}ready to read and save{scope}."))?;
    print_line(format!("It stores {}. The drive key is at version {key_version}.", format_size(status.stored_bytes)))?;
    print_line("")?;
    let heading = ["SITE", "LINK", "SERVERS REACHABLE", "LAPTOPS", "WAN THIS MONTH"];
    OutputFormat::Text.print_list(&status.sites, heading, |site| {
        let servers = format!("{} of {}", site.live_server_count, site.server_count);
        let traffic = site.wan_sent_bytes.map(format_size).zip(site.wan_received_bytes.map(format_size));
        let traffic = traffic.map_or("-".to_owned(), |(sent, received)| format!("{sent} sent, {received} received"));
        [site.name.clone(), format_variant(site.link), servers, site.laptop_count.to_string(), traffic]
    })?;
    print_line("")?;
    if !homes.is_empty() {
        let heading = ["VOLUME", "HOME", "AVAILABLE", "ONLY AT ITS SITE", "OLDEST OF THAT"];
        OutputFormat::Text.print_list(&homes, heading, |home| format_home_row(home))?;
        print_line("")?;
    }
    syncs.iter().try_for_each(print_sync_status)?;
    if status.problems.is_empty() {
        return print_line("No problems.");
    }
    for problem in &status.problems {
        print_line(format!("Problem: {}", problem.detail))?;
        print_line(format!("  To do: {}", problem.remedy))?;
    }
    Ok(())
}

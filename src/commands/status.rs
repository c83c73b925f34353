//! `status`.

use std::io;

use anyhow::Result;
use meshdrive_drive::{Administration, Status};

use crate::failure::{EXIT_UNAVAILABLE, SilentExit};
use crate::session::Session;
use crate::terminal::{OutputFormat, format_size, format_variant, print_json, print_line};

/// Prints the status. The exit code says whether the peer is ready, so that scripts can wait for it.
pub async fn show_status(session: &Session) -> Result<()> {
    let status = session.drive.get_status().await?;
    match session.format {
        OutputFormat::Json => print_json(&status)?,
        OutputFormat::Text => print_report(&status)?,
    }
    if status.ready { Ok(()) } else { Err(SilentExit(EXIT_UNAVAILABLE).into()) }
}

fn print_report(status: &Status) -> io::Result<()> {
    let Status { drive, peer, member, site, key_version, .. } = status;
    print_line(format!("{peer} is a {} of {member} at {site}, in the drive {drive}.", format_variant(status.kind)))?;
    print_line(if status.ready { "It is ready to read and save." } else { "It is NOT ready to read and save." })?;
    print_line(format!("It stores {}. The drive key is at version {key_version}.", format_size(status.stored_bytes)))?;
    print_line("")?;
    OutputFormat::Text.print_list(&status.sites, ["SITE", "LINK", "SERVERS REACHABLE", "LAPTOPS"], |site| {
        let servers = format!("{} of {}", site.live_server_count, site.server_count);
        [site.name.clone(), format_variant(site.link), servers, site.laptop_count.to_string()]
    })?;
    print_line("")?;
    if status.problems.is_empty() {
        return print_line("No problems.");
    }
    for problem in &status.problems {
        print_line(format!("Problem: {}", problem.detail))?;
        print_line(format!("  To do: {}", problem.remedy))?;
    }
    Ok(())
}

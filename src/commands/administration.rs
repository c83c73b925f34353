//! `ticket`, `settings`, `site` and `audit`.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use meshdrive_client::retry_write;
use meshdrive_core::interface::{
    Administration, ChangeOptions, DriveResult, LinkClass, PageRequest, SettingsChange, WriteOptions, format_period,
};
use serde_json::json;

use crate::arguments::create_variant_parser;
use crate::failure::{Failures, create_usage_error};
use crate::session::Session;
use crate::terminal::{format_time, format_variant};

pub const LINK_NAMES: &[&str] = &["fibre", "starlink", "lte", "geo"];

#[derive(Subcommand)]
pub enum TicketCommand {
    /// List the tickets with which peers can still join
    #[command(alias = "ls")]
    List,
    /// End tickets; the peers that have joined with them stay
    Revoke {
        /// The IDs from `ticket list`
        #[arg(required = true, value_name = "ID")]
        ids: Vec<String>,
    },
}

#[derive(Args)]
pub struct SettingsArguments {
    /// How long a superseded version stays readable; a shorter period also ends that of existing versions
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long a server may be unreachable before others take over from it
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    repair_delay: Option<Duration>,
    /// Allow a shorter retention period, which drops older versions for good
    #[arg(long, requires = "retention")]
    force: bool,
}

#[derive(Subcommand)]
pub enum SiteCommand {
    /// Change a site's link, or whether it accepts connections
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        /// The site
        name: String,
        /// The site's link to the internet
        #[arg(long, group = "change", ignore_case = true, value_parser = create_variant_parser::<LinkClass>(LINK_NAMES))]
        link: Option<LinkClass>,
        /// Other sites can dial the site's servers
        #[arg(long, group = "change", conflicts_with = "no_inbound")]
        inbound: bool,
        /// The site is behind NAT
        #[arg(long, group = "change")]
        no_inbound: bool,
    },
}

/// Calls `change` with one idempotency key until its outcome is settled.
pub async fn retry_change<T, F>(session: &Session, mut change: impl FnMut(ChangeOptions) -> F) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    retry_write(WriteOptions { timeout: session.timeout, ..WriteOptions::default() }, |options| change(options.into()))
        .await
}

pub async fn run_ticket_command(session: &Session, command: TicketCommand) -> Result<()> {
    let TicketCommand::Revoke { ids } = command else {
        let heading = ["ID", "MEMBER", "ROLE", "KIND", "USES LEFT", "EXPIRES", "ISSUED ON"];
        return Ok(session.format.print_list(
            &session.drive.list_tickets(session.timeout).await?,
            heading,
            |ticket| {
                let (role, kind) = (format_variant(ticket.role), format_variant(ticket.kind));
                let (uses, expiry) = (ticket.remaining_uses.to_string(), format_time(ticket.expires_ns));
                [ticket.id.clone(), ticket.member.clone(), role, kind, uses, expiry, ticket.issuer.clone()]
            },
        )?);
    };
    let mut failures = Failures::new(session.format);
    for id in ids {
        let result = retry_change(session, |options| session.drive.revoke_ticket(&id, options)).await;
        if failures.check_result(result.map_err(Into::into)).is_some() {
            session.format.print_result(&json!({"id": id}), format!("revoked ticket {id}"))?;
        }
    }
    failures.into_result()
}

pub async fn show_or_change_settings(session: &Session, arguments: SettingsArguments) -> Result<()> {
    let [retention_seconds, repair_delay_seconds] =
        [arguments.retention, arguments.repair_delay].map(|value| Some(value?.as_secs()));
    if retention_seconds.is_some() && !arguments.force {
        // An empty change commits nothing, but brings the peer's roster up to date with a quorum.
        let empty_change = SettingsChange::Drive { retention_seconds: None, repair_delay_seconds: None };
        session.drive.change_settings(empty_change, session.timeout.into()).await?;
    }
    let current_seconds = session.drive.get_settings().await?.retention_seconds;
    if let Some(seconds) = retention_seconds.filter(|&seconds| seconds < current_seconds && !arguments.force) {
        return Err(create_usage_error(format!(
            "nothing was changed: a retention period of {} instead of {} drops older versions for good; add --force",
            format_period(seconds),
            format_period(current_seconds)
        )));
    }
    if retention_seconds.or(repair_delay_seconds).is_some() {
        let change = SettingsChange::Drive { retention_seconds, repair_delay_seconds };
        retry_change(session, |options| session.drive.change_settings(change.clone(), options)).await?;
    }
    Ok(session.format.print_list(
        &[session.drive.get_settings().await?],
        ["RETENTION", "REPAIR DELAY"],
        |settings| [settings.retention_seconds, settings.repair_delay_seconds].map(format_period),
    )?)
}

pub async fn run_site_command(
    session: &Session,
    SiteCommand::Set { name, link, inbound, no_inbound }: SiteCommand,
) -> Result<()> {
    let text = format!("changed site {name}");
    apply_change(
        session,
        SettingsChange::Site { name, link, inbound: (inbound || no_inbound).then_some(inbound) },
        text,
    )
    .await
}

pub async fn apply_change(session: &Session, change: SettingsChange, text: String) -> Result<()> {
    retry_change(session, |options| session.drive.change_settings(change.clone(), options)).await?;
    Ok(session.format.print_result(&change, text)?)
}

pub async fn list_audit_events(session: &Session) -> Result<()> {
    let (mut events, mut request) = (Vec::new(), Some(PageRequest::default()));
    while let Some(page_request) = request {
        let page = session.drive.list_audit_events(page_request).await?;
        events.extend(page.events);
        request = page.next_cursor.map(|cursor| PageRequest { cursor: Some(cursor), limit: None });
    }
    Ok(session.format.print_list(&events, ["TIME", "MEMBER", "PEER", "ACTION", "DETAIL"], |event| {
        [
            format_time(event.time_ns),
            event.member.clone(),
            event.peer.clone(),
            event.action.clone(),
            event.detail.clone(),
        ]
    })?)
}

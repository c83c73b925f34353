//! `undone`.

use anyhow::Result;
use clap::Args;
use meshdrive_core::interface::{Administration, UndoneList};

use crate::session::Session;
use crate::terminal::{OutputFormat, format_size, format_time};

#[derive(Args)]
pub struct UndoneArguments {
    /// Forget the saves that this peer has failed to save again, and release their content
    #[arg(long)]
    dismiss_saves: bool,
    /// As an admin, declare that the listed revocations and purges need no repetition
    #[arg(long)]
    dismiss_changes: bool,
}

pub async fn list_or_dismiss(session: &Session, arguments: UndoneArguments) -> Result<()> {
    if arguments.dismiss_changes {
        session.drive.dismiss_undone_changes(session.timeout).await?;
    }
    if arguments.dismiss_saves {
        session.drive.dismiss_undone_saves().await?;
    }
    let list = session.drive.list_undone().await?;
    if session.format != OutputFormat::Text || list == UndoneList::default() {
        return Ok(session.format.print_result(&list, "this peer knows of nothing that is still undone")?);
    }
    if !list.changes.is_empty() {
        session.format.print_list(&list.changes, ["ACTION", "DETAIL", "REPEATED"], |change| {
            let repetition = if change.automatic { "by an admin's peer" } else { "only by an admin's command" };
            [change.action.clone(), change.detail.clone(), repetition.to_owned()]
        })?;
    }
    if !list.saves.is_empty() {
        session.format.print_list(&list.saves, ["PATH", "VERSION", "MEMBER", "SAVED", "SIZE", "STATE"], |save| {
            let (path, version, time) = (save.path.to_string(), save.version.to_string(), format_time(save.saved_ns));
            let state = save.cause.clone().unwrap_or_else(|| "being saved again".to_owned());
            [path, version, save.member.clone(), time, format_size(save.size), state]
        })?;
    }
    Ok(())
}

//! `group`.

use anyhow::Result;
use clap::Subcommand;
use meshdrive_core::interface::Administration;
use serde_json::json;

use super::administration::retry_change;
use super::membership::wait_for_rotation;
use crate::session::Session;

#[derive(Subcommand)]
pub enum GroupCommand {
    /// List the groups
    #[command(alias = "ls")]
    List,
    /// Add a member to a group, and create that if it is new (admins only)
    Add {
        /// The group
        group: String,
        /// The member
        member: String,
    },
    /// Take a member out of a group (admins only)
    #[command(alias = "rm")]
    Remove {
        /// The group
        group: String,
        /// The member
        member: String,
    },
}

pub async fn run_group_command(session: &Session, command: GroupCommand) -> Result<()> {
    let (group, member, is_member) = match command {
        GroupCommand::List => {
            let groups = session.drive.list_groups().await?;
            return Ok(session
                .format
                .print_list(&groups, ["GROUP", "MEMBERS"], |group| [group.name.clone(), group.members.join(", ")])?);
        }
        GroupCommand::Add { group, member } => (group, member, true),
        GroupCommand::Remove { group, member } => (group, member, false),
    };
    let change = retry_change(session, |options| session.drive.set_group_member(&group, &member, is_member, options));
    wait_for_rotation(session, change).await?;
    let text = format!("{member} is {} group {group}", if is_member { "in" } else { "no longer in" });
    Ok(session.format.print_result(&json!({"group": group, "member": member, "in_group": is_member}), text)?)
}

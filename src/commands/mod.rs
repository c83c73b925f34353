//! The table of commands, and the dispatch to each.

mod administration;
mod check;
mod conflicts;
mod copy;
mod enrolment;
#[cfg(target_os = "linux")]
mod gateway;
mod get;
mod groups;
mod list;
mod lock;
mod log;
mod membership;
#[cfg(target_os = "linux")]
pub mod mount;
mod netcheck;
mod organize;
mod pin;
mod purge;
mod put;
mod recovery;
mod recovery_key;
mod relay;
mod remove;
mod restore;
mod serve;
mod setup;
mod status;
mod sync;
mod undone;
mod usage;
mod volumes;
mod web;

use std::io::{self, Write};

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::arguments::GlobalOptions;
use crate::cluster::{ClusterCommand, run_cluster_command};
use crate::failure::EXIT_CODE_HELP;
use crate::session::Session;

/// Each concurrent transfer needs a connection and a file, and the usual default of 1,024 descriptors is too few.
const DESCRIPTOR_LIMIT: u64 = 65_536;
/// The workers drive the connections, and the mount's requests, while the main thread runs the command.
const CLIENT_WORKER_COUNT: usize = 4;

/// A peer-to-peer encrypted shared drive.
///
/// Run `meshdrive cluster up` to try it on this machine.
#[derive(Parser)]
#[command(name = "meshdrive", version, after_long_help = EXIT_CODE_HELP)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub options: GlobalOptions,
}

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Client(ClientCommand),
    /// Found a new drive, with this machine as its first server
    Init(enrolment::InitArguments),
    /// Create a peer's keys on this machine, and enrol it with a ticket from `invite`
    Join(enrolment::JoinArguments),
    /// Join with a ticket, and synchronize a directory in the background, now and after each login
    Setup(setup::SetupArguments),
    /// Start the peer and the directories of `setup` in the background
    Start(setup::StartArguments),
    /// Stop what `setup` or `start` has started
    Stop(setup::StopArguments),
    /// Create a peer's keys and print the public key, for a fleet file
    Keygen,
    /// Create or use a key that replaces the admin's peers
    #[command(subcommand)]
    RecoveryKey(recovery_key::RecoveryKeyCommand),
    /// Run a peer in the foreground
    Serve(serve::ServeArguments),
    /// Serve the drive to Windows and macOS as an SMB share, through Samba
    #[cfg(target_os = "linux")]
    Gateway(gateway::GatewayArguments),
    /// Run a drive on this machine, or provision a fleet
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

// The commands that call a running peer.
#[derive(Subcommand)]
pub enum ClientCommand {
    /// Save local files on the drive
    ///
    /// A file replaces only the version that it was fetched or last saved as. If someone else has saved since, the
    /// command is refused with exit code 3 and changes nothing.
    Put(put::PutArguments),
    /// Fetch files, and remember their versions for a later put
    Get(get::GetArguments),
    /// Write a file to standard output
    Cat(get::CatArguments),
    /// Append to a file atomically, creating it if needed
    Append(put::AppendArguments),
    /// List a directory
    Ls(list::ListArguments),
    /// Find files and directories by name
    Find(list::FindArguments),
    /// Compare a local file or tree with the drive by content; exit with 3 if they differ
    Check(check::CheckArguments),
    /// Create directories and their missing parents
    Mkdir(organize::MkdirArguments),
    /// Copy files or trees within the drive, without sending their content
    Cp(copy::CopyArguments),
    /// Move or rename a file or directory atomically
    Mv(organize::MoveArguments),
    /// Delete files or directories; their history remains
    Rm(remove::RemoveArguments),
    /// List the versions of a file, or the changes below a directory
    Log(log::LogArguments),
    /// List the conflict copies, with both authors; delete a copy once its changes are in the file
    Conflicts(conflicts::ConflictsArguments),
    /// Show the current and the retained bytes of a tree, by directory or by member
    Du(usage::UsageArguments),
    /// Make a file or tree as it was, by new versions
    Restore(restore::RestoreArguments),
    /// Print each new version as it appears
    Watch(log::WatchArguments),
    /// Run a command while holding a file's lease, so that no one else can write the file
    Lock(lock::LockArguments),
    /// End a file's lease, whoever holds it (admins only)
    Unlock(lock::UnlockArguments),
    /// Keep a file or directory on this peer for offline use, or list the pins
    Pin(pin::PinArguments),
    /// Remove a pin
    Unpin(pin::UnpinArguments),
    /// Keep a local directory and a directory of the drive the same, in both directions, until Ctrl-C
    Sync(sync::SyncArguments),
    /// Mount the drive as a directory until Ctrl-C
    #[cfg(target_os = "linux")]
    Mount(mount::MountArguments),
    /// List, export and retry the edits on the mount that could not be saved
    #[cfg(target_os = "linux")]
    Unsaved(mount::UnsavedArguments),
    /// Show the health of this peer and of the drive
    Status,
    /// Test the connections to each site, and show why one fails
    Netcheck,
    /// Reconnect this site after the loss of every site that accepts connections
    #[command(subcommand)]
    Relay(relay::RelayCommand),
    /// Serve the web page on this machine, and print its link
    Web(web::WebArguments),
    /// Issue a ticket with which a new peer joins the drive
    Invite(membership::InviteArguments),
    /// List and remove members, and change their roles
    #[command(subcommand)]
    Member(membership::MemberCommand),
    /// Manage groups of members, which access lists can name
    #[command(subcommand)]
    Group(groups::GroupCommand),
    /// List, remove and drain peers
    #[command(subcommand)]
    Peer(membership::PeerCommand),
    /// List and revoke tickets
    #[command(subcommand)]
    Ticket(administration::TicketCommand),
    /// Manage volumes: top-level directories that can have an access list, a quota and a home at one site
    #[command(subcommand)]
    Volume(volumes::VolumeCommand),
    /// Change a site
    #[command(subcommand)]
    Site(administration::SiteCommand),
    /// Show or change the drive's retention period and repair delay
    Settings(administration::SettingsArguments),
    /// List what a restore from backups has undone and is not repeated yet
    Undone(undone::UndoneArguments),
    /// List joins, removals and other administrative changes
    Audit,
    /// Make earlier versions of a file unreadable for good (admins only)
    Purge(purge::PurgeArguments),
    /// Continue the drive after too many servers are gone for good, and list the lost files (admins only)
    ///
    /// All other servers must be running. Saves that reached only the lost servers are undone.
    Recover(recovery::RecoverArguments),
}

pub fn run_command(command: Command, options: &GlobalOptions) -> Result<()> {
    rlimit::increase_nofile_limit(DESCRIPTOR_LIMIT)?;
    match command {
        Command::Client(command) => block_on(run_client_command(command, &Session::open(options)?)),
        Command::Init(arguments) => enrolment::initialize_drive(arguments, options),
        Command::Join(arguments) => block_on(enrolment::join_drive(arguments, options)),
        Command::Setup(arguments) => block_on(setup::set_up_laptop(arguments, options)),
        Command::Start(arguments) => block_on(setup::start_processes(arguments, options)),
        Command::Stop(arguments) => block_on(setup::stop_processes(arguments, options)),
        Command::RecoveryKey(command) => block_on(recovery_key::run_recovery_key_command(command, options)),
        Command::Keygen => enrolment::generate_keys(options),
        Command::Serve(arguments) => serve::serve_peer(&options.selection.get_data_directory()?, &arguments),
        #[cfg(target_os = "linux")]
        Command::Gateway(arguments) => block_on(gateway::run_gateway_command(arguments, options)),
        Command::Cluster(command) => block_on(run_cluster_command(command, options)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "meshdrive", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(CLIENT_WORKER_COUNT).enable_all().build()?;
    let result = runtime.block_on(command);
    meshdrive_platform::shut_down_runtime(runtime);
    result
}

async fn run_client_command(command: ClientCommand, session: &Session) -> Result<()> {
    match command {
        ClientCommand::Put(arguments) => put::put_files(session, arguments).await,
        ClientCommand::Get(arguments) => get::get_files(session, arguments).await,
        ClientCommand::Cat(arguments) => get::print_file(session, arguments).await,
        ClientCommand::Append(arguments) => put::append_to_file(session, arguments).await,
        ClientCommand::Ls(arguments) => list::list_entries(session, arguments).await,
        ClientCommand::Find(arguments) => list::find_entries(session, arguments).await,
        ClientCommand::Check(arguments) => check::compare_trees(session, arguments).await,
        ClientCommand::Mkdir(arguments) => organize::create_directories(session, arguments).await,
        ClientCommand::Cp(arguments) => copy::copy_paths(session, arguments).await,
        ClientCommand::Mv(arguments) => organize::move_entry(session, arguments).await,
        ClientCommand::Rm(arguments) => remove::remove_paths(session, arguments).await,
        ClientCommand::Log(arguments) => log::list_history(session, arguments).await,
        ClientCommand::Du(arguments) => usage::print_usage(session, arguments).await,
        ClientCommand::Conflicts(arguments) => conflicts::print_conflicts(session, arguments).await,
        ClientCommand::Restore(arguments) => restore::restore_path(session, arguments).await,
        ClientCommand::Watch(arguments) => log::watch_versions(session, arguments).await,
        ClientCommand::Unlock(arguments) => lock::break_lease(session, arguments).await,
        ClientCommand::Lock(arguments) => lock::run_under_lease(session, arguments).await,
        ClientCommand::Pin(arguments) => pin::add_or_list_pins(session, arguments).await,
        ClientCommand::Unpin(arguments) => pin::remove_pin(session, arguments).await,
        #[cfg(target_os = "linux")]
        ClientCommand::Mount(arguments) => mount::mount_drive(session, arguments).await,
        #[cfg(target_os = "linux")]
        ClientCommand::Unsaved(arguments) => mount::run_unsaved_command(session, arguments).await,
        ClientCommand::Relay(command) => relay::run_relay_command(session, command).await,
        ClientCommand::Netcheck => netcheck::check_network(session).await,
        ClientCommand::Sync(arguments) => sync::synchronize_directory(session, arguments).await,
        ClientCommand::Status => status::show_status(session).await,
        ClientCommand::Web(arguments) => web::serve_web_page(session, arguments).await,
        ClientCommand::Invite(arguments) => membership::create_invitation(session, arguments).await,
        ClientCommand::Recover(arguments) => recovery::recover_drive(session, arguments).await,
        ClientCommand::Ticket(command) => administration::run_ticket_command(session, command).await,
        ClientCommand::Volume(command) => volumes::run_volume_command(session, command).await,
        ClientCommand::Site(command) => administration::run_site_command(session, command).await,
        ClientCommand::Settings(arguments) => administration::show_or_change_settings(session, arguments).await,
        ClientCommand::Undone(arguments) => undone::list_or_dismiss(session, arguments).await,
        ClientCommand::Audit => administration::list_audit_events(session).await,
        ClientCommand::Purge(arguments) => purge::purge_versions(session, arguments).await,
        ClientCommand::Member(command) => membership::run_member_command(session, command).await,
        ClientCommand::Group(command) => groups::run_group_command(session, command).await,
        ClientCommand::Peer(command) => membership::run_peer_command(session, command).await,
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn command_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}

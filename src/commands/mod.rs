//! The table of commands, and the dispatch to each.

mod enrolment;
mod get;
mod list;
mod lock;
mod membership;
#[cfg(target_os = "linux")]
mod mount;
mod organize;
mod pin;
mod put;
mod remove;
mod serve;
mod status;
mod web;

use std::io::{self, Write};

use anyhow::Result;
use clap::{CommandFactory, Subcommand};

use crate::arguments::{Arguments, GlobalOptions};
use crate::cluster::{ClusterCommand, run_cluster_command};
use crate::session::Session;

/// Each concurrent transfer needs a connection and a file, and the usual default of 1,024 descriptors is too few.
const DESCRIPTOR_LIMIT: u64 = 65_536;
/// The workers drive the connections, and the mount's requests, while the main thread runs the command.
const CLIENT_WORKER_COUNT: usize = 4;

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Client(ClientCommand),
    /// Found a new drive, with this machine as its first server
    Init(enrolment::InitArguments),
    /// Create a peer's keys on this machine, and enrol it with a ticket from `invite`
    Join(enrolment::JoinArguments),
    /// Create a peer's keys and print the public key, for a fleet file
    Keygen,
    /// Run a peer in the foreground
    Serve(serve::ServeArguments),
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
    /// Create directories and their missing parents
    Mkdir(organize::MkdirArguments),
    /// Move or rename a file or directory atomically
    Mv(organize::MoveArguments),
    /// Delete files or directories; their history remains
    Rm(remove::RemoveArguments),
    /// List the versions of a file, oldest first
    Log(list::LogArguments),
    /// Save an earlier version of a file as its newest
    Restore(remove::RestoreArguments),
    /// Print each new version as it appears
    Watch(list::WatchArguments),
    /// Run a command while holding a file's lease, so that no one else can write the file
    Lock(lock::LockArguments),
    /// Keep a file or directory on this peer for offline use, or list the pins
    Pin(pin::PinArguments),
    /// Remove a pin
    Unpin(pin::UnpinArguments),
    /// Mount the drive as a directory until Ctrl-C
    #[cfg(target_os = "linux")]
    Mount(mount::MountArguments),
    /// List, export and retry the edits on the mount that could not be saved
    #[cfg(target_os = "linux")]
    Unsaved(mount::UnsavedArguments),
    /// Show the health of this peer and of the drive
    Status,
    /// Serve the web page on this machine, and print its link
    Web(web::WebArguments),
    /// Issue a ticket with which a new peer joins the drive
    Invite(membership::InviteArguments),
    /// List and remove members, and change their roles
    #[command(subcommand)]
    Member(membership::MemberCommand),
    /// List, remove and drain peers
    #[command(subcommand)]
    Peer(membership::PeerCommand),
}

pub fn run_command(command: Command, options: &GlobalOptions) -> Result<()> {
    rlimit::increase_nofile_limit(DESCRIPTOR_LIMIT)?;
    match command {
        Command::Client(command) => block_on(run_client_command(command, &Session::open(options)?)),
        Command::Init(arguments) => enrolment::initialize_drive(arguments, options),
        Command::Join(arguments) => block_on(enrolment::join_drive(arguments, options)),
        Command::Keygen => enrolment::generate_keys(options),
        Command::Serve(arguments) => serve::serve_peer(&options.selection.get_data_directory()?, &arguments),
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
    runtime.shutdown_background();
    result
}

async fn run_client_command(command: ClientCommand, session: &Session) -> Result<()> {
    match command {
        ClientCommand::Put(arguments) => put::put_files(session, arguments).await,
        ClientCommand::Get(arguments) => get::get_files(session, arguments).await,
        ClientCommand::Cat(arguments) => get::print_file(session, arguments).await,
        ClientCommand::Append(arguments) => put::append_to_file(session, arguments).await,
        ClientCommand::Ls(arguments) => list::list_entries(session, arguments).await,
        ClientCommand::Mkdir(arguments) => organize::create_directories(session, arguments).await,
        ClientCommand::Mv(arguments) => organize::move_entry(session, arguments).await,
        ClientCommand::Rm(arguments) => remove::remove_paths(session, arguments).await,
        ClientCommand::Log(arguments) => list::list_history(session, arguments).await,
        ClientCommand::Restore(arguments) => remove::restore_file(session, arguments).await,
        ClientCommand::Watch(arguments) => list::watch_versions(session, arguments).await,
        ClientCommand::Lock(arguments) => lock::run_under_lease(session, arguments).await,
        ClientCommand::Pin(arguments) => pin::add_or_list_pins(session, arguments).await,
        ClientCommand::Unpin(arguments) => pin::remove_pin(session, arguments).await,
        #[cfg(target_os = "linux")]
        ClientCommand::Mount(arguments) => mount::mount_drive(session, arguments).await,
        #[cfg(target_os = "linux")]
        ClientCommand::Unsaved(arguments) => mount::run_unsaved_command(session, arguments).await,
        ClientCommand::Status => status::show_status(session).await,
        ClientCommand::Web(arguments) => web::serve_web_page(session, arguments).await,
        ClientCommand::Invite(arguments) => membership::create_invitation(session, arguments).await,
        ClientCommand::Member(command) => membership::run_member_command(session, command).await,
        ClientCommand::Peer(command) => membership::run_peer_command(session, command).await,
    }
}

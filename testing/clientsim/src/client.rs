//! What a front end implements to be simulated.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meshdrive_client::PossessionStore;
use meshdrive_core::path::DrivePath;
use meshdrive_drive::Services;

/// Identifies one run of a program, such as an editor or `cp`. It starts at 1.
pub type ProgramId = u32;

/// One user's laptop.
#[derive(Clone)]
pub struct UserPeer {
    /// The peer, which implements `Drive`.
    pub services: Arc<Services>,
    /// What the peer's clients have had.
    pub possessions: Arc<PossessionStore>,
    /// The peer's name.
    pub name: String,
    /// An empty directory for the client's local state.
    pub directory: PathBuf,
    pub(crate) is_offline: Arc<AtomicBool>,
}

impl UserPeer {
    /// Returns whether an outage separates the peer from all others.
    pub fn is_offline(&self) -> bool {
        self.is_offline.load(Ordering::Relaxed)
    }
}

/// What a program does to a file system. A call opens and closes its file.
#[derive(Clone, Debug)]
pub enum Call {
    /// Reads a whole file, and returns [`Reply::Content`].
    Read(DrivePath),
    /// Returns [`Reply::Names`].
    List(DrivePath),
    /// Creates or truncates a file, and writes the bytes. Its directory must exist.
    Write(DrivePath, Vec<u8>),
    /// As `Write`, but sets the size last, as `rsync --inplace` does.
    Overwrite(DrivePath, Vec<u8>),
    /// Appends to an existing file, without reading it.
    Append(DrivePath, Vec<u8>),
    /// Deletes a file.
    Remove(DrivePath),
    /// Renames a directory to a free name, or a file to any name.
    Rename(DrivePath, DrivePath),
    /// Creates a directory.
    CreateDirectory(DrivePath),
    /// Deletes an empty directory.
    RemoveDirectory(DrivePath),
}

impl Call {
    /// Returns the first path of the call.
    pub fn get_path(&self) -> &DrivePath {
        use Call::*;
        let (Read(path)
        | List(path)
        | Write(path, _)
        | Overwrite(path, _)
        | Append(path, _)
        | Remove(path)
        | Rename(path, _)
        | CreateDirectory(path)
        | RemoveDirectory(path)) = self;
        path
    }
}

/// The result of a successful [`Call`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The call returns nothing.
    Done,
    /// The bytes of a file.
    Content(Vec<u8>),
    /// The entries of a directory.
    Names(Vec<String>),
}

/// Why a [`Call`] failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The front end takes the save for a stale one.
    Refused,
    /// The file or its directory does not exist.
    NotFound,
    /// The directory to create exists.
    Exists,
    /// An outage or a lease prevents the call. The user repeats it later.
    Unavailable,
    /// Any other error, which is a violation.
    Unexpected(String),
}

/// A front end, as one user runs it.
#[expect(async_fn_in_trait, reason = "a schedule runs on one thread")]
pub trait Client: Sized {
    /// False if the user also reads through another interface. Such a read prevents no refusal, so
    /// [`crate::Rule::TurnIsSaved`] does not apply.
    const SEES_ALL_READS: bool = true;

    /// Starts the front end, with the state that an earlier one has left in `peer.directory`.
    async fn start(peer: UserPeer) -> Self;

    /// Stops the front end, as an unmount does. Programs go on running.
    async fn stop(self) {}

    /// Executes `call` for `program`.
    async fn execute_call(&mut self, program: ProgramId, call: &Call) -> Result<Reply, Failure>;

    /// Follows each step of this user, and precedes most. A front end that saves in the background does so now.
    async fn synchronize(&mut self) -> Result<(), Failure> {
        Ok(())
    }
}

//! What the mount knows about the process behind a request. FUSE itself gives only a thread ID.

pub mod descriptors;
pub mod proc_files;
mod queries;

use std::path::Path;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use self::descriptors::{DescriptorTarget, SourceFile};

/// A process ID with the start time that tells it from a later process with the same ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessKey {
    pub process_id: i32,
    pub start_time: u64,
}

/// The origin of a request. All callers that `/proc` does not show share the default value.
#[derive(Clone, Copy, Debug, Default)]
pub struct Caller {
    pub process: ProcessKey,
    pub is_git: bool,
}

/// How a parent process runs its child.
#[derive(Default)]
pub struct ChildRole {
    /// False for a copy of the parent, and for a shell's background job, which ignores `SIGINT`.
    pub is_command: bool,
    /// Whether it is in the foreground of a terminal, where Ctrl-C reaches it.
    pub is_in_foreground: bool,
    pub parent_id: i32,
}

/// The processes that call the mount. A query that fails returns the default value.
#[async_trait]
pub trait ProcessTable: Send + Sync {
    /// Returns the process that runs the thread.
    async fn identify_caller(&self, thread_id: u32) -> Caller;
    /// Returns the ID of the process that runs the thread.
    async fn find_process_id(&self, thread_id: u32) -> Option<i32>;
    /// Returns the ID of the parent of the process that runs the thread.
    async fn find_parent_id(&self, thread_id: u32) -> Option<i32>;
    /// Returns whether the thread is exiting. The kernel frees its memory before it closes its descriptors.
    async fn is_exiting(&self, thread_id: u32) -> bool;
    /// Returns the signal that is ending the thread's process. A normal exit also signals the other threads.
    async fn find_fatal_signal(&self, thread_id: u32) -> Option<i32>;
    /// Returns how its parent runs the process of the thread.
    async fn find_child_role(&self, thread_id: u32) -> ChildRole;
    /// Returns the name of the program that runs the thread, or an empty string.
    async fn get_program_name(&self, thread_id: u32) -> String;
    /// Returns false if the thread is known to be in another call than a rename, and not to be preparing one as `mv` does.
    async fn may_be_renaming(&self, thread_id: u32) -> bool;
    /// Returns whether the thread is known to be in `dup2` or `dup3`. The kernel discards the result of the `close` in them.
    async fn is_replacing_descriptor(&self, thread_id: u32) -> bool;
    /// Returns the program and the arguments of `process`, each without its directory.
    async fn list_argument_names(&self, process: ProcessKey) -> Vec<String>;
    /// Returns whether `process` has mapped a file whose name begins with `library_name`.
    async fn has_loaded_library(&self, process: ProcessKey, library_name: &str) -> bool;
    /// Returns the regular files beside the file with `name` that `process` has open outside `mount_point`.
    async fn list_source_files(&self, process: ProcessKey, name: &str, mount_point: &Path) -> Vec<SourceFile>;
    /// As [`Self::is_running`], with a timeout.
    async fn has_ended(&self, process: ProcessKey) -> bool;
    /// Returns whether `process` has not exited.
    fn is_running(&self, process: ProcessKey) -> bool;
    /// Returns the process ID that the kernel has allocated last.
    fn get_last_process_id(&self) -> Option<u32>;
    /// Returns whether the process with `process_id` has a writable descriptor of `target`.
    async fn has_descriptor(&self, process_id: i32, target: DescriptorTarget) -> bool;
    /// As [`Self::has_descriptor`], for the processes that began after the one with `last_process_id`. Only those can have
    /// inherited a descriptor that was opened then.
    async fn has_inherited_descriptor(&self, last_process_id: u32, target: DescriptorTarget) -> bool;

    /// Returns whether a signal is ending the thread's process.
    async fn is_killed(&self, thread_id: u32) -> bool {
        self.find_fatal_signal(thread_id).await.is_some()
    }
}

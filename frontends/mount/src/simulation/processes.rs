//! Simulated programs. Each is one thread of one process, never exits, and shares no descriptor.

use std::path::Path;

use async_trait::async_trait;

use crate::processes::descriptors::{DescriptorTarget, SourceFile};
use crate::processes::{Caller, ChildRole, ProcessKey, ProcessTable};

pub struct SimulatedProcesses;

#[async_trait]
impl ProcessTable for SimulatedProcesses {
    async fn identify_caller(&self, thread_id: u32) -> Caller {
        Caller { process: ProcessKey { process_id: thread_id.cast_signed(), start_time: 0 }, is_git: false }
    }

    async fn find_process_id(&self, thread_id: u32) -> Option<i32> {
        Some(thread_id.cast_signed())
    }

    async fn find_parent_id(&self, _: u32) -> Option<i32> {
        None
    }

    async fn is_exiting(&self, _: u32) -> bool {
        false
    }

    async fn find_fatal_signal(&self, _: u32) -> Option<i32> {
        None
    }

    async fn find_child_role(&self, _: u32) -> ChildRole {
        ChildRole::default()
    }

    async fn get_program_name(&self, _: u32) -> String {
        String::new()
    }

    async fn is_replacing_descriptor(&self, _: u32) -> bool {
        false
    }

    async fn may_be_renaming(&self, _: u32) -> bool {
        true
    }

    async fn list_argument_names(&self, _: ProcessKey) -> Vec<String> {
        Vec::new()
    }

    async fn has_loaded_library(&self, _: ProcessKey, _: &str) -> bool {
        false
    }

    async fn list_source_files(&self, _: ProcessKey, _: &str, _: &Path) -> Vec<SourceFile> {
        Vec::new()
    }

    async fn has_ended(&self, _: ProcessKey) -> bool {
        false
    }

    fn is_running(&self, _: ProcessKey) -> bool {
        true
    }

    fn get_last_process_id(&self) -> Option<u32> {
        None
    }

    async fn has_descriptor(&self, _: i32, _: DescriptorTarget) -> bool {
        false
    }

    async fn has_inherited_descriptor(&self, _: u32, _: DescriptorTarget) -> bool {
        false
    }
}

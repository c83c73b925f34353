//! Shows `cp` one `st_ino` for all versions of a file.
//!
//! `cp` skips a file if `open` finds another serial number than `stat` did, which a colleague's append causes. Other
//! programs need that change: `tail -F` opens the file again only then, and `mv` recognizes a file that it has
//! just moved by its number.

use fuser::INodeNo;
use meshdrive_core::path::DrivePath;

use super::Volume;
use crate::inodes::Inode;

impl Volume {
    /// Records that the thread has found the file `inode` at its path.
    pub async fn record_found_file(&self, thread_id: u32, inode: &Inode) {
        let key = (thread_id, inode.get_path());
        let first_number = self.first_serial_numbers.lock().get(&key).copied();
        if first_number.is_some_and(|number| number != inode.serial_number)
            && self.processes.get_program_name(thread_id).await == "cp"
        {
            inode.state.lock().has_other_serial_numbers = true;
        } else {
            self.first_serial_numbers.lock().insert(key, inode.serial_number);
        }
    }

    /// Removes the records at and below `path`, whose files take their serial numbers to another path.
    pub(super) fn remove_first_serial_numbers(&self, path: &DrivePath) {
        let mut numbers = self.first_serial_numbers.lock();
        let keys = Vec::from_iter(numbers.iter().map(|(key, _)| key).filter(|key| key.1.starts_with(path)).cloned());
        for key in keys {
            numbers.remove(&key);
        }
    }

    /// Returns the serial number of the first version that the thread has found at the path of `inode`.
    pub fn find_first_serial_number(&self, thread_id: u32, inode: &Inode) -> Option<INodeNo> {
        let key = Some((thread_id, inode.get_path())).filter(|_| inode.state.lock().has_other_serial_numbers)?;
        self.first_serial_numbers.lock().get(&key).copied()
    }
}

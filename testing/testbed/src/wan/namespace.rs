//! Anonymous network namespaces.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use netconfig_rs::Interface;
use netconfig_rs::sys::InterfaceExt;
use rustix::thread::{LinkNameSpaceType, UnshareFlags};

/// A descriptor that keeps a network namespace alive.
pub(crate) struct Namespace(File);

/// Moves the thread back to its original namespace when dropped, also during a panic.
struct RestoreGuard(Namespace);

impl Drop for RestoreGuard {
    fn drop(&mut self) {
        self.0.attach_thread().expect("a thread that left a network namespace has permission to return to it");
    }
}

impl Namespace {
    /// Creates a namespace whose only device is an enabled loopback.
    pub(crate) fn new() -> io::Result<Self> {
        let original = Self::open_current()?;
        // SAFETY: only `UnshareFlags::FILES` can invalidate descriptors that other threads use.
        #[expect(unsafe_code)]
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET) }?;
        let _guard = RestoreGuard(original);
        Interface::try_from_name("lo")?.set_up(true)?;
        Self::open_current()
    }

    /// Calls `function` on the current thread inside this namespace.
    pub(crate) fn run_function<T>(&self, function: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let original = Self::open_current()?;
        self.attach_thread()?;
        let _guard = RestoreGuard(original);
        function()
    }

    fn open_current() -> io::Result<Self> {
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    fn attach_thread(&self) -> io::Result<()> {
        Ok(rustix::thread::move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }
}

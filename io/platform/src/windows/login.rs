//! Programs that start at login and run in the background.

use std::io;
use std::os::windows::io::AsRawHandle;
use std::os::windows::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use windows_sys::Win32::Foundation::{HANDLE_FLAG_INHERIT, SetHandleInformation};
use windows_sys::Win32::System::Registry::{HKEY_CURRENT_USER, REG_SZ, RegDeleteKeyValueW, RegSetKeyValueW};
use windows_sys::Win32::System::Threading::CREATE_NO_WINDOW;
use windows_sys::core::{PCWSTR, w};

use super::ffi::{check_error_code, encode_text};

const RUN_KEY: PCWSTR = w!(r"Software\Microsoft\Windows\CurrentVersion\Run");
const VALUE_NAME: PCWSTR = w!("meshdrive");

/// Makes each login of this user run `program` with the plain word `argument`.
pub fn add_login_command(program: &Path, argument: &str) -> io::Result<()> {
    let command = encode_text(format!("\"{}\" {argument}", program.display()))?;
    let size = size_of_val(command.as_slice()) as u32;
    // SAFETY: all strings end with NUL, and `command` has the stated size.
    check_error_code(unsafe {
        RegSetKeyValueW(HKEY_CURRENT_USER, RUN_KEY, VALUE_NAME, REG_SZ, command.as_ptr().cast(), size)
    })
}

/// Undoes [`add_login_command`], or fails with [`io::ErrorKind::NotFound`].
pub fn remove_login_command() -> io::Result<()> {
    // SAFETY: both strings end with NUL.
    check_error_code(unsafe { RegDeleteKeyValueW(HKEY_CURRENT_USER, RUN_KEY, VALUE_NAME) })
}

/// Starts a process with its own, invisible console.
pub fn spawn_detached(command: &mut Command) -> io::Result<Child> {
    // The child would inherit these, and a reader of this process's output would wait for the child's exit.
    for handle in [io::stdin().as_raw_handle(), io::stdout().as_raw_handle(), io::stderr().as_raw_handle()] {
        // SAFETY: the call only fails for an invalid handle.
        unsafe { SetHandleInformation(handle, HANDLE_FLAG_INHERIT, 0) };
    }
    command.creation_flags(CREATE_NO_WINDOW).spawn()
}

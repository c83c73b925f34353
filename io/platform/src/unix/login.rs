//! Programs that start at login and run in the background.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::{fs, io};

/// Makes each login of this user to a desktop run `program` with the plain word `argument`.
pub fn add_login_command(program: &Path, argument: &str) -> io::Result<()> {
    let path = get_autostart_path()?;
    // The Desktop Entry Specification escapes a quoted argument, and then the whole value.
    let quote = |text: String, character| text.replace(character, &format!("\\{character}"));
    let program = ['\\', '"', '`', '$'].into_iter().fold(program.display().to_string(), quote);
    let program = program.replace('\\', r"\\").replace('\n', r"\n").replace('%', "%%");
    fs::create_dir_all(path.with_file_name(""))?;
    fs::write(path, format!("[Desktop Entry]\nType=Application\nName=meshdrive\nExec=\"{program}\" {argument}\n"))
}

/// Undoes [`add_login_command`], or fails with [`io::ErrorKind::NotFound`].
pub fn remove_login_command() -> io::Result<()> {
    fs::remove_file(get_autostart_path()?)
}

fn get_autostart_path() -> io::Result<PathBuf> {
    let directory = dirs::config_dir().filter(|_| !cfg!(target_os = "macos")).ok_or(io::ErrorKind::Unsupported)?;
    Ok(directory.join("autostart/meshdrive.desktop"))
}

/// Starts a process that outlives this one and its terminal.
pub fn spawn_detached(command: &mut Command) -> io::Result<Child> {
    command.process_group(0).spawn()
}

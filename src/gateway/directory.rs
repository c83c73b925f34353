//! The directory with all state of a gateway.
//!
//! | Path | Content | Owner |
//! | --- | --- | --- |
//! | `samba/` | `smb.conf`, the accounts, and Samba's databases and log | root |
//! | `users/LOGIN/user.toml` | The [`UserRecord`]. Without it the user is not served. | root |
//! | `users/LOGIN/peer/` | The peer's data directory | The user's ID |
//! | `users/LOGIN/drive/`, `snapshots/` | The mount points of the drive and of its past trees | root |
//! | `users/LOGIN/data/` | The mount's drafts, base versions and unsaved edits | root |

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use meshdrive_mount::UnsavedStore;
use meshdrive_node::provision::write_file;
use meshdrive_platform::{open_directory_lock, set_mode};
use serde::{Deserialize, Serialize};

use crate::failure::create_usage_error;

const USER_FILE: &str = "user.toml";
/// The paths of Samba's sockets must fit in 107 bytes.
const MAX_PATH_BYTES: usize = 64;
/// The limit of Windows.
const MAX_LOGIN_BYTES: usize = 20;
/// Samba needs these accounts itself.
const RESERVED_LOGINS: [&str; 2] = ["root", "nobody"];
/// Other users may pass through such a directory, and not list it.
const TRAVERSABLE_MODE: u32 = 0o711;

/// A name with which a user logs in. It means nothing special in a path, an argument or one of Samba's files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Login(String);

impl std::str::FromStr for Login {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let login = text.to_ascii_lowercase();
        let is_valid = login.len() <= MAX_LOGIN_BYTES
            && login.starts_with(|character: char| character.is_ascii_lowercase())
            && login.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        ensure!(
            is_valid,
            "a login has up to {MAX_LOGIN_BYTES} ASCII letters, digits, '.', '_' and '-', and begins with a letter; {text:?} does not"
        );
        ensure!(!RESERVED_LOGINS.contains(&login.as_str()), "the login {login:?} is reserved");
        Ok(Self(login))
    }
}

impl std::fmt::Display for Login {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserRecord {
    pub member: String,
    pub peer: String,
    /// The user ID and the group ID of the peer and of the user's Samba processes. The system has no such account.
    pub user_id: u32,
}

#[derive(Clone)]
pub struct GatewayDirectory {
    pub path: PathBuf,
}

#[derive(Clone)]
pub struct UserDirectory {
    pub login: Login,
    pub path: PathBuf,
}

/// Fails unless `path` is plain text in `smb.conf`, which has no quoting.
fn check_path(path: &Path) -> Result<()> {
    let bytes = path.as_os_str().as_encoded_bytes();
    if bytes.len() > MAX_PATH_BYTES || !bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || b"/._-".contains(byte))
    {
        bail!(create_usage_error(format!(
            "Samba cannot use {path:?}: the gateway's directory needs a path of up to {MAX_PATH_BYTES} ASCII letters, digits, '/', '.', '_' and '-'"
        )));
    }
    Ok(())
}

impl GatewayDirectory {
    /// Opens the directory at `path`, which is created if needed.
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(nix::unistd::geteuid().is_root(), "the gateway needs root, as Samba does");
        check_path(&std::path::absolute(path)?)?;
        let users_path = path.join("users");
        if !users_path.exists() {
            let is_unused = fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none());
            ensure!(is_unused, "{} has other files than a gateway's; choose an empty directory", path.display());
            fs::create_dir_all(&users_path).with_context(|| format!("cannot create {}", users_path.display()))?;
        }
        [path, &users_path].into_iter().try_for_each(|path| set_mode(path, TRAVERSABLE_MODE))?;
        let path = path.canonicalize()?;
        check_path(&path)?;
        for ancestor in path.ancestors() {
            let is_traversable = ancestor.metadata()?.mode() & 1 != 0;
            ensure!(
                is_traversable,
                "the users' processes cannot reach {}, because others may not enter {}",
                path.display(),
                ancestor.display()
            );
        }
        Ok(Self { path })
    }

    /// Waits until no other command changes the users, and excludes them until the file is closed.
    pub fn lock_users(&self) -> io::Result<File> {
        let lock = open_directory_lock(&self.path.join("users"))?;
        lock.lock().map(|()| lock)
    }

    pub fn get_user(&self, login: &Login) -> UserDirectory {
        UserDirectory { login: login.clone(), path: self.path.join("users").join(&login.0) }
    }

    /// Fails if there is no such user.
    pub fn require_user(&self, login: &Login) -> Result<(UserDirectory, UserRecord)> {
        let user = self.get_user(login);
        let record = user.read_record()?;
        let describe_absence =
            || create_usage_error(format!("the gateway in {} has no user {login}", self.path.display()));
        Ok((user, record.ok_or_else(describe_absence)?))
    }

    /// Returns the users that have a record, by login. It reads none of them.
    pub fn list_users(&self) -> io::Result<Vec<UserDirectory>> {
        let mut users = Vec::new();
        for entry in fs::read_dir(self.path.join("users"))? {
            let login = entry?.file_name().to_str().and_then(|name| name.parse().ok());
            users.extend(login.map(|login| self.get_user(&login)).filter(|user| user.path.join(USER_FILE).exists()));
        }
        users.sort_by(|left, right| left.login.cmp(&right.login));
        Ok(users)
    }

    pub fn read_records(&self) -> Result<Vec<(UserDirectory, UserRecord)>> {
        let read_record = |user: UserDirectory| user.read_record().map(|record| Some(user).zip(record)).transpose();
        self.list_users()?.into_iter().filter_map(read_record).collect()
    }
}

impl UserDirectory {
    pub fn get_peer_directory(&self) -> PathBuf {
        self.path.join("peer")
    }

    pub fn get_mount_point(&self) -> PathBuf {
        self.path.join("drive")
    }

    pub fn get_snapshot_mount_point(&self) -> PathBuf {
        self.path.join("snapshots")
    }

    pub fn list_mount_points(&self) -> [PathBuf; 2] {
        [self.get_mount_point(), self.get_snapshot_mount_point()]
    }

    /// Detaches what is mounted on the mount points, and returns whether there was anything.
    pub fn detach_mounts(&self) -> bool {
        self.list_mount_points()
            .map(|path| nix::mount::umount2(&path, nix::mount::MntFlags::MNT_DETACH).is_ok())
            .contains(&true)
    }

    pub fn get_data_home(&self) -> PathBuf {
        self.path.join("data")
    }

    pub fn read_record(&self) -> Result<Option<UserRecord>> {
        let path = self.path.join(USER_FILE);
        let record = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(anyhow::Error::from).and_then(|text| Ok(toml::from_str(&text)?)),
        };
        record.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write_record(&self, record: &UserRecord) -> Result<()> {
        write_file(&self.path, USER_FILE, 0o600, toml::to_string(record)?.as_bytes())
    }

    pub fn remove_record(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(USER_FILE))
    }

    pub fn count_unsaved_edits(&self) -> usize {
        let stores = fs::read_dir(self.get_data_home().join("meshdrive/unsaved")).into_iter().flatten().flatten();
        stores.map(|entry| UnsavedStore::count_edits(&entry.path())).sum()
    }

    /// Returns a command that runs this program with the user's peer and state.
    pub fn build_command(&self) -> Command {
        // This path needs no access to the program's directory, and outlasts an upgrade.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "meshdrive");
        command.arg("--data-dir").arg(self.get_peer_directory()).env("XDG_DATA_HOME", self.get_data_home());
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_text_is_a_login_or_a_directory() {
        assert_eq!("Ana.B-2_".parse::<Login>().unwrap().to_string(), "ana.b-2_");
        for text in ["", "-a", "..", "1a", "a b", "a%U", "a:0", "a\n[b]", "a/b", "zoë", "Root", &"a".repeat(21)] {
            assert!(text.parse::<Login>().is_err(), "{text:?}");
        }
        assert!(check_path(Path::new("/var/lib/meshdrive-gateway")).is_ok());
        for text in ["/srv/%U", "/srv/a\nguest ok = yes", "/srv/a\\", &"/a".repeat(33)] {
            assert!(check_path(Path::new(text)).is_err(), "{text:?}");
        }
    }
}

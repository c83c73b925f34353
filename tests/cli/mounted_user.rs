//! A user who has the drive mounted on `~/drive`.

use std::ops::Deref;
use std::process::Command;

use anyhow::Result;
use meshdrive_testbed::Fleet;

use crate::user::{BackgroundCommand, User, launch_drive};

pub struct MountedUser {
    mount: BackgroundCommand,
    user: User,
}

/// As [`launch_drive`], with both users' mounts.
pub async fn launch_mounted_drive() -> Result<(Fleet, MountedUser, MountedUser)> {
    let (fleet, first, second) = launch_drive().await?;
    Ok((fleet, MountedUser::mount(first).await?, MountedUser::mount(second).await?))
}

impl MountedUser {
    pub async fn mount(user: User) -> Result<Self> {
        Ok(Self { mount: start_mount(&user).await?, user })
    }

    pub async fn restart_mount(&mut self) -> Result<()> {
        // A mount namespace that another test has created meanwhile has a copy of the mount. `rmdir` detaches that too.
        self.run_script("fusermount3 -uz drive; rmdir drive").await?;
        assert_eq!(self.mount.wait_for_exit_code().await?, Some(0));
        self.mount = start_mount(&self.user).await?;
        Ok(())
    }

    /// Mounts the drive without the right to read the system calls of other processes, as under Yama.
    pub async fn mount_without_ptrace(user: User) -> Result<Self> {
        let mut mount = user.spawn_command("setpriv --bounding-set -sys_ptrace meshdrive mount drive")?;
        mount.read_until("is mounted").await?;
        Ok(Self { mount, user })
    }

    /// Sends SIGKILL to the mount, and starts another one.
    pub async fn kill_and_restart_mount(&mut self) -> Result<()> {
        self.mount.child.kill().await?;
        self.run_script("fusermount3 -uz drive").await?;
        self.mount = start_mount(&self.user).await?;
        Ok(())
    }
}

async fn start_mount(user: &User) -> Result<BackgroundCommand> {
    let mut mount = user.spawn_command("meshdrive mount drive")?;
    mount.read_until("is mounted").await?;
    Ok(mount)
}

impl Deref for MountedUser {
    type Target = User;

    fn deref(&self) -> &User {
        &self.user
    }
}

impl Drop for MountedUser {
    fn drop(&mut self) {
        let _ = Command::new("fusermount3").arg("-uz").arg(self.get_path("drive")).status();
    }
}

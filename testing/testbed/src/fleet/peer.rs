//! One peer's process and data directory, and the faults that can be injected into them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::PeerSpec;
use super::process_group::ProcessGroup;
use crate::client::Client;
use crate::wait::POLL_INTERVAL;
use crate::wan::Wan;

/// Generous, because many fleets may start at once on a loaded machine.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// Log lines quoted in an error about a peer.
const LOG_TAIL_LINES: usize = 15;

/// A process's memory and CPU use.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    /// The resident set size now.
    pub rss_bytes: u64,
    /// The highest resident set size since the process started.
    pub peak_rss_bytes: u64,
    /// User and system time since the process started.
    pub cpu_time: Duration,
}

/// How one peer's process is created.
pub(super) struct Spawner {
    /// The program and the arguments that precede the subcommand. The last one is the `meshdrive` binary.
    pub command_prefix: Mutex<Vec<OsString>>,
    pub process_group: Arc<ProcessGroup>,
    /// The emulated WAN and the index of the peer's site in it.
    pub wan_site: Option<(Arc<Wan>, usize)>,
}

impl Spawner {
    fn build_command(&self) -> Command {
        let command_prefix = self.command_prefix.lock();
        let mut command = Command::new(&command_prefix[0]);
        command.args(&command_prefix[1..]).env("NO_COLOR", "1").stdin(Stdio::null());
        command
    }

    fn spawn(&self, command: &mut Command) -> Result<Child> {
        let child = match &self.wan_site {
            Some((wan, site)) => wan.run_in_site(*site, || self.process_group.spawn(command)),
            None => self.process_group.spawn(command),
        };
        child.with_context(|| format!("cannot spawn {command:?}"))
    }
}

/// A peer on this machine. Dropping it kills its process.
pub struct Peer {
    /// The peer's table in the fleet file.
    pub spec: PeerSpec,
    /// A client on the peer's Unix socket. It stays valid across restarts.
    pub client: Client,
    /// The `--data-dir` of the peer.
    pub data_directory: PathBuf,
    /// The standard output and error of all its runs.
    pub log_path: PathBuf,
    spawner: Spawner,
    process: Mutex<Option<Child>>,
    is_restarted_on_exit: AtomicBool,
}

impl Peer {
    pub(super) fn new(spec: PeerSpec, data_directory: PathBuf, spawner: Spawner) -> Result<Self> {
        let client = Client::from_socket(&data_directory.join("api.sock"))?;
        let log_path = data_directory.with_added_extension("log");
        let (process, is_restarted_on_exit) = Default::default();
        Ok(Self { spec, client, data_directory, log_path, spawner, process, is_restarted_on_exit })
    }

    /// Spawns `meshdrive serve`, without waiting for readiness.
    pub fn start(&self) -> Result<()> {
        let mut process = self.process.lock();
        ensure!(process.is_none(), "{} is already started", self.spec.name);
        *process = Some(self.spawn_process()?);
        Ok(())
    }

    fn spawn_process(&self) -> Result<Child> {
        let config_path = self.data_directory.join("config.toml");
        if let Some(lifetime) = self.spec.min_record_lifetime
            && let Ok(config) = std::fs::read_to_string(&config_path)
            && !config.contains("min_record_lifetime = ")
        {
            std::fs::write(config_path, format!("min_record_lifetime = \"{}s\"\n{config}", lifetime.as_secs()))?;
        }
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut command = self.spawner.build_command();
        command.args(["serve", "--data-dir"]).arg(&self.data_directory).stdout(log.try_clone()?).stderr(log);
        self.spawner.spawn(&mut command)
    }

    /// Sets the binary of later starts.
    pub fn set_binary(&self, binary: &Path) {
        *self.spawner.command_prefix.lock().last_mut().expect("the prefix ends with the binary") = binary.into();
    }

    /// Returns whether the peer has a process whose executable is not `binary`.
    pub(crate) fn is_running_other_binary(&self, binary: &Path) -> bool {
        let compare_paths = || {
            let executable = procfs::process::Process::new(self.get_pid()?.as_raw_pid())?.exe()?;
            anyhow::Ok(executable != binary.canonicalize()?)
        };
        compare_paths().unwrap_or(false)
    }

    /// Runs `meshdrive join` with `options` at the peer's site, which creates its data directory.
    pub fn join_drive(&self, ticket: &str, options: &[&str]) -> Result<()> {
        let PeerSpec { name, site, listen, .. } = &self.spec;
        let mut command = self.spawner.build_command();
        command.args(["join", ticket, "--name", name, "--site", site, "--listen", listen, "--data-dir"]);
        command.arg(&self.data_directory).args(options).stdout(Stdio::null()).stderr(Stdio::piped());
        let output = self.spawner.spawn(&mut command)?.wait_with_output()?;
        ensure!(output.status.success(), "{name} cannot join: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit. Does nothing if the peer is not started.
    pub fn kill(&self) -> Result<()> {
        let process = self.process.lock().take();
        if let Some(mut child) = process {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and blocks until the exit. Fails unless that is successful, and within the timeout of a start.
    pub fn terminate(&self) -> Result<()> {
        kill_process(self.get_pid()?, Signal::TERM)?;
        let mut child = self.process.lock().take().context("the peer was killed meanwhile")?;
        let deadline = Instant::now() + READY_TIMEOUT;
        while child.try_wait()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL / 10);
        }
        child.kill()?;
        let status = child.wait()?;
        ensure!(status.success(), "{} ended with {status} after SIGTERM; {}", self.spec.name, self.format_log_tail());
        Ok(())
    }

    /// Kills and starts the peer, without waiting for readiness.
    pub fn restart(&self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        Ok(kill_process(self.get_pid()?, Signal::STOP)?)
    }

    /// Blocks until a [`Self::pause`] has taken effect in every thread.
    pub fn wait_until_stopped(&self) -> Result<()> {
        let process = procfs::process::Process::new(self.get_pid()?.as_raw_pid())?;
        let is_running = |task: procfs::process::Task| task.stat().is_ok_and(|stat| !"TZ".contains(stat.state));
        while process.tasks()?.flatten().any(is_running) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        Ok(kill_process(self.get_pid()?, Signal::CONT)?)
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> Result<Pid> {
        self.process.lock().as_ref().map(Pid::from_child).with_context(|| format!("{} is not started", self.spec.name))
    }

    /// Returns the emulated WAN, if there is one, and the index of the peer's site in it.
    pub fn get_wan_site(&self) -> Option<(&Wan, usize)> {
        self.spawner.wan_site.as_ref().map(|(wan, site)| (&**wan, *site))
    }

    /// Returns the `state/` directory, which holds everything learned since provisioning.
    pub fn get_state_directory(&self) -> PathBuf {
        self.data_directory.join("state")
    }

    /// Kills the peer and deletes `state/`: an empty disk.
    pub fn wipe_disk(&self) -> Result<()> {
        self.kill()?;
        remove_directory_if_present(&self.get_state_directory())
    }

    /// Kills the peer and copies `state/` for [`Self::restore_disk`], replacing any earlier snapshot.
    pub fn snapshot_disk(&self) -> Result<()> {
        self.kill()?;
        let snapshot = self.get_snapshot_directory();
        remove_directory_if_present(&snapshot)?;
        self.copy_disk(&snapshot)
    }

    /// Copies `state/` to the new directory `destination`.
    pub fn copy_disk(&self, destination: &Path) -> Result<()> {
        super::run_command(Command::new("cp").arg("-a").arg(self.get_state_directory()).arg(destination)).map(drop)
    }

    /// Kills the peer and moves the snapshot back to `state/`: an old disk.
    pub fn restore_disk(&self) -> Result<()> {
        let snapshot = self.get_snapshot_directory();
        ensure!(snapshot.exists(), "{} has no disk snapshot", self.spec.name);
        self.wipe_disk()?;
        Ok(fs::rename(snapshot, self.get_state_directory())?)
    }

    fn get_snapshot_directory(&self) -> PathBuf {
        self.data_directory.with_added_extension("snapshot")
    }

    /// From now on, [`Self::ensure_not_crashed`] restarts the peer after an exit with an error code, as systemd does.
    pub fn enable_restarts(&self) {
        self.is_restarted_on_exit.store(true, Ordering::Relaxed);
    }

    /// Fails, quoting the log, if the process exited without a call to [`Self::kill`].
    pub fn ensure_not_crashed(&self) -> Result<()> {
        let mut process = self.process.lock();
        let Some(status) = process.as_mut().map(Child::try_wait).transpose()?.flatten() else { return Ok(()) };
        if !(self.is_restarted_on_exit.load(Ordering::Relaxed) && status.code().is_some_and(|code| code != 0)) {
            bail!("{} exited by itself ({status}); {}", self.spec.name, self.format_log_tail());
        }
        *process = Some(self.spawn_process()?);
        Ok(())
    }

    /// Waits until the peer's status says `ready`. Fails at once if its process exits.
    pub async fn wait_until_ready(&self) -> Result<()> {
        let mut last_reply = None;
        let poll = async {
            loop {
                self.ensure_not_crashed()?;
                match self.client.get_status().await {
                    Ok(status) if status.ready => return Ok(()),
                    reply => last_reply = Some(reply.map(|status| status.extra.to_string())),
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(READY_TIMEOUT, poll).await.with_context(|| {
            let (name, log_tail) = (&self.spec.name, self.format_log_tail());
            format!("{name} is not ready after {READY_TIMEOUT:?}; last status: {last_reply:?}; {log_tail}")
        })?
    }

    /// Returns the log's path and last lines, for an error message.
    pub fn format_log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
        format!("{} ends with:\n{}", self.log_path.display(), tail.join("\n"))
    }

    /// Reads the process's memory and CPU use from `/proc`.
    pub fn measure_usage(&self) -> Result<ResourceUsage> {
        let process = procfs::process::Process::new(self.get_pid()?.as_raw_pid())?;
        let (status, stat) = (process.status()?, process.stat()?);
        Ok(ResourceUsage {
            rss_bytes: status.vmrss.context("the process has exited")? * 1024,
            peak_rss_bytes: status.vmhwm.context("the process has exited")? * 1024,
            cpu_time: Duration::from_secs_f64((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64),
        })
    }

    /// Reads the bearer token of the TCP listener.
    pub fn read_token(&self) -> Result<String> {
        super::read_token(&self.data_directory)
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        // On failure the process group still ends the process.
        let _ = self.kill();
    }
}

fn remove_directory_if_present(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory).with_context(|| format!("cannot remove {}", directory.display()))?;
    }
    Ok(())
}

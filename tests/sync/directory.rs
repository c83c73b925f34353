//! One synchronized directory and its process.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::fleet::run_command;
use meshdrive_testbed::{Fleet, Peer};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::programs::{LINUX_PROGRAMS, Programs, WINDOWS_PROGRAMS};

const REMOTE_PATH: &str = "jobs/north";

pub struct Directory<'a> {
    pub path: PathBuf,
    pub peer: &'a Peer,
    pub programs: &'static Programs,
    /// The program and the arguments that run `meshdrive`.
    command_prefix: Vec<PathBuf>,
    process: Mutex<Option<Child>>,
}

/// Wine's server creates the sockets of all its programs, so it has to be in the network namespace of `peer`.
fn restart_wine_server(peer: &Peer) -> Result<()> {
    ensure!(std::env::var_os("WINEPREFIX").is_some(), "--windows-binary needs tests/laptop/with-wine.sh");
    let (wan, site) = peer.get_wan_site().context("the fleet has no WAN")?;
    let mut command = Command::new("sh");
    command.args(["-ec", "wineserver --kill; wineserver --wait; wineserver --persistent; wineboot"]);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let status = wan.spawn_in_site(site, &mut command)?.wait()?;
    ensure!(status.success(), "{command:?} failed ({status})");
    Ok(())
}

impl<'a> Directory<'a> {
    /// Starts `peer`, under Wine if there is a `windows_binary`, and creates its directory.
    pub fn start_laptop(fleet: &Fleet, peer: &'a Peer, windows_binary: Option<&Path>) -> Result<Self> {
        let path = fleet.directory.join(&peer.spec.name).join("work");
        fs::create_dir_all(&path)?;
        let (programs, command_prefix) = match windows_binary.map(Path::canonicalize).transpose()? {
            Some(binary) => {
                restart_wine_server(peer)?;
                peer.set_binary(&binary);
                (&WINDOWS_PROGRAMS, vec!["wine".into(), binary])
            }
            None => (&LINUX_PROGRAMS, vec![fleet.binary.clone()]),
        };
        peer.start()?;
        Ok(Self { path, peer, programs, command_prefix, process: Mutex::default() })
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let (mut command, home_directory) = (Command::new(&self.command_prefix[0]), self.path.with_file_name(""));
        command.args(&self.command_prefix[1..]).args(arguments).arg("--data-dir").arg(&self.peer.data_directory);
        command.env("XDG_DATA_HOME", &home_directory).current_dir(home_directory);
        command
    }

    pub fn start_sync(&self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.path.with_file_name("sync.log"))?;
        let mut command = self.build_command(&["sync", "work", REMOTE_PATH]);
        *self.process.lock() = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    pub fn kill_sync(&self) -> Result<()> {
        let Some(mut process) = self.process.lock().take() else { return Ok(()) };
        let status = process.try_wait()?;
        ensure!(status.is_none(), "the sync of {} has exited with {status:?}", self.path.display());
        Ok(process.kill().and_then(|()| process.wait()).map(drop)?)
    }

    /// Stops the process and its peer, as a suspend does. The programs continue, which only adds races.
    pub fn pause_processes(&self, duration: Duration) -> Result<()> {
        let process_id = self.process.lock().as_ref().map(Pid::from_child).context("the sync is not running")?;
        kill_process(process_id, Signal::STOP)?;
        self.peer.pause()?;
        std::thread::sleep(duration);
        self.peer.resume()?;
        Ok(kill_process(process_id, Signal::CONT)?)
    }

    /// Gives a peer under Wine the next port for its next start. Wine can keep the socket of a killed process open.
    pub fn replace_leaked_port(&self) -> Result<()> {
        if self.command_prefix[0] != Path::new("wine") {
            return Ok(());
        }
        let path = self.peer.data_directory.join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        let address: SocketAddr = config["listen"].clone().try_into()?;
        config["listen"] = SocketAddr::new(address.ip(), address.port() + 1).to_string().into();
        Ok(fs::write(path, config.to_string())?)
    }

    /// Returns the directory's entry in `status --json`.
    pub fn read_status(&self) -> Result<Value> {
        let output = run_command(&mut self.build_command(&["status", "--json"]))?;
        Ok(serde_json::from_str::<Value>(&output)?["syncs"][0].clone())
    }
}

impl Drop for Directory<'_> {
    fn drop(&mut self) {
        self.kill_sync().ok();
    }
}

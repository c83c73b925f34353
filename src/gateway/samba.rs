//! A private instance of Samba: its configuration, its accounts and its programs.
//!
//! Samba needs a Unix account for each user. `nss_wrapper` gives it those from files of the gateway, so the system gets none.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use meshdrive_node::provision::write_file;
use meshdrive_platform::{create_private_directory, set_mode};
use serde::Deserialize;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::directory::{GatewayDirectory, Login};

const CONFIGURATION_TEMPLATE: &str = include_str!("smb.conf");
const CONFIGURATION_FILE: &str = "smb.conf";
const NSS_LIBRARY: &str = "libnss_wrapper.so";
const INSTALLATION_HINT: &str = "install the packages samba, samba-vfs-modules and libnss-wrapper";
/// Samba's processes read these files after they have changed to a user's ID.
const PUBLIC_MODE: u32 = 0o644;

/// The addresses and the TCP port on which the share is served.
pub struct ListenAddresses {
    pub addresses: Vec<IpAddr>,
    pub port: u16,
}

#[derive(Clone)]
pub struct Samba {
    gateway: GatewayDirectory,
    pub directory: PathBuf,
}

/// The part of the output of `smbstatus --json` that is used.
#[derive(Deserialize)]
struct SambaStatus {
    sessions: BTreeMap<String, SambaSession>,
}

#[derive(Deserialize)]
struct SambaSession {
    server_id: ServerId,
    username: String,
}

#[derive(Deserialize)]
struct ServerId {
    pid: String,
}

/// Runs `command` with `input`, and returns its standard output.
async fn run_program(command: &mut Command, input: &str) -> Result<Vec<u8>> {
    let program = command.as_std().get_program().display().to_string();
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {program}; {INSTALLATION_HINT}"))?;
    // A program that does not read its input reports the cause itself.
    child.stdin.take().context("no standard input")?.write_all(input.as_bytes()).await.ok();
    let output = child.wait_with_output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} has failed ({}): {}", output.status, message.trim());
    Ok(output.stdout)
}

impl Samba {
    pub fn new(gateway: &GatewayDirectory) -> Self {
        Self { gateway: gateway.clone(), directory: gateway.path.join("samba") }
    }

    /// Writes the configuration and the accounts, and checks the installation. Without `listen`, an existing configuration stays.
    /// The caller holds the lock of the users.
    pub async fn prepare_instance(&self, listen: Option<&ListenAddresses>) -> Result<()> {
        create_private_directory(&self.directory)?;
        // Samba gives its files with secrets the mode 0600.
        set_mode(&self.directory, 0o755)?;
        let loopback = ListenAddresses { addresses: vec![std::net::Ipv4Addr::LOCALHOST.into()], port: 445 };
        if listen.is_some() || !self.directory.join(CONFIGURATION_FILE).exists() {
            let text = self.format_configuration(listen.unwrap_or(&loopback));
            write_file(&self.directory, CONFIGURATION_FILE, PUBLIC_MODE, text.as_bytes())?;
        }
        self.write_accounts()?;
        // The dynamic linker only warns of a library that it cannot preload.
        let group = run_program(self.build_command("getent").args(["group", "meshdrive-guests"]), "").await;
        group.map(drop).with_context(|| format!("{NSS_LIBRARY} does not work; {INSTALLATION_HINT}"))?;
        let build_options = run_program(self.build_samba_command("smbd").arg("--build-options"), "").await?;
        let build_options = String::from_utf8_lossy(&build_options);
        let module_directory = build_options.lines().find_map(|line| line.trim().strip_prefix("MODULESDIR: "));
        let module_path = PathBuf::from(module_directory.unwrap_or_default()).join("vfs/streams_xattr.so");
        ensure!(module_path.exists(), "{} is missing; {INSTALLATION_HINT}", module_path.display());
        Ok(())
    }

    fn format_configuration(&self, ListenAddresses { addresses, port }: &ListenAddresses) -> String {
        // Without a prefix length, Samba skips an address that no interface has as its own, such as 127.0.0.2.
        let format_address = |address: &IpAddr| format!("{address}/{}", if address.is_ipv4() { 32 } else { 128 });
        CONFIGURATION_TEMPLATE
            .replace("@INTERFACES@", &Vec::from_iter(addresses.iter().map(format_address)).join(" "))
            .replace("@PORT@", &port.to_string())
            .replace("@DIRECTORY@", &self.gateway.path.to_string_lossy())
    }

    /// Writes a Unix account for each user that has a record, and for `new_user`.
    pub fn write_accounts_with(&self, new_user: Option<(&Login, u32)>) -> Result<()> {
        let records = self.gateway.read_records()?;
        let mut accounts = String::from("root:x:0:0::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n");
        let mut groups = String::from("root:x:0:\nmeshdrive-guests:x:65534:\n");
        for (login, id) in records.iter().map(|(user, record)| (&user.login, record.user_id)).chain(new_user) {
            accounts += &format!("{login}:x:{id}:{id}::/:/bin/false\n");
            groups += &format!("_{login}:x:{id}:\n");
        }
        write_file(&self.directory, "group", PUBLIC_MODE, groups.as_bytes())?;
        write_file(&self.directory, "passwd", PUBLIC_MODE, accounts.as_bytes())
    }

    pub fn write_accounts(&self) -> Result<()> {
        self.write_accounts_with(None)
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.env("LD_PRELOAD", NSS_LIBRARY).env("NSS_WRAPPER_PASSWD", self.directory.join("passwd"));
        // The last variable keeps Samba from asking a `winbindd` of the system.
        command.env("NSS_WRAPPER_GROUP", self.directory.join("group")).env("_NO_WINBINDD", "1");
        command
    }

    fn build_samba_command(&self, program: &str) -> Command {
        let mut command = self.build_command(program);
        command.arg("--configfile").arg(self.directory.join(CONFIGURATION_FILE));
        command
    }

    /// The server exits at the end of its standard input, and then signals its whole process group.
    pub fn build_server_command(&self) -> Command {
        let mut command = self.build_samba_command("smbd");
        command.args(["--foreground", "--no-process-group", "--log-basename"]).arg(&self.directory);
        command.stdin(Stdio::piped()).stdout(Stdio::null());
        command
    }

    /// Creates Samba's account for `login` if it has none. The Unix account must exist.
    pub async fn set_password(&self, login: &Login, password: &str) -> Result<()> {
        let mut command = self.build_command("smbpasswd");
        command.arg("-c").arg(self.directory.join(CONFIGURATION_FILE)).args(["-s", "-a", &login.to_string()]);
        run_program(&mut command, &format!("{password}\n{password}\n")).await.map(drop)
    }

    pub async fn remove_password(&self, login: &Login) -> Result<()> {
        run_program(self.build_samba_command("pdbedit").args(["--delete", "--user", &login.to_string()]), "")
            .await
            .map(drop)
    }

    /// Ends the connections of `login`, which closes their files.
    pub async fn end_sessions(&self, login: &Login) -> Result<()> {
        let output = run_program(self.build_samba_command("smbstatus").args(["--processes", "--json"]), "").await?;
        let status: SambaStatus = serde_json::from_slice(&output).context("cannot parse the output of smbstatus")?;
        for session in status.sessions.values().filter(|session| session.username == login.to_string()) {
            self.stop_processes(&session.server_id.pid).await?;
        }
        Ok(())
    }

    /// Asks the process with the ID `destination` to exit, or with `all` every process of this instance.
    pub async fn stop_processes(&self, destination: &str) -> Result<()> {
        run_program(self.build_samba_command("smbcontrol").args([destination, "shutdown"]), "").await.map(drop)
    }
}

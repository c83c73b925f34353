//! `setup`, `start` and the files that users write for them.

use std::net::UdpSocket;

use anyhow::Result;
use meshdrive_testbed::Fleet;

use crate::user::{BINARY, User, assert_contains, launch_drive};

const SETTINGS_PATH: &str = ".local/share/meshdrive/background/settings.toml";

/// A user without a peer, with a ticket in the file `ticket`. Dropping it stops its background processes.
struct NewLaptop {
    user: User,
    admin: User,
}

impl NewLaptop {
    async fn create(fleet: &Fleet) -> Result<Self> {
        let (user, admin) = (User::create(None)?, User::create(Some(fleet.peers[0].data_directory.clone()))?);
        std::fs::write(user.get_path("ticket"), admin.run_script("meshdrive invite cleo --uses 5").await?)?;
        Ok(Self { user, admin })
    }
}

impl Drop for NewLaptop {
    fn drop(&mut self) {
        std::process::Command::new(BINARY).arg("stop").env_clear().env("HOME", self.user.get_path("")).output().ok();
    }
}

fn format_peer_options(name: &str) -> Result<String> {
    Ok(format!("--site perth --name {name} --listen {}", UdpSocket::bind("127.0.0.1:0")?.local_addr()?))
}

#[tokio::test]
async fn second_setup_changes_no_earlier_directory() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let NewLaptop { user: cleo, .. } = &NewLaptop::create(&fleet).await?;
    let setup = format!("meshdrive setup {} - < ticket", format_peer_options("cleo-1")?);
    cleo.run_script(&format!("mkdir north; echo 1 | tee north/plan north/pay; {setup} north jobs/north --exclude pay"))
        .await?;
    for (arguments, expected_error) in [
        ("north jobs/south", "which is synchronized with /jobs/north"),
        ("north/all jobs", "exclude the inner one from the outer"),
        ("south jobs/south --data-dir other", "is set up already"),
    ] {
        assert_contains(&cleo.run_failing_script(&format!("{setup} {arguments}"), 2).await?, &[expected_error]);
    }
    cleo.run_script(&format!(
        "{setup} north jobs/north; {setup} south jobs/south; echo 2 | tee north/later south/levels"
    ))
    .await?;
    ana.retry_script("meshdrive cat jobs/north/plan; meshdrive cat jobs/north/later; meshdrive cat jobs/south/levels")
        .await?;
    let paths = ana.run_script("meshdrive ls -r --consistency latest jobs | grep -v '/$' | LC_ALL=C sort").await?;
    assert_eq!(paths, "north/later\nnorth/plan\nsouth/levels\n");
    Ok(())
}

#[tokio::test]
async fn directories_of_the_settings_are_synchronized_or_reported() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let NewLaptop { user: cleo, .. } = &NewLaptop::create(&fleet).await?;
    ana.run_script("echo 1 | meshdrive put - jobs/south/levels; echo 2 | meshdrive put - jobs/file").await?;
    cleo.run_script(&format!(
        "meshdrive setup {} - north jobs/north < ticket; meshdrive stop",
        format_peer_options("cleo-1")?
    ))
    .await?;
    let mut settings = std::fs::read_to_string(cleo.get_path(SETTINGS_PATH))?;
    for (local, path, exclusion) in [
        ("~/south", "/jobs/south/", "scans/"),
        ("east", "jobs/east", "scans"),
        ("~/west", "jobs/west", "*.las"),
        ("~/north/inner", "jobs", "scans"),
        ("~/file", "jobs/file", "scans"),
    ] {
        settings +=
            &format!("\r\n[[directory]]\r\nlocal = '{local}'\r\npath = '{path}'\r\nexclude = ['{exclusion}']\r\n");
    }
    std::fs::write(cleo.get_path(SETTINGS_PATH), encode_utf16(&settings))?;
    let expected_errors = ["must be an absolute path", "invalid exclude = \"*.las\"", "shares files with"];
    assert_contains(&cleo.run_failing_script("meshdrive start", 2).await?, &expected_errors);
    // Only its process finds that the last one names a file.
    let status = cleo
        .retry_script(
            "cat south/levels; meshdrive status | tee status; test $(grep -c '^Problem: The sync' status) = 4",
        )
        .await?;
    assert_contains(&status, &expected_errors);
    Ok(())
}

fn encode_utf16(text: &str) -> Vec<u8> {
    "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect()
}

#[tokio::test]
async fn ticket_and_recovery_key_are_read_in_the_encodings_of_windows() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let NewLaptop { user: cleo, admin } = &NewLaptop::create(&fleet).await?;
    let ticket = std::fs::read_to_string(cleo.get_path("ticket"))?.replace('\n', "\r\n");
    std::fs::write(cleo.get_path("marked"), format!("\u{feff}{ticket}"))?;
    std::fs::write(cleo.get_path("wide"), encode_utf16(&ticket))?;
    for (name, input) in [("first", "- < marked"), ("second", "- < wide"), ("third", "\"$(cat marked)\"")] {
        cleo.run_script(&format!("meshdrive --data-dir {name} join {} {input}", format_peer_options(name)?)).await?;
    }
    let errors = cleo.run_failing_script("tail -c +3 wide | meshdrive join - --site perth", 1).await?;
    assert_contains(&errors, &["the ticket is neither UTF-8 nor UTF-16"]);

    std::fs::write(ana.get_path("key"), encode_utf16(&admin.run_script("meshdrive recovery-key create").await?))?;
    let command = format!(
        "meshdrive --data-dir recovered recovery-key use --roster {}/roster",
        fleet.peers[1].data_directory.display()
    );
    assert_contains(
        &ana.run_failing_script(&format!("printf '\\344' | {command}"), 1).await?,
        &["the recovery key is neither"],
    );
    ana.run_script(&format!("{command} < key")).await?;
    let errors = ana.run_failing_script("mkdir work; cp key work; meshdrive sync --once work north", 1).await?;
    assert_contains(&errors, &["private key"]);
    Ok(())
}

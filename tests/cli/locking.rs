//! `lock`.

use anyhow::Result;

use crate::user::{assert_contains, launch_drive};

#[tokio::test]
async fn only_the_locked_command_writes_until_it_exits() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = "echo locked; read reply || :; echo ana | meshdrive append plan; exit 42";
    let mut holder = ana.spawn_command(&format!("meshdrive lock plan -- sh -ec '{script}'"))?;
    holder.read_until("locked").await?;
    assert_contains(&ben.run_failing_script("echo ben | meshdrive append plan", 3).await?, &["user-0", "laptop-0"]);
    ben.run_failing_script("meshdrive lock plan -- touch ran", 3).await?;
    assert!(!ben.get_path("ran").exists());

    let wait_and_append = ben.run_script("echo ben | meshdrive lock --wait plan -- meshdrive append plan");
    let (_, exit_code) = tokio::try_join!(wait_and_append, holder.wait_for_exit_code())?;
    assert_eq!(exit_code, Some(42));
    assert_eq!(ben.run_script("echo free | meshdrive append plan >&2; meshdrive cat plan").await?, "ana\nben\nfree\n");
    Ok(())
}

#[tokio::test]
async fn lease_is_renewed_and_the_command_is_stopped_when_it_is_lost() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let script = "sleep 7; date | meshdrive append plan; exec sleep 600";
    let mut holder = ana.spawn_command(&format!("meshdrive lock --ttl 6s plan -- sh -ec '{script}'"))?;
    holder.read_until("saved plan").await?;
    fleet.peers[4].pause()?;
    assert_eq!(holder.wait_for_exit_code().await?, Some(3));
    Ok(())
}

#[tokio::test]
async fn no_process_of_the_command_outlives_a_signal_or_the_lease() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    // One process is an orphan in a session of its own, and one is the shell's child.
    let script = "(setsid sleep 600 & echo $! > pids); sleep 600 & echo $! >> pids; echo $PPID; echo started; wait";
    for (signal, expected_code) in [(Some("TERM"), 143), (Some("HUP"), 129), (None, 3)] {
        let command = format!("env --default-signal meshdrive lock --ttl 3s plan -- sh -ec '{script}'");
        let mut holder = ana.spawn_command(&command)?;
        let lock_id = holder.read_until("started").await?.replace("started", "");
        match signal {
            Some(signal) => drop(ana.run_script(&format!("kill -{signal} {lock_id}")).await?),
            None => fleet.peers[4].pause()?,
        }
        assert_eq!(holder.wait_for_exit_code().await?, Some(expected_code));
        ana.run_script("for id in $(cat pids); do test ! -e /proc/$id; done").await?;
    }
    Ok(())
}

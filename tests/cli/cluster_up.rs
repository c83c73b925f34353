//! `cluster up`.

use anyhow::{Context, Result};

use crate::user::{User, assert_contains};

#[tokio::test]
async fn local_drive_keeps_its_data_and_leaves_no_peer_running() -> Result<()> {
    let user = User::create(None)?;
    // The directory's name alone is longer than a socket address.
    let command = format!("meshdrive --cluster-dir {}", "d".repeat(120));
    let assert_stopped = format!(
        "for peer in perth-1 perth-2 kiruna-1 kiruna-2 calama-1 calama-2; do
            {command} --peer $peer status 2>&1 | grep 'cannot connect'
        done"
    );

    let mut first_run = user.spawn_command(&format!("{command} cluster up"))?;
    assert_contains(
        &first_run.read_until("Ctrl-C").await?,
        &["perth-1 saved version 1", "kiruna-1 read", "Hello from"],
    );
    user.run_script(&format!("echo kept | {command} put - file")).await?;
    assert_contains(&user.run_failing_script(&format!("{command} cluster up"), 1).await?, &["already running"]);
    user.run_script(&format!("kill -INT {}", first_run.child.id().context("it has exited")?)).await?;
    assert_eq!(first_run.wait_for_exit_code().await?, Some(0));
    user.run_script(&assert_stopped).await?;

    let mut second_run = user.spawn_command(&format!("{command} cluster up"))?;
    second_run.read_until("Ctrl-C").await?;
    assert_eq!(user.run_script(&format!("{command} --peer calama-2 cat file")).await?, "kept\n");
    second_run.child.kill().await?;
    user.retry_script(&assert_stopped).await?;
    Ok(())
}

#[tokio::test]
async fn local_drive_starts_without_a_removed_peer_and_with_an_unwritable_demonstration_file() -> Result<()> {
    let user = User::create(None)?;
    let command = "meshdrive --cluster-dir cluster --timeout 120s";
    let mut first_run = user.spawn_command(&format!("{command} cluster up"))?;
    first_run.read_until("Ctrl-C").await?;
    user.run_script(&format!("{command} peer remove kiruna-1")).await?;
    user.run_script(&format!("{command} rm welcome.txt && {command} mkdir welcome.txt")).await?;
    user.run_script(&format!("kill -INT {}", first_run.child.id().context("it has exited")?)).await?;
    assert_eq!(first_run.wait_for_exit_code().await?, Some(0));

    let mut second_run = user.spawn_command(&format!("{command} cluster up"))?;
    assert_contains(&second_run.read_until("Ctrl-C").await?, &["A drive of 5 servers"]);
    user.run_script(&format!("echo saved | {command} put - file")).await?;
    user.run_script(&format!("kill -INT {}", second_run.child.id().context("it has exited")?)).await?;
    assert_eq!(second_run.wait_for_exit_code().await?, Some(0));
    Ok(())
}

#[tokio::test]
async fn removal_of_members_that_would_stop_all_saves_needs_force() -> Result<()> {
    let user = User::create(None)?;
    let command = "meshdrive --cluster-dir cluster --timeout 120s";
    let mut cluster = user.spawn_command(&format!("{command} cluster up"))?;
    cluster.read_until("Ctrl-C").await?;
    let refusal = user.run_failing_script(&format!("{command} member remove ben carla"), 2).await?;
    assert_contains(&refusal, &["nothing was removed", "kiruna-1", "calama-2", "only 2"]);
    user.run_script(&format!("echo saved | {command} --peer kiruna-1 put - file")).await?;
    let _removal = user.spawn_command(&format!("{command} member remove --force ben carla"))?;
    user.retry_script(&format!("{command} --json status | grep -v '\"key_version\":1,'")).await?;
    Ok(())
}

#[tokio::test]
async fn printed_commands_show_a_home_that_saves_through_an_outage() -> Result<()> {
    let user = User::create(None)?;
    let mut cluster = user.spawn_command("meshdrive cluster up --home")?;
    let output = cluster.read_until("Ctrl-C").await?;
    let commands = Vec::from_iter(output.lines().skip_while(|line| !line.contains("kill -STOP")).take(5));
    let [pause, save, _, resume, list] = commands[..] else { panic!("{output}") };
    user.retry_script("echo data > FILE; meshdrive --peer calama-1 ls camp").await?;
    user.run_script(pause).await?;
    let result = user.retry_script(save).await;
    user.run_script(resume).await.and(result)?;
    user.retry_script(&format!("{list} | grep FILE")).await.map(drop)
}

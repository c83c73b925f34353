//! One laptop encrypts a synchronized directory, and an admin notices and undoes that.

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::client::{Method, sum_metric};
use meshdrive_testbed::retry_until_ok;
use serde_json::{Value, json};

use crate::sync_processes::{start_sync, wait_for_status};
use crate::user::{User, WAIT_TIMEOUT, assert_contains, launch_drive};

const FILE_COUNT: usize = 240;

#[tokio::test]
async fn admin_sees_and_undoes_a_mass_change_and_the_laptop_saves_no_copies() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    let admin = User::create(Some(fleet.peers[0].data_directory.clone()))?;
    let script =
        format!("mkdir -p job/a job/b; for i in $(seq {FILE_COUNT}); do echo $i > job/a/$i; done; echo 1 > job/b/plan");
    ana.run_script(&format!("{script}; meshdrive put -r job north")).await?;
    let _process = start_sync(&ben).await?;
    wait_for_status(&ben, &format!("{} files saved, 0 pending", FILE_COUNT + 1)).await?;
    assert!(!admin.retry_script("meshdrive status --json").await?.contains("\"mass_change\""));

    ben.run_script("cd work/a; for name in *; do mv $name $name.locked; done").await?;
    wait_for_status(&admin, "user-1 has made 0 overwrites, [0-9]* renames .* in /north/a$").await?;
    wait_for_status(&ben, "files saved, 0 pending").await?;
    ben.run_script("cd work/a; for name in *; do echo encrypted $name > $name; done").await?;
    admin.retry_script("meshdrive peer list | grep 'user-1 .*sync paused, [0-9]* unsaved'").await?;
    assert!(!ana.run_script("meshdrive status").await?.contains("user-1 has made"), "a writer sees the mass change");
    let metric = format!(
        "meshdrive_mass_change_operations{{member=\"user-1\",peer=\"{}\",kind=\"rename\"}}",
        fleet.peers[5].spec.name
    );
    // A server under load can miss the first few.
    let count = sum_metric(&fleet.peers[0].client.get_metrics().await?, &metric).unwrap_or_default();
    assert!((100..=FILE_COUNT).contains(&(count as usize)), "{count} renames");

    ana.run_script("echo 2 > job/b/plan; meshdrive put job/b/plan north/b/plan").await?;
    let status = admin.retry_script("meshdrive status").await?;
    let command = status.split('`').find(|part| part.starts_with("meshdrive restore")).context("no command")?;
    assert_contains(command, &["restore -r /north/a --member user-1 --since "]);
    admin.run_script(command).await?;
    // The laptop fetches the restored files. The overwrites that it has held back are now stale, and still wait.
    ben.retry_script(&format!("diff -r -x '*.locked' work {}", ana.get_path("job").display())).await?;
    wait_for_status(&ben, "would save [0-9]* refused edits").await?;
    ana.run_script("meshdrive check job north").await?;
    assert_eq!(admin.retry_script("meshdrive status").await?.matches(" has made ").count(), 1);

    ben.run_script("rm work/a/*.locked").await?;
    admin.retry_script("meshdrive peer list | grep user-1 | grep -v 'paused\\|unsaved'").await?;
    let dismiss = format!("meshdrive peer dismiss {}", fleet.peers[5].spec.name);
    ana.run_failing_script(&dismiss, 6).await?;
    admin.run_failing_script("meshdrive peer dismiss unknown", 4).await?;

    // The report outlasts a restart of all servers.
    fleet.peers[..4].iter().try_for_each(|server| server.terminate())?;
    fleet.peers[..4].iter().try_for_each(|server| server.start())?;
    fleet.wait_until_ready().await?;
    wait_for_status(&admin, "user-1 has made").await?;
    admin.retry_script(&dismiss).await?;
    retry_until_ok(WAIT_TIMEOUT, async || {
        ensure!(!admin.run_script("meshdrive status").await?.contains(" has made "), "the report stays");
        Ok(())
    })
    .await?;
    ana.run_script("meshdrive check job north").await.map(drop)
}

#[tokio::test]
async fn many_refused_edits_wait_for_a_confirmation() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let sync = "meshdrive --timeout 60s sync --once work north";
    ana.run_script(&format!("mkdir work; echo 1 | tee $(seq -f work/%g 100) $(seq -f work/other-%g 200); {sync}"))
        .await?;
    ben.run_script("mkdir new; echo 2 | tee $(seq -f new/%g 100); meshdrive put -r --force new north").await?;
    ana.run_script("meshdrive ls --consistency latest north; echo edited | tee $(seq -f work/%g 100)").await?;
    assert_contains(&ana.run_failing_script(sync, 3).await?, &["would save 100 refused edits"]);
    let count_files = "meshdrive ls --consistency latest north | wc -l";
    assert_eq!(ben.run_script(count_files).await?, "300\n");
    ana.run_script(&format!("{sync} --confirm")).await?;
    assert_eq!(ben.run_script(count_files).await?, "400\n");
    Ok(())
}

#[tokio::test]
async fn admin_without_access_sees_no_path_of_a_closed_volume() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    User::create(Some(fleet.peers[0].data_directory.clone()))?
        .run_script("meshdrive member set-role user-0 admin")
        .await?;
    ana.retry_script("meshdrive volume create payroll --access user-1:write").await?;
    ben.retry_script("mkdir -p pay; echo 1 | tee $(seq -f pay/%g 200); meshdrive put -r pay payroll/salaries").await?;
    ben.run_script("meshdrive rm $(seq -f payroll/salaries/%g 200)").await?;
    wait_for_status(&ana, "user-1 has made .* in /payroll (no access)$").await?;
    assert!(!ana.retry_script("meshdrive status --json").await?.contains("salaries"));
    wait_for_status(&ana, "volume grant payroll user-0 write.*restore -r /payroll --member user-1").await?;

    // A restore of the root names the volume that it omits, with and without changes elsewhere, but only to an admin.
    let restore = "meshdrive restore -r / --member user-1 --since '1h ago' --dry-run";
    assert_contains(&ana.run_failing_script(restore, 6).await?, &["no access to volume \"payroll\""]);
    ben.run_script("meshdrive put pay/1 note").await?;
    let plan = ana.retry_script(restore).await?;
    assert_contains(&plan, &["keep payroll: ", "volume grant", "delete note"]);
    assert!(!plan.contains("salaries"), "{plan}");
    let target = "/v1/trees/?member=user-1&since=2000-01-01T00:00:00Z&dry_run=true";
    let report: Value = fleet.peers[4].client.build_call(Method::POST, target).await?;
    assert_eq!((&report["kept_count"], &report["kept"][0]["path"]), (&json!(1), &json!("payroll")));
    assert_contains(
        &ana.run_failing_script("meshdrive get -r / backup", 6).await?,
        &["no access to volume \"payroll\""],
    );
    ana.run_script("test -f backup/note; meshdrive get -r / backup --exclude payroll").await?;
    ana.run_script("meshdrive volume create board --access user-0:write").await?;
    assert!(!ben.retry_script(restore).await?.contains("board"), "a writer sees the name of a closed volume");

    ana.run_script("meshdrive volume grant payroll user-0 write").await?;
    wait_for_status(&ana, "restore -r /payroll/salaries --member user-1").await?;

    ana.run_script("meshdrive group add staff user-1; meshdrive volume grant payroll staff read").await?;
    let output = ana.run_script("meshdrive volume revoke payroll user-1 2>&1").await?;
    assert_contains(&output, &["user-1 still has read access through the entry for staff"]);
    Ok(())
}

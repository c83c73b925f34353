//! Which edits of a database or shapefile `sync --once` takes for stale.

use anyhow::Result;
use rusqlite::Connection;

use crate::user::{User, launch_drive};

const SYNC: &str = "meshdrive --timeout 60s sync --once work north";
const CREATE_TABLE: &str = "CREATE TABLE points (id INTEGER PRIMARY KEY, name, level)";

fn execute_sql(user: &User, path: &str, sql: &str) -> Result<()> {
    Ok(Connection::open(user.get_path(path))?.execute_batch(sql)?)
}

/// Commits `sql` to the newest version of `work/db`, and saves it without a conflict.
async fn take_turn(user: &User, sql: &str) -> Result<()> {
    // A read in the clock tick of the fetch is not told from one after the commit.
    user.run_script(&format!("{SYNC}; sleep 0.05")).await?;
    execute_sql(user, "work/db", sql)?;
    user.run_script(SYNC).await.map(drop)
}

#[tokio::test]
async fn older_database_with_an_update_of_the_same_row_leaves_a_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    take_turn(&ana, &format!("{CREATE_TABLE}; INSERT INTO points VALUES (1, 'a', 0), (2, 'b', 0)")).await?;
    // The change counter shows the first copy, and the time of the directory shows the second.
    for (index, (commit_count, next_step)) in [(1, "touch work"), (3, "true")].into_iter().enumerate() {
        ana.run_script("cp work/db copy").await?;
        for level in 0..commit_count {
            execute_sql(&ana, "copy", &format!("UPDATE points SET level = 'ana {index} {level}' WHERE id = 1"))?;
        }
        take_turn(&ben, &format!("UPDATE points SET level = 'by ben {index}' WHERE id = 1")).await?;
        ana.run_failing_script(&format!("{SYNC}; cksum work/db; sleep 0.05; cp copy work/db; {next_step}; {SYNC}"), 3)
            .await?;
        ana.run_script(&format!("grep 'by ben {index}' work/db?*")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn turns_that_update_one_row_or_a_whole_column_leave_no_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    take_turn(&ana, CREATE_TABLE).await?;
    take_turn(&ben, "INSERT INTO points VALUES (1, 'a', 0)").await?;
    take_turn(&ana, "INSERT INTO points VALUES (2, 'b', 0)").await?;
    take_turn(&ana, "UPDATE points SET level = 1").await?;
    take_turn(&ben, "INSERT INTO points VALUES (3, 'c', 0), (4, 'd', 2)").await?;
    take_turn(&ana, "UPDATE points SET level = level + 10").await?;
    take_turn(&ben, "INSERT INTO points VALUES (5, 'e', 0)").await?;
    take_turn(&ana, "ALTER TABLE points ADD COLUMN area; UPDATE points SET area = id * 2").await?;
    for user in [&ben, &ana, &ben] {
        take_turn(user, "UPDATE points SET level = level + 1 WHERE id = 1").await?;
    }
    assert_eq!(ana.run_script("meshdrive ls --consistency latest north").await?, "db\n");
    Ok(())
}

#[tokio::test]
async fn older_database_with_a_recalculated_column_leaves_a_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    take_turn(&ana, &format!("{CREATE_TABLE}; INSERT INTO points VALUES (1, 'a', 0), (2, 'b', 0)")).await?;
    ana.run_script("cp work/db copy").await?;
    take_turn(&ben, "INSERT INTO points VALUES (3, 'by ben', 0)").await?;
    ana.run_script(&format!("{SYNC}; cksum work/db; cp copy work/db")).await?;
    execute_sql(&ana, "work/db", "INSERT INTO points VALUES (3, 'by ana', 0); UPDATE points SET level = 1")?;
    ana.run_failing_script(SYNC, 3).await?;
    ana.run_script("grep 'by ben' work/db?*").await.map(drop)
}

/// Returns a command that writes `work/roads.dbf` with `records` of 4 bytes each.
fn format_table_command(records: &str) -> String {
    format!(r"printf '\3\0\0\0\0\0\0\0\15\0\4\0\15{records}' > work/roads.dbf")
}

#[tokio::test]
async fn new_attributes_of_all_features_leave_no_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script(&format!("mkdir work; echo a > work/roads.shp; {}; {SYNC}", format_table_command(" a,0"))).await?;
    ben.run_script(&format!("{SYNC}; echo b >> work/roads.shp; {}; {SYNC}", format_table_command(" a,0 b,0"))).await?;
    ana.run_script(&format!("{SYNC}; cksum work/*; {}; {SYNC}", format_table_command(" a,1 b,1"))).await.map(drop)
}

#[tokio::test]
#[should_panic(expected = "the correction left a conflict copy")]
async fn correction_of_a_colleagues_only_new_row_leaves_no_copy() {
    let (_fleet, ana, ben) = launch_drive().await.unwrap();
    take_turn(&ana, CREATE_TABLE).await.unwrap();
    take_turn(&ben, "INSERT INTO points VALUES (1, 'a', 0)").await.unwrap();
    take_turn(&ana, "UPDATE points SET level = 1").await.expect("the correction left a conflict copy");
}

/// The stale database has the same bytes as a current one with one commit, so no rule can treat them differently.
#[tokio::test]
async fn older_database_that_equals_a_current_edit_is_saved_as_inferred() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    take_turn(&ana, &format!("{CREATE_TABLE}; INSERT INTO points VALUES (1, 'a', 1), (2, 'b', 1)")).await?;
    ana.run_script("cp work/db copy").await?;
    take_turn(&ben, "UPDATE points SET level = 7 WHERE id = 1").await?;
    ana.run_script(&format!("{SYNC}; cp work/db current; cp copy work/db")).await?;
    execute_sql(&ana, "work/db", "UPDATE points SET level = 8 WHERE id = 1; UPDATE points SET level = 9 WHERE id = 1")?;
    execute_sql(&ana, "current", "UPDATE points SET level = 9 WHERE id = 1")?;
    ana.run_script(&format!("cmp work/db current; {SYNC}")).await?;
    let log = "meshdrive --json log --consistency latest north/db | tail -n 1";
    assert_eq!(ana.collect_field(log, "base").await?, ["inferred"]);
    assert_eq!(ana.collect_field(log, "replaced_member").await?, ["user-1"]);
    Ok(())
}

#[tokio::test]
async fn commit_without_a_journal_that_keeps_most_of_the_colleagues_rows_leaves_no_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    take_turn(&ana, &format!("{CREATE_TABLE}; INSERT INTO points VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0)"))
        .await?;
    take_turn(&ben, "UPDATE points SET level = 1").await?;
    take_turn(&ana, "PRAGMA journal_mode = OFF; UPDATE points SET level = 2 WHERE id = 1").await
}

#[tokio::test]
async fn older_database_with_the_same_total_leaves_a_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let format_insertion = |name| format!("INSERT INTO points VALUES (1, '{name}', 0); UPDATE totals SET count = 1");
    take_turn(&ana, &format!("PRAGMA journal_mode = WAL; {CREATE_TABLE}; CREATE TABLE totals AS SELECT 0 AS count"))
        .await?;
    ana.run_script("cp work/db copy").await?;
    execute_sql(&ana, "copy", &format_insertion("by ana"))?;
    take_turn(&ben, &format_insertion("by ben")).await?;
    ana.run_failing_script(&format!("{SYNC}; cksum work/db; sleep 0.05; cp copy work/db; {SYNC}"), 3).await?;
    ana.run_script("grep 'by ben' work/db?*").await.map(drop)
}

#[tokio::test]
#[ignore = "needs python3"]
async fn no_part_is_exchanged_while_a_reader_without_a_visible_descriptor_has_the_shapefile() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let format_save =
        |text| format!("mkdir -p work; echo {text} | tee work/roads.shp work/roads.shx work/roads.dbf; {SYNC}");
    ben.run_script(&format_save("old")).await?;
    ana.run_script(SYNC).await?;
    ben.run_script(&format_save("new")).await?;
    // A mapping is not in /proc/PID/fd, like the descriptor of another user. Each rename gives a file a new change time.
    let program = "import ctypes, os, subprocess, sys
descriptor = os.open('work/roads.dbf', os.O_RDONLY)
ctypes.CDLL(None).mmap(None, ctypes.c_size_t(4), 1, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
subprocess.run(sys.argv[1:], check=True, stdout=sys.stderr)";
    std::fs::write(ana.get_path("program"), program)?;
    let list_times = "stat -c '%n %z' work/*";
    let times = ana.run_script(list_times).await?;
    assert_eq!(ana.run_script(&format!("python3 program {SYNC}; {list_times}")).await?, times);
    assert_eq!(ana.run_script(&format!("{SYNC} >&2; cat work/*")).await?, "new\n".repeat(3));
    Ok(())
}

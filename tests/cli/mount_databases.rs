//! SQLite databases on two mounts: each version is a committed state, and no commit is lost.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::io::AsyncWriteExt;

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::{BackgroundCommand, User, assert_contains, launch_drive};

/// Each ends a commit with another system call.
const MODES: [(&str, &str); 8] = [
    ("delete", "full"),
    ("delete", "off"),
    ("truncate", "off"),
    ("persist", "full"),
    ("memory", "full"),
    ("memory", "off"),
    ("wal", "full"),
    ("wal", "off"),
];
/// With the small cache of a [`Connection`], this transaction writes pages before its commit, and some of them twice.
const LARGE_CHANGE: &str = "INSERT INTO points SELECT 'large', randomblob(500) FROM generate_series(1, 500);
    UPDATE points SET data = randomblob(400);";
const CHECK: &str = "PRAGMA integrity_check; SELECT group_concat(DISTINCT author) FROM points;";

/// A `sqlite3` process that keeps one database open.
struct Connection(BackgroundCommand);

impl Connection {
    /// Opens the database for `mode`, and creates it if needed.
    async fn open(user: &User, mode: (&str, &str)) -> Result<Self> {
        let mut connection = Self(user.spawn_command(&format!("sqlite3 drive/{} 2>&1", create_name(mode)))?);
        let (journal_mode, synchronous) = mode;
        let setup = format!(
            "PRAGMA journal_mode = {journal_mode}; PRAGMA synchronous = {synchronous}; PRAGMA cache_size = 5;
            CREATE TABLE IF NOT EXISTS points(author, data);"
        );
        assert_eq!(connection.run_sql(&setup).await?, format!("{journal_mode}\n"));
        Ok(connection)
    }

    /// Returns the results and the errors.
    async fn run_sql(&mut self, sql: &str) -> Result<String> {
        let input = self.0.child.stdin.as_mut().expect("stdin is piped");
        input.write_all(format!("{sql}\n.print END\n").as_bytes()).await?;
        Ok(self.0.read_until("END\n").await?.replace("END\n", ""))
    }

    async fn insert_row(&mut self, author: &str) -> Result<String> {
        self.run_sql(&format!("INSERT INTO points VALUES ('{author}', '');")).await
    }
}

fn create_name((journal_mode, synchronous): (&str, &str)) -> String {
    format!("{journal_mode}-{synchronous}.db")
}

/// Runs [`CHECK`] on a copy of the newest version, and makes that version visible on the peer of `user`.
async fn check_saved_version(user: &User, name: &str) -> Result<String> {
    user.run_script(&format!("meshdrive cat --consistency latest {name} > copy-$$; sqlite3 copy-$$ '{CHECK}'")).await
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn commit_saves_the_main_file_alone_and_a_killed_transaction_saves_nothing() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for mode in MODES {
        let name = create_name(mode);
        let mut writer = Connection::open(&ana, mode).await?;
        assert_eq!(writer.insert_row("first").await?, "");
        assert_eq!(writer.run_sql(&format!("BEGIN; {LARGE_CHANGE}")).await?, "");
        assert_eq!(check_saved_version(&ben, &name).await?, "ok\nfirst\n", "{name}");
        assert_eq!(ben.run_script(&format!("sqlite3 drive/{name} '{CHECK}'")).await?, "ok\nfirst\n", "{name}");
        assert_eq!(writer.run_sql("COMMIT;").await?, "");
        assert_eq!(check_saved_version(&ben, &name).await?, "ok\nfirst,large\n", "{name}");

        let shrink = "PRAGMA wal_checkpoint(TRUNCATE); DELETE FROM points WHERE author = 'large'; VACUUM;";
        assert!(!writer.run_sql(shrink).await?.contains("error"));
        assert_eq!(writer.run_sql(&format!("BEGIN; {LARGE_CHANGE}")).await?, "");
        writer.0.child.kill().await?;
        assert_eq!(ana.retry_script(&format!("sqlite3 drive/{name} '{CHECK}'")).await?, "ok\nfirst\n", "{name}");
        assert_eq!(check_saved_version(&ben, &name).await?, "ok\nfirst\n", "{name}");
    }
    assert_eq!(ben.run_script("meshdrive ls --consistency latest | grep -c .db").await?, format!("{}\n", MODES.len()));
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn open_connections_at_two_sites_take_turns_and_exclude_each_other() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let take_turns = async |mode| -> Result<()> {
        let name = create_name(mode);
        let make_visible = format!("meshdrive cat --consistency latest {name} | wc -c");
        let mut first = Connection::open(&ana, mode).await?;
        ben.run_script(&make_visible).await?;
        let mut second = Connection::open(&ben, mode).await?;
        assert_eq!(first.run_sql("BEGIN; INSERT INTO points VALUES ('a', '');").await?, "");
        assert_contains(&second.insert_row("refused").await?, &["database is locked"]);
        assert_eq!(first.run_sql("COMMIT; CREATE INDEX authors ON points(author);").await?, "");

        for (index, author) in ["b", "c", "d"].into_iter().enumerate() {
            let (user, connection) = if index % 2 == 0 { (&ben, &mut second) } else { (&ana, &mut first) };
            user.run_script(&format!("meshdrive lock --wait {name} -- true; {make_visible}")).await?;
            assert_eq!(connection.insert_row(author).await?, "", "{name} {author}");
        }
        ana.run_script(&format!("{make_visible}; sleep 0.1")).await?;
        for connection in [&mut first, &mut second] {
            assert_eq!(connection.run_sql(CHECK).await?, "ok\na,b,c,d\n", "{name}");
        }
        Ok(())
    };
    futures::future::try_join_all(MODES.map(take_turns)).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn transaction_that_outlived_its_lease_fails_and_harms_no_commit() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let mut connections = Vec::new();
    for mode in MODES {
        let mut connection = Connection::open(&ana, mode).await?;
        assert_eq!(connection.run_sql(&format!("BEGIN; {LARGE_CHANGE}")).await?, "");
        connections.push((create_name(mode), connection));
    }
    let mut attaching = Connection::open(&ana, ("delete", "normal")).await?;
    let attach = "ATTACH 'drive/other.db' AS other; CREATE TABLE other.lines(id); BEGIN; INSERT INTO lines VALUES (1);";
    assert_eq!(attaching.run_sql(&format!("{attach} {LARGE_CHANGE}")).await?, "");
    connections.push(("delete-normal.db".to_owned(), attaching));
    fleet.peers[4].pause()?;
    for (name, _) in &connections {
        ben.retry_script(&format!("sqlite3 drive/{name} \"INSERT INTO points VALUES ('ben', '')\"")).await?;
    }
    fleet.peers[4].resume()?;
    fleet.peers[4].wait_until_ready().await?;

    for (name, connection) in &mut connections {
        assert_contains(&connection.run_sql("COMMIT;").await?, &["disk I/O error"]);
        assert_eq!(check_saved_version(&ana, name).await?, "ok\nben\n", "{name}");
        assert_eq!(connection.insert_row("ana").await?, "", "{name}");
    }
    ana.run_script("meshdrive unsaved retry || test $? = 3").await?;
    for (name, _) in &connections {
        assert_eq!(check_saved_version(&ben, name).await?, "ok\nben,ana\n", "{name}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn connection_does_not_follow_a_replacement_with_another_schema() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut connection = Connection::open(&ana, ("wal", "full")).await?;
    assert_eq!(connection.insert_row("old").await?, "");
    let replace = "sqlite3 other 'PRAGMA journal_mode = wal; CREATE TABLE lines(id INTEGER PRIMARY KEY)'
        meshdrive lock --wait wal-full.db -- meshdrive put --force other wal-full.db";
    ben.run_script(replace).await?;
    ana.retry_script("sqlite3 drive/wal-full.db 'INSERT INTO lines VALUES (7)'").await?;
    assert_eq!(connection.run_sql(CHECK).await?, "ok\nold\n");
    assert_contains(&connection.insert_row("refused").await?, &["error"]);
    drop(connection);
    let query = "sqlite3 drive/wal-full.db 'PRAGMA integrity_check; SELECT * FROM lines'";
    assert_eq!(ana.run_script(query).await?, "ok\n7\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stored_log_or_journal_is_replayed_and_then_deleted() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let expected = "ok\nfirst\n";
    for mode in ["delete", "wal"] {
        let script = format!(
            "mkdir {mode}; sqlite3 {mode}.db \"PRAGMA journal_mode = {mode}; PRAGMA cache_size = 5;
                CREATE TABLE points(author, data); INSERT INTO points VALUES ('first', ''); BEGIN; {LARGE_CHANGE}\" \
                '.shell cp {mode}.db* {mode}'
            meshdrive put -r {mode} {mode}; ls {mode} | wc -l"
        );
        ensure!(!ana.run_script(&script).await?.ends_with("\n1\n"), "{mode} left no sidecar");
        let name = format!("{mode}/{mode}.db");
        // Under another client's lease, the replay cannot be saved.
        for prefix in [format!("meshdrive lock {name} --"), String::new()] {
            assert_eq!(ana.run_script(&format!("{prefix} sqlite3 drive/{name} '{CHECK}'")).await?, expected);
        }
        assert_eq!(check_saved_version(&ben, &name).await?, expected);
        let names = ben.collect_field(&format!("meshdrive ls --json --consistency latest {mode}"), "name").await?;
        assert_eq!(names, [format!("{mode}.db")]);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stored_journal_is_rolled_back_only_if_no_later_commit_has_followed() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // The link keeps the journal of the second transaction, whose commit deletes it.
    let script = "sqlite3 points.db \"CREATE TABLE points(author, data); INSERT INTO points VALUES ('first', '');
            BEGIN; INSERT INTO points VALUES ('second', '')\" '.shell ln points.db-journal journal' COMMIT
        meshdrive put points.db interrupted.db; meshdrive put --force journal interrupted.db-journal
        sqlite3 points.db \"INSERT INTO points VALUES ('third', zeroblob(9000))\"
        meshdrive put points.db later.db; meshdrive put --force journal later.db-journal";
    ana.run_script(script).await?;
    for (name, expected) in [("interrupted.db", "ok\nfirst\n"), ("later.db", "ok\nfirst,second,third\n")] {
        assert_eq!(ana.run_script(&format!("sqlite3 drive/{name} '{CHECK}'")).await?, expected);
        assert_eq!(check_saved_version(&ben, name).await?, expected);
    }
    let copy_name = "interrupted (version 1 by user-0).db";
    let names = ben.run_script("meshdrive ls --consistency latest").await?;
    assert_eq!(names, format!("{copy_name}\ninterrupted.db\nlater.db\n"));
    assert_eq!(check_saved_version(&ben, &format!("'{copy_name}'")).await?, "ok\nfirst,second\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stored_log_or_journal_of_an_older_state_loses_no_commit() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let (first_row, second_row) =
        ("INSERT INTO points VALUES ('first', '')", "INSERT INTO points VALUES ('second', '')");
    for name in ["put.db", "copied.db", "late.db"] {
        let log_command = match name {
            "late.db" => "cp late.db-wal log; touch -d yesterday log".to_owned(),
            _ => format!("meshdrive put {name}-wal"),
        };
        ana.run_script(&format!(
            "sqlite3 {name} \"PRAGMA journal_mode = WAL; CREATE TABLE points(author, data); {first_row}\" \
                '.shell meshdrive put {name}; {log_command}'"
        ))
        .await?;
        let source = ana.get_path(name).display().to_string();
        // `put` deletes the stored log. `cp` does not, and here keeps a time from before it.
        let save_command = match name {
            "copied.db" => format!("touch -d yesterday '{source}'; cp -p '{source}' drive/{name}"),
            _ => format!("meshdrive put --force '{source}' {name}"),
        };
        ben.run_script(&format!(
            "meshdrive ls --consistency latest; sqlite3 '{source}' \"{second_row}\"; {save_command}"
        ))
        .await?;
    }
    ana.run_script(&format!(
        "sqlite3 delete.db \"CREATE TABLE points(author, data); {first_row}\" '.shell meshdrive put delete.db' \
            \"BEGIN; {second_row}\" '.shell ln delete.db-journal journal' COMMIT
        meshdrive put --force delete.db; meshdrive put --force journal delete.db-journal
        meshdrive put --force log late.db-wal; meshdrive ls --consistency latest
        for name in put copied late delete; do sqlite3 drive/$name.db '{CHECK}'; done"
    ))
    .await?;
    let copy_name = "delete (version 2 by user-0).db";
    for name in ["put.db", "copied.db", "late.db", &format!("'{copy_name}'")] {
        assert_eq!(check_saved_version(&ben, name).await?, "ok\nfirst,second\n", "{name}");
    }
    let names = ben.collect_field("meshdrive ls --json --consistency latest", "name").await?;
    let log_names = ["copied", "late"].map(|stem| format!("{stem} (version 1 by user-0).db-wal"));
    assert!(names.len() == 7 && log_names.iter().all(|name| names.contains(&name.as_str().into())), "{names:?}");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn sidecar_of_an_older_state_is_refused_and_never_applied_to_a_colleagues_commit() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (mode, suffix, commit) in [("delete", "-journal", ""), ("wal", "-wal", "COMMIT")] {
        let (name, sidecar) = (format!("{mode}.db"), format!("{mode}.db{suffix}"));
        ana.run_script(&format!(
            "sqlite3 drive/{name} \"PRAGMA journal_mode = {mode}; CREATE TABLE points(author, data);
                INSERT INTO points VALUES ('first', '')\"
            cp drive/{name} .; mkdir {mode}
            sqlite3 {name} \"PRAGMA synchronous = OFF; BEGIN; UPDATE points SET author = 'ana'; {commit}\" \
                '.shell cp {name} {sidecar} {mode}'"
        ))
        .await?;
        ben.retry_script(&format!(
            "meshdrive ls --consistency latest; sqlite3 drive/{name} \"UPDATE points SET author = 'ben'\""
        ))
        .await?;
        let refusal = ana
            .run_failing_script(&format!("meshdrive ls --consistency latest; meshdrive put {mode}/{sidecar}"), 3)
            .await?;
        assert_contains(&refusal, &["SQLite would apply it"]);
        assert_contains(&ana.run_failing_script(&format!("cp {mode}/{sidecar} drive"), 1).await?, &["Stale"]);
        if mode == "delete" {
            ana.run_script(&format!("meshdrive put --force {mode}/{sidecar}")).await?;
        }
        assert_eq!(ana.run_script(&format!("sqlite3 drive/{name} '{CHECK}'")).await?, "ok\nben\n", "{name}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn file_with_the_name_of_a_sidecar_is_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("exec 3> drive/trip; echo day 1 > drive/trip-journal").await?;
    assert_eq!(ben.run_script("meshdrive cat --consistency latest trip-journal").await?, "day 1\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn losing_transaction_stays_open_and_commits_nothing_and_a_waiting_one_succeeds() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let race = async |mode| -> Result<()> {
        let name = create_name(mode);
        let mut first = Connection::open(&ana, mode).await?;
        assert_eq!(first.insert_row("first").await?, "");
        check_saved_version(&ben, &name).await?;
        let mut second = Connection::open(&ben, mode).await?;
        assert_eq!(second.run_sql("BEGIN; SELECT count(*) FROM points;").await?, "1\n");
        assert_eq!(first.insert_row("winner").await?, "");
        ben.run_script(&format!("meshdrive lock --wait {name} -- true")).await?;
        // As GDAL does, the program goes on after an error.
        for _ in 0..4 {
            assert_contains(&second.insert_row("loser").await?, &["database is locked"]);
        }
        assert_eq!(second.run_sql("COMMIT;\n.timeout 120000").await?, "");

        assert_eq!(first.run_sql(".timeout 120000\nBEGIN; INSERT INTO points VALUES ('holder', '');").await?, "");
        let commit = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            first.run_sql("COMMIT;").await
        };
        assert_eq!(tokio::try_join!(second.insert_row("waiter"), commit)?, (String::new(), String::new()), "{name}");
        assert_eq!(check_saved_version(&ana, &name).await?, "ok\nfirst,winner,holder,waiter\n", "{name}");
        Ok(())
    };
    futures::future::try_join_all(MODES.map(race)).await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn outage_is_not_reported_as_corruption() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let fill = "CREATE TABLE points AS SELECT 'ben' AS author, zeroblob(1000) AS data FROM generate_series(1, 20000)";
    ben.run_script(&format!("sqlite3 local \"{fill}\"; meshdrive put local delete-full.db")).await?;
    ana.run_script("meshdrive ls --consistency latest").await?;
    let mut connection = Connection::open(&ana, MODES[0]).await?;
    fleet.peers[4].kill()?;
    assert_contains(&connection.run_sql("SELECT author FROM points WHERE rowid = 15000;").await?, &["disk I/O error"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn stored_log_is_applied_after_a_change_of_the_databases_attributes() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script(
        "sqlite3 wal.db 'PRAGMA journal_mode = WAL; CREATE TABLE points(author, data)'
        sqlite3 wal.db \"INSERT INTO points VALUES ('first', '')\" '.shell meshdrive put wal.db; meshdrive put wal.db-wal'",
    )
    .await?;
    ben.run_script("meshdrive ls --consistency latest; touch -d tomorrow drive/wal.db; chmod 600 drive/wal.db").await?;
    let count = ben.run_script("sqlite3 drive/wal.db 'SELECT count(*) FROM points'").await?;
    assert_eq!(count, "1\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn connections_follow_versions_that_repeat_the_change_counter() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mode = ("delete", "full");
    let make_visible = "meshdrive cat --consistency latest delete-full.db | wc -c; sleep 0.1";
    let (mut first, mut idle) = (Connection::open(&ana, mode).await?, Connection::open(&ana, mode).await?);
    assert_eq!(first.run_sql(LARGE_CHANGE).await?, "");
    ben.run_script(&format!("meshdrive lock --wait delete-full.db -- true; {make_visible}")).await?;
    // In this mode only the first commit raises the counter.
    let mut second = Connection::open(&ben, mode).await?;
    assert_eq!(second.run_sql("PRAGMA locking_mode = exclusive;").await?, "exclusive\n");
    for author in ["a", "b", "c"] {
        assert_eq!(second.run_sql(&format!("UPDATE points SET author = '{author}';")).await?, "");
        ana.run_script(make_visible).await?;
        assert_eq!(first.run_sql(CHECK).await?, format!("ok\n{author}\n"));
        if author == "a" {
            assert_eq!(idle.run_sql(CHECK).await?, "ok\na\n");
        }
    }
    // A rollback of pages that were written already saves a version too.
    assert_eq!(second.run_sql(&format!("BEGIN; {LARGE_CHANGE} ROLLBACK;")).await?, "");
    drop(second);
    ana.run_script(&format!("meshdrive lock --wait delete-full.db -- true; {make_visible}")).await?;
    assert_eq!(idle.insert_row("d").await?, "");
    assert_eq!(first.insert_row("e").await?, "");
    assert_eq!(check_saved_version(&ben, "delete-full.db").await?, "ok\nc,d,e\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn commit_on_the_newest_version_that_rewrites_every_page_leaves_no_conflict_copy() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let rows = "CREATE TABLE sites(data); INSERT INTO sites SELECT randomblob(100) FROM generate_series(1, 500)";
    let (deletion, note) = ("DELETE FROM sites WHERE rowid % 2 = 0", "CREATE TABLE notes AS SELECT 1 AS text");
    let add_column = ".system sqlite3 copy 'ALTER TABLE sites ADD COLUMN note'\n.restore copy\n";
    std::fs::write(ana.get_path("add-column"), add_column)?;
    for (name, setting, colleagues_change, own_change) in [
        ("vacuum", "journal_mode = delete", deletion, "VACUUM"),
        ("logged", "journal_mode = wal", deletion, "VACUUM"),
        ("shrunk", "auto_vacuum = full", note, "DROP TABLE sites"),
        ("stale-deletion", "journal_mode = delete", deletion, ".restore copy"),
        ("stale-column", "journal_mode = delete", deletion, ".read add-column"),
        ("stale-order", "journal_mode = delete", "UPDATE sites SET rowid = 1000 WHERE rowid = 1", ".restore copy"),
        ("stale-row-ids", "journal_mode = delete", "UPDATE sites SET rowid = rowid + 1000", ".restore copy"),
        ("stale-setting", "journal_mode = delete", "PRAGMA user_version = 2", ".restore copy"),
        ("stale-index", "journal_mode = delete", "CREATE INDEX by_data ON sites(data)", ".restore copy"),
    ] {
        let prefix = format!("meshdrive ls --consistency latest; sqlite3 drive/{name}");
        ben.run_script(&format!("{prefix} 'PRAGMA {setting}; {rows}'")).await?;
        ana.run_script(&format!("{prefix} '.backup copy'")).await?;
        ben.run_script(&format!("{prefix} '{colleagues_change}'")).await?;
        ana.run_script(&format!("{prefix} '{own_change}'")).await?;
    }
    let copies = ben.run_script("meshdrive ls --consistency latest | grep version | cut -d ' ' -f 1").await?;
    assert_eq!(copies, "stale-column\nstale-deletion\nstale-index\nstale-order\nstale-row-ids\nstale-setting\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn commit_fails_after_another_program_has_replaced_the_database() -> Result<()> {
    let (_fleet, ana, _ben) = launch_mounted_drive().await?;
    for mode in MODES {
        let (name, mut connection) = (create_name(mode), Connection::open(&ana, mode).await?);
        assert_eq!(connection.insert_row("old").await?, "");
        ana.run_script(&format!("meshdrive cat {name} > drive/new; mv drive/new drive/{name}")).await?;
        assert_ne!(connection.insert_row("lost").await?, "", "{name}");
        drop(connection);
        ana.retry_script(&format!("sqlite3 drive/{name} \"INSERT INTO points VALUES ('new', '')\"")).await?;
        assert_eq!(check_saved_version(&ana, &name).await?, "ok\nold,new\n", "{name}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn query_saves_no_part_of_a_database_that_is_being_copied() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for mode in ["delete", "wal"] {
        let create_table = format!("PRAGMA journal_mode = {mode}; CREATE TABLE points(author, data);");
        ana.run_script(&format!("sqlite3 drive/{mode} '{create_table}'")).await?;
        ana.run_script(&format!("sqlite3 {mode} \"{create_table} {LARGE_CHANGE}\"")).await?;
        let list_versions = format!("meshdrive log --json --consistency latest {mode}");
        let old_versions = ben.collect_field(&list_versions, "version").await?;
        let mut copier = ana.spawn_command(&format!(
            r#"perl -e '$| = 1; open I, "{mode}"; open F, ">", "drive/{mode}" or die; read I, $_, 65536; syswrite F, $_;
                print "paused\n"; <STDIN>; print F <I>; close F or die $!'"#
        ))?;
        copier.read_until("paused").await?;
        let output = ana.run_script(&format!("sqlite3 drive/{mode} '{CHECK}' 2>&1 || :")).await?;
        assert_eq!(ben.collect_field(&list_versions, "version").await?, old_versions, "{mode}");
        assert_contains(&output, &["database is locked"]);
        assert_eq!(copier.wait_for_exit_code().await?, Some(0));
        assert_eq!(check_saved_version(&ben, mode).await?, "ok\nlarge\n");
        assert_eq!(ana.run_script(&format!("sqlite3 drive/{mode} '{CHECK}'")).await?, "ok\nlarge\n");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn running_mount_leaves_the_versions_that_a_restore_has_undone() -> Result<()> {
    let (fleet, _, _) = launch_drive().await?;
    let (servers, laptops) = fleet.peers.split_at(4);
    laptops.iter().try_for_each(|laptop| laptop.kill())?;
    let ana = MountedUser::mount(User::create(Some(servers[0].data_directory.clone()))?).await?;
    let restart_servers = async |script: &str| -> Result<()> {
        servers.iter().try_for_each(|server| server.kill())?;
        for (index, server) in servers.iter().enumerate() {
            ana.run_script(&format!("data='{}'; backup=backup-{index}; {script}", server.data_directory.display()))
                .await?;
        }
        servers.iter().try_for_each(|server| server.start())?;
        futures::future::try_join_all(servers.iter().map(|server| server.wait_until_ready())).await.map(drop)
    };
    ana.retry_script("printf old | tee drive/plan").await?;
    let mut connection = Connection::open(&ana, ("delete", "full")).await?;
    assert_eq!(connection.insert_row("old").await?, "");
    let wait_for_release = "meshdrive lock --wait delete-full.db -- true";
    ana.run_script(wait_for_release).await?;
    restart_servers("cp -a $data $backup").await?;
    ana.retry_script("printf undone | tee drive/plan").await?;
    for _ in 0..3 {
        assert_eq!(connection.insert_row("undone").await?, "");
    }
    // A descriptor keeps the kernel from forgetting the inode.
    let _reader = std::fs::File::open(ana.get_path("drive/plan"))?;
    ana.run_script(wait_for_release).await?;
    restart_servers("rm -r $data; mv $backup $data").await?;
    ana.retry_script("printf restored | meshdrive put --force - plan").await?;
    assert_eq!(ana.run_script("stat -c %s drive/plan").await?, "8\n");
    ana.retry_script(wait_for_release).await?;
    assert_eq!(connection.run_sql(CHECK).await?, "ok\nold\n");
    assert_eq!(connection.insert_row("new").await?, "");
    assert_eq!(check_saved_version(&ana, "delete-full.db").await?, "ok\nold,new\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn commit_to_a_log_fails_if_its_save_fails_under_a_live_lease() -> Result<()> {
    let (fleet, ana, _ben) = launch_mounted_drive().await?;
    let mut connections = Vec::new();
    for synchronous in ["full", "normal", "off"] {
        let mut connection = Connection::open(&ana, ("wal", synchronous)).await?;
        assert_eq!(connection.run_sql("BEGIN; INSERT INTO points VALUES ('lost', '');").await?, "");
        connections.push(connection);
    }
    fleet.peers[4].kill()?;
    let commits = connections.iter_mut().map(|connection| connection.run_sql("COMMIT;"));
    for output in futures::future::try_join_all(commits).await? {
        assert_contains(&output, &["disk I/O error"]);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn connection_runs_vacuum_on_a_version_that_another_connection_has_read_first() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mode = ("delete", "full");
    let wait_for_release = "meshdrive lock --wait delete-full.db -- true; meshdrive ls --consistency latest; sleep 0.1";
    let (mut first, mut second) = (Connection::open(&ana, mode).await?, Connection::open(&ana, mode).await?);
    assert_eq!(first.insert_row("ana").await?, "");
    ben.run_script(wait_for_release).await?;
    for author in ["ben", "cy"] {
        ben.run_script(&format!("sqlite3 drive/delete-full.db \"INSERT INTO points VALUES ('{author}', '')\"")).await?;
        ana.run_script(wait_for_release).await?;
        let reader = if author == "ben" { &mut first } else { &mut second };
        assert_contains(&reader.run_sql(CHECK).await?, &[author]);
    }
    assert_eq!(first.run_sql("VACUUM;").await?, "");
    assert_eq!(ben.run_script("meshdrive ls --consistency latest").await?, "delete-full.db\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and Python"]
async fn program_writes_a_scratch_database_that_it_has_deleted() -> Result<()> {
    let (_fleet, ana, _ben) = launch_mounted_drive().await?;
    let program = "import os, sqlite3
connection = sqlite3.connect('drive/scratch', isolation_level=None)
connection.executescript('PRAGMA journal_mode = off; CREATE TABLE points(id)')
os.unlink('drive/scratch')
connection.executescript('INSERT INTO points VALUES (1); INSERT INTO points VALUES (2)')
print(connection.execute('SELECT count(*) FROM points').fetchone()[0])";
    std::fs::write(ana.get_path("program"), program)?;
    assert_eq!(ana.run_script("/usr/bin/python3 program").await?, "2\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and sqlite3"]
async fn change_of_mode_does_not_save_a_raised_change_counter() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mode = ("delete", "full");
    let hash_content =
        "meshdrive lock --wait delete-full.db -- meshdrive cat --consistency latest delete-full.db | cksum";
    let mut reader = Connection::open(&ana, mode).await?;
    ben.run_script(hash_content).await?;
    let mut writer = Connection::open(&ben, mode).await?;
    writer.run_sql("PRAGMA locking_mode = exclusive;").await?;
    for author in ["a", "b"] {
        assert_eq!(writer.insert_row(author).await?, "");
        ana.run_script("meshdrive ls --consistency latest; sleep 0.1").await?;
        assert_contains(&reader.run_sql(CHECK).await?, &[author]);
    }
    drop(writer);
    let old_hash = ana.run_script(hash_content).await?;
    assert_eq!(ana.run_script(&format!("chmod 600 drive/delete-full.db; {hash_content}")).await?, old_hash);
    Ok(())
}

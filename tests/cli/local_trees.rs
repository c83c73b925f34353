//! `put`, `get` and `rm` on the directory trees that people really have.

use anyhow::Result;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::user::{User, assert_contains, launch_drive};

#[tokio::test]
async fn put_saves_names_that_only_resemble_a_partial_download() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir job; for word in Backup README old123 202701; do : > job/.meshdrive-$word; done").await?;
    assert_eq!(ana.run_script("meshdrive put -r job >&2; meshdrive ls job | wc -l").await?, "4\n");
    Ok(())
}

#[tokio::test]
async fn put_publishes_no_key_token_or_partial_download() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = r#"
        mkdir -p old/peer; cd "$MESHDRIVE_DATA_DIR"; cp identity api-token config.toml ~/old/peer
        cp identity ~/key.bak; cp api-token ~/token.txt; cd
        echo text | tee notes.txt .meshdrive-config .meshdrive-partial-a1B2c3 .meshdrive-a1B2c3 > /dev/null
        meshdrive put -r ~ backup >&2; meshdrive ls -r backup"#;
    assert_eq!(ana.run_script(script).await?, ".local/\n.local/share/\n.meshdrive-config\nnotes.txt\n");
    assert_contains(&ana.run_failing_script("meshdrive put key.bak", 2).await?, &["private key"]);
    ana.run_script("meshdrive get -r backup ~; test ! -e .meshdrive-partial-a1B2c3").await?;
    Ok(())
}

#[tokio::test]
async fn only_one_of_the_files_with_one_path_on_the_drive_is_saved() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p job/Raw job/raw; echo lower > job/data.csv; meshdrive put -r job").await?;
    ana.run_script("cd job; echo upper > Data.csv; echo 1 | tee Raw/a raw/b Raw/c raw/C").await?;
    let error = ana.run_failing_script("meshdrive put -r --force job >&2", 3).await?;
    assert_contains(&error, &["Data.csv", "letter case", "saved 3 files", "1 unchanged", "2 failed"]);
    ana.run_failing_script("meshdrive put --force job/Data.csv job/data.csv job/", 3).await?;
    assert_eq!(ana.run_script("meshdrive cat job/data.csv").await?, "lower\n");
    Ok(())
}

#[tokio::test]
async fn file_that_the_drive_already_has_becomes_the_base() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir job; echo 1 | tee job/same job/other; meshdrive put -r job; rm -r .local").await?;
    let error = ana.run_failing_script("echo 2 > job/other; meshdrive put -r job >&2", 3).await?;
    assert_contains(&error, &["job/other", "1 unchanged", "1 failed"]);
    assert_eq!(ana.collect_field("echo 3 > job/same; meshdrive put --json job/same job/", "version").await?, [2]);
    Ok(())
}

#[tokio::test]
async fn save_whose_base_was_not_recorded_does_not_make_the_next_one_stale() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo 1 > plan; meshdrive put plan").await?;
    // The trigger fails the write that follows the save, as a disk does that has just become full.
    let database = rusqlite::Connection::open(ana.get_path(".local/share/meshdrive/base-versions.sqlite"))?;
    let tables = "SELECT name FROM sqlite_schema WHERE type = 'table'";
    let tables: Vec<String> = database.prepare(tables)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    for table in &tables {
        let action = "BEGIN SELECT RAISE(FAIL, 'disk is full'); END";
        database.execute_batch(&format!("CREATE TRIGGER fail_{table} BEFORE INSERT ON {table} {action}"))?;
    }
    assert_contains(&ana.run_script("echo 2 > plan; meshdrive put plan 2>&1").await?, &["disk is full", "version 2"]);
    tables.iter().try_for_each(|table| database.execute_batch(&format!("DROP TRIGGER fail_{table}")))?;
    assert_eq!(ana.collect_field("echo 3 > plan; meshdrive put --json plan", "version").await?, [3]);
    Ok(())
}

#[tokio::test]
async fn modes_of_files_and_directories_follow_chmod_and_ignore_the_umask() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let list_modes = "cd job; stat -c '%a %n' . * */*";
    let fetch = "umask 022; meshdrive get -r --consistency latest job >&2";
    ana.run_script(
        "umask 002; mkdir -p job/private job/frozen; touch job/run job/private/a job/frozen/b
         chmod 700 job/private; chmod 555 job/frozen; meshdrive put -r job",
    )
    .await?;
    let expected = "755 .\n555 frozen\n700 private\n644 run\n644 frozen/b\n644 private/a\n";
    assert_eq!(ben.run_script(&format!("{fetch}; {list_modes}")).await?, expected);
    assert_contains(&ben.run_script("meshdrive put -r job").await?, &["saved 0 files"]);
    assert_eq!(ben.collect_field("echo edit > job/private/a; meshdrive put --json -r job", "mode").await?, [0o664]);
    assert_eq!(ben.collect_field("meshdrive ls --json", "mode").await?, [0o775]);

    ana.run_script("meshdrive get --consistency latest job/private/a job/private").await?;
    let summary = ana.run_script("chmod 750 job/run job/private job/frozen; meshdrive put -r job").await?;
    assert_contains(&summary, &["saved 1 file"]);
    let expected = "755 .\n750 frozen\n750 private\n750 run\n644 frozen/b\n644 private/a\n";
    assert_eq!(ben.run_script(&format!("{fetch}; {list_modes}")).await?, expected);
    Ok(())
}

#[tokio::test]
async fn get_follows_only_the_users_own_link() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir data; echo 1 > data/real; ln -s data/real plan; meshdrive put plan").await?;
    ben.run_script("echo 2 | meshdrive append plan; mkdir t; ln -s private t/link; meshdrive put -r t").await?;
    ana.run_script("meshdrive get --min-version 2 plan; test -L plan; echo 3 >> plan; meshdrive put plan").await?;
    assert_eq!(ana.run_script("ls data; cat data/real").await?, "real\n1\n2\n3\n");

    ana.run_script("echo mine > private; meshdrive get --consistency latest t/link; meshdrive get -f plan link")
        .await?;
    assert_eq!(ana.run_script("test ! -L link; cat private").await?, "mine\n");
    Ok(())
}

#[tokio::test]
async fn get_keeps_the_edits_of_a_file_with_the_longest_name() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let name = format!("a{}.dwg", "å".repeat(125));
    ana.run_script(&format!("echo saved > {name}; meshdrive put {name}; echo edit > {name}; meshdrive get {name}"))
        .await?;
    assert_eq!(ana.run_script(&format!("cat {name} *.local-1.dwg")).await?, "saved\nedit\n");
    Ok(())
}

#[tokio::test]
async fn bad_entry_does_not_end_the_command() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = r#"
        latin1="job/$(printf 'm\344t')"; mkdir -p "$latin1"; for index in $(seq 120); do : > "$latin1/$index"; done
        for name in a notes z; do mkdir job/$name; echo new > job/$name/file; done
        meshdrive put -r --jobs 1 job >&2"#;
    assert_contains(&ana.run_failing_script(script, 2).await?, &["not UTF-8", "saved 3 files", "1 failed"]);
    let script = "mkdir job; echo mine > job/notes; meshdrive get -r --consistency latest job >&2";
    assert_contains(&ben.run_failing_script(script, 1).await?, &["job/notes is a file", "fetched 2 files", "1 failed"]);

    ana.run_failing_script("meshdrive put job missing/file job/a/file single/", 2).await?;
    ana.run_failing_script("meshdrive mkdir single/file/below single/directory", 3).await?;
    assert_eq!(ana.run_script("meshdrive ls single").await?, "directory/\nfile\n");
    ana.run_failing_script("meshdrive rm -r missing single job", 4).await?;
    assert_eq!(ana.run_script("meshdrive ls").await?, "");
    Ok(())
}

#[tokio::test]
async fn transfers_stay_within_the_limit_of_open_files() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "
        mkdir job; for index in $(seq 300); do echo $index > job/$index; done
        ulimit -n 128; meshdrive put -r job; meshdrive get -r job copy; diff -r job copy";
    ana.run_script(script).await.map(drop)
}

#[tokio::test]
async fn token_file_may_have_a_byte_order_mark() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let status = format!("meshdrive status --api {} --token-file token", fleet.peers[4].spec.listen);
    ana.run_script(&format!(r#"printf '\357\273\277%s\r\n' $(cat "$MESHDRIVE_DATA_DIR/api-token") > token; {status}"#))
        .await?;
    assert_contains(&ana.run_failing_script(&format!("echo more >> token; {status}"), 2).await?, &["one line"]);
    Ok(())
}

#[tokio::test]
async fn replaced_directory_is_reached_by_time() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let script = "
        mkdir -p job/deep other; echo old > job/deep/a; echo gone > job/b; echo new > other/c
        meshdrive put -r job other / >&2; meshdrive rm job/b >&2; date +%FT%T.%N%:z";
    let time = ana.run_script(script).await?;
    assert_eq!(ana.run_script("meshdrive ls --deleted job").await?, "b  (deleted)\ndeep/\n");
    ana.run_script("meshdrive rm -r job; meshdrive mv other job").await?;

    let past = format!("--consistency latest --at {}", time.trim());
    for user in [&ana, &ben] {
        assert_eq!(user.run_script(&format!("meshdrive ls -r {past} job")).await?, "deep/\ndeep/a\n");
        assert_eq!(user.run_script(&format!("meshdrive cat {past} job/deep/a")).await?, "old\n");
        let script = format!("meshdrive get -r {past} job copy >&2; grep -r . copy");
        assert_eq!(user.run_script(&script).await?, "copy/deep/a:old\n");
    }
    assert_eq!(ana.collect_field(&format!("meshdrive log --json {past} job/b"), "deleted").await?, [false, true]);
    ana.run_failing_script("meshdrive ls --at '1h ago' job", 4).await?;
    Ok(())
}

#[tokio::test]
async fn directory_that_is_renamed_during_get_does_not_end_it() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    // The output for the root's files fills the pipe, so `get` fetches from no subdirectory before the move.
    let script = "
        mkdir -p job/a job/m job/z; touch job/a/file job/m/file job/z/file $(seq -f job/%0200g 200); meshdrive put -r job
        meshdrive get -r --json --jobs 1 job copy 2> errors | { read line; meshdrive mv job/m job/n; cat; } > /dev/null
        test -f copy/a/file; test -f copy/m/file; test -f copy/z/file; cat errors";
    assert_eq!(ana.run_script(script).await?, "saved 203 files\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn put_does_not_copy_a_mounted_drive_into_itself() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "
        mkdir -p 'home/my drive'; echo text > home/notes; meshdrive put home/notes >&2
        meshdrive mount 'home/my drive' > /dev/null 2>&1 &
        trap 'kill $!; wait' EXIT
        timeout 60 sh -c 'until test -e home/my*/notes; do sleep 0.1; done'
        meshdrive put -r home >&2; meshdrive ls -r home";
    assert_eq!(ana.run_script(script).await?, "notes\n");
    Ok(())
}

#[tokio::test]
async fn get_keeps_an_edit_that_is_saved_while_it_checks_the_copy() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    // The sparse file takes a while to hash.
    ana.run_script("truncate -s 300M scan; meshdrive put scan; echo 2 | meshdrive put --force - scan; echo edit > new")
        .await?;
    let (mut get, path) = (ana.spawn_command("meshdrive get scan")?, ana.get_path("scan").canonicalize()?);
    let descriptor_directory = format!("/proc/{}/fd", get.child.id().unwrap_or_default());
    let is_copy_open = || {
        let mut descriptors = std::fs::read_dir(&descriptor_directory).into_iter().flatten().flatten();
        descriptors.any(|descriptor| descriptor.path().read_link().is_ok_and(|target| target == path))
    };
    while !is_copy_open() && get.child.try_wait()?.is_none() {
        tokio::task::yield_now().await;
    }
    std::fs::rename(ana.get_path("new"), &path)?;
    get.wait_for_exit_code().await?;
    assert_contains(&ana.run_script("head -c 5 scan*").await?, &["edit"]);
    Ok(())
}

#[tokio::test]
async fn forced_put_saves_a_file_that_only_the_cache_has() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script("mkdir job; head -c 3000000 /dev/urandom > job/scan; meshdrive put -r job; meshdrive pin job")
        .await?;
    for server in &fleet.peers[..4] {
        server.terminate()?;
        std::fs::remove_dir_all(server.get_state_directory().join("chunks"))?;
    }
    fleet.peers[..4].iter().try_for_each(|server| server.start())?;
    ana.retry_script("meshdrive put -r --force job").await?;
    fleet.peers[4].kill()?;
    ben.retry_script(&format!(
        "meshdrive cat --consistency latest job/scan | cmp - '{}'",
        ana.get_path("job/scan").display()
    ))
    .await
    .map(drop)
}

/// Forwards one connection to the API at `address`. It moves `job/m` before it forwards a listing of that directory.
async fn move_before_listing(mut client: TcpStream, address: &str, user: &User) -> Result<()> {
    let mut server = TcpStream::connect(address).await?;
    let ((mut requests, mut to_client), (mut replies, mut to_server)) = (client.split(), server.split());
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = requests.read(&mut buffer).await? {
            if buffer[..length].starts_with(b"GET /v1/dirs/job/m?") {
                user.run_script("meshdrive mv job/m job/n").await?;
            }
            to_server.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut replies, &mut to_client) => Ok(result.map(drop)?),
    }
}

#[tokio::test]
async fn directory_that_is_renamed_during_the_listing_does_not_end_get() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script("mkdir -p job/a job/m job/z; touch job/a/file job/m/file job/z/file; meshdrive put -r job").await?;
    let (listener, laptop) = (TcpListener::bind("127.0.0.1:0").await?, &fleet.peers[4]);
    let address = laptop.spec.api.as_deref().unwrap_or_default();
    let connections = stream::repeat(()).then(|()| listener.accept()).filter_map(async |result| result.ok());
    let proxy = connections.for_each_concurrent(None, async |(client, _)| {
        move_before_listing(client, address, &ana).await.ok();
    });
    let script = format!(
        "MESHDRIVE_TOKEN='{}' meshdrive --api {} get -r job copy",
        laptop.read_token()?,
        listener.local_addr()?
    );
    let error = tokio::select! {
        result = ana.run_failing_script(&script, 4) => result?,
        () = proxy => unreachable!("the listener accepts for ever"),
    };
    assert_contains(&error, &["cannot list /job/m"]);
    ana.run_script("test -f copy/a/file; test -f copy/z/file").await.map(drop)
}

#[tokio::test]
async fn get_replaces_a_template_that_was_fetched_again_after_a_save_to_another_path() -> Result<()> {
    let (_fleet, ana, _) = launch_drive().await?;
    let script = "echo template | meshdrive put - template/plan; meshdrive get -r template work
        echo project > work/plan; meshdrive put -r work project; rm -r work
        meshdrive get -r template work; meshdrive get -r project work";
    ana.run_script(script).await?;
    assert_eq!(ana.run_script("cat work/plan; ls work").await?, "project\nplan\n");
    Ok(())
}

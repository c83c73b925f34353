//! What `close` saves, and which lease it ends, when several processes or descriptors share a file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions};

use crate::mounted_user::{MountedUser, launch_mounted_drive};
use crate::user::{BINARY, User, assert_contains, launch_drive};

const READ_LOG: &str = "meshdrive cat --consistency latest log";

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_a_child_that_has_written_saves_and_keeps_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut shell = ana.spawn_command("sh -c '{ /bin/echo child; echo closed >&3; read line; } 3>&1 >> drive/log'")?;
    shell.read_until("closed").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "child\n");
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/log", 1).await?, &["busy"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn inherited_descriptor_keeps_the_lease() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let mut launcher = ana.spawn_command(
        r#"perl -e '$| = 1; open F, ">>", "drive/log"; fork or do { open STDOUT, ">&F"; <STDIN>; exec "echo", "ana" };
            close F; print "closed\n"; wait'"#,
    )?;
    launcher.read_until("closed").await?;
    assert_contains(&ben.run_failing_script("echo ben | tee -a drive/log", 1).await?, &["busy"]);
    assert_eq!(launcher.wait_for_exit_code().await?, Some(0));
    assert_eq!(ben.run_script("echo ben >> drive/log; cat drive/log").await?, "ana\nben\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_by_a_killed_program_is_kept_and_its_append_is_saved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf complete > drive/log").await?;
    for redirection in [">>", ">"] {
        ana.run_script(&format!("! perl -e 'syswrite STDOUT, 12; kill 9, $$' {redirection} drive/log")).await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "complete12");
    }
    assert_eq!(ana.run_script("cat drive/log").await?, "complete12");
    assert_contains(&ana.run_failing_script("meshdrive unsaved retry", 1).await?, &["may be incomplete"]);
    let ids = ana.collect_field("meshdrive unsaved --json", "id").await?;
    ana.retry_script(&format!("meshdrive unsaved retry --force {}", ids[0])).await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "12");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn other_process_truncates_replaces_and_changes_the_mode_of_an_open_file() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("printf 0123456789 > drive/log").await?;
    let mut log = File::options().append(true).open(ana.get_path("drive/log"))?;
    ana.run_script(r#"perl -MFcntl -e 'sysopen F, "drive/log", O_RDONLY | O_TRUNC or die'"#).await?;
    log.write_all(b"new")?;
    ana.run_script("chmod 600 drive/log").await?;
    assert_eq!(ben.run_script(&format!("{READ_LOG}; stat -c '%s %a' drive/log")).await?, "0 600\n");
    log.sync_all()?;
    assert_eq!(ben.run_script(READ_LOG).await?, "new");

    let mut replaced_file = File::create(ana.get_path("drive/out"))?;
    replaced_file.write_all(b"obsolete")?;
    ana.run_script("echo fixed > drive/fixed; mv drive/fixed drive/out; rm drive/out").await?;
    replaced_file.sync_all()?;
    assert_eq!(ana.run_script("ls drive").await?, "log\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn scattered_writes_are_saved() -> Result<()> {
    const WRITE_COUNT: u64 = 220_000;
    const FIRST_OFFSET: u64 = 10_000_000;
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 20000000 /dev/zero > drive/points").await?;
    let file = File::options().write(true).open(ana.get_path("drive/points"))?;
    (0..WRITE_COUNT).try_for_each(|index| file.write_all_at(b"b", FIRST_OFFSET + index * 2))?;
    file.sync_all()?;
    let count = ben.run_script("meshdrive cat --consistency latest points | tr -dc b | wc -c").await?;
    assert_eq!(count, format!("{WRITE_COUNT}\n"));
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_by_a_live_program_is_saved_after_another_process_is_killed() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // The killed process shares the descriptor and writes, or has its own idle one.
    let cases = [(r#"syswrite F, "b""#, "ab"), (r#"close F; open G, ">>", "drive/log""#, "a")];
    for (child_code, expected_content) in cases {
        ana.run_script(&format!(
            r#"printf previous > drive/log; perl -e 'open F, ">", "drive/log"; syswrite F, "a";
                fork or do {{ {child_code}; kill 9, $$ }}; wait; close F or die $!'"#
        ))
        .await?;
        assert_eq!(ben.run_script(READ_LOG).await?, expected_content);
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_by_several_processes_is_one_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let programs = "/bin/echo first; echo ready >&3; read line; /bin/echo second; /bin/true";
    let commands = ["sh", "bash"].map(|shell| format!("{shell} -c '{{ {programs}; }} > drive/log'"));
    for (index, command) in commands.iter().enumerate() {
        ana.run_script("echo old > drive/log").await?;
        let mut shell = ana.spawn_command(&format!("{command} 3>&1"))?;
        shell.read_until("ready").await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "old\n", "{command}");
        assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
        assert_eq!(shell.wait_for_exit_code().await?, Some(0));
        assert_eq!(ben.run_script(READ_LOG).await?, "first\nsecond\n", "{command}");
        let versions = ben.collect_field("meshdrive log --json --consistency latest log", "version").await?;
        assert_eq!(versions.len(), 2 * (index + 1), "{command}");
    }
    assert_eq!(ana.run_script("meshdrive unsaved --json").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn output_that_a_child_has_closed_outlasts_a_killed_mount() -> Result<()> {
    let (_fleet, mut ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo old > drive/log; echo 0123456789 > drive/points").await?;
    let mut shell = ana.spawn_command(
        "sh -c 'exec 3> drive/log 4<> drive/points; seq 2 >&3; seq 3 3 >&3; /bin/echo -n ab >&4; /bin/echo -n c >&4
            echo closed; read line'",
    )?;
    shell.read_until("closed").await?;
    ana.kill_and_restart_mount().await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "old\n");
    for id in ana.collect_field("meshdrive unsaved --json", "id").await? {
        ana.retry_script(&format!("meshdrive unsaved retry --force {id}")).await?;
    }
    let contents = ben.run_script(&format!("{READ_LOG}; meshdrive cat --consistency latest points")).await?;
    assert_eq!(contents, "1\n2\n3\nabc3456789\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_a_child_fails_if_the_shell_cannot_save() -> Result<()> {
    let (fleet, ana, _ben) = launch_mounted_drive().await?;
    let mut shell =
        ana.spawn_command("sh -c '{ echo opened >&3; read line; /bin/echo new 2>&3; } 3>&1 > drive/log'")?;
    shell.read_until("opened").await?;
    fleet.peers[4].kill()?;
    assert_eq!(shell.wait_for_exit_code().await?, Some(1));
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "size").await?, [4]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn output_of_the_only_command_of_a_redirection_is_saved_by_the_last_close() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // The program stays alive after its `close`, so the shell still has the descriptor.
    std::fs::write(
        ana.get_path("program"),
        r#"print @ARGV; close STDOUT or die; open F, ">&3"; syswrite F, "closed\n"; <STDIN>"#,
    )?;
    std::fs::write(ana.get_path("script"), "perl program script 3>&1 > drive/log\ntrue\n")?;
    ana.run_script("printf old > drive/log").await?;
    for (arguments, old_content, expected_content) in
        [("-ec 'perl program text 3>&1 > drive/log; true'", "old", "text"), ("script", "text", "script")]
    {
        let mut shell = ana.spawn_command(&format!("dash {arguments}"))?;
        shell.read_until("closed").await?;
        assert_eq!(ben.run_script(READ_LOG).await?, old_content);
        assert_eq!(shell.wait_for_exit_code().await?, Some(0));
        assert_eq!(ben.run_script(READ_LOG).await?, expected_content);
    }
    assert_eq!(ben.collect_field("meshdrive log --json --consistency latest log", "version").await?.len(), 3);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn save_whose_failure_no_program_sees_is_retried_on_its_original_base() -> Result<()> {
    let (fleet, mut ana, ben) = launch_mounted_drive().await?;
    ana.run_script("cd drive; for name in group exit stale reported; do echo old > $name; done").await?;
    let group = |name| format!("bash -c '{{ /bin/echo new; echo ready >&3; read line || :; }} 3>&1 > drive/{name}'");
    let program = |name, end| {
        format!(
            r#"perl -MPOSIX -e '$| = 1; open F, ">drive/{name}"; syswrite F, "new\n"; print "ready\n"; <STDIN>; {end}'"#
        )
    };
    let mut commands = Vec::new();
    for command in [group("group"), group("stale"), program("exit", "_exit 0"), program("reported", "exit close F")] {
        commands.push(ana.spawn_command(&command)?);
        commands.last_mut().unwrap().read_until("ready").await?;
    }
    fleet.peers[4].kill()?;
    for command in &mut commands {
        assert_eq!(command.wait_for_exit_code().await?, Some(0));
    }
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?.len(), 4);
    ben.retry_script("echo ben | meshdrive put --force - stale").await?;
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;
    ana.retry_script("[ $(meshdrive unsaved --json | wc -l) = 2 ]").await?;
    ana.restart_mount().await?;
    let script = "for name in group exit stale reported; do meshdrive cat --consistency latest $name; done";
    assert_eq!(ben.run_script(script).await?, "new\nnew\nben\nold\n");
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "path").await?, ["stale", "reported"]);
    assert_eq!(ana.run_script("echo next > drive/group; ls drive").await?, "exit\ngroup\nreported\nstale\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn script_that_inherits_a_redirection_saves_one_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    std::fs::write(ana.get_path("script"), "/bin/echo first\n/bin/echo second\ntrue\n")?;
    for (index, shell) in ["bash -c '", "dash -c 'exec "].into_iter().enumerate() {
        // The first run creates the file, and the second overwrites it.
        let run = format!("{shell}dash script > drive/log-{index}'");
        ana.run_script(&format!("{run}; {run}")).await?;
        let sizes =
            format!("meshdrive log --json --consistency latest log-{index} | grep -o '.size.:[0-9]*' | cut -d : -f 2");
        assert_eq!(ben.run_script(&sizes).await?, "13\n13\n", "{shell}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn script_that_runs_itself_with_a_redirection_saves_one_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    let script = "if [ -z $IS_CHILD ]; then\nIS_CHILD=1 dash script > drive/log &\nwait\nexit\nfi\n/bin/echo first\n/bin/echo second\ntrue\n";
    std::fs::write(ana.get_path("script"), script)?;
    ana.run_script("dash script").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "first\nsecond\n");
    assert_eq!(ben.collect_field("meshdrive log --json --consistency latest log", "version").await?.len(), 1);
    Ok(())
}

/// Runs a program in the foreground of a terminal, where it does not ignore `SIGINT`.
const RUN_IN_TERMINAL: &str = r#"/usr/bin/python3 -c 'import os, pty, signal, sys; signal.signal(2, signal.SIG_DFL)
process_id, _ = pty.fork(); os.wait() if process_id else os.execvp(sys.argv[1], sys.argv[1:])'"#;

#[tokio::test]
#[ignore = "needs FUSE"]
async fn interrupted_redirection_leaves_the_saved_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for (commands, expected_content) in [
        ("perl -e 'kill 9, $$'", "old\n"),
        ("{ /bin/echo first; kill -9 $$; }", "old\n"),
        ("{ /bin/echo first; perl -e '$SIG{INT} = q(DEFAULT); kill 2, $$'; }", "old\n"),
        (
            "{ /bin/echo first; (read process_id rest < /proc/self/stat; kill -INT $process_id; for _ in 1 2; do :; done); }",
            "old\n",
        ),
        ("{ /bin/echo first; perl -e 'fork or kill 2, $$; wait'; }", "first\n"),
        ("{ /bin/echo first; perl -e 'kill 15, $$'; }", "first\n"),
        ("{ /bin/echo first; timeout -s INT 0.1 sleep 60; }", "first\n"),
        ("{ perl -e 'kill 15, $$' & wait; }", ""),
        ("/bin/true", ""),
    ] {
        std::fs::write(ana.get_path("script"), format!("{commands} > drive/log\ntrue\n"))?;
        for shell in ["dash", "bash"] {
            ana.run_script(&format!("echo old > drive/log; {RUN_IN_TERMINAL} {shell} script")).await?;
            assert_eq!(ben.run_script(READ_LOG).await?, expected_content, "{shell}: {commands}");
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn second_handle_does_not_save_the_overwrite_of_a_killed_program() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    for code in [
        r#"open G, ">>", "drive/log"; open F, "+>>", "drive/log"; truncate F, 0; syswrite F, "partial""#,
        r#"open F, ">", "drive/log"; syswrite F, "partial"; system "touch drive/log" and die"#,
    ] {
        ana.retry_script("printf complete > drive/log").await?;
        ana.run_failing_script(&format!("perl -e '{code}; kill 9, $$'; exit"), 137).await?;
        ben.run_script("meshdrive lock --wait log -- true").await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "complete", "{code}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_the_opener_saves_although_a_background_process_has_the_descriptor() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo old > drive/log; { /bin/echo new; sleep 60 2>&1 & } > drive/log; kill $!").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "new\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn close_of_a_child_saves_no_part_of_an_overwrite_while_the_peer_is_not_ready() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo old > drive/log").await?;
    let mut shell = ana.spawn_command(
        r#"sh -c '{ /bin/echo first; echo started >&3; until [ -e stop ]; do /bin/echo next; sleep 0.02; done
            until /bin/echo last; do sleep 0.1; done; echo ended >&3; read line; } 3>&1 > drive/log'"#,
    )?;
    shell.read_until("started").await?;
    fleet.peers[4].kill()?;
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;
    ana.run_script("touch stop").await?;
    shell.read_until("ended").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "old\n");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and root, to mount small file systems"]
async fn close_of_a_child_fails_if_its_output_exceeds_the_free_space() -> Result<()> {
    const SERVER_COUNT: usize = 4;
    let script = r#"mkdir -p "$4/state" && mount -t tmpfs -o size=96m tmpfs "$4/state" && exec "$@""#;
    let wrapper = ["unshare", "--mount", "sh", "-c", script, "sh"].map(Into::into).to_vec();
    let wrappers = (0..SERVER_COUNT).map(|index| (format!("server-{index}"), wrapper.clone())).collect();
    let options = LaunchOptions { wrappers, ..LaunchOptions::default() };
    let fleet = Fleet::provision(BINARY, FleetSpec::new(2, SERVER_COUNT, 1), options)?;
    fleet.start_all().await?;
    let ana = MountedUser::mount(User::create(Some(fleet.peers[SERVER_COUNT].data_directory.clone()))?).await?;
    ana.retry_script("echo old | tee drive/log; [ $(df -B1 --output=avail drive | tail -1) -lt 150000000 ]").await?;
    let script = "{ head -c 150000000 /dev/zero || echo failed >&2; truncate -s 1 drive/log; } 2> errors > drive/log";
    ana.run_script(script).await?;
    assert_contains(&ana.run_script("cat errors").await?, &["No space", "failed"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn group_that_ends_at_a_failed_close_saves_no_partial_output() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let peer = &fleet.peers[4];
    // Perl leaves the `close` to its exit, so no program sees that error.
    for (second_command, last_command, expected_content) in [
        ("/bin/echo second", "/bin/echo third", "first\nsecond\nthird\n"),
        (r#"perl -MPOSIX -e "syswrite STDOUT, 2; _exit 0""#, "true", "first\n2"),
        ("/bin/echo second", "exit 1", "old\n"),
    ] {
        ana.retry_script("echo old | tee drive/log").await?;
        let mut shell = ana.spawn_command(&format!(
            "sh -c '{{ /bin/echo first; echo started >&3; until [ -e stopped ]; do sleep 0.02; done; rm stopped
                {second_command}; echo closed >&3; read line; {last_command}; }} 3>&1 > drive/log'"
        ))?;
        shell.read_until("started").await?;
        peer.kill()?;
        ana.run_script("touch stopped").await?;
        shell.read_until("closed").await?;
        peer.start()?;
        peer.wait_until_ready().await?;
        ana.retry_script("echo probe | tee drive/probe").await?;
        shell.wait_for_exit_code().await?;
        assert_eq!(ben.run_script(READ_LOG).await?, expected_content);
    }
    assert_eq!(ana.collect_field("meshdrive unsaved --json", "size").await?, ["first\nsecond\n".len()]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn overwrite_through_a_mapping_without_a_descriptor_is_kept_if_its_program_is_killed() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    // The `mmap` module would keep a duplicate of the descriptor.
    let program = "import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open('drive/log', os.O_RDWR)
address = libc.mmap(None, ctypes.c_size_t(8), 3, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
ctypes.memmove(address, sys.argv[1].encode(), 4)
os.kill(os.getpid(), int(sys.argv[2]))";
    std::fs::write(ana.get_path("program"), program)?;
    ana.run_script("printf complete > drive/log; /usr/bin/python3 program next 0").await?;
    ben.retry_script(&format!("{READ_LOG} | grep nextlete")).await?;
    ana.run_failing_script("/usr/bin/python3 program part 9; exit", 137).await?;
    ana.retry_script(&format!("{{ meshdrive unsaved; {READ_LOG}; }} | grep -e log -e partlete")).await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "nextlete");
    assert_contains(&ana.run_failing_script("meshdrive unsaved retry", 1).await?, &["may be incomplete"]);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn command_that_opens_its_output_twice_saves_no_empty_version() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo old > drive/log").await?;
    std::fs::write(ana.get_path("script"), "perl -e 'kill 15, $$' > drive/log 3> drive/log\ntrue\n")?;
    for shell in ["bash", "dash"] {
        ana.run_script(&format!("{shell} script 2> /dev/null")).await?;
        ben.run_script("meshdrive lock --wait log -- true").await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "old\n", "{shell}");
    }
    for shell in ["bash", "dash"] {
        ana.retry_script(&format!("{shell} -c '/bin/echo {shell} > drive/log 2> drive/log; true'")).await?;
        assert_eq!(ben.run_script(READ_LOG).await?, format!("{shell}\n"));
    }
    assert_eq!(ben.collect_field("meshdrive log --json --consistency latest log", "size").await?, [4, 5, 5]);
    ana.run_script("bash -c '/bin/true > drive/log 2> drive/log; true'").await?;
    assert_eq!(ben.run_script(READ_LOG).await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE and root, to drop a capability"]
async fn overwrite_by_a_killed_program_that_the_mount_may_not_inspect_is_kept() -> Result<()> {
    let (_fleet, ana, ben) = launch_drive().await?;
    let ana = MountedUser::mount_without_ptrace(ana).await?;
    // The second thread ends the process, and so sets the flag of a fatal signal in the first.
    let program = "import ctypes, os, sys, threading, time
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
os.write(os.open('drive/log', os.O_WRONLY | os.O_TRUNC), sys.argv[1].encode())
os.kill(os.getpid(), int(sys.argv[1]))
threading.Thread(target=os._exit, args=[0]).start()
time.sleep(60)";
    std::fs::write(ana.get_path("program"), program)?;
    ana.run_script("printf old > drive/log").await?;
    for signal in [0, 15, 9] {
        ana.run_script(&format!("/usr/bin/python3 program {signal} || :")).await?;
        ben.run_script("meshdrive lock --wait log -- true").await?;
        assert_eq!(ben.run_script(READ_LOG).await?, "0", "{signal}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn failed_save_of_a_shell_builtin_is_retried() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("echo old > drive/replaced; echo old > drive/appended").await?;
    let mut commands = Vec::new();
    for redirection in ["> drive/replaced", ">> drive/appended"] {
        let script = format!("{{ echo new; echo ready >&3; read line || :; }} 3>&1 {redirection}; :");
        commands.push(ana.spawn_command(&format!("bash -c '{script}'"))?);
        commands.last_mut().unwrap().read_until("ready").await?;
    }
    fleet.peers[4].kill()?;
    for command in &mut commands {
        assert_eq!(command.wait_for_exit_code().await?, Some(0));
    }
    fleet.peers[4].start()?;
    fleet.peers[4].wait_until_ready().await?;
    ana.retry_script("[ $(meshdrive unsaved --json | wc -l) = 0 ]").await?;
    let script = "for name in replaced appended; do meshdrive cat --consistency latest $name; done";
    assert_eq!(ben.run_script(script).await?, "new\nold\nnew\n");
    Ok(())
}

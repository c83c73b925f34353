//! Histories that generated schedules do not have, or for which they do not count conflict copies.

use std::time::Duration;

use meshdrive_clientsim::{Call, Client, run_office};
use tokio::time::Instant;

use super::SimulatedMount;

const ANA: usize = 0;
const BEN: usize = 1;

/// `put` and `add` take a path and its lines, in which `+` stands for a space.
fn parse_call(command: &str) -> Call {
    let words = Vec::from_iter(command.split_whitespace());
    let (path, content) = (
        words[1].parse().unwrap(),
        words[2..].iter().flat_map(|word| (word.replace('+', " ") + "\n").into_bytes()).collect(),
    );
    match words[0] {
        "cat" => Call::Read(path),
        "put" => Call::Write(path, content),
        "add" => Call::Append(path, content),
        "rm" => Call::Remove(path),
        "mv" => Call::Rename(path, words[2].parse().unwrap()),
        "mkdir" => Call::CreateDirectory(path),
        "rmdir" => Call::RemoveDirectory(path),
        name => panic!("{name:?} is no command"),
    }
}

/// Runs each command of each step as a new program, which must succeed. Returns each file as `path: lines`.
fn run_steps(steps: impl IntoIterator<Item = (usize, impl AsRef<str>)>) -> Vec<String> {
    run_timed_steps(steps).0
}

/// As [`run_steps`], and returns the virtual time that the last command has taken.
fn run_timed_steps(steps: impl IntoIterator<Item = (usize, impl AsRef<str>)>) -> (Vec<String>, Duration) {
    run_office(0, async |office| {
        let mut mounts = [
            SimulatedMount::start(office.peers[0].clone()).await,
            SimulatedMount::start(office.peers[1].clone()).await,
        ];
        let (mut program, mut duration) = (0, Duration::ZERO);
        for (user, script) in steps {
            for command in script.as_ref().split(';') {
                program += 1;
                let start_time = Instant::now();
                let result = mounts[user].execute_call(program, &parse_call(command)).await;
                assert!(result.is_ok(), "user {user}: {command}: {result:?}");
                duration = start_time.elapsed();
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        let describe_file = |(path, content): (_, Vec<u8>)| {
            format!("{path}: {}", String::from_utf8_lossy(&content).trim().replace('\n', " "))
        };
        (office.read_files().await.unwrap().into_iter().map(describe_file).collect(), duration)
    })
}

/// Returns the contents of the conflict copies.
fn list_copies(files: &[String]) -> Vec<&str> {
    files.iter().filter_map(|file| Some(file.split_once("): ")?.1)).collect()
}

#[test]
fn stale_copy_of_a_text_that_the_user_has_only_saved_leaves_a_conflict_copy() {
    let files = run_steps([
        (ANA, "put level height 10"),
        (BEN, "cat level; put level height 11"),
        (ANA, "put level height 12"),
    ]);
    assert_eq!(list_copies(&files), ["height 11"]);
}

#[test]
fn stale_copy_after_the_users_own_edit_of_the_newest_version_leaves_a_conflict_copy() {
    let own_edit = "cat notes; put temporary title one two ben; mv temporary notes";
    let files =
        run_steps([(ANA, "put notes one two"), (BEN, "add notes ben"), (ANA, own_edit), (ANA, "put notes one two")]);
    assert_eq!(list_copies(&files), ["title one two ben"]);
}

#[test]
fn every_replacement_of_a_directory_keeps_a_colleagues_edit_and_copies_no_current_one() {
    let list_replacements = |lines| {
        let [new, job] =
            ["new", "job"].map(|name| format!("mkdir {name}; mkdir {name}/day; put {name}/day/plan {lines}"));
        let [remove_job, remove_old] =
            ["job", "old"].map(|name| format!("rm {name}/day/plan; rmdir {name}/day; rmdir {name}"));
        [
            format!("{new}; {remove_job}; mv new job"),
            format!("{new}; mv job old; mv new job; {remove_old}"),
            format!("{new}; mv job old; {remove_old}; mv new job"),
            format!("mv job old; {job}; {remove_old}"),
            format!("{remove_job}; {job}"),
        ]
    };
    for colleagues_step in list_replacements("one two ben") {
        for (lines, expected_copies) in [("one two ana", &["one two ben"][..]), ("one two ben ana", &[])] {
            for own_step in list_replacements(lines) {
                let first_steps =
                    [(BEN, "mkdir job; mkdir job/day; put job/day/plan one two"), (ANA, "cat job/day/plan")];
                let files = run_steps(first_steps.into_iter().chain([(BEN, &*colleagues_step), (ANA, &own_step)]));
                assert_eq!(list_copies(&files), expected_copies, "{colleagues_step} / {own_step}");
            }
        }
    }
}

#[test]
fn file_that_the_user_has_never_had_is_replaced_without_a_copy_also_after_renames() {
    let renames = "mv job other; mv other job; mv job/draft job/plan";
    for replacement in ["put job/plan ana", "mv job old; mkdir job; put job/plan ana"] {
        let files = run_steps([
            (BEN, "mkdir job; put job/draft ben; put job/notes ben"),
            (ANA, "cat job/notes"),
            (BEN, renames),
            (ANA, replacement),
        ]);
        assert_eq!(list_copies(&files), [""; 0], "{replacement}");
    }
}

#[test]
fn base_is_found_after_a_rename_and_hundreds_of_appends() {
    let appends = vec!["add final ben"; 200].join(";");
    let files =
        run_steps([(ANA, "put draft one two"), (BEN, "mv draft final"), (BEN, &appends), (ANA, "put final one ana")]);
    assert_eq!(list_copies(&files).len(), 1);
}

#[test]
fn users_take_turns_to_rotate_a_log_through_two_generations() {
    for saves_per_turn in [1, 2] {
        let turn = |number: usize| {
            ((number / saves_per_turn + 1) % 2, format!("cat log; mv log.1 log.2; mv log log.1; put log day {number}"))
        };
        let first_step = (ANA, "put log first; mv log log.1; put log second".to_owned());
        let files = run_steps(std::iter::once(first_step).chain((0..8).map(turn)));
        assert_eq!(files, ["log: day 7", "log.1: day 6", "log.2: day 5"]);
    }
}

#[test]
fn users_take_turns_to_rotate_a_long_log() {
    let turn = |number: usize| {
        (
            number % 2,
            format!(
                "cat log; mv log log.1; put log day{number}+user{number}+site{number}{}",
                format!("; add log {number}").repeat(70)
            ),
        )
    };
    let first_step = (ANA, "put log first; mv log log.1; put log the+second+log".to_owned());
    let files = run_steps(std::iter::once(first_step).chain((1..=3).map(turn)));
    assert_eq!(files.len(), 2, "{files:?}");
}

#[test]
fn reused_name_of_a_new_directory_is_not_judged_by_its_earlier_files() {
    let publish = |name| format!("mkdir new; put new/plan {name}; mv new {name}");
    let files = run_steps([(ANA, publish("north")), (BEN, "add north/plan ben".to_owned()), (ANA, publish("south"))]);
    assert_eq!(files, ["north/plan: north ben", "south/plan: south"]);
}

#[test]
fn directory_that_is_created_again_is_judged_by_the_last_rename_above_it() {
    let first_step =
        "mkdir job; mkdir job/day; put job/day/plan draft; mv job/day first; mkdir job/day; put job/day/plan one";
    let replacement = "mv job old; mkdir job; mkdir job/day; put job/day/plan one ana";
    let files = run_steps([(ANA, first_step), (BEN, "add job/day/plan ben"), (ANA, replacement)]);
    assert_eq!(list_copies(&files), ["one ben"]);
}

#[test]
fn rename_of_a_directory_saves_its_conflict_copies_concurrently() {
    let durations = [1, 40].map(|file_count| {
        let repeat = |command: &str| {
            Vec::from_iter((0..file_count).map(|index| command.replace('N', &index.to_string()))).join(";")
        };
        let (files, duration) = run_timed_steps([
            (ANA, format!("mkdir job; {}", repeat("put job/N first"))),
            (BEN, repeat("put job/N second")),
            (ANA, format!("mkdir new; {}; {}; rmdir job; mv new job", repeat("put new/N third"), repeat("rm job/N"))),
        ]);
        assert_eq!(list_copies(&files).len(), file_count);
        duration
    });
    assert!(durations[1] < 2 * durations[0], "{durations:?}");
}

#[test]
fn directory_that_was_read_and_archived_gets_a_copy_only_for_a_stale_file() {
    for (lines, expected_count) in [("new", 0), ("one+two three+four", 1)] {
        let archiving = format!("cat job/plan; mv job archive; mkdir job; put job/plan {lines}");
        let files = run_steps([
            (ANA, "mkdir job; put job/plan one+two three+four"),
            (BEN, "add job/plan ben"),
            (ANA, &archiving),
        ]);
        assert_eq!(list_copies(&files).len(), expected_count, "{lines}");
    }
}

//! The edits of one user. Each adds a unique token to a file.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use meshdrive_testbed::fleet::run_command;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The shell commands with which the user of one system changes files.
pub struct Programs {
    /// Each adds `$TOKEN` to a file that all users edit.
    shared_edits: [&'static str; 7],
    /// Adds `$TOKEN` to the file `$1`, through a temporary file and a rename.
    save_by_rename: &'static str,
    /// Renames `$1` to `$2`.
    rename: &'static str,
    /// Deletes `$1`.
    delete: &'static str,
    /// Creates the file `$TOKEN`, with its name as the content.
    create: &'static str,
}

pub const LINUX_PROGRAMS: Programs = Programs {
    shared_edits: [
        "echo $TOKEN >> log.txt",
        // If the file is replaced after its read, vim asks whether to write. Without an answer it exits with 0, unsaved.
        r#"echo y | vim -es -u NONE -i NONE -c "\$put ='$TOKEN'" -c 'wq!' notes.txt"#,
        r#"(printf 'begin '; sleep 0.4; echo $TOKEN) >> slow.txt"#,
        r#"sqlite3 -cmd '.timeout 9000' journal.db "CREATE TABLE IF NOT EXISTS edits (token); INSERT INTO edits VALUES ('$TOKEN')""#,
        r#"sqlite3 -cmd '.timeout 9000' wal.db "PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS edits (token); INSERT INTO edits VALUES ('$TOKEN')""#,
        r#"ogr2ogr -append -nln edits points.gpkg "$FEATURE""#,
        r#"ogr2ogr -append -nln roads roads.shp "$FEATURE""#,
    ],
    save_by_rename: r#"sed -i "\$a $TOKEN" $1"#,
    rename: "mv $1 $2",
    delete: "rm $1",
    create: "echo $TOKEN > $TOKEN",
};

/// Only Windows programs take part in Wine's share modes and locks.
pub const WINDOWS_PROGRAMS: Programs = Programs {
    shared_edits: [
        "wine python $EDITOR append log.txt $TOKEN",
        "wine python $EDITOR rewrite notes.txt $TOKEN",
        "wine python $EDITOR append-slowly slow.txt $TOKEN",
        r#"wine sqlite3 -cmd '.timeout 9000' journal.db "CREATE TABLE IF NOT EXISTS edits (token); INSERT INTO edits VALUES ('$TOKEN')""#,
        r#"wine sqlite3 -cmd '.timeout 9000' wal.db "PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS edits (token); INSERT INTO edits VALUES ('$TOKEN')""#,
        // As in QGIS. Wine lets a transaction open the deleted journal of the last one, which Windows does not.
        r#"OGR_SQLITE_JOURNAL=WAL wine python $EDITOR add-feature points.gpkg "$FEATURE""#,
        r#"wine python $EDITOR add-feature roads.shp "$FEATURE""#,
    ],
    save_by_rename: "wine python $EDITOR save-by-rename $1 $TOKEN",
    rename: "wine python $EDITOR rename $1 $2",
    delete: "wine python $EDITOR delete $1",
    create: "wine python $EDITOR append $TOKEN $TOKEN",
};

const EDITOR_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sync/editor.py");
/// Fewer than the product takes for a mass deletion.
const MAX_DELETION_COUNT: usize = 5;

#[derive(Default)]
pub struct UserRecord {
    /// The tokens of the shared edits whose programs succeeded.
    pub shared_tokens: Vec<String>,
    /// The directory that only this user changes.
    pub own_directory: String,
    /// The content of each file there, by its relative path.
    pub own_files: BTreeMap<String, String>,
}

fn run_script(directory: &Path, script: &str, arguments: &[&str], token: &str) -> Result<String> {
    let feature = serde_json::json!({"type": "Feature", "properties": {"token": token}, "geometry": {"type": "Point", "coordinates": [1, 2]}});
    let mut command = Command::new("sh");
    command.args(["-ec", script, "sh"]).args(arguments).current_dir(directory);
    run_command(command.env("TOKEN", token).env("FEATURE", feature.to_string()).env("EDITOR", EDITOR_PATH))
}

pub fn create_shared_files(directory: &Path) -> Result<()> {
    // Among these unchanged files, the users' edits are no mass change.
    run_script(directory, "mkdir photos; for index in $(seq 200); do echo $index > photos/$index.jpg; done", &[], "")?;
    LINUX_PROGRAMS.shared_edits.iter().try_for_each(|script| run_script(directory, script, &[], "first-end").map(drop))
}

pub fn run_user(
    directory: &Path,
    programs: &Programs,
    user_index: u64,
    seed: u64,
    deadline: Instant,
) -> Result<UserRecord> {
    let Programs { shared_edits, save_by_rename, rename, delete, create } = programs;
    let mut rng = StdRng::seed_from_u64(seed << 8 | user_index);
    let mut record = UserRecord { own_directory: format!("user-{user_index}"), ..UserRecord::default() };
    let (own_path, mut subdirectory, mut deletion_count) =
        (directory.join(&record.own_directory), "first".to_owned(), 0);
    let mut files = Vec::<(String, String)>::new();
    std::fs::create_dir_all(own_path.join(&subdirectory))?;
    for token in (0..).take_while(|_| Instant::now() < deadline).map(|index| format!("edit-{user_index}-{index}-end")) {
        let run_own_script =
            |script, arguments: &[&str]| run_script(&own_path.join(&subdirectory), script, arguments, &token);
        let index = rng.random_range(0..files.len().max(1));
        match (rng.random_range(0..20), files.get_mut(index)) {
            (0..10, _) => {
                match run_script(directory, shared_edits[rng.random_range(0..shared_edits.len())], &[], &token) {
                    Ok(_) => record.shared_tokens.push(token),
                    Err(error) => println!("a program has reported a failure: {error}"),
                }
            }
            (10..13, Some((name, content))) => {
                run_own_script(save_by_rename, &[name])?;
                *content += &format!("{token}\n");
            }
            (13..15, Some((name, _))) => {
                run_own_script(rename, &[name, &token])?;
                *name = token;
            }
            (15, Some(_)) if deletion_count < MAX_DELETION_COUNT => {
                run_own_script(delete, &[&files.swap_remove(index).0])?;
                deletion_count += 1;
            }
            (16, _) => {
                run_script(&own_path, rename, &[&subdirectory, &token], &token)?;
                subdirectory = token;
            }
            _ => {
                run_own_script(create, &[])?;
                files.push((token.clone(), token + "\n"));
            }
        }
        std::thread::sleep(Duration::from_millis(rng.random_range(0..400)));
    }
    record.own_files = files.into_iter().map(|(name, content)| (format!("{subdirectory}/{name}"), content)).collect();
    Ok(record)
}

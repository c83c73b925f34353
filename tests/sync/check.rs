//! Checks the directories at the end of a run.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use meshdrive_testbed::fleet::run_command;
use walkdir::WalkDir;

use crate::directory::Directory;
use crate::programs::UserRecord;

/// Fails unless no directory has pending work, and all have the same names and bytes.
pub fn check_convergence(directories: &[Directory]) -> Result<()> {
    for directory in directories {
        let status = directory.read_status()?;
        let is_idle = status["running"] == true && status["connected"] == true && status["pending_count"] == 0;
        ensure!(is_idle, "{} is not idle: {status}", directory.path.display());
    }
    for directory in &directories[1..] {
        // SQLite may leave these files without data. The check of the edits shows if one had any.
        let output = Command::new("diff")
            .args(["-rq", "-x*-shm", "-x*-wal"])
            .args([&directories[0].path, &directory.path])
            .output()?;
        ensure!(output.status.success(), "the trees differ: {}", String::from_utf8_lossy(&output.stdout));
    }
    Ok(())
}

/// Returns the tokens in the shared file at `path`, and fails if it is damaged.
fn read_tokens(path: &Path) -> Result<Vec<String>> {
    let run_query = |query: &str| run_command(Command::new("sqlite3").arg(path).arg(query));
    let text = match path.extension().and_then(|extension| extension.to_str()) {
        Some("txt") => fs::read_to_string(path)?,
        Some("db" | "gpkg") => {
            let result = run_query("PRAGMA integrity_check")?;
            ensure!(result == "ok\n", "{} is corrupt: {result}", path.display());
            run_query("SELECT token FROM edits")?
        }
        Some("shp") => {
            let table = run_command(
                Command::new("ogr2ogr").args(["-f", "CSV", "-lco", "GEOMETRY=AS_XY", "/vsistdout/"]).arg(path),
            )?;
            let rows = Vec::from_iter(table.lines().skip(1));
            // A header has 100 bytes, a point 28 and its index entry 8.
            let sizes = [fs::metadata(path)?.len(), fs::metadata(path.with_extension("shx"))?.len()];
            ensure!(
                sizes == [28, 8].map(|size| 100 + size * rows.len() as u64),
                "the parts of {} disagree",
                path.display()
            );
            rows.join("\n")
        }
        _ => String::new(),
    };
    let lines = Vec::from_iter(text.lines().filter(|line| !line.is_empty()));
    ensure!(lines.iter().all(|line| line.ends_with("-end")), "{} has an incomplete edit: {text}", path.display());
    Ok(lines.iter().filter_map(|line| line.rsplit([' ', ',']).next()).map(str::to_owned).collect())
}

/// Fails unless each file of `user` has only its own edits, in order, and every other edit is in an extra file.
/// Returns the number of extra files.
fn check_own_files(directory: &Path, user: &UserRecord) -> Result<usize> {
    let is_own_file = |path: &Path| user.own_files.iter().any(|(own_path, _)| directory.join(own_path) == path);
    let entries = WalkDir::new(directory).into_iter().flatten();
    let extra_files = entries.filter(|entry| entry.file_type().is_file() && !is_own_file(entry.path()));
    let copies: Vec<_> = extra_files.map(|entry| fs::read_to_string(entry.path())).collect::<Result<_, _>>()?;
    for (path, expected) in &user.own_files {
        let content = fs::read_to_string(directory.join(path)).with_context(|| format!("{path} is missing"))?;
        let mut lines = content.lines().peekable();
        // After a kill during a rename, an edit may be in a conflict copy, and later edits in the file.
        for token in expected.lines() {
            let is_kept = lines.next_if_eq(&token).is_some() || copies.iter().any(|copy| copy.contains(token));
            ensure!(is_kept, "the edit {token} of {path} is lost");
        }
        ensure!(!content.is_empty() && lines.next().is_none(), "{path} has {content:?}, expected {expected:?}");
    }
    Ok(copies.len())
}

/// Fails if `root` lacks an edit of one of `users`, or has a damaged file.
pub fn check_edits(root: &Path, users: &[UserRecord]) -> Result<()> {
    let (mut tokens, mut copy_count, mut extra_count) = (BTreeSet::new(), 0, 0);
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        tokens.extend(read_tokens(&entry.path())?);
        copy_count += usize::from(entry.file_name().to_string_lossy().contains(" ("));
    }
    for user in users {
        let lost_tokens = Vec::from_iter(user.shared_tokens.iter().filter(|token| !tokens.contains(*token)));
        ensure!(lost_tokens.is_empty(), "these edits are lost: {lost_tokens:?}");
        ensure!(!user.shared_tokens.is_empty(), "no program of {} has succeeded", user.own_directory);
        extra_count += check_own_files(&root.join(&user.own_directory), user)?;
    }
    let shared_count: usize = users.iter().map(|user| user.shared_tokens.len()).sum();
    let own_count: usize = users.iter().map(|user| user.own_files.len()).sum();
    println!("all {shared_count} edits of shared files are present, with {copy_count} conflict copies");
    println!("all {own_count} files of single users are present, with {extra_count} needless copies");
    Ok(())
}

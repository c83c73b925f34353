//! Undoes generated changes of one member, with and without a colleague's saves and an interruption.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::HttpDrive;
use meshdrive_client::trees::{Baseline, TreePlan, list_tree, plan_deletion, plan_member_restore};
use meshdrive_core::interface::{
    Consistency, DirectoryEntry, Drive, DriveError, FileKind, MoveRequest, ReadOptions, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::user::{WAIT_TIMEOUT, launch_drive};

const SEED_COUNT: u64 = 48;
/// A directory returns to a name that retains another's ID, or into a replaced parent. A laptop lists the source of a move
/// whose destination it has read first.
const REGRESSION_SEEDS: [u64; 4] = [50, 94, 112, 182];

type Tree = BTreeMap<DrivePath, DirectoryEntry>;

async fn read_tree(drive: &HttpDrive, root: &DrivePath) -> Result<Tree> {
    let options = ReadOptions { consistency: Consistency::Latest, timeout: WAIT_TIMEOUT, ..ReadOptions::default() };
    let items = list_tree(drive, root.clone(), true, options).map_ok(|item| (item.path, item.entry));
    Ok(items.try_collect().await.map_err(DriveError::from)?)
}

fn list_contents(tree: &Tree) -> Vec<(&str, Option<&str>)> {
    tree.iter().map(|(path, entry)| (path.as_str(), entry.content_id.as_deref())).collect()
}

fn build_options(base: Option<&DirectoryEntry>) -> WriteOptions {
    WriteOptions { base_etag: base.and_then(|base| base.etag), timeout: WAIT_TIMEOUT, ..WriteOptions::default() }
}

async fn apply_steps(drive: &HttpDrive, plan: &TreePlan, step_count: usize) -> Result<()> {
    for step in plan.get_steps().iter().take(step_count) {
        let result = step.apply_to(drive, build_options(None), &|_| None).await;
        result.with_context(|| serde_json::json!(step.get_changes()).to_string())?;
    }
    Ok(())
}

/// Saves, moves or deletes one entry. With `is_save` it only saves. Returns the content ID of a saved file.
async fn change_tree(
    drive: &HttpDrive,
    root: &DrivePath,
    random: &mut StdRng,
    is_save: bool,
) -> Result<Option<String>> {
    let tree = read_tree(drive, root).await?;
    let directories = tree.iter().filter(|(_, entry)| entry.kind == FileKind::Directory).map(|(path, _)| path);
    let directories = Vec::from_iter(directories.chain([root]));
    let path =
        directories[random.random_range(..directories.len())].join(["a", "b", "c"][random.random_range(..3_usize)])?;
    let source = tree.iter().nth(random.random_range(..tree.len().max(1)));
    let is_directory = |entry: &DirectoryEntry| entry.kind == FileKind::Directory;
    match (random.random_range(0..if is_save { 2 } else { 7 }), source, tree.get(&path)) {
        (0, _, None) => drop(drive.create_directory(&path, build_options(None)).await?),
        (0 | 1, _, base) if !base.is_some_and(is_directory) => {
            let body = bytes::Bytes::from(random.random::<u64>().to_string()).into();
            return Ok(drive.write_file(&path, WriteMode::Replace, body, build_options(base)).await?.content_id);
        }
        (2, Some((from, _)), _) => {
            apply_steps(drive, &plan_deletion(drive, from, &Baseline::Listing, WAIT_TIMEOUT).await?, usize::MAX)
                .await?;
        }
        (3.., Some((from, entry)), base)
            if !path.starts_with(from) && base.is_none_or(|base| !is_directory(base) && !is_directory(entry)) =>
        {
            let (from_etag, to_etag) = (entry.etag, base.and_then(|base| base.etag));
            let request = MoveRequest { from: from.clone(), to: path, from_etag, to_etag, ..MoveRequest::default() };
            drive.move_entry(request, build_options(None)).await?;
        }
        _ => {}
    }
    Ok(None)
}

async fn run_schedule([ana, ben]: &[HttpDrive; 2], seed: u64) -> Result<()> {
    let (random, root) = (&mut StdRng::seed_from_u64(seed), &format!("seed-{seed}").parse()?);
    let (has_colleague, is_interrupted) = (seed % 2 == 1, seed % 4 >= 2);
    ana.create_directory(root, build_options(None)).await?;
    for _ in 0..14 {
        change_tree(ana, root, random, true).await?;
    }
    let (original, since_ns) = (read_tree(ana, root).await?, std::time::UNIX_EPOCH.elapsed()?.as_nanos() as i64);
    ben.create_directory(&root.join("note")?, build_options(None)).await?;
    let mut member_contents = Vec::new();
    for _ in 0..16 {
        match has_colleague && random.random_ratio(1, 4) {
            true => drop(change_tree(ana, root, random, true).await?),
            false => member_contents.extend(change_tree(ben, root, random, false).await?),
        }
    }
    let changed = read_tree(ana, root).await?;
    let build_plan = || plan_member_restore(ana, root, ("user-1", since_ns), &Baseline::Listing, WAIT_TIMEOUT);
    if is_interrupted {
        let plan = build_plan().await?;
        apply_steps(ana, &plan, random.random_range(..=plan.get_steps().len())).await?;
    }
    let plan = build_plan().await?;
    apply_steps(ana, &plan, usize::MAX).await?;
    let restored = read_tree(ana, root).await?;
    let kept_entries = serde_json::json!(plan.kept_entries);
    let contents = [&original, &changed, &restored].map(list_contents);
    let describe_trees = || format!("original, changed and restored: {contents:?}; kept: {kept_entries}");
    ensure!(build_plan().await?.get_steps().is_empty(), "a repetition has steps; {}", describe_trees());
    ensure!(has_colleague || contents[0] == contents[2] && plan.kept_entries.is_empty(), describe_trees());
    for content_id in changed.values().filter(|entry| entry.member == "user-0").filter_map(|it| it.content_id.as_ref())
    {
        let is_present = restored.values().any(|entry| entry.content_id.as_ref() == Some(content_id));
        ensure!(is_present, "the colleague's {content_id} is gone; {}", describe_trees());
    }
    for (path, entry) in &restored {
        let is_members = entry.content_id.as_ref().is_some_and(|id| member_contents.contains(id));
        let is_listed = plan.kept_entries.iter().any(|kept| kept.path == *path);
        ensure!(!is_members || is_listed, "the member's {path} stays, and is not listed; {}", describe_trees());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_changes_are_undone() -> Result<()> {
    let (fleet, ..) = launch_drive().await?;
    let [ana, ben] = [4, 5].map(|index| HttpDrive::from_data_directory(&fleet.peers[index].data_directory));
    let drives = &[ana?, ben?];
    let run_seed = |seed| async move { run_schedule(drives, seed).await.with_context(|| format!("seed {seed}")) };
    stream::iter((0..SEED_COUNT).chain(REGRESSION_SEEDS)).map(run_seed).buffer_unordered(16).try_collect().await
}

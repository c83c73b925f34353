//! Compares the answers of the catalogs with listings and histories, on a drive that no client changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use meshdrive_client::trees::{list_tree, read_changes};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{
    ChangeFilter, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, FileId, FileKind, NamePattern, PageRequest,
    ReadOptions, TreeEntry, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::Services;
use crate::cluster::Cluster;
use crate::random::Distributions;

/// Short, so that most answers have several pages.
const PAGE_LENGTH: usize = 7;

/// What the three queries say of the whole drive.
#[derive(Debug, Default, PartialEq)]
struct Answers {
    /// With the deleted ones.
    names: BTreeSet<(DrivePath, FileId, bool)>,
    /// Each ends with whether it is a deletion.
    changes: Vec<(DrivePath, FileId, u64, bool)>,
    file_count: u64,
    current_bytes: u64,
}

fn describe_entry(TreeEntry { path, entry }: TreeEntry) -> (DrivePath, FileId, bool) {
    (path, entry.file_id, entry.deleted)
}

fn describe_change(info: VersionInfo) -> (DrivePath, FileId, u64, bool) {
    (info.path, info.file_id, info.version, info.deleted)
}

async fn walk_drive(drive: &dyn Drive) -> DriveResult<Answers> {
    let list_entries = |deleted| {
        let options = ReadOptions { deleted, ..ReadOptions::default() };
        list_tree(drive, DrivePath::ROOT, true, options).map_err(DriveError::from).try_collect::<Vec<_>>()
    };
    let files = list_entries(false).await?.into_iter().filter(|listed| listed.entry.kind == FileKind::File);
    let sizes = Vec::from_iter(files.map(|file| file.entry.manifest_size.unwrap_or(0)));
    let changes =
        read_changes(drive, &DrivePath::ROOT, &ChangeFilter::default(), usize::MAX, Default::default()).await?;
    Ok(Answers {
        names: list_entries(true).await?.into_iter().map(describe_entry).collect(),
        changes: changes.into_iter().map(describe_change).collect(),
        file_count: sizes.len() as u64,
        current_bytes: sizes.iter().sum(),
    })
}

async fn query_drive(drive: &dyn Drive) -> DriveResult<Answers> {
    let (root, options) = (&DrivePath::ROOT, ReadOptions { deleted: true, ..ReadOptions::default() });
    let usage = drive.get_usage(root, DEFAULT_TIMEOUT).await?.usage;
    let mut answers =
        Answers { file_count: usage.file_count, current_bytes: usage.current_bytes, ..Answers::default() };
    let mut next_page = Some(None);
    while let Some(cursor) = next_page {
        let page = PageRequest { cursor, limit: Some(PAGE_LENGTH) };
        let page = drive.query_names(root, "*".parse::<NamePattern>()?.into(), page, options).await?;
        answers.names.extend(page.entries.into_iter().map(describe_entry));
        next_page = page.next_cursor.map(Some);
    }
    let mut next_filter = Some(ChangeFilter::default());
    while let Some(filter) = next_filter {
        let page = drive.query_changes(root, filter.clone(), PAGE_LENGTH, options).await?;
        answers.changes.extend(page.versions.into_iter().map(describe_change));
        let cursor = page.next_cursor.map(|cursor| cursor.parse()).transpose()?;
        next_filter = cursor.map(|cursor| ChangeFilter { cursor: Some(cursor), ..filter });
    }
    Ok(answers)
}

/// Checks the answers that one random peer gets.
pub async fn check_catalogs(cluster: &Cluster) -> Result<(), String> {
    let peers = Vec::from_iter(cluster.find_newest_roster().iterate_peers().map(|peer| peer.id));
    check_peer_catalog(cluster, cluster.world.generate_choice(&peers)).await
}

/// Checks the answers that `peer` gets.
pub async fn check_peer_catalog(cluster: &Cluster, peer: PeerId) -> Result<(), String> {
    let collects_records = cluster.plan.profile.collects_records;
    let compare_answers = async move |services: Arc<Services>| {
        let answers = query_drive(&services.services).await.map_err(|error| format!("a query fails: {error}"))?;
        let mut expected = walk_drive(&services.services).await.map_err(|error| format!("a listing fails: {error}"))?;
        // A history shows a move as a deletion once the moved version is collected, but a catalog may still know it.
        expected.changes.retain(|change| !collects_records || !change.3 || answers.changes.contains(change));
        (answers == expected).then_some(()).ok_or_else(|| format!("a catalog has {answers:?} instead of {expected:?}"))
    };
    let result = cluster.run_on_peer(peer, compare_answers).await.unwrap_or_else(|| Err("it is down".to_owned()));
    result.map_err(|detail| format!("peer {peer}: {detail}"))
}

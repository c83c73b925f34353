//! An admin's peer fetches the mass changes, and resolves their paths and times with its own keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, MassChange};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::path::{DrivePath, fold_name};
use meshdrive_metadata::gossip::ReadPolicy;

use super::detector::Series;
use super::{DismissRequest, ListRequest};
use crate::Node;

/// `status` waits for the reports and then for the paths, and must stay quick in an outage.
const STEP_TIMEOUT: Duration = Duration::from_millis(1500);

fn find_common_path(paths: &BTreeSet<DrivePath>) -> DrivePath {
    let mut ancestors = std::iter::successors(paths.first().cloned(), |path| Some(path.split_last()?.0));
    ancestors.find(|ancestor| paths.iter().all(|path| path.starts_with(ancestor))).unwrap_or_default()
}

fn quote_word(word: &str) -> String {
    shlex::try_quote(word).unwrap_or_default().into_owned()
}

impl Node {
    /// Returns nothing unless this is an admin's peer.
    pub(crate) async fn list_mass_changes(&self) -> Vec<MassChange> {
        if !self.mass_changes.is_admin(self.directory.peer_id) {
            return Vec::new();
        }
        let (servers, own_series) = (self.usage.list_collectors(), self.mass_changes.detector.lock().series.clone());
        let calls = servers.into_iter().map(|server| self.environment.call(server, &ListRequest, STEP_TIMEOUT));
        // A server that was down has missed changes, so the one with the highest counts describes each peer.
        let mut series_by_peer = BTreeMap::<_, Vec<Series>>::new();
        for reply in join_all(calls).await.into_iter().flatten().chain([own_series]) {
            for peer in BTreeSet::from_iter(reply.iter().map(|series| series.peer)) {
                let series = Vec::from_iter(reply.iter().filter(|series| series.peer == peer).cloned());
                let sum_counts = |list: &[Series]| list.iter().flat_map(|it| it.counts).fold(0, u64::saturating_add);
                let known = series_by_peer.entry(peer).or_default();
                if sum_counts(&series) > sum_counts(known) {
                    *known = series;
                }
            }
        }
        let descriptions = series_by_peer.values().flatten().map(|series| self.describe_series(series));
        join_all(descriptions).await.into_iter().flatten().collect()
    }

    async fn describe_series(&self, series: &Series) -> Option<MassChange> {
        let roster = self.roster.get_roster();
        let peer = roster.get_peer(series.peer)?;
        let own_peer = roster.get_peer(self.directory.peer_id)?;
        let (mut unreadable_volumes, mut branches) = (BTreeSet::new(), Vec::new());
        for branch in &series.branches {
            // An admin's laptop has the key of a closed volume even without access to it.
            let mut unreadable_ids = branch.iter().filter(|&&directory| !roster.may_read(own_peer.id, directory));
            match unreadable_ids.find_map(|&directory| roster.find_closed_volume(directory)) {
                Some(volume) => unreadable_volumes.extend([volume.name.clone()]),
                None => branches.push(branch),
            }
        }
        let found_paths = join_all(branches.into_iter().map(|branch| self.resolve_branch(branch))).await;
        let paths = BTreeSet::from_iter(found_paths.iter().flatten().cloned());
        let versions =
            series.first_versions.iter().map(|(key, entry)| self.namespace.open_version(*key, entry.clone()));
        let first_ns = versions.flatten().map(|version| version.manifest.saved_ns).min();
        let since_ms =
            first_ns.unwrap_or(series.first_change_ns).saturating_sub(series.margin_ns).div_euclid(1_000_000);
        let since = Timestamp::from_millisecond(since_ms).ok()?.to_string();
        // The command must cover every change, so an unknown path counts as the root.
        let volume_paths = unreadable_volumes.iter().map(|name| DrivePath::ROOT.join(name).ok());
        let all_paths = found_paths.iter().cloned().chain(volume_paths).map(Option::unwrap_or_default).collect();
        let (member, common_path) = (roster.get_member(peer).name.clone(), find_common_path(&all_paths));
        let admin_word = quote_word(&roster.get_member(own_peer).name);
        let format_grant = |name: &String| format!("meshdrive volume grant {} {admin_word} write", quote_word(name));
        let (path_word, member_word) = (quote_word(&format!("/{common_path}")), quote_word(&member));
        let [overwrite_count, rename_count, deletion_count] = series.counts;
        Some(MassChange {
            command: format!("meshdrive restore -r {path_word} --member {member_word} --since {since}"),
            member,
            peer: peer.name.clone(),
            overwrite_count,
            rename_count,
            deletion_count,
            since,
            last_change_ns: series.last_change_ns,
            paths: paths.into_iter().collect(),
            has_other_paths: found_paths.contains(&None),
            grant_commands: unreadable_volumes.iter().map(format_grant).collect(),
            unreadable_volumes: unreadable_volumes.into_iter().collect(),
            common_path,
        })
    }

    /// Returns the path of the deepest directory of `branch` that exists, unless this peer cannot read it.
    async fn resolve_branch(&self, branch: &[DirectoryId]) -> Option<DrivePath> {
        let roster = self.roster.get_roster();
        branch.iter().all(|&directory| roster.may_read(self.directory.peer_id, directory)).then_some(())?;
        let find_path = async {
            for &directory in branch.iter().rev() {
                let policy = ReadPolicy::new(Consistency::Local, STEP_TIMEOUT);
                if let Some(path) = self.namespace.find_directory_path(directory, policy).await.ok()? {
                    return Some(path);
                }
            }
            Some(DrivePath::ROOT)
        };
        tokio::time::timeout(STEP_TIMEOUT, find_path).await.ok()?
    }

    /// Makes every live server forget the mass changes of the peer `name`, which may be removed.
    pub(crate) async fn end_mass_changes(&self, name: &str, timeout: Duration) -> DriveResult<()> {
        if !self.mass_changes.is_admin(self.directory.peer_id) {
            return Err(DriveError::Forbidden("only an admin may dismiss a mass change".to_owned()));
        }
        let roster = self.roster.get_roster();
        let peers = Vec::from_iter(roster.peers.iter().filter(|peer| fold_name(&peer.name) == fold_name(name)));
        if peers.is_empty() {
            return Err(DriveError::NotFound { detail: format!("no peer is named {name:?}"), version: None });
        }
        let servers = Vec::from_iter(roster.iterate_servers().filter(|server| self.liveness.is_live(server.id)));
        for request in peers.into_iter().map(|peer| DismissRequest(peer.id)) {
            let replies =
                join_all(servers.iter().map(|server| self.environment.call(server.id, &request, timeout))).await;
            if servers.is_empty() || !replies.iter().all(|reply| matches!(reply, Ok(true))) {
                return Err(DriveError::Unavailable("a server has not confirmed the dismissal; repeat it".to_owned()));
            }
        }
        Ok(())
    }
}

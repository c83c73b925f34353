//! Selects the versions from which the files of a home can continue without its site.
//!
//! A log is a series of files. Each of its *segments* has the versions of one, and ends with the tombstone of its deletion or
//! move. A version is *continuable* if its content is outside the home, and each part that it depends on is *covered*: the
//! part's own segment has a continuable version at or above it. So a later file of the same name neither depends on its
//! predecessor, nor stands in for it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use meshdrive_core::content::StripeSet;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, PeerId, Version};
use meshdrive_core::record::LogId;
use meshdrive_core::roster::Roster;

use crate::repair::confirmation::CONFIRMATION_TIMEOUT;
use crate::repair::off_site_versions::{OffSiteVersion, VersionsRequest, list_other_parts};
use crate::repair::retention_states::EvaluatedReference;
use crate::repair::server_view::ServerView;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};

/// The end of the last segment of a log, which has no tombstone yet.
pub(crate) const OPEN_END: Version = Version::MAX;
const CONCURRENT_SETTLEMENTS: usize = 32;

/// What a [`Selection`] is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// It examines only the segments that the given versions are in or depend on.
    Retention,
    /// It examines each segment of the logs that it meets. A version from after the last recovery is continuable.
    Rollback,
    /// Like `Rollback` without the versions from after the last recovery, so it selects what the first plan has selected.
    Replay,
}

/// The examined segments of one log.
#[derive(Default)]
pub(crate) struct LogSelection {
    /// The newest version in this server's head.
    pub head: Option<Entry>,
    /// The versions of the known tombstones.
    ends: BTreeSet<Version>,
    /// By the end of a segment, its newest version that has not been ruled out.
    selected: BTreeMap<Version, Option<OffSiteVersion>>,
    /// The tombstones that have been ruled out.
    undone_removals: BTreeMap<Version, Entry>,
}

impl LogSelection {
    fn find_end(&self, version: Version) -> Version {
        self.ends.range(version..).next().copied().unwrap_or(OPEN_END)
    }

    fn is_covered(&self, version: Version) -> bool {
        let row = self.selected.get(&self.find_end(version)).and_then(Option::as_ref);
        row.is_some_and(|row| row.entry.version >= version)
    }

    /// Yields the end and the newest continuable version of each segment that has one, newest first.
    pub fn iterate_selected_segments(&self) -> impl Iterator<Item = (Version, &Entry)> {
        self.selected.iter().rev().filter_map(|(&end, row)| Some((end, &row.as_ref()?.entry)))
    }

    /// Returns the end of the segment before the one with `end`, or 0.
    pub fn find_previous_end(&self, end: Version) -> Version {
        self.ends.range(..end).next_back().copied().unwrap_or(0)
    }

    /// Returns the parts on which the selected version of the segment with `end` depends.
    pub fn list_dependencies(&self, end: Version) -> BTreeSet<(FileKey, Version)> {
        self.selected.get(&end).into_iter().flatten().flat_map(|row| row.dependencies.clone()).collect()
    }

    /// Returns the tombstone at `end`, if it is not continuable.
    pub fn get_removal(&self, end: Version) -> Option<&Entry> {
        self.undone_removals.get(&end)
    }
}

#[derive(Default)]
pub(crate) struct Selection {
    pub logs: BTreeMap<FileKey, LogSelection>,
    /// Each log with a complete version that is not continuable, and a log in which that version lacks a part.
    pub links: BTreeSet<(FileKey, FileKey)>,
    /// The selection for [`Purpose::Replay`], if a version from after the last recovery covers a part in this one.
    replay: Option<Box<Selection>>,
}

impl Selection {
    /// Returns whether the segment of `version` of `file_key` continues from that version or a later one.
    pub fn is_covered(&self, file_key: FileKey, version: Version) -> bool {
        self.logs.get(&file_key).is_some_and(|log| log.is_covered(version))
    }

    /// Returns whether `file_key` continues from a version that a recovery separates from `entry`, which is in the same home.
    /// That version may be a rollback or any save, so `entry` stays as that recovery has left it.
    fn is_saved_after(&self, roster: &Roster, file_key: FileKey, entry: &Entry) -> bool {
        let newest = self.logs.get(&file_key).and_then(|log| log.iterate_selected_segments().next());
        newest.is_some_and(|(_, it)| {
            roster.count_later_recoveries(file_key, it) < roster.count_later_recoveries(file_key, entry)
        })
    }

    /// Returns whether the selected `entry` of `file_key` may return after its removal. It may not if it is continuable only
    /// through a save from after the last recovery, which may be the rollback that has ruled it out.
    pub fn may_revive(&self, file_key: FileKey, entry: &Entry) -> bool {
        self.replay.as_ref().is_none_or(|replay| replay.is_covered(file_key, entry.version))
    }

    fn iterate_rows(&self) -> impl Iterator<Item = (FileKey, Version, &OffSiteVersion)> {
        let logs = self.logs.iter();
        logs.flat_map(|(&key, log)| log.selected.iter().filter_map(move |(&end, row)| Some((key, end, row.as_ref()?))))
    }
}

/// Asks for the newest version below `bound` in the segment of `file_key` that has `end`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Query {
    file_key: FileKey,
    end: Version,
    bound: Version,
}

impl Query {
    fn for_segment(file_key: FileKey, end: Version) -> Self {
        Self { file_key, end, bound: end.saturating_add(1) }
    }
}

/// The merged replies of the servers to one [`Query`].
struct Answer {
    newest: Option<OffSiteVersion>,
    /// Whether the servers have each stripe of `newest`.
    is_complete: bool,
    tombstone_versions: BTreeSet<Version>,
}

impl Repair {
    /// Selects the versions from which `file_keys` continue after a recovery. Returns `None` like
    /// [`Self::select_continuable_versions`].
    pub(crate) async fn select_recovered_versions(
        &self,
        file_keys: &[FileKey],
        servers: &[PeerId],
    ) -> Option<Selection> {
        let (roster, positions) = (self.roster.get_roster(), file_keys.iter().map(|&file_key| (file_key, OPEN_END)));
        let mut selection = self.select_continuable_versions(positions, servers, Purpose::Rollback).await?;
        let has_later_save = |file_key: FileKey| {
            let head = selection.logs.get(&file_key).and_then(|log| log.head.as_ref());
            head.is_some_and(|head| roster.count_later_recoveries(file_key, head) == 0)
        };
        if selection.iterate_rows().any(|(_, _, row)| row.dependencies.iter().any(|&(log, _)| has_later_save(log))) {
            let positions = Vec::from_iter(selection.logs.keys().map(|&file_key| (file_key, OPEN_END))).into_iter();
            selection.replay =
                Some(self.select_continuable_versions(positions, servers, Purpose::Replay).await?.into());
        }
        Some(selection)
    }

    /// Selects the newest continuable version of the segments that have `positions`, and of those on which these depend. Only
    /// the copies of `servers` count.
    ///
    /// Returns `None` if a server does not answer, or if a needed part is still an intent.
    pub(crate) async fn select_continuable_versions(
        &self,
        positions: impl Iterator<Item = (FileKey, Version)>,
        servers: &[PeerId],
        purpose: Purpose,
    ) -> Option<Selection> {
        let (positions, mut selection) = (Vec::from_iter(positions), Selection::default());
        loop {
            let mut queries = self.list_unexamined_segments(&positions, &selection, purpose);
            if queries.is_empty() {
                queries = self.rule_out_uncovered_versions(&mut selection)?;
            }
            if queries.is_empty() {
                return Some(selection);
            }
            while !queries.is_empty() {
                let page = queries.split_off(queries.len().saturating_sub(PAGE_LENGTH));
                if purpose == Purpose::Rollback {
                    self.settle_lost_intents(page.iter().filter(|it| !selection.logs.contains_key(&it.file_key))).await;
                }
                for (query, answer) in page.iter().zip(self.fetch_held_versions(&page, servers, purpose).await?) {
                    queries.extend(self.apply_answer(&mut selection, *query, answer, purpose));
                }
            }
        }
    }

    /// Returns the queries for the segments that `positions` and the selected versions need, and that have no answer yet.
    fn list_unexamined_segments(
        &self,
        positions: &[(FileKey, Version)],
        selection: &Selection,
        purpose: Purpose,
    ) -> Vec<Query> {
        let mut needed = positions.to_vec();
        needed.extend(selection.iterate_rows().flat_map(|(_, _, row)| row.dependencies.clone()));
        for (&file_key, log) in selection.logs.iter().filter(|_| purpose != Purpose::Retention) {
            needed.extend(log.ends.iter().map(|&end| (file_key, end)));
            let is_lost = |head: &&Entry| !log.is_covered(head.version);
            needed.extend(log.head.iter().filter(is_lost).flat_map(list_other_parts));
        }
        // The first answer about a log tells its segments.
        let build_query = |(file_key, version): (FileKey, Version)| match selection.logs.get(&file_key) {
            None => Some(Query::for_segment(file_key, OPEN_END)),
            Some(log) => {
                let end = log.find_end(version);
                (!log.selected.contains_key(&end)).then(|| Query::for_segment(file_key, end))
            }
        };
        Vec::from_iter(BTreeSet::from_iter(needed.into_iter().filter_map(build_query)))
    }

    /// Returns the query for the predecessor of each selected version that lacks a part, or `None` if that is still an intent.
    fn rule_out_uncovered_versions(&self, selection: &mut Selection) -> Option<Vec<Query>> {
        let (mut queries, mut links, mut removals) = (BTreeSet::new(), Vec::new(), Vec::new());
        let roster = self.roster.get_roster();
        for (file_key, end, OffSiteVersion { entry, dependencies }) in selection.iterate_rows() {
            let is_missing = |&&(part_key, version): &&(FileKey, Version)| {
                !selection.is_covered(part_key, version) && !selection.is_saved_after(&roster, part_key, entry)
            };
            for &(part_key, version) in dependencies.iter().filter(is_missing) {
                let head = self.heads.get_head(LogId::File(part_key));
                let intent = head.as_ref().and_then(|head| head.get_intent());
                intent.is_none_or(|intent| intent.entry.version != version).then_some(())?;
                queries.insert(Query { file_key, end, bound: entry.version });
                links.push((file_key, part_key));
                removals.extend(entry.is_tombstone().then(|| (file_key, entry.clone())));
            }
        }
        selection.links.extend(links);
        for (file_key, entry) in removals {
            selection.logs.entry(file_key).or_default().undone_removals.insert(entry.version, entry);
        }
        Some(Vec::from_iter(queries))
    }

    /// Records `answer`, or returns the next query if the content of its version is incomplete.
    fn apply_answer(&self, selection: &mut Selection, query: Query, answer: Answer, purpose: Purpose) -> Option<Query> {
        let (Query { file_key, end, bound }, roster) = (query, self.roster.get_roster());
        let log = selection.logs.entry(file_key).or_insert_with(|| {
            let head = self.heads.get_head(LogId::File(file_key)).and_then(|head| head.entry.clone());
            let head_end = head.iter().filter(|head| head.is_tombstone()).map(|head| head.version);
            let ends = answer.tombstone_versions.iter().copied().chain(head_end).collect();
            LogSelection { head, ends, ..LogSelection::default() }
        });
        let is_final =
            |entry: &Entry| purpose == Purpose::Rollback && roster.count_later_recoveries(file_key, entry) == 0;
        // An earlier recovery has decided each removal before it.
        let settled_count = usize::from(purpose != Purpose::Retention);
        let (mut newest, mut is_complete) = (answer.newest, answer.is_complete);
        match &log.head {
            // No rollback could list a log without a version.
            None => newest = None,
            Some(head) if purpose == Purpose::Replay && roster.count_later_recoveries(file_key, head) == 0 => {}
            // The orphan recovery repairs the directories, whose names do not depend on their files.
            Some(head) if head.version < bound && (is_final(head) || head.kind == EntryKind::Directory) => {
                (newest, is_complete) =
                    (Some(OffSiteVersion { entry: head.clone(), dependencies: BTreeSet::new() }), true)
            }
            Some(_) => {}
        }
        if let Some(row) = &mut newest {
            // The tombstones of storage format 5 are not in the list.
            log.ends.extend(row.entry.is_tombstone().then_some(row.entry.version));
            if is_final(&row.entry) {
                (row.dependencies, is_complete) = (BTreeSet::new(), true);
            } else if row.entry.is_tombstone() && roster.count_later_recoveries(file_key, &row.entry) > settled_count {
                row.dependencies.clear();
            }
        }
        match newest.filter(|row| log.find_end(row.entry.version) == end) {
            Some(row) if !is_complete => return Some(Query { bound: row.entry.version, ..query }),
            newest => log.selected.insert(end, newest),
        };
        None
    }

    /// Decides the intents from before a recovery, whose writers and primary records may be lost.
    async fn settle_lost_intents(&self, queries: impl Iterator<Item = &Query>) {
        let roster = self.roster.get_roster();
        let find_intent = |&Query { file_key, .. }: &Query| {
            let head = self.heads.get_head(LogId::File(file_key))?;
            (roster.count_later_recoveries(file_key, &head.get_intent()?.entry) > 0).then(|| (file_key, head.slot))
        };
        let settle_intent = async |(file_key, slot): (FileKey, u64)| {
            if let Err(error) = self.consensus.proposer.fill_slot(LogId::File(file_key), slot + 1, STEP_TIMEOUT).await {
                tracing::debug!(%file_key, %error, "cannot settle an intent from before the recovery");
            }
        };
        let intents = Vec::from_iter(queries.filter_map(find_intent));
        stream::iter(intents).for_each_concurrent(CONCURRENT_SETTLEMENTS, settle_intent).await;
    }

    async fn fetch_held_versions(
        &self,
        queries: &[Query],
        servers: &[PeerId],
        purpose: Purpose,
    ) -> Option<Vec<Answer>> {
        let bounds = queries.iter().map(|query| (query.file_key, query.bound)).collect();
        let request = &VersionsRequest { bounds, omits_later_saves: purpose == Purpose::Replay };
        let call = |&server| self.environment.call_while_live(&*self.liveness, server, request, CONFIRMATION_TIMEOUT);
        let replies = try_join_all(Vec::from_iter(servers.iter().map(call))).await.ok()?;
        let merge_replies = |(index, query): (usize, &Query)| {
            let replies = replies.iter().filter_map(|reply| reply.get(index));
            let rows = replies.clone().filter_map(|reply| reply.newest.as_ref());
            let rows = Vec::from_iter(rows.filter(|(row, _)| row.entry.version < query.bound));
            let mut newest = rows.iter().map(|(row, _)| row).max_by_key(|row| row.entry.version).cloned();
            let mut stripes = 0;
            for (row, held_stripes) in rows {
                if let Some(newest) = newest.as_mut().filter(|newest| newest.entry == row.entry) {
                    newest.dependencies.extend(row.dependencies.clone());
                    stripes |= held_stripes.0;
                }
            }
            let tombstone_versions = replies.flat_map(|reply| reply.tombstone_versions.iter().copied()).collect();
            Answer { newest, is_complete: stripes == StripeSet::ALL.0, tombstone_versions }
        };
        Some(queries.iter().enumerate().map(merge_replies).collect())
    }

    /// Returns the newest version of `file_key` below `bound` whose content `servers` have, or `None` if one does not answer.
    pub(crate) async fn find_complete_version(
        &self,
        file_key: FileKey,
        mut bound: Version,
        servers: &[PeerId],
    ) -> Option<Option<Entry>> {
        loop {
            let queries = [Query { file_key, end: OPEN_END, bound }];
            let answer = self.fetch_held_versions(&queries, servers, Purpose::Rollback).await?.pop()?;
            match answer.newest {
                Some(row) if !answer.is_complete => bound = row.entry.version,
                newest => return Some(newest.map(|row| row.entry)),
            }
        }
    }

    /// Returns whether no recovery with the copies of `servers` would continue a file from `version` of `file_key`.
    async fn is_superseded_off_site(&self, file_key: FileKey, version: Version, servers: &[PeerId]) -> bool {
        let positions = [(file_key, version + 1)].into_iter();
        let Some(selection) = self.select_continuable_versions(positions, servers, Purpose::Retention).await else {
            return false;
        };
        // A rollback that undoes a removal saves the version in a later segment.
        selection.is_covered(file_key, version + 1)
            || self.predates_home_recovery(file_key, version)
                && selection.logs[&file_key].iterate_selected_segments().any(|(_, entry)| entry.version > version)
    }

    /// Returns whether the expired tree of `evaluated` stays, because its file would continue from it without the home's site.
    pub(crate) async fn is_needed_off_site(&self, evaluated: &EvaluatedReference, view: &ServerView) -> bool {
        let (reference, version) = (&evaluated.reference, evaluated.state.version);
        let Some(home) = view.get_home(reference.file_key).filter(|home| !home.is_local) else { return false };
        let servers = Vec::from_iter(view.iterate_live_servers().filter(|server| !home.servers.contains(server)));
        reference.stripes.0 != 0
            && self.has_off_site_version(reference.file_key, version)
            && !self.roster.get_roster().is_purged(reference.file_key, reference.root, version)
            // One server usually has all copies of a home.
            && !self.is_superseded_off_site(reference.file_key, version, &[self.environment.peer_id]).await
            && !self.is_superseded_off_site(reference.file_key, version, &servers).await
    }
}

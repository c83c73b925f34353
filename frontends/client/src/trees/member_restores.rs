//! Plans the writes that undo one member's changes, and nobody else's.
//!
//! A log whose newest versions are the member's is *undone*: its *target* is the version before them. The target of every
//! other log is its current entry. Rules then withdraw undos until the targets form a tree that has all work of others.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{ChangeFilter, DirectoryEntry, Drive, DriveError, DriveResult, FileKind, VersionInfo};
use meshdrive_core::path::{DrivePath, fold_name};

use crate::trees::directory_moves::DirectoryMove;
use crate::trees::displacements::build_displaced_name;
use crate::trees::file_sets::{find_main_key, is_main_part};
use crate::trees::member_histories::{
    LogHistory, TreeHistory, convert_listed_version, find_conflict_source, parse_directory_id,
};
use crate::trees::steps::pair_deletions;
use crate::trees::walk::build_quorum_options;
use crate::trees::{Baseline, KeptEntry, TreeChange, TreePlan, is_volume_root};

/// Plans the writes that undo what `member` has changed at and below `root` from `since_ns` on.
///
/// It keeps no state, so a repetition plans only the rest. The write to an entry outside `baseline` is refused.
pub async fn plan_member_restore(
    drive: &dyn Drive,
    root: &DrivePath,
    (member, since_ns): (&str, i64),
    baseline: &Baseline,
    timeout: Duration,
) -> DriveResult<TreePlan> {
    let filter = ChangeFilter { member: Some(member.to_owned()), since_ns: Some(since_ns), cursor: None };
    let tree = TreeHistory::read(drive, root, &filter, build_quorum_options(timeout)).await?;
    if !tree.logs.iter().flat_map(|log| &log.run).any(|version| filter.matches_member(&version.member)) {
        let detail = format!("the member {member:?} has changed nothing in /{root} since that time");
        return Err(DriveError::NotFound { detail, version: None });
    }
    let mut planner = Planner::new(tree);
    planner.keep_mixed_units();
    while planner.apply_next_rule() {}
    planner.report_derived_files(&filter);
    planner.build_plan(baseline)
}

struct Log {
    history: LogHistory,
    is_undone: bool,
    /// Why it does not become as it was before the member's changes.
    reason: Option<String>,
}

impl Log {
    fn new(history: LogHistory) -> Self {
        let LogHistory { past, current, run, later, .. } = &history;
        let is_volume = is_volume_root(current.as_ref().and_then(|current| current.directory_id.as_deref()));
        // A later deletion then concerns the member's replacement, and not the past entry.
        let has_removed_past = || {
            let past_id = past.as_ref().map(|past| &past.directory_id);
            run.iter().any(|version| version.deleted || Some(&version.directory_id) != past_id)
        };
        let (is_undone, reason) = match &later[..] {
            _ if run.is_empty() || history.is_as_before || is_volume => (false, None),
            _ if history.is_past_unknown => (false, Some("its earlier version is past the retention period".into())),
            [] => (true, None),
            [deletion] if deletion.deleted && has_removed_past() => (true, None),
            [.., newest] => (false, Some(describe_later_change(newest))),
        };
        Self { history, is_undone, reason }
    }

    fn keep_current(&mut self, reason: String) {
        (self.is_undone, self.reason) = (false, Some(reason));
    }

    fn set_past(&mut self, past: VersionInfo) {
        self.history.past = Some(past);
        self.history.is_as_before = self.history.is_equal_to_past();
        self.is_undone = !self.history.is_as_before;
    }

    fn get_parent_id(&self) -> DirectoryId {
        self.history.file_id.get_directory()
    }

    fn get_current_id(&self) -> Option<DirectoryId> {
        parse_directory_id(&self.history.current.as_ref()?.directory_id)
    }

    fn get_past_id(&self) -> Option<DirectoryId> {
        parse_directory_id(&self.history.past.as_ref()?.directory_id)
    }

    fn has_target(&self) -> bool {
        if self.is_undone { self.history.past.is_some() } else { self.history.current.is_some() }
    }

    fn get_target_name(&self) -> &str {
        let past = self.history.past.as_ref().filter(|_| self.is_undone);
        past.map_or(&self.history.path, |past| &past.path).iterate_names().next_back().unwrap_or_default()
    }

    /// Returns the name that its current directory gets, if another entry needs the path.
    fn build_displaced_name(&self) -> Option<String> {
        let current = self.history.current.as_ref().filter(|current| current.kind == FileKind::Directory)?;
        (self.is_undone && self.has_target() && self.get_past_id() != self.get_current_id())
            .then(|| build_displaced_name(&current.name, current.etag))
    }
}

fn describe_later_change(version: &VersionInfo) -> String {
    match &version.moved_to {
        Some(path) => format!("{} has moved it to {path} since", version.member),
        None => format!("{} has {} it since", version.member, if version.deleted { "deleted" } else { "saved" }),
    }
}

/// The versions whose bytes stay in the tree, or are the member's own work.
#[derive(Default)]
struct KnownVersions<'a> {
    content_ids: HashSet<&'a String>,
    /// By size and modification time.
    key_versions: HashMap<(u64, i64), HashSet<u32>>,
}

impl<'a> KnownVersions<'a> {
    fn add_version(&mut self, version: &'a VersionInfo) {
        self.content_ids.extend(&version.content_id);
        self.key_versions.entry((version.size, version.modified_ns)).or_default().insert(version.key_version);
    }

    /// A move under a new key encrypts the bytes again.
    fn has_content(&self, moved: &VersionInfo) -> bool {
        let mut key_versions = self.key_versions.get(&(moved.size, moved.modified_ns)).into_iter().flatten();
        moved.content_id.as_ref().is_none_or(|id| self.content_ids.contains(id))
            || key_versions.any(|&key_version| key_version != moved.key_version)
    }
}

/// Indexes of logs, by the ID of a directory.
type DirectoryLinks = HashMap<DirectoryId, usize>;

struct Planner {
    logs: Vec<Log>,
    occupied_directories: HashSet<DirectoryId>,
    root_parents: HashMap<DirectoryId, DrivePath>,
    /// The log that has each directory now.
    current_links: DirectoryLinks,
    created_ids: HashSet<DirectoryId>,
    /// The log and the last version of each directory that the member has deleted.
    deleted_directories: HashMap<DirectoryId, (usize, VersionInfo)>,
}

impl Planner {
    fn new(TreeHistory { logs, occupied_directories, root_parents }: TreeHistory) -> Self {
        let logs = Vec::from_iter(logs.into_iter().map(Log::new));
        let (mut current_links, mut created_ids, mut deleted_directories) =
            (HashMap::new(), HashSet::new(), HashMap::new());
        for (index, log) in logs.iter().enumerate() {
            current_links.extend(log.get_current_id().map(|id| (id, index)));
            for (base, version) in log.history.iterate_run().filter(|(_, version)| version.moved_from.is_none()) {
                let is_new = base.is_none_or(|base| base.directory_id != version.directory_id);
                created_ids.extend(parse_directory_id(&version.directory_id).filter(|_| is_new));
            }
            for version in log.history.iterate_deleted_directories() {
                deleted_directories
                    .extend(parse_directory_id(&version.directory_id).zip(Some((index, version.clone()))));
            }
        }
        deleted_directories.retain(|id, _| !current_links.contains_key(id));
        Self { logs, occupied_directories, root_parents, current_links, created_ids, deleted_directories }
    }

    /// Keeps all parts of a shapefile or database if someone else has changed one of them since.
    fn keep_mixed_units(&mut self) {
        let get_key = |log: &Log| {
            (log.get_parent_id(), find_main_key(&log.history.path).unwrap_or_else(|| log.history.path.fold()))
        };
        let mut later_changes = HashMap::<_, Vec<VersionInfo>>::new();
        for log in self.logs.iter().filter(|log| !log.is_undone && !log.history.is_as_before) {
            later_changes.entry(get_key(log)).or_default().extend(log.history.later.last().cloned());
        }
        for log in self.logs.iter_mut().filter(|log| log.is_undone) {
            let is_later = |change: &&VersionInfo| log.history.run.iter().all(|own| own.saved_ns < change.saved_ns);
            if let Some(change) = later_changes.get(&get_key(log)).into_iter().flatten().find(is_later) {
                log.keep_current(format!("{} has changed its part {} since", change.member, change.path));
            }
        }
    }

    /// Returns the log that has each directory after the restore. A deleted one shares that of its replacement.
    fn list_target_links(&self) -> DirectoryLinks {
        let mut links = Vec::new();
        for (index, log) in self.logs.iter().enumerate() {
            let (past_id, current_id) = (log.get_past_id(), log.get_current_id().filter(|_| !log.is_undone));
            let is_replaced = |id: &DirectoryId| current_id.is_some() && self.deleted_directories.contains_key(id);
            let saved_ns = log.history.past.as_ref().map(|past| past.saved_ns);
            links.extend(past_id.filter(|id| log.is_undone || is_replaced(id)).map(|id| (false, saved_ns, id, index)));
            links.extend(current_id.map(|id| (true, None, id, index)));
        }
        // A directory that stays takes precedence, and otherwise its last path before a move by the member.
        links.sort_unstable();
        links.into_iter().map(|(_, _, id, index)| (id, index)).collect()
    }

    /// Returns the path of each directory once all moves are undone. It omits those to which none leads.
    fn list_target_paths(&self, target_links: &DirectoryLinks) -> HashMap<DirectoryId, DrivePath> {
        let mut children = HashMap::<_, Vec<_>>::new();
        for (&id, &index) in self.current_links.iter().filter(|(id, _)| !target_links.contains_key(id)) {
            let log = &self.logs[index];
            let name = log.build_displaced_name().unwrap_or_else(|| log.get_target_name().to_owned());
            children.entry(log.get_parent_id()).or_default().push((id, name));
        }
        for (&id, &index) in target_links {
            let log = &self.logs[index];
            children.entry(log.get_parent_id()).or_default().push((id, log.get_target_name().to_owned()));
        }
        let is_unlinked = |id: &DirectoryId| !self.current_links.contains_key(id) && !target_links.contains_key(id);
        let mut queue = Vec::from_iter(self.root_parents.clone().into_iter().filter(|(id, _)| is_unlinked(id)));
        let mut paths = HashMap::new();
        while let Some((id, path)) = queue.pop() {
            let entries = children.remove(&id).unwrap_or_default();
            queue.extend(entries.into_iter().filter_map(|(child, name)| Some((child, path.join(&name).ok()?))));
            paths.insert(id, path);
        }
        paths
    }

    /// Applies the first rule that changes a target, and returns whether there is one.
    fn apply_next_rule(&mut self) -> bool {
        let links = self.list_target_links();
        let paths = self.list_target_paths(&links);
        self.merge_replaced_directories(&links)
            || self.keep_unreturnable_directories(&links)
            || self.keep_needed_directories(&links)
            || self.restore_needed_directories(&links)
            || self.keep_unreachable_logs(&paths, |log| log.get_past_id().is_some())
            || self.keep_unreachable_logs(&paths, |_| true)
            || self.keep_moved_files()
    }

    /// Withdraws each undo for which `find_reason` returns one. Returns whether it did.
    fn keep_logs(&mut self, find_reason: impl Fn(&Self, usize, &Log) -> Option<String>) -> bool {
        let logs = self.logs.iter().enumerate().filter(|(_, log)| log.is_undone);
        let reasons = Vec::from_iter(logs.filter_map(|(index, log)| Some((index, find_reason(self, index, log)?))));
        reasons.iter().for_each(|(index, reason)| self.logs[*index].keep_current(reason.clone()));
        !reasons.is_empty()
    }

    /// A directory returns only from where the member has left it.
    fn keep_unreturnable_directories(&mut self, links: &DirectoryLinks) -> bool {
        self.keep_logs(|planner, index, log| match log.get_past_id()? {
            id if links[&id] != index => {
                Some(format!("this directory is now {}, and stays", planner.logs[links[&id]].history.path))
            }
            id if planner.current_links.contains_key(&id) || planner.deleted_directories.contains_key(&id) => None,
            _ => Some("this directory was moved, and then deleted by someone else or outside this tree".to_owned()),
        })
    }

    /// A directory is deleted only if the member has created it, and nothing stays in it.
    fn keep_needed_directories(&mut self, links: &DirectoryLinks) -> bool {
        let parent_ids: HashSet<_> = self.logs.iter().filter(|log| log.has_target()).map(Log::get_parent_id).collect();
        self.keep_logs(|planner, _, log| match log.get_current_id().filter(|id| !links.contains_key(id))? {
            id if !planner.created_ids.contains(&id) => {
                Some("it was moved here from a path that is not restored".to_owned())
            }
            id if parent_ids.contains(&id) || planner.occupied_directories.contains(&id) => {
                Some("it has entries that stay".to_owned())
            }
            _ => None,
        })
    }

    /// The entries of a deleted directory return into its replacement, where their names may have logs already.
    fn merge_replaced_directories(&mut self, links: &DirectoryLinks) -> bool {
        let find_replacement = |log: &Log| {
            let link = links.get(&log.get_parent_id()).map(|&index| &self.logs[index]).filter(|link| !link.is_undone);
            link?.get_current_id().filter(|&id| id != log.get_parent_id())
        };
        let build_key = |log: &Log, parent_id| (parent_id, fold_name(log.get_target_name()));
        let logs = || self.logs.iter().enumerate();
        let restores = logs().filter(|(_, log)| log.is_undone && log.has_target());
        let indexes: HashMap<_, _> =
            restores.filter_map(|(index, log)| Some((build_key(log, find_replacement(log)?), index))).collect();
        let pairs =
            logs().filter_map(|(index, log)| Some((*indexes.get(&build_key(log, log.get_parent_id()))?, index)));
        let pairs = Vec::from_iter(pairs);
        for &(index, other_index) in &pairs {
            let Some(past) = self.logs[index].history.past.take() else { continue };
            self.logs[index].is_undone = false;
            let other = &mut self.logs[other_index];
            let is_own = other.history.later.is_empty() && other.history.past.is_none() && other.reason.is_none();
            if !is_own && other.is_undone {
                self.logs[index].reason = Some("another file has its path now".to_owned());
                continue;
            }
            other.set_past(past);
            if let Some(newest) = other.history.later.last().filter(|_| !is_own && other.is_undone) {
                other.reason = Some(describe_later_change(newest));
            }
            other.is_undone &= is_own;
        }
        !pairs.is_empty()
    }

    /// A directory that the member has both created and deleted returns if an entry returns into it.
    fn restore_needed_directories(&mut self, links: &DirectoryLinks) -> bool {
        let restores = self.logs.iter().filter(|log| log.is_undone && log.has_target());
        let missing_ids: HashSet<_> = restores.map(Log::get_parent_id).filter(|id| !links.contains_key(id)).collect();
        let mut is_changed = false;
        for (index, version) in missing_ids.iter().filter_map(|id| self.deleted_directories.get(id)) {
            let log = &mut self.logs[*index];
            if log.history.past.is_none() && log.history.later.is_empty() && log.reason.is_none() {
                log.set_past(version.clone());
                is_changed = true;
            }
        }
        is_changed
    }

    fn keep_unreachable_logs(
        &mut self,
        paths: &HashMap<DirectoryId, DrivePath>,
        is_selected: fn(&Log) -> bool,
    ) -> bool {
        self.keep_logs(|_, _, log| {
            (is_selected(log) && !paths.contains_key(&log.get_parent_id()))
                .then(|| "its directory is not restored".to_owned())
        })
    }

    /// A file that cannot return to its old path stays at the new one, with the content that it had at the move.
    fn keep_moved_files(&mut self) -> bool {
        let mut known_versions = KnownVersions::default();
        for Log { history, is_undone, .. } in &self.logs {
            // A copy may get the modification time of its source in a second version.
            let own_versions = history.iterate_run().filter(|(base, version)| {
                version.moved_from.is_none()
                    && base.is_none_or(|base| base.content_id != version.content_id)
                    && history.copy_sources.iter().all(|(copy, _)| copy.content_id != version.content_id)
            });
            let past = history.past.as_ref().filter(|_| *is_undone || history.is_as_before);
            for version in own_versions.map(|(_, version)| version).chain(past).chain(&history.later) {
                known_versions.add_version(version);
            }
        }
        let mut copies = Vec::from_iter(self.logs.iter().flat_map(|log| &log.history.copy_sources));
        copies.sort_by_cached_key(|(copy, _)| copy.saved_ns);
        for (copy, sources) in copies {
            if sources.iter().any(|source| known_versions.has_content(source)) {
                known_versions.add_version(copy);
            }
        }
        let is_known = |moved: &VersionInfo| known_versions.has_content(moved);
        let mut moved_versions = Vec::new();
        for (index, Log { history, reason, .. }) in self.logs.iter().enumerate() {
            let since_last_departure =
                history.run.rsplit(|version| version.moved_to.is_some()).next().unwrap_or_default();
            let moved = since_last_departure.iter().find(|version| version.moved_from.is_some() && !is_known(version));
            moved_versions
                .extend(moved.filter(|_| reason.is_none() && history.later.is_empty()).map(|it| (index, it.clone())));
        }
        let is_changed = !moved_versions.is_empty();
        for (index, version) in moved_versions {
            let source = version.moved_from.clone().unwrap_or_default();
            self.logs[index].reason = Some(match find_conflict_source(&version) {
                Some(path) if path == source => {
                    format!("it has a colleague's version of {source}, which is not restored")
                }
                _ if source.is_root() => {
                    "it came from a directory that you cannot read, which may lack it now".to_owned()
                }
                _ => format!("it was moved here from {source}, which is not restored"),
            });
            self.logs[index].set_past(version);
        }
        is_changed
    }

    /// Gives a reason to each file whose target is a colleague's version that follows content by the member.
    fn report_derived_files(&mut self, filter: &ChangeFilter) {
        fn iterate_versions(history: &LogHistory) -> impl Iterator<Item = &VersionInfo> {
            history.earlier.iter().chain(&history.run).chain(&history.later)
        }
        let (mut member_contents, mut other_contents) = (HashSet::new(), HashSet::new());
        for Log { history, .. } in &self.logs {
            other_contents.extend(history.initial_content_id.clone());
            let mut base_content_id = &history.initial_content_id;
            for version in iterate_versions(history).filter(|version| version.moved_to.is_none()) {
                let is_own = filter.matches_member(&version.member) && version.moved_from.is_none();
                if std::mem::replace(&mut base_content_id, &version.content_id) != &version.content_id && is_own {
                    member_contents.extend(version.content_id.clone());
                }
            }
        }
        member_contents.retain(|id| !other_contents.contains(id));
        for Log { history, is_undone, reason } in self.logs.iter_mut().filter(|log| log.reason.is_none()) {
            let (versions, target) = match (history.run.is_empty(), *is_undone || history.is_as_before) {
                (true, _) => (&history.later, history.later.last()),
                (false, true) => (&history.earlier, history.past.as_ref()),
                (false, false) => continue,
            };
            let Some(target) =
                target.filter(|it| it.content_id.as_ref().is_some_and(|id| !other_contents.contains(id)))
            else {
                continue;
            };
            let mut since_last_departure = versions.iter().rev().take_while(|version| version.moved_to.is_none());
            if since_last_departure.any(|it| it.content_id.as_ref().is_some_and(|id| member_contents.contains(id))) {
                let (version, member) = (target.version, &target.member);
                *reason =
                    Some(format!("its version {version} by {member} may rest on an earlier change of the member"));
            }
        }
    }

    fn build_plan(&self, baseline: &Baseline) -> DriveResult<TreePlan> {
        let links = self.list_target_links();
        let paths = self.list_target_paths(&links);
        let find_path = |log: &Log, name: &str| match paths.get(&log.get_parent_id()) {
            Some(parent) => DriveResult::Ok(parent.join(name)?),
            None => Ok(log.history.path.clone()),
        };
        let get_current = |log: &Log| {
            let mut current = log.history.current.clone()?;
            baseline.protect_entry(&mut current);
            Some(current)
        };
        let (mut changes, mut clearings, mut moves) = (Vec::new(), Vec::new(), HashMap::new());
        // Each directory leaves its path before any arrives, so moves that form a cycle need no order.
        for log in self.logs.iter().filter(|log| log.is_undone) {
            let Some((id, current)) = log.get_current_id().zip(get_current(log)) else { continue };
            let mut directory_move = DirectoryMove::new(log.history.path.clone(), current.clone());
            if let Some(name) = log.build_displaced_name() {
                let path = log.history.path.split_last().unwrap_or_default().0.join(&name)?;
                clearings.push(TreeChange::build_move(directory_move.displace(&name), path, current.clone()));
                if !links.contains_key(&id) {
                    let displaced = DirectoryEntry { etag: None, ..current };
                    changes.push(TreeChange::build_deletion(find_path(log, &name)?, displaced));
                }
            }
            moves.insert(id, directory_move);
        }
        let (mut unchanged_main_parts, mut unchanged_count) = (Vec::new(), 0);
        let (mut kept_entries, mut directory_ids) = (Vec::new(), Vec::new());
        for log in &self.logs {
            let (path, current) = (find_path(log, log.get_target_name())?, get_current(log));
            kept_entries.extend(log.reason.clone().map(|reason| KeptEntry { path: path.clone(), reason }));
            let staying_id = log.get_current_id().filter(|&id| !log.is_undone || log.get_past_id() == Some(id));
            directory_ids.extend(staying_id.map(|id| (path.fold(), id)));
            match (log.history.past.as_ref().map(convert_listed_version), current) {
                (_, Some(current)) if !log.is_undone && log.history.is_as_before && current.kind == FileKind::File => {
                    let change = TreeChange::build_restore(path, current.clone(), Some(&current));
                    unchanged_main_parts.extend(Some(change).filter(is_main_part));
                    unchanged_count += 1;
                }
                _ if !log.is_undone => {}
                (Some(past), Some(current)) if past.directory_id == current.directory_id => {
                    changes.push(TreeChange::build_restore(path, past, Some(&current)));
                }
                (Some(past), current) => {
                    let file = current.filter(|current| current.kind == FileKind::File);
                    clearings.extend(file.map(|file| TreeChange::build_deletion(log.history.path.clone(), file)));
                    changes.push(match log.get_past_id().and_then(|id| moves.remove(&id)) {
                        Some(directory_move) => TreeChange::build_move(directory_move, path, past),
                        None => {
                            let mut deleted = log.history.iterate_deleted_directories();
                            let has_other_id = deleted.any(|deleted| deleted.directory_id != past.directory_id);
                            let creation_path = (past.kind == FileKind::Directory && has_other_id)
                                .then(|| find_path(log, &build_displaced_name(&past.name, past.etag)))
                                .transpose()?;
                            TreeChange { creation_path, ..TreeChange::build_restore(path, past, None) }
                        }
                    });
                }
                (None, Some(current)) if log.get_current_id().is_none_or(|id| !links.contains_key(&id)) => {
                    changes.push(TreeChange::build_deletion(path, current));
                }
                (None, _) => {}
            }
        }
        kept_entries.sort_by(|left, right| left.path.cmp(&right.path));
        let mut plan = TreePlan::new(changes, unchanged_main_parts, unchanged_count).with_clearings(clearings);
        // What the member has saved itself is no renamed file whose restore could fail.
        pair_deletions(&mut plan.steps, true);
        plan.directory_ids.lock().extend(directory_ids);
        plan.kept_entries = kept_entries;
        Ok(plan)
    }
}

//! Reads decided records and old versions from whichever acceptor has them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use meshdrive_core::entry::Entry;
use meshdrive_core::environment::Request;
use meshdrive_core::epoch::EpochId;
use meshdrive_core::hedging::{Attempt, run_hedged};
use meshdrive_core::ids::{FileKey, Slot, Version};
use meshdrive_core::record::{Intent, LogId, SignedRecord};

use super::{LogReader, QuorumView};
use crate::paxos::client::STEP_TIMEOUT;
use crate::paxos::messages::{
    CollectedPrefix, CollectionReport, ReadOutcome, ReadRecords, ReadVersions, RecordPage, Rejection, SlotRange,
    VersionPage,
};
use crate::paxos::retry::Retry;
use crate::paxos::{ConsensusError, MAX_VERSIONS_PER_READ};

/// Added to an acceptor's round trip before the next acceptor is asked too.
const HEDGE_MARGIN: Duration = Duration::from_millis(30);

/// The result of [`LogReader::read_past_entries`].
pub struct PastEntries {
    /// In ascending order.
    pub entries: Vec<Entry>,
    /// The newest version that is collected together with all earlier ones, if a requested one is. Otherwise it is 0.
    pub collected_version: Version,
}

/// Some of the requested entries.
struct FetchedEntries {
    entries: Vec<Entry>,
    /// The first version that is neither lost nor collected. `entries` include it, unless others before it are.
    next_version: Version,
    is_collected: bool,
}

impl FetchedEntries {
    fn new(entries: Vec<Entry>, next_version: Version) -> Self {
        Self { entries, next_version, is_collected: false }
    }
}

impl LogReader {
    /// Returns the entries of `versions`, oldest first and at most [`MAX_VERSIONS_PER_READ`]. They must all have existed.
    ///
    /// It omits those whose records a recovery or a restore from backups has lost, and those that are collected.
    pub async fn read_versions(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Result<Vec<Entry>, ConsensusError> {
        Ok(self.read_past_entries(file_key, versions, timeout).await?.entries)
    }

    /// Like [`Self::read_versions`], and tells which are collected. This peer's roster then has the horizon for that.
    pub async fn read_past_entries(
        &self,
        file_key: FileKey,
        versions: RangeInclusive<Version>,
        timeout: Duration,
    ) -> Result<PastEntries, ConsensusError> {
        let first_version = (*versions.start()).max(1);
        let mut versions =
            first_version..=(*versions.end()).min(first_version.saturating_add(MAX_VERSIONS_PER_READ - 1));
        let mut retry = Retry::new(&self.environment, &self.metrics, timeout);
        let (mut entries, mut collected_version) = (BTreeMap::new(), 0);
        let epoch = self.get_newest_epoch(file_key);
        let has_epoch = self.history.has_epoch(file_key, epoch);
        let mut new_entries =
            if has_epoch { self.history.read_versions(file_key, &versions).entries } else { Vec::new() };
        loop {
            entries.extend(new_entries.into_iter().map(|entry| (entry.version, entry)));
            let mut missing = versions.clone().filter(|version| !entries.contains_key(version));
            let Some(first_missing) = missing.next() else {
                let entries = entries.split_off(&(collected_version + 1)).into_values().collect();
                return Ok(PastEntries { entries, collected_version });
            };
            let missing = first_missing..=missing.next_back().unwrap_or(first_missing);
            let fetched = self.fetch_entries(ReadVersions { file_key, versions: missing, epoch }, &mut retry).await?;
            if fetched.is_collected {
                collected_version = fetched.next_version - 1;
            }
            (new_entries, versions) = (fetched.entries, fetched.next_version..=*versions.end());
        }
    }

    /// Fetches the roster of `report`, and returns what is collected.
    async fn accept_report(&self, report: CollectionReport) -> Result<CollectedPrefix, Rejection> {
        let roster = self.roster.fetch_position(report.roster, report.server, STEP_TIMEOUT).boxed().await;
        roster.map(|_| report.prefix).map_err(Rejection::from_transient)
    }

    /// Returns the entries of `page`, if it has the first of `versions` or shows that this is collected.
    async fn open_page(&self, mut page: VersionPage, versions: &RangeInclusive<Version>) -> Option<FetchedEntries> {
        page.entries.retain(|entry| versions.contains(&entry.version));
        if page.entries.first().is_some_and(|entry| entry.version == *versions.start()) {
            return Some(FetchedEntries::new(page.entries, *versions.start()));
        }
        let report = page.collection.filter(|report| report.prefix.first_version > *versions.start())?;
        let next_version = self.accept_report(report).await.ok()?.first_version;
        Some(FetchedEntries { entries: page.entries, next_version, is_collected: true })
    }

    async fn fetch_entries(
        &self,
        mut request: ReadVersions,
        retry: &mut Retry<'_>,
    ) -> Result<FetchedEntries, Rejection> {
        let (log, first_version) = (LogId::File(request.file_key), *request.versions.start());
        let versions = &request.versions.clone();
        let select_entries = |page| self.open_page(page, versions);
        loop {
            // No acceptor can tell whether an intent at the head is a version.
            if let Some(head) = self.logs.get_head(log)
                && let Some(intent) = head.get_intent().filter(|intent| intent.entry.version == first_version)
                && self.read_outcome(intent, retry).await? == Some(true)
            {
                return Ok(FetchedEntries::new(vec![intent.entry.clone()], first_version));
            }
            if let Some(fetched) = self.ask_nearest_acceptors(log, &request, select_entries, retry).await? {
                return Ok(fetched);
            }
            retry
                .wait_after(Rejection::Unavailable(format!("no reachable acceptor has version {first_version}")))
                .await?;
            // The acceptors may lack the newest head, or may have been replaced.
            let view = self.read_quorum(log, Vec::new(), retry).await?;
            self.send_missing_head(&view);
            request.epoch = self.get_newest_epoch(request.file_key);
            if let Some(result) = self.skip_lost_versions(&request, &view, retry).await? {
                return Ok(result);
            }
        }
    }

    /// Like [`Self::fetch_entries`], if the first version of `request` is decided or undone, and no acceptor has it.
    async fn skip_lost_versions(
        &self,
        request: &ReadVersions,
        view: &QuorumView,
        retry: &mut Retry<'_>,
    ) -> Result<Option<FetchedEntries>, Rejection> {
        let (first_version, last_version) = request.versions.clone().into_inner();
        let head_version = view.head.as_ref().map_or(0, |head| head.get_version());
        if head_version <= first_version {
            // Backups of different instants can keep one part of a transaction, which names a version that they lack.
            let is_undone = head_version < first_version
                && view.head.as_ref().is_none_or(|head| head.get_intent().is_none())
                && view.iterate_undecided_votes().next().is_none();
            return Ok(is_undone.then(|| FetchedEntries::new(Vec::new(), last_version.saturating_add(1))));
        }
        let Some(pages) = self.ask_all_acceptors(request, view, retry).await else { return Ok(None) };
        if pages.iter().flat_map(|page| &page.collection).any(|report| report.prefix.first_version > first_version) {
            return Ok(None);
        }
        let remaining_versions = pages.iter().flat_map(|page| &page.entries).map(|entry| entry.version);
        let next_version = remaining_versions.fold(head_version.min(last_version.saturating_add(1)), Version::min);
        // The record that settled an intent may be lost, but the primary log still has the outcome.
        let mut intents =
            Vec::from_iter(pages.iter().flat_map(|page| &page.open_intents).filter_map(|it| it.get_intent()));
        intents.retain(|intent| (first_version..next_version).contains(&intent.entry.version));
        intents.sort_by_cached_key(|intent| intent.entry.version);
        intents.dedup();
        for intent in intents {
            if self.read_outcome(intent, retry).await? == Some(true) {
                return Ok(Some(FetchedEntries::new(vec![intent.entry.clone()], intent.entry.version)));
            }
        }
        Ok((next_version > first_version).then(|| FetchedEntries::new(Vec::new(), next_version)))
    }

    /// Returns the replies of all acceptors of the log of `view`, if a record below its head that none of them has is lost.
    ///
    /// The quorum of `view` is caught up and has the head, so it has every earlier record that the drive still has.
    /// A record is therefore missing only if a quorum has lost its data, as in a recovery or a restore from backups.
    async fn ask_all_acceptors<R: Request + Sync>(
        &self,
        request: &R,
        view: &QuorumView,
        retry: &mut Retry<'_>,
    ) -> Option<Vec<R::Reply>> {
        let (head, shard) = (view.head.as_ref()?, view.roster.get_log_shard(view.log));
        view.answers.iter().all(|answer| answer.value.head_slot >= head.slot).then_some(())?;
        let (row, timeout) = (view.roster.get_shard(shard)?, retry.get_remaining_time().min(STEP_TIMEOUT));
        let acceptors = row.get_active_sets().iter().flat_map(|set| &set.acceptors);
        let replies = try_join_all(acceptors.map(|&acceptor| self.environment.call(acceptor, request, timeout)));
        let replies = replies.await.ok()?;
        // Replaced acceptors delete their history, so the generation must have lasted until the last reply.
        let later_view = self.read_quorum(view.log, Vec::new(), retry).await.ok()?;
        (later_view.roster.get_shard(shard)?.get_generation() == row.get_generation()).then_some(replies)
    }

    /// Returns whether `intent`, whose deciding record is lost, has taken effect.
    ///
    /// A server that was not restored may have seen that record as a head, and shown the transaction. Otherwise the
    /// intent is aborted, which keeps the previous version of its file. That takes a reply from every server, so that
    /// all peers reach the same outcome.
    pub(super) async fn recover_outcome(&self, intent: &Intent, retry: &mut Retry<'_>) -> Result<bool, Rejection> {
        let Some(transaction) = &intent.entry.transaction else { return Ok(false) };
        let request = &ReadOutcome(transaction.id);
        loop {
            let (roster, timeout) = (self.roster.get_roster(), retry.get_remaining_time().min(STEP_TIMEOUT));
            // Peers of earlier releases abort such an intent too.
            if roster.predates_lossy_recovery(&intent.entry) {
                return Ok(false);
            }
            let servers = roster.iterate_servers().filter(|server| !self.roster.is_lost(server.id));
            let mut replies =
                FuturesUnordered::from_iter(servers.map(|server| self.environment.call(server.id, request, timeout)));
            let mut failure = None;
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(Some(true)) => return Ok(true),
                    Ok(_) => {}
                    Err(error) => failure = Some(error),
                }
            }
            let Some(error) = failure else { return Ok(false) };
            retry.wait_after(Rejection::from_transient(error)).await?;
        }
    }

    /// Returns the record of `slot`, which must be below a decided slot, or `None` if it is lost. It fails with
    /// [`Rejection::Collected`] if an acceptor has collected it.
    pub(super) async fn read_record(
        &self,
        file_key: FileKey,
        slot: Slot,
        retry: &mut Retry<'_>,
    ) -> Result<Option<SignedRecord>, Rejection> {
        let log = LogId::File(file_key);
        let build_request =
            || ReadRecords(vec![SlotRange { file_key, slots: slot..=slot }], self.get_newest_epoch(file_key));
        let select_record = |pages: Vec<RecordPage>| {
            let RecordPage { records, collection, .. } = pages.into_iter().next()?;
            let record = records.into_iter().find(|record| (record.log, record.slot) == (log, slot));
            let is_collected = collection.is_some_and(|report| report.prefix.first_slot > slot);
            record.map(Ok).or(is_collected.then_some(Err(Rejection::Collected)))
        };
        loop {
            let select_reply = |pages| std::future::ready(select_record(pages));
            if let Some(result) = self.ask_nearest_acceptors(log, &build_request(), select_reply, retry).await? {
                return result.map(Some);
            }
            retry.wait_after(Rejection::Unavailable(format!("no reachable acceptor has slot {slot}"))).await?;
            // The acceptors may have been replaced, which their answers reveal.
            let view = self.read_quorum(log, Vec::new(), retry).await?;
            self.send_missing_head(&view);
            if view.get_head_slot() > slot
                && let Some(replies) = self.ask_all_acceptors(&build_request(), &view, retry).await
            {
                return replies.into_iter().find_map(select_record).transpose();
            }
        }
    }

    fn get_newest_epoch(&self, file_key: FileKey) -> EpochId {
        let roster = self.roster.get_roster();
        roster.epochs.get_newest_id(roster.get_directory_shard(file_key.directory))
    }

    /// Sends hedged requests, nearest acceptor first, until `select_result` accepts a reply or all have failed.
    async fn ask_nearest_acceptors<R: Request + Sync, T, F: Future<Output = Option<T>>>(
        &self,
        log: LogId,
        request: &R,
        select_result: impl Fn(R::Reply) -> F,
        retry: &Retry<'_>,
    ) -> Result<Option<T>, Rejection> {
        let mut acceptors = self.client.get_log_group(log)?.acceptors;
        acceptors.sort_by_cached_key(|&acceptor| std::cmp::Reverse(self.client.estimate_round_trip(acceptor)));
        let select_result = &select_result;
        let start_attempt = |_| {
            let acceptor = acceptors.pop()?;
            let reply = self.environment.call(acceptor, request, retry.get_remaining_time().min(STEP_TIMEOUT));
            let hedge = self.environment.sleep(self.client.estimate_round_trip(acceptor) + HEDGE_MARGIN);
            Some(Attempt {
                result: async move { select_result(reply.await.ok()?).await },
                hedge,
                hedges_on_failure: true,
            })
        };
        Ok(run_hedged(start_attempt).await)
    }
}

//! Applies the rule of [`meshdrive_client::FileBases`] to the reads, saves and removals of clients.

use jiff::Timestamp;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PartName, RECORD_PART_COUNT};
use meshdrive_client::{Bases, Evidence, FileBases, Likelihood, OlderVersion, SavePlan};
use meshdrive_core::interface::{
    BaseKind, Body, DEFAULT_TIMEOUT, DriveError, DriveResult, Etag, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::base_store::{ClientBases, LastSave, PendingSave};
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

const SECOND_NS: i64 = 1_000_000_000;
/// For this long after bases were lost, a client may still be editing a version that it read before.
const LOST_BASE_PERIOD_NS: i64 = 30 * 86_400 * SECOND_NS;
/// The longest time for which a proxy or a network is assumed to delay a request.
const MAX_REQUEST_DELAY_NS: i64 = 600 * SECOND_NS;

impl WebDav {
    /// Saves `body` as the file `target`, whose locks the caller has checked.
    pub(crate) async fn save_body(
        &self,
        request: &DavRequest,
        target: &Resource,
        mut body: Body,
        mut options: WriteOptions,
    ) -> DriveResult<VersionInfo> {
        let mut has_conflict_copy = false;
        let save = async {
            let plan = self.plan_save(request, target, None, &mut body).await?;
            has_conflict_copy = plan.base == BaseKind::Doubtful;
            // A client's time has whole seconds. The nanoseconds identify the save, and an earlier attempt that may still commit.
            let (now_ns, base_version) =
                (Timestamp::now().as_nanosecond() as i64, target.info.as_ref().map(|info| info.version));
            let attempt =
                self.load_bases(request, target).pending_save.filter(|pending| pending.base_version == base_version);
            let fraction_ns = attempt.map_or(now_ns, |pending| pending.modified_ns).rem_euclid(SECOND_NS);
            let modified_ns =
                options.attributes.modified_ns.unwrap_or(now_ns - now_ns % SECOND_NS).saturating_add(fraction_ns);
            options.attributes.modified_ns = Some(modified_ns);
            let pending_save = PendingSave { base_version, modified_ns };
            self.bases.update_bases(&request.client, &target.path, target.get_file_id(), |known| {
                known.pending_save = Some(pending_save.clone());
            });
            let saved = plan.write_file(&*self.drive, &target.path, body, options).await?;
            self.shapefile_saves.record_save(request, &plan, &saved);
            Ok(saved)
        };
        let saved = save.await.inspect_err(|error| self.record_refusal(request, error))?;
        self.possessions.record_save(request.client.get_interface(), &saved);
        self.update_durably(request, &saved, |known| {
            record_last_save(known, target.info.as_ref().filter(|_| !has_conflict_copy), &saved);
            record_own_save(known, &saved);
        })
        .await;
        Ok(saved)
    }

    /// Returns what the client knows of `resource`. If that is a save of the client whose result was lost, as in a
    /// timeout, it becomes the base.
    pub(crate) fn load_bases(&self, request: &DavRequest, resource: &Resource) -> ClientBases {
        if let Some(current) = &resource.info {
            self.bases.update_bases(&request.client, &resource.path, Some(current.file_id), |known| {
                let is_own_save = known.pending_save.as_ref().is_some_and(|pending| {
                    pending.modified_ns.rem_euclid(SECOND_NS) == current.modified_ns.rem_euclid(SECOND_NS)
                        && pending.base_version.is_none_or(|version| version + 1 == current.version)
                });
                if is_own_save {
                    record_last_save(known, None, current);
                    record_own_save(known, current);
                }
            });
        }
        self.bases.get_bases(&request.client, &resource.path, resource.get_file_id())
    }

    /// Decides a save of `body` as the file `target`. `source` is the path from which it is moved, if any.
    pub(crate) async fn plan_save(
        &self,
        request: &DavRequest,
        target: &Resource,
        source: Option<&DrivePath>,
        body: &mut Body,
    ) -> DriveResult<SavePlan> {
        self.check_shapefile_lease(&target.path).await?;
        let mut evidence = self.gather_evidence(request, target, source).await?;
        evidence.compare_contents(&*self.drive, &target.path, body, DEFAULT_TIMEOUT).await?;
        self.plan_part_save(request, &target.path, evidence).await
    }

    async fn gather_evidence(
        &self,
        request: &DavRequest,
        target: &Resource,
        source: Option<&DrivePath>,
    ) -> DriveResult<Evidence> {
        if target.is_etag_asserted {
            return self.gather_asserted_evidence(request, target).await;
        }
        self.check_other_parts(request, target).await?;
        let mut known = self.load_traced_bases(request, target).await?;
        let (path, current) = (&target.path, target.info.as_ref());
        if current.is_none() && !known.is_reported_missing && known.bases.program.get_last_etag().is_some() {
            return Err(DriveError::StaleVersion(None));
        }
        if current.is_none()
            && known.bases.user.get_last_etag().is_some()
            && let evidence @ Evidence { replaced: Some(_), .. } =
                self.gather_succession_evidence(request, path).await?
        {
            return Ok(evidence);
        }
        let replaced = match current {
            // The user has neither had nor removed a file at this path.
            None if known.bases.user == Bases::default() => None,
            None => self.get_lineage().find_last_file(path).await?,
            Some(current) => Some(current.clone()),
        };
        match (&replaced, source) {
            (Some(replaced), Some(source))
                if known.bases.user.get_last_etag().is_none() && self.is_earlier_backup(replaced, source).await? => {}
            (Some(replaced), _) => self.add_distant_base(request, replaced, &mut known.bases).await?,
            (None, _) => {}
        }
        // A lock is no read. So if the program has its base from one, it may still save whatever the user has had.
        let has_only_locked = known.last_save.is_none() && known.bases.program.has_only_held_version();
        let user_bases = has_only_locked.then(|| FileBases { user: known.bases.user.clone(), ..FileBases::default() });
        // Unlike the processes on one mount, two clients share no lock files, and may be on different machines.
        known.bases.ignore_other_programs_saves();
        let mut evidence = known.bases.gather_evidence(&*self.drive, path, current, DEFAULT_TIMEOUT).await?;
        evidence.check_refusal()?;
        if let Some(bases) = user_bases {
            evidence.add_doubt(bases.gather_evidence(&*self.drive, path, current, DEFAULT_TIMEOUT).await?);
        }
        self.exclude_own_replacements(request, target, &mut evidence);
        evidence.add_doubt(self.gather_host_evidence(request, target).await?);
        if let Some(current) = current {
            evidence.add_doubt(Evidence::new(current.clone(), self.find_unrecorded_base(&known, current).await?));
        }
        Ok(evidence)
    }

    /// Describes a save whose condition names the etag of `target`. A client that fetches that etag by itself uploads after
    /// `close` has returned, so a stale edit leaves a conflict copy and is not refused.
    async fn gather_asserted_evidence(&self, request: &DavRequest, target: &Resource) -> DriveResult<Evidence> {
        let Some(current) = target.info.as_ref().filter(|_| request.client.refreshes_etags) else {
            return Ok(Evidence::for_named_base());
        };
        let mut bases = self.load_traced_bases(request, target).await?.bases;
        self.add_distant_base(request, current, &mut bases).await?;
        let evidence = bases.gather_evidence(&*self.drive, &target.path, Some(current), DEFAULT_TIMEOUT).await?;
        Ok(Evidence { is_refusable: false, ..evidence })
    }

    /// A version that the user has removed with its directory lacks no colleague's change, if the user has also saved the
    /// file that has taken its place.
    fn exclude_own_replacements(&self, request: &DavRequest, target: &Resource, evidence: &mut Evidence) {
        let user_bases = self.bases.get_bases(&request.client, &target.path, target.get_file_id()).bases;
        if target.get_etag().is_some_and(|etag| user_bases.user.has_saved_last(etag)) {
            evidence.older_versions.retain(|version| !self.bases.is_removed_by_user(&request.client, version.etag));
        }
    }

    /// Describes what the client's machine has read, if another one uses the same user name and program. That refuses
    /// nothing, because one machine can have several addresses.
    async fn gather_host_evidence(&self, request: &DavRequest, target: &Resource) -> DriveResult<Evidence> {
        let (client, path, file_id) = (&request.client, &target.path, target.get_file_id());
        let bases = self.bases.get_host_bases(client, path, file_id).bases;
        if bases.program.get_last_etag().is_none()
            || bases.program == self.bases.get_bases(client, path, file_id).bases.program
        {
            return Ok(Evidence::default());
        }
        bases.gather_evidence(&*self.drive, path, target.info.as_ref(), DEFAULT_TIMEOUT).await
    }

    /// The lease of a `.shp` covers all parts. A WebDAV lock on this peer covers only the path that it names.
    pub(crate) async fn check_shapefile_lease(&self, path: &DrivePath) -> DriveResult<()> {
        let Some(name) = PartName::parse(path).filter(|name| name.index != MAIN_PART) else { return Ok(()) };
        let main_path = name.create_path(MAIN_PART);
        if self.locks.find_file_lock(&main_path).is_none()
            && let Some(holder) = self.drive.get_lease_holder(&main_path, DEFAULT_TIMEOUT).await?
        {
            return Err(DriveError::LeaseHeld(holder));
        }
        Ok(())
    }

    /// Refuses to change a part of a shapefile if its reader has only older content of another part. The parts that a
    /// colleague's edit left unchanged would otherwise be saved, and not match the others.
    ///
    /// That reader is the program if it knows `target`, and otherwise the user.
    async fn check_other_parts(&self, request: &DavRequest, target: &Resource) -> DriveResult<()> {
        let Some(name) = PartName::parse(&target.path).filter(|_| target.info.is_some()) else { return Ok(()) };
        if (RECORD_PART_COUNT..FIRST_INDEX_PART).contains(&name.index) {
            // The projection and the encoding do not depend on the features.
            return Ok(());
        }
        let is_known_to_program = self.load_bases(request, target).bases.program.get_last_etag().is_some();
        for index in (0..RECORD_PART_COUNT).filter(|index| *index != name.index) {
            let part = self.find_resource(&name.create_path(index)).await?;
            match &part.info {
                Some(current) if !part.is_directory() => {
                    let mut bases = self.load_traced_bases(request, &part).await?.bases;
                    bases.ignore_other_programs_saves();
                    if !is_known_to_program || bases.program.get_last_etag().is_some() {
                        bases.check_replacement(&*self.drive, current, DEFAULT_TIMEOUT).await?;
                    }
                }
                None if index == MAIN_PART => break,
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns a base that `known` no longer has: that of a delayed request, or one that was lost with the peer's state.
    async fn find_unrecorded_base(
        &self,
        known: &ClientBases,
        current: &VersionInfo,
    ) -> DriveResult<Option<OlderVersion>> {
        let now_ns = Timestamp::now().as_nanosecond() as i64;
        if let Some(LastSave { etag, time_ns, abandoned_etag: Some(abandoned_etag) }) = &known.last_save
            && *etag == current.etag.to_string()
            && now_ns - time_ns < MAX_REQUEST_DELAY_NS
        {
            return Ok(Some(OlderVersion::new(abandoned_etag.as_str(), Likelihood::Unlikely)));
        }
        let is_base_lost = self.bases.sequence.get_loss_time().is_some_and(|loss_ns| {
            now_ns - loss_ns < LOST_BASE_PERIOD_NS && known.last_save.as_ref().is_none_or(|save| save.time_ns < loss_ns)
        });
        if !is_base_lost || current.version == 1 {
            return Ok(None);
        }
        // An edit that has the last change rests on the newest version.
        let options = ReadOptions { version: Some(current.version - 1), ..ReadOptions::default() };
        let previous_etag = match self.drive.get_info(&current.path, options).await {
            Err(DriveError::NotFound { .. }) => Etag::UNMATCHED,
            result => result?.etag,
        };
        let is_read = known.bases.is_known_to_program(&current.etag.to_string());
        Ok(Some(OlderVersion::new(previous_etag, if is_read { Likelihood::Remote } else { Likelihood::Possible })))
    }

    /// Refuses to delete `resource` or move it away if the client has read only older content.
    pub(crate) async fn check_removal(&self, request: &DavRequest, resource: &Resource) -> DriveResult<()> {
        if resource.is_directory() {
            return Ok(());
        }
        self.check_shapefile_lease(&resource.path).await?;
        if resource.is_etag_asserted {
            return Ok(());
        }
        let check_bases = async |file: &Resource| {
            let bases = self.load_traced_bases(request, file).await?.bases;
            let result = bases.check_removal(&*self.drive, file.get_existing()?, DEFAULT_TIMEOUT).await;
            result.inspect_err(|error| self.record_refusal(request, error))
        };
        check_bases(resource).await?;
        // A client moves the parts of a shapefile one at a time. None may go if one would be refused.
        let Some(name) = PartName::parse(&resource.path) else { return Ok(()) };
        for index in (0..RECORD_PART_COUNT).filter(|index| *index != name.index) {
            let part = self.find_resource(&name.create_path(index)).await?;
            match part.info {
                Some(_) if !part.is_directory() => check_bases(&part).await?,
                None if index == MAIN_PART => break,
                _ => {}
            }
        }
        Ok(())
    }

    /// Durably records that the client is about to receive the version `info`.
    pub(crate) async fn record_read(&self, request: &DavRequest, info: &VersionInfo) -> DriveResult<()> {
        self.possessions.record_read(request.client.get_interface(), info);
        let is_changed = self.bases.update_bases(&request.client, &request.path, Some(info.file_id), |known| {
            known.bases.record_read(&info.etag.to_string());
            known.is_reported_missing = false;
        });
        if is_changed { self.bases.sync_rows().await } else { Ok(()) }
    }

    /// Applies `update` after a request whose result is the file `info`.
    pub(crate) async fn record_change(
        &self,
        request: &DavRequest,
        info: &VersionInfo,
        update: impl Fn(&mut FileBases),
    ) {
        self.update_durably(request, info, |known| {
            update(&mut known.bases);
            known.is_reported_missing = false;
        })
        .await;
    }

    pub(crate) async fn update_durably(
        &self,
        request: &DavRequest,
        info: &VersionInfo,
        update: impl Fn(&mut ClientBases),
    ) {
        if self.bases.update_bases(&request.client, &info.path, Some(info.file_id), update) {
            self.sync_bases().await;
        }
    }

    /// The change is made, so the request must succeed. The rows stay in memory and are written when the disk recovers.
    pub(crate) async fn sync_bases(&self) {
        if let Err(error) = self.bases.sync_rows().await {
            tracing::warn!(%error, "cannot store the base version of a WebDAV client");
        }
    }

    /// Records that the client has deleted the version `removed` or moved it away, perhaps as the first step of a save.
    pub(crate) fn record_removal(&self, request: &DavRequest, removed: &VersionInfo) {
        self.bases.update_bases(&request.client, &removed.path, Some(removed.file_id), |known| {
            known.bases.record_removal(&removed.etag.to_string());
            known.is_reported_missing = true;
        });
    }

    /// Records that the client is told of a colleague's version, if `error` names one.
    pub(crate) fn record_refusal(&self, request: &DavRequest, error: &DriveError) {
        if let DriveError::StaleVersion(Some(current)) = error {
            let file_id = Some(current.file_id);
            self.bases.update_bases(&request.client, &current.path, file_id, |known| known.bases.record_refusal());
        }
    }

    /// A client that is told that a file is gone may create it again. Its bases stay, because the file may be missing
    /// only between two renames of a colleague's save.
    pub(crate) fn record_lookup_error(&self, request: &DavRequest, error: &DriveError) {
        if matches!(error, DriveError::NotFound { .. }) {
            self.bases.update_bases(&request.client, &request.path, None, |known| {
                known.is_reported_missing |= known.bases.program.get_last_etag().is_some();
            });
        }
    }
}

/// Call it before the bases are updated. `replaced` is `None` if a conflict copy keeps that version.
pub(crate) fn record_last_save(known: &mut ClientBases, replaced: Option<&VersionInfo>, saved: &VersionInfo) {
    let program_bases = FileBases { program: known.bases.program.clone(), ..FileBases::default() };
    let abandoned_etag =
        replaced.and_then(|replaced| program_bases.find_older_base(&replaced.etag.to_string())).cloned();
    let time_ns = Timestamp::now().as_nanosecond() as i64;
    known.last_save = Some(LastSave { etag: saved.etag.to_string(), time_ns, abandoned_etag });
}

pub(crate) fn record_own_save(known: &mut ClientBases, saved: &VersionInfo) {
    known.bases.record_save(Some(&saved.etag.to_string()), &saved.etag.to_string());
    (known.is_reported_missing, known.pending_save) = (false, None);
}

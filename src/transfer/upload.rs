//! Saving local files on the version that each was fetched as.

pub mod lost_files;
mod older_copies;
pub mod recording;
mod shapefiles;
pub mod units;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use indicatif::ProgressBar;
use meshdrive_client::{
    Evidence, SaveDecision, SavePlan, advance_base, decide_save, retry_write, write_on_same_content,
};
use meshdrive_core::interface::{
    Attributes, BaseKind, Drive, DriveError, Etag, FileKind, FileSetPart, PartChange, VersionInfo, WriteMode,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use self::lost_files::LostFiles;
use self::older_copies::print_conflict_copy;
use self::recording::{SaveRecorder, SavedCopy};
use self::units::{ObsoleteSidecar, check_sidecars_listed};
use super::batch::{Outcome, acquire_transfer_slot};
use super::local_content::LocalContent;
use super::local_tree::UploadItem;
use super::secrets::Secrets;
use crate::base_versions::{BaseVersion, BaseVersionStore};
use crate::copy_records::{ContentDigest, CopyRecord, CopyRecords, Modes};
use crate::failure::create_usage_error;
use crate::session::{Session, allow_missing, is_outdated_prediction};
use crate::terminal::print_diagnostic;

pub const SECRET_REASON: &str = "it is a private key or token of meshdrive";

/// Which version an upload replaces.
#[derive(Clone, Copy)]
pub enum BasePolicy {
    /// The one that the local copy was fetched or last saved as; none for a new file.
    Remembered,
    /// The one that the user names.
    Version(u64),
    /// Whichever is newest.
    Newest,
}

pub struct Uploader<'a> {
    pub session: &'a Session,
    pub bases: Arc<BaseVersionStore>,
    pub records: Arc<CopyRecords>,
    pub recorder: SaveRecorder,
    pub secrets: Secrets,
    pub policy: BasePolicy,
    /// Whether a file whose local mode is unchanged gets the mode that it had on the drive at its last transfer.
    pub restores_modes: bool,
    pub progress: ProgressBar,
    pub lost_files: LostFiles,
}

/// An open file, with the base that its path had while it was opened.
struct OpenCopy {
    content: LocalContent,
    recorded_base: Option<BaseVersion>,
    is_older_copy: bool,
}

/// A file that has been read once, and the preconditions of its save.
struct Upload<'a> {
    item: &'a UploadItem,
    content: LocalContent,
    digest: ContentDigest,
    /// The base of the local copy, if the save replaces that version.
    base: Option<BaseVersion>,
    /// The entry of the local path when the file was opened.
    recorded_base: Option<BaseVersion>,
    /// Whether that entry describes a later file at the same path.
    is_older_copy: bool,
    evidence: Evidence,
    modes: Option<Modes>,
    options: WriteOptions,
}

impl Uploader<'_> {
    /// Saves one file.
    pub async fn upload_file(&self, item: &UploadItem) -> Result<VersionInfo> {
        let mut copy = self.open_named_file(item).await?;
        if matches!(self.policy, BasePolicy::Newest)
            && let Some(predicted) = self.session.predict_version(&item.remote_path).await
        {
            let mut upload = self.prepare_upload_on(item, copy, Some(predicted.etag)).await?;
            match self.save_content(&mut upload).await {
                Err(error) if is_outdated_prediction(&error) => {}
                result => return result,
            }
            let Upload { content, recorded_base, is_older_copy, .. } = upload;
            copy = OpenCopy { content, recorded_base, is_older_copy };
        }
        self.save_content(&mut self.prepare_upload(item, copy).await?).await
    }

    /// Saves one file, unless it has not changed since it was fetched or saved, or the drive has the same bytes.
    pub async fn upload_if_changed(&self, item: &UploadItem, is_dry_run: bool) -> Result<Outcome> {
        let _slot = acquire_transfer_slot(item.read_size()).await;
        let copy = self.open_copy(item).await?;
        if self.secrets.is_secret(&copy.content) {
            return Ok(Outcome::Excluded(item.local_path.clone(), SECRET_REASON));
        }
        let mut upload = self.prepare_upload(item, copy).await?;
        if let Some(current) = self.find_unchanged_version(&upload).await? {
            return self.save_mode_if_changed(&upload, &current, is_dry_run).await;
        }
        if is_dry_run {
            return self.predict_save(&upload).await;
        }
        check_sidecars_listed(&upload, &[])?;
        let error = match self.save_content(&mut upload).await {
            Ok(saved) => return Ok(Outcome::Changed(Box::new(saved))),
            Err(error) => error,
        };
        match error.downcast_ref() {
            Some(DriveError::PreconditionRequired(current) | DriveError::StaleVersion(Some(current)))
                if current.path.fold() == item.remote_path.fold()
                    && self.has_content(current, upload.digest).await? =>
            {
                self.remember_version(&upload, current).await;
                Ok(Outcome::Unchanged)
            }
            _ => Err(error),
        }
    }

    /// Returns the newest version, if neither its content nor that of the local copy has changed since their last transfer.
    async fn find_unchanged_version(&self, upload: &Upload<'_>) -> Result<Option<VersionInfo>> {
        let Some(base) = upload.base.as_ref().filter(|base| base.content_hash == upload.digest.hash) else {
            return Ok(None);
        };
        let Session { drive, timeout, .. } = self.session;
        let current = self.find_stored_version(&upload.item.remote_path).await?;
        let Some(current) = current.filter(|current| current.symlink == upload.item.is_symlink) else {
            return Ok(None);
        };
        let refusal = DriveError::StaleVersion(Some(Box::new(current.clone())));
        let is_unchanged =
            current.etag == base.etag || advance_base(drive, &mut Some(base.etag), &refusal, *timeout).await;
        Ok(is_unchanged.then_some(current))
    }

    /// As [`Self::find_unchanged_version`], but also compares the bytes, and makes an equal version the base.
    async fn find_equal_version(&self, upload: &Upload<'_>) -> Result<Option<VersionInfo>> {
        if let Some(current) = self.find_unchanged_version(upload).await? {
            return Ok(Some(current));
        }
        match self.find_stored_version(&upload.item.remote_path).await? {
            Some(current)
                if upload.options.base_etag.as_ref() != Some(&current.etag)
                    && self.has_content(&current, upload.digest).await? =>
            {
                self.remember_version(upload, &current).await;
                Ok(Some(current))
            }
            _ => Ok(None),
        }
    }

    /// With [`BasePolicy::Newest`], a file whose content is lost counts as missing, so that it is saved again.
    async fn find_stored_version(&self, path: &DrivePath) -> Result<Option<VersionInfo>, DriveError> {
        match (self.session.get_version(path, None).await, self.policy) {
            (Err(DriveError::Unavailable(_)), BasePolicy::Newest) => Ok(None),
            (Ok(info), BasePolicy::Newest) => {
                let is_stored = self.lost_files.contains_file(self.session, &info).await == Ok(false);
                Ok(is_stored.then_some(info))
            }
            (result, _) => allow_missing(result),
        }
    }

    async fn predict_save(&self, upload: &Upload<'_>) -> Result<Outcome> {
        let current = allow_missing(self.session.get_version(&upload.item.remote_path, None).await)?;
        let current = current.filter(|current| current.kind == FileKind::File);
        let mut base_etag = upload.options.base_etag;
        if base_etag.as_ref() != current.as_ref().map(|current| &current.etag) {
            if let Some(current) = &current
                && self.has_content(current, upload.digest).await?
            {
                return Ok(Outcome::Unchanged);
            }
            let refusal = DriveError::StaleVersion(current.map(Box::new));
            if !advance_base(&self.session.drive, &mut base_etag, &refusal, self.session.timeout).await {
                bail!(refusal);
            }
        }
        Ok(Outcome::Planned(upload.digest.size))
    }

    /// Returns whether `remote_path` was ever transferred to or from `local_path`.
    pub fn is_recorded(&self, remote_path: &DrivePath, local_path: &Path) -> Result<bool> {
        let has_modes = self.records.get_record(remote_path, local_path)?.modes.is_some();
        Ok(has_modes || self.bases.get_base(remote_path, local_path)?.is_some())
    }

    /// Gives `item` the base and the modes that it had at `old_path`, unless it has later ones.
    pub fn inherit_records(
        &self,
        UploadItem { local_path, remote_path, .. }: &UploadItem,
        old_path: &Path,
    ) -> Result<()> {
        let own_version = self.bases.get_base(remote_path, local_path)?.map(|base| base.etag.get_version());
        let base =
            self.bases.get_base(remote_path, old_path)?.filter(|base| Some(base.etag.get_version()) > own_version);
        if base.is_some() || !self.is_recorded(remote_path, local_path)? {
            self.records.set_record(remote_path, local_path, self.records.get_record(remote_path, old_path)?)?;
        }
        let Some(base) = base else { return Ok(()) };
        self.records.copy_file_id(remote_path, old_path, local_path, base.etag)?;
        self.bases.set_base(remote_path, local_path, &base)
    }

    /// Forgets that `remote_path` had a copy at `local_path`.
    pub fn forget_copy(&self, remote_path: &DrivePath, local_path: &Path) -> Result<()> {
        self.records.set_record(remote_path, local_path, CopyRecord::default())?;
        self.bases.remove_base(remote_path, local_path)
    }

    /// Saves all `items` or none.
    pub async fn upload_file_set(&self, items: &[UploadItem]) -> Result<Vec<VersionInfo>> {
        let mut uploads = Vec::new();
        for item in items {
            uploads.push(self.prepare_upload(item, self.open_named_file(item).await?).await?);
        }
        self.save_uploads(uploads).await
    }

    async fn save_uploads(&self, mut uploads: Vec<Upload<'_>>) -> Result<Vec<VersionInfo>> {
        let sidecars = self.find_obsolete_sidecars(&uploads).await?;
        self.save_on_same_content(&mut uploads, &sidecars).await
    }

    /// Returns the versions of `uploads`, with which it deletes `sidecars` and saves their conflict copies.
    async fn save_on_same_content(
        &self,
        uploads: &mut [Upload<'_>],
        sidecars: &[ObsoleteSidecar],
    ) -> Result<Vec<VersionInfo>> {
        let plan = self.plan_file_set(uploads).await?;
        loop {
            let error = match self.save_file_set(uploads, sidecars, &plan).await {
                Ok(versions) => {
                    self.progress
                        .suspend(|| plan.copies.iter().for_each(|copy| print_conflict_copy(copy, self.session.format)));
                    return Ok(versions);
                }
                Err(error) => error,
            };
            let Some(refusal @ DriveError::StaleVersion(Some(current))) = error.downcast_ref() else {
                return Err(error);
            };
            let refused = uploads.iter_mut().find(|upload| upload.item.remote_path.fold() == current.path.fold());
            let Some(Upload { options, .. }) = refused else { return Err(error) };
            if !advance_base(&self.session.drive, &mut options.base_etag, refusal, self.session.timeout).await {
                return Err(error);
            }
        }
    }

    async fn save_file_set(
        &self,
        uploads: &[Upload<'_>],
        sidecars: &[ObsoleteSidecar],
        plan: &SavePlan,
    ) -> Result<Vec<VersionInfo>> {
        let options = WriteOptions { timeout: self.session.timeout, ..WriteOptions::default() };
        let save = retry_write(options, |options| {
            let files = uploads.iter().map(|Upload { item, content, options, .. }| FileSetPart {
                path: item.remote_path.clone(),
                base_etag: options.base_etag,
                lease_epoch: options.lease_epoch,
                attributes: options.attributes.clone(),
                change: PartChange::Replace,
                body: content.create_body(&self.progress),
            });
            let deletions = sidecars.iter().map(|ObsoleteSidecar { path, base_etag }| FileSetPart {
                path: path.clone(),
                base_etag: *base_etag,
                lease_epoch: self.session.get_lease_epoch(path),
                attributes: Attributes::default(),
                change: PartChange::Delete,
                body: Bytes::new().into(),
            });
            plan.write_file_set(&self.session.drive, files.chain(deletions).collect(), options)
        });
        let mut versions = self.track_save(uploads, save).await?;
        versions.truncate(uploads.len());
        for ObsoleteSidecar { path, base_etag } in sidecars {
            // A base that stays only makes the next sidecar of this name stale.
            if let Some(etag) = base_etag {
                self.bases.remove_bases(path, *etag).ok();
            }
        }
        join_all(uploads.iter().zip(&versions).map(|(upload, saved)| self.remember_version(upload, saved))).await;
        Ok(versions)
    }

    async fn open_named_file(&self, item: &UploadItem) -> Result<OpenCopy> {
        let copy = self.open_copy(item).await?;
        if self.secrets.is_secret(&copy.content) {
            bail!(create_usage_error(format!("{} is not saved: {SECRET_REASON}", item.local_path.display())));
        }
        Ok(copy)
    }

    /// `get` removes the base before it replaces a file, so a base that is the same before and after belongs to the bytes.
    async fn open_copy(&self, item: &UploadItem) -> Result<OpenCopy> {
        let UploadItem { local_path, remote_path, is_symlink } = item;
        self.recover_pending_save(item, self.records.get_record(remote_path, local_path)?).await?;
        loop {
            let recorded_base = self.bases.get_base(remote_path, local_path)?;
            let content = LocalContent::open(local_path, *is_symlink).await?;
            if content.is_pipe {
                return Ok(OpenCopy { content, recorded_base: None, is_older_copy: false });
            }
            let is_older_copy =
                self.records.is_older_copy(remote_path, local_path, !is_symlink)? || self.is_link_outdated(item)?;
            if self.bases.get_base(remote_path, local_path)? == recorded_base {
                return Ok(OpenCopy { content, recorded_base, is_older_copy });
            }
        }
    }

    async fn prepare_upload<'a>(&self, item: &'a UploadItem, copy: OpenCopy) -> Result<Upload<'a>> {
        self.prepare_upload_on(item, copy, None).await
    }

    /// With [`BasePolicy::Newest`], `predicted_etag` takes the place of a quorum read.
    async fn prepare_upload_on<'a>(
        &self,
        item: &'a UploadItem,
        copy: OpenCopy,
        predicted_etag: Option<Etag>,
    ) -> Result<Upload<'a>> {
        let (UploadItem { local_path, remote_path, is_symlink }, OpenCopy { content, recorded_base, is_older_copy }) =
            (item, copy);
        let hash = content.compute_hash().await?.into();
        let digest = ContentDigest { size: content.get_size(), hash, is_symlink: *is_symlink };
        let mut base = recorded_base.clone().filter(|base| !is_older_copy || base.content_hash == hash);
        let mut evidence =
            Evidence { is_base_named: !matches!(self.policy, BasePolicy::Remembered), ..Evidence::default() };
        if is_older_copy && base.is_none() {
            self.record_older_copy(local_path)?;
        } else if let Some(edited_base) = base.as_ref().filter(|base| base.content_hash != hash)
            && matches!(self.policy, BasePolicy::Remembered)
        {
            evidence = self.gather_evidence(item, &content, edited_base).await?;
        }
        let base_kind = match decide_save(&evidence) {
            SaveDecision::Save(base_kind) => base_kind,
            SaveDecision::SaveWithCopy => BaseKind::Doubtful,
            // Without a base the drive refuses it like any other older copy, unless the file has these bytes already.
            SaveDecision::Refuse => {
                (base, evidence) = Default::default();
                BaseKind::Inferred
            }
        };
        let modes = self.records.get_record(remote_path, local_path)?.modes.filter(|_| !content.is_pipe);
        let base_etag = match self.policy {
            BasePolicy::Remembered => base.as_ref().map(|base| base.etag),
            BasePolicy::Version(version) => Some(self.session.get_version(remote_path, Some(version)).await?.etag),
            BasePolicy::Newest if predicted_etag.is_some() => predicted_etag,
            BasePolicy::Newest => {
                allow_missing(self.session.get_replaced_version(remote_path).await)?.map(|info| info.etag)
            }
        };
        // The local mode may be the drive's without the umask, which is no change to save.
        let mode = match modes.filter(|modes| Some(modes.local) == content.attributes.mode) {
            Some(modes) if self.restores_modes => Some(modes.remote),
            Some(_) if base_etag.is_some() => None,
            _ => content.attributes.mode,
        };
        let attributes = Attributes { mode, base: Some(base_kind), ..content.attributes.clone() };
        let base = base.filter(|base| Some(&base.etag) == base_etag.as_ref());
        let options = WriteOptions { attributes, ..self.session.create_write_options(remote_path, base_etag) };
        Ok(Upload { item, content, digest, base, recorded_base, is_older_copy, evidence, modes, options })
    }

    /// Makes the newest version the base of `item`, if an earlier `put` of `item` saved it and could not record that.
    async fn recover_pending_save(&self, item: &UploadItem, record: CopyRecord) -> Result<()> {
        if let Some(digest) = record.pending_save
            && let Some(newest) = allow_missing(self.session.get_version(&item.remote_path, None).await)?
            && self.has_content(&newest, digest).await?
        {
            self.set_base(item, &newest, digest)?;
        }
        Ok(())
    }

    async fn save_content(&self, upload: &mut Upload<'_>) -> Result<VersionInfo> {
        let sidecars = self.find_obsolete_sidecars(std::slice::from_ref(upload)).await?;
        if !sidecars.is_empty() || decide_save(&upload.evidence) == SaveDecision::SaveWithCopy {
            return Ok(self.save_on_same_content(std::slice::from_mut(upload), &sidecars).await?.remove(0));
        }
        let upload = &*upload;
        let save = write_on_same_content(&self.session.drive, upload.options.clone(), |options| {
            let body = upload.content.create_body(&self.progress);
            self.session.drive.write_file(&upload.item.remote_path, WriteMode::Replace, body, options)
        });
        let saved = self.track_save(std::slice::from_ref(upload), save).await?;
        self.remember_version(upload, &saved).await;
        Ok(saved)
    }

    async fn save_mode_if_changed(
        &self,
        upload: &Upload<'_>,
        current: &VersionInfo,
        is_dry_run: bool,
    ) -> Result<Outcome> {
        let Some(mode) = upload.options.attributes.mode else { return Ok(Outcome::Unchanged) };
        // Without recorded modes, a bit that only the drive has may be one that the umask removed.
        if mode == current.mode || upload.modes.is_none() && mode == current.mode & !0o022 {
            return Ok(Outcome::Unchanged);
        }
        if is_dry_run {
            return Ok(Outcome::Planned(0));
        }
        let attributes = Attributes { mode: Some(mode), ..Attributes::default() };
        let options = WriteOptions { attributes, ..upload.options.clone() };
        let save = write_on_same_content(&self.session.drive, options, |options| {
            self.session.drive.set_attributes(&upload.item.remote_path, options)
        });
        let saved = self.track_save(std::slice::from_ref(upload), save).await?;
        self.remember_version(upload, &saved).await;
        Ok(Outcome::Changed(Box::new(saved)))
    }

    /// Records `uploads` as pending, and only then runs `save`.
    async fn track_save<T>(
        &self,
        uploads: &[Upload<'_>],
        save: impl Future<Output = Result<T, DriveError>>,
    ) -> Result<T> {
        let set_pending = |is_pending: bool| {
            try_join_all(uploads.iter().filter(|upload| !upload.content.is_pipe).map(move |upload| {
                let record = CopyRecord { modes: upload.modes, pending_save: is_pending.then_some(upload.digest) };
                self.recorder.set_record(upload.item, record)
            }))
        };
        set_pending(true).await.context("nothing was saved")?;
        let error = match save.await {
            Ok(saved) => return Ok(saved),
            Err(error) => error,
        };
        if error != DriveError::OutcomeUnknown {
            // A record that stays only makes the next `put` compare the content.
            set_pending(false).await.ok();
        }
        Err(LocalContent::explain_failure(uploads.iter().map(|upload| &upload.content), error))
    }

    async fn has_content(&self, version: &VersionInfo, digest: ContentDigest) -> Result<bool> {
        let is_comparable = !version.deleted && version.kind == FileKind::File;
        if !is_comparable || (version.size, version.symlink) != (digest.size, digest.is_symlink) {
            return Ok(false);
        }
        let reader = self.session.drive.open_version(version.clone());
        let mut blocks = reader.stream_range(0..version.size, self.session.timeout).await?;
        let mut hasher = blake3::Hasher::new();
        while let Some(block) = blocks.try_next().await? {
            hasher.update(&block);
        }
        Ok(hasher.finalize() == digest.hash)
    }

    /// The drive has the version, so a failure here is none of the command: the pending record identifies the version.
    async fn remember_version(&self, upload: &Upload<'_>, version: &VersionInfo) {
        let Upload { item, content, digest, recorded_base, is_older_copy, .. } = upload;
        let modes = Modes { local: content.attributes.mode.unwrap_or(version.mode), remote: version.mode };
        let copy = SavedCopy {
            item: (*item).clone(),
            version: version.clone(),
            digest: *digest,
            recorded_base: recorded_base.clone(),
            is_older_copy: *is_older_copy,
            modes: Some(modes).filter(|_| !content.is_pipe),
        };
        if let Some(error) = self.recorder.record_copy(copy).await.err().filter(|_| !content.is_pipe) {
            let warning = format!("warning: cannot record version {} of {}: {error:#}", version.version, version.path);
            self.progress.suspend(|| print_diagnostic(warning));
        }
    }

    fn set_base(&self, item: &UploadItem, version: &VersionInfo, digest: ContentDigest) -> Result<()> {
        let base = BaseVersion { etag: version.etag, content_hash: digest.hash.into() };
        self.records.set_file_id(&item.remote_path, &item.local_path, version)?;
        self.bases.set_base(&item.remote_path, &item.local_path, &base)
    }
}

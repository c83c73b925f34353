//! Finds what a user has had of a file under another ID: before a rename, or in a directory that was replaced.

use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::trees::stream_history;
use meshdrive_client::{
    Bases, ConflictCopy, EarlierNames, Evidence, FileBases, Lineage, SaveDecision, Trace, decide_save, list_ancestors,
    rebase_path,
};
use meshdrive_core::interface::{
    DEFAULT_TIMEOUT, DriveError, DriveResult, Etag, FileKind, MoveTracing, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::base_store::ClientBases;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

/// A rename is found if the file has had fewer versions since the client read it.
const MAX_TRACED_VERSIONS: usize = 1000;
/// Each comparison holds up to 24 MiB.
const MAX_CONCURRENT_COMPARISONS: usize = 4;

impl WebDav {
    pub(crate) fn get_lineage(&self) -> Lineage<'_> {
        Lineage { drive: &*self.drive, timeout: DEFAULT_TIMEOUT }
    }

    /// As [`Self::load_bases`]. Until the program saves the file under this name, its earlier names count too.
    pub(crate) async fn load_traced_bases(&self, request: &DavRequest, file: &Resource) -> DriveResult<ClientBases> {
        let (mut known, mut trace) = (self.load_bases(request, file), Trace::default());
        let Some(current) = file.info.as_ref().filter(|_| known.last_save.is_none()) else { return Ok(known) };
        let Some(earlier) = self.find_renamed_bases(request, current, &mut trace).await? else {
            self.add_source_bases(request, &trace, &mut known.bases);
            return Ok(known);
        };
        // They are stored, because a save may begin with the removal of the file.
        self.bases.update_bases(&request.client, &file.path, Some(current.file_id), |known| {
            known.bases.inherit_bases(earlier.clone(), &current.file_id.to_string());
        });
        let mut known = self.load_bases(request, file);
        // The program may have read the file under both names.
        if let Some(etag) = earlier.program.get_first_etag() {
            known.bases.program.record_read(etag);
        }
        Ok(known)
    }

    /// Gives a user who has read the file of `trace` the versions that they had of its sources, such as one in another
    /// volume. A source may still exist, so it can cause a copy, and no refusal.
    fn add_source_bases(&self, request: &DavRequest, trace: &Trace, bases: &mut FileBases) {
        // After a save under this name, only this program can still have such a version.
        let has_saved = bases.user.has_save_or_inherited_base();
        for file_id in trace.list_unlinked_sources() {
            let source = self.bases.get_bases(&request.client, &DrivePath::ROOT, Some(file_id)).bases;
            let FileBases { user, program } = source.qualify_etags(&file_id.to_string());
            for reader in [program].into_iter().chain((!has_saved).then_some(user)) {
                reader.get_first_etag().or(reader.get_last_etag()).inspect(|etag| bases.user.record_earlier_read(etag));
            }
        }
    }

    /// Returns the bases for the last earlier name of `current` under which the user has known a version of that file.
    /// Adds the versions that it has passed to `trace`.
    async fn find_renamed_bases(
        &self,
        request: &DavRequest,
        current: &VersionInfo,
        trace: &mut Trace,
    ) -> DriveResult<Option<FileBases>> {
        let options = ReadOptions { moves: MoveTracing::Follow, newest_first: true, ..ReadOptions::default() };
        let mut history = stream_history(&*self.drive, current.path.clone(), options).take(MAX_TRACED_VERSIONS);
        loop {
            let version = match history.try_next().await {
                Ok(Some(version)) => version,
                Ok(None) | Err(DriveError::NotFound { .. }) => return Ok(None),
                Err(error) => return Err(error),
            };
            if version.file_id != current.file_id {
                let bases = self.bases.get_bases(&request.client, &version.path, Some(version.file_id)).bases;
                // A reader that has gone on to a later file at that name, as after a save with a backup, has left this one.
                if [&bases.user, &bases.program]
                    .iter()
                    .any(|reader| reader.get_last_etag() == Some(&version.etag.to_string()))
                {
                    return Ok(Some(bases.qualify_etags(&version.file_id.to_string())));
                }
            } else if version.deleted {
                return Ok(None);
            }
            trace.versions.push(version);
        }
    }

    /// Gives a user with no base of `replaced` the one from [`Self::find_distant_base`], and one who has saved it a later
    /// version from another interface. Either can cause a copy, and no refusal.
    pub(crate) async fn add_distant_base(
        &self,
        request: &DavRequest,
        replaced: &VersionInfo,
        bases: &mut FileBases,
    ) -> DriveResult<()> {
        if bases.user.get_last_etag().is_none()
            && let Some(etag) = self.find_distant_base(request, replaced).await?
        {
            bases.inherit_bases(FileBases { user: Bases::from_save(&etag), program: Bases::default() }, "none");
        } else if bases.user.has_skipped_versions(replaced) {
            let (interface, names) = (request.client.get_interface(), EarlierNames::from_entry(replaced));
            if let Some(etag) = self.possessions.search_names(&*self.drive, interface, replaced, &names).await {
                bases.user.record_later_possession(etag.as_str().into(), replaced);
            }
        }
        Ok(())
    }

    /// Returns whether `replaced` was renamed from `source`, and not changed since. A backup or a rotation then replaces it.
    pub(crate) async fn is_earlier_backup(&self, replaced: &VersionInfo, source: &DrivePath) -> DriveResult<bool> {
        let versions = self.get_lineage().read_page(replaced, MoveTracing::Link, None).await?.versions;
        let origin = versions
            .iter()
            .find(|version| version.etag == replaced.etag)
            .and_then(|version| version.moved_from.as_ref());
        Ok(origin.is_some_and(|origin| origin.fold() == source.fold()))
    }

    /// Returns a version that the user has had at any earlier path of `replaced` or of a directory above it, through
    /// any interface.
    async fn find_distant_base(&self, request: &DavRequest, replaced: &VersionInfo) -> DriveResult<Option<String>> {
        let (names, client) = (self.get_lineage().trace_names(replaced).await?, &request.client);
        let etag = names.files.iter().find_map(|(path, file_id)| self.bases.find_last_version(client, path, *file_id));
        // The file may have had another name in a directory that this one has replaced.
        let has_had_member =
            names.replaced_directories.iter().any(|id| self.bases.has_had_member(client, &id.to_string()));
        match etag.or((has_had_member || !names.is_complete).then(|| Etag::UNMATCHED.to_string())) {
            None => Ok(self.possessions.search_names(&*self.drive, client.get_interface(), replaced, &names).await),
            etag => Ok(etag),
        }
    }

    /// Describes the creation of the first file at `path` in a directory that has taken the place of another one, if it is that.
    pub(crate) async fn gather_succession_evidence(
        &self,
        request: &DavRequest,
        path: &DrivePath,
    ) -> DriveResult<Evidence> {
        if !matches!(
            self.drive.get_info(path, ReadOptions::default()).await,
            Err(DriveError::NotFound { version: None, .. })
        ) {
            return Ok(Evidence::default());
        }
        for ancestor in list_ancestors(path) {
            if let Some(displaced) = self.get_lineage().find_displaced_directory(&ancestor).await?
                && let Some(displaced_path) = rebase_path(path, &ancestor, &displaced)
            {
                let mut evidence = self.describe_displaced_file(request, &displaced_path).await?;
                if displaced_path != *path {
                    evidence.record_archiving();
                }
                return Ok(evidence);
            }
        }
        Ok(Evidence::default())
    }

    /// Describes a save that succeeds the last file at `path`. A refusal would come too late for that file.
    async fn describe_displaced_file(&self, request: &DavRequest, path: &DrivePath) -> DriveResult<Evidence> {
        let Some(replaced) = self.get_lineage().find_last_file(path).await? else { return Ok(Evidence::default()) };
        let file = Resource::new(path, Some(replaced));
        let (mut bases, replaced) = (self.load_traced_bases(request, &file).await?.bases, file.get_existing()?);
        self.add_distant_base(request, replaced, &mut bases).await?;
        let mut evidence = bases.gather_evidence(&*self.drive, path, Some(replaced), DEFAULT_TIMEOUT).await?;
        for version in &mut evidence.older_versions {
            version.etag.other_file_id.get_or_insert(replaced.file_id);
        }
        Ok(Evidence { is_refusable: false, ..evidence })
    }

    /// Saves below the directory `from` the conflict copies that its move to the free path `to` needs, as in
    /// `rm -r job; mv new job`. They arrive together with the directory.
    pub(crate) async fn copy_displaced_files(
        &self,
        request: &DavRequest,
        from: &DrivePath,
        to: &DrivePath,
    ) -> DriveResult<()> {
        let displaced = self.get_lineage().find_displaced_directory(to).await?;
        let Some(displaced) = displaced.filter(|displaced| displaced.fold() != from.fold()) else { return Ok(()) };
        self.copy_replaced_files(request, from, &displaced, from).await
    }

    /// Decides each file below the directory `source` as a save in place of its namesake below `replaced_directory`, and
    /// saves the conflict copies at the same relative paths below `output_directory`.
    pub(crate) async fn copy_replaced_files(
        &self,
        request: &DavRequest,
        source: &DrivePath,
        replaced_directory: &DrivePath,
        output_directory: &DrivePath,
    ) -> DriveResult<()> {
        let copy_file = async |path: DrivePath, displaced_path: DrivePath| {
            let mut evidence = self.describe_displaced_file(request, &displaced_path).await?;
            let Some(replaced) = evidence.replaced.clone().filter(|_| !evidence.older_versions.is_empty()) else {
                return Ok(());
            };
            let Some(file) = self.find_resource(&path).await?.info.filter(|file| file.kind == FileKind::File) else {
                return Ok(());
            };
            evidence
                .compare_contents(&*self.drive, &path, &mut self.create_body(&path, &file), DEFAULT_TIMEOUT)
                .await?;
            if decide_save(&evidence) != SaveDecision::SaveWithCopy {
                return Ok(());
            }
            let path = rebase_path(&path, source, output_directory).unwrap_or(path);
            match ConflictCopy::save_version(&*self.drive, &VersionInfo { path, ..replaced }, DEFAULT_TIMEOUT).await {
                // Its content has expired.
                Err(DriveError::NotFound { .. }) => Ok(()),
                result => result.map(drop),
            }
        };
        let files = self.get_lineage().pair_displaced_files(source, replaced_directory).await?;
        let copies =
            Vec::from_iter(files.into_iter().map(|(file, displaced_path)| copy_file(file.path, displaced_path)));
        stream::iter(copies).buffer_unordered(MAX_CONCURRENT_COMPARISONS).boxed().try_collect().await
    }
}

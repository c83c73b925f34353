//! `COPY` and `MOVE` over an existing destination, with a directory at either end.
//!
//! A `MOVE` replaces the destination in one commit. A `COPY` of a directory over a directory keeps that directory, with
//! the histories and the `sync` of its files, and deletes nothing until every file is copied.

use std::collections::HashMap;

use futures::StreamExt;
use jiff::Timestamp;
use meshdrive_client::insert_label;
use meshdrive_client::trees::{TreePlan, TreeStep};
use meshdrive_core::interface::{
    Attributes, Consistency, DEFAULT_TIMEOUT, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use crate::webdav::WebDav;
use crate::webdav::errors::DavResult;
use crate::webdav::errors::member_errors::MemberErrors;
use crate::webdav::methods::trees::{MAX_CONCURRENT_WRITES, TreeListing};
use crate::webdav::properties::Properties;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;
use crate::webdav::saving::{record_last_save, record_own_save};

impl WebDav {
    /// Checks that the client may delete all of `destination`. Returns its members, if it is a directory.
    pub(super) async fn check_replacement(
        &self,
        request: &DavRequest,
        destination: &Resource,
    ) -> DavResult<TreeListing> {
        self.locks.check_membership_change(&destination.path, &request.if_header)?;
        if destination.is_directory() {
            return self.check_tree_removal(request, destination).await;
        }
        self.check_removal(request, destination).await?;
        self.check_lease(request, destination).await?;
        Ok(TreeListing::default())
    }

    /// Moves `source` over `destination`, unless that has other `members` by now.
    pub(super) async fn move_over(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
        members: &TreeListing,
    ) -> DavResult<VersionInfo> {
        if destination.is_directory() {
            self.check_unchanged_tree(destination, members).await?;
            if source.is_directory() {
                self.copy_replaced_files(request, &source.path, &destination.path, &source.path).await?;
            }
        }
        let options = WriteOptions { replaced_entries: Some(members.list_etags().into()), ..WriteOptions::default() };
        let result = self.drive.move_entry(self.build_move_request(request, source, destination), options).await;
        let saved = result.inspect_err(|error| self.record_refusal(request, error))?;
        for file in &members.files {
            self.record_member_removal(request, file);
        }
        self.move_local_state(request, destination, None).await;
        Ok(saved)
    }

    /// Gives the directory `destination`, which has `members`, the entries of the directory `source`.
    pub(super) async fn copy_into(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
        members: &TreeListing,
    ) -> DavResult<()> {
        let (copied, root) = (request.is_recursive()?.then_some(source.get_existing()?), destination.get_existing()?);
        let plan = TreePlan::for_copy(&*self.drive, copied, root, DEFAULT_TIMEOUT).await?;
        self.check_unchanged_tree(destination, members).await?;
        if copied.is_some() {
            self.copy_replaced_files(request, &source.path, &destination.path, &destination.path).await?;
        }
        self.apply_copy(request, &plan, &destination.path, members).await?;
        self.move_local_state(request, destination, None).await;
        self.copy_tree_properties(request, &source.path, &destination.path)
    }

    /// Creates `destination` as a copy of the directory `source`.
    pub(super) async fn copy_tree(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &DrivePath,
    ) -> DavResult<()> {
        if request.is_recursive()? {
            let plan =
                TreePlan::for_new_copy(&*self.drive, source.get_existing()?, destination, DEFAULT_TIMEOUT).await?;
            self.apply_copy(request, &plan, destination, &TreeListing::default()).await?;
        } else {
            self.drive.create_directory(destination, WriteOptions::default()).await?;
        }
        self.copy_tree_properties(request, &source.path, destination)
    }

    fn copy_tree_properties(&self, request: &DavRequest, source: &DrivePath, destination: &DrivePath) -> DavResult<()> {
        match request.is_recursive()? {
            true => self.dead_properties.copy_subtree(source, destination, &[], |_: &mut Properties| true),
            false => self.copy_dead_properties(source, destination),
        }
        Ok(())
    }

    /// Runs `plan`, which copies the listed versions of a tree to the directory `root` with `members`.
    async fn apply_copy(
        &self,
        request: &DavRequest,
        plan: &TreePlan,
        root: &DrivePath,
        members: &TreeListing,
    ) -> DavResult<()> {
        let get_lease_epoch =
            |path: &DrivePath| self.create_write_options(request, &Resource::new(path, None)).lease_epoch;
        let files: HashMap<_, _> = members.files.iter().map(|file| (file.path.fold(), file)).collect();
        let errors = Mutex::new(MemberErrors::default());
        let apply_step = async |step: &TreeStep| {
            if errors.lock().is_final() {
                return;
            }
            // With the source's time, a mirror that compares sizes and times could miss the change.
            let attributes =
                Attributes { modified_ns: Some(Timestamp::now().as_nanosecond() as i64), ..Attributes::default() };
            match step
                .apply_to(&*self.drive, WriteOptions { attributes, ..WriteOptions::default() }, &get_lease_epoch)
                .await
            {
                Ok(versions) => versions.iter().for_each(|saved| self.record_copy_step(request, &files, saved)),
                Err(error) => {
                    let change = &step.get_changes()[0];
                    errors.lock().add_error(change.path.clone(), change.kind, error);
                }
            }
        };
        plan.run_steps(MAX_CONCURRENT_WRITES, |step| apply_step(step)).boxed().count().await;
        self.sync_bases().await;
        errors.into_inner().into_result(root)
    }

    /// Records the client's own change `saved`. `files` are the earlier ones, by their folded paths.
    fn record_copy_step(&self, request: &DavRequest, files: &HashMap<String, &Resource>, saved: &VersionInfo) {
        if saved.deleted {
            files.get(&saved.path.fold()).inspect(|file| self.record_member_removal(request, file));
        } else if saved.kind == FileKind::File {
            self.bases.update_bases(&request.client, &saved.path, Some(saved.file_id), |known| {
                record_last_save(known, None, saved);
                record_own_save(known, saved);
            });
        }
    }

    /// Copies `source` beside `destination`, which is of the other kind, and moves the complete copy over that.
    pub(super) async fn copy_over(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
        members: &TreeListing,
    ) -> DavResult<()> {
        let (parent, name) = destination.path.split_last().unwrap_or_default();
        let label = format!(" (incomplete copy {:08x})", rand::random::<u32>());
        let path = parent.join(&insert_label(name, &label)).map_err(DriveError::from)?;
        let find_copy = async || -> DriveResult<Resource> {
            let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
            Ok(Resource::new(&path, Some(self.drive.get_info(&path, options).await?)))
        };
        let replace = async {
            self.copy_to(request, source, &Resource::new(&path, None)).await?;
            let copy = find_copy().await?;
            // A colleague may have acquired a lease during the copy.
            self.check_replacement(request, destination).await?;
            let saved = self.move_over(request, &copy, destination, members).await?;
            self.record_move(request, &copy, &Resource::new(&destination.path, None), &saved).await
        };
        let result = replace.await;
        // A move with an unknown outcome may still take effect, and then needs the whole copy.
        if result.as_ref().is_err_and(|error| !error.is_outcome_unknown())
            && let Ok(copy) = find_copy().await
            && let Err(error) = self.delete_unlocked(request, &copy).await
        {
            tracing::warn!(?error, "cannot delete the incomplete result of a WebDAV COPY");
        }
        result
    }
}

//! `COPY` and `MOVE` over an existing destination, with a directory at either end.
//!
//! One commit replaces the destination, so a failure leaves it whole. A `COPY` first builds its result under another name.

use meshdrive_client::insert_label;
use meshdrive_core::interface::{Consistency, DriveError, DriveResult, ReadOptions, VersionInfo, WriteOptions};

use crate::webdav::WebDav;
use crate::webdav::conditions::Resource;
use crate::webdav::errors::DavResult;
use crate::webdav::methods::trees::TreeListing;
use crate::webdav::request::DavRequest;

impl WebDav {
    /// Checks that the client may delete all of `destination`. Returns its members, if it is a directory.
    pub(super) async fn check_replacement(
        &self,
        request: &DavRequest,
        destination: &Resource,
    ) -> DavResult<TreeListing> {
        self.locks.check_membership_change(&destination.path, &request.if_header)?;
        if destination.is_directory() {
            return self.check_tree_removal(request, &destination.path).await;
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
            self.check_unchanged_tree(&destination.path, members).await?;
        }
        let options = WriteOptions { replaced_tree_ns: Some(members.max_saved_ns), ..WriteOptions::default() };
        let result = self.drive.move_entry(self.build_move_request(request, source, destination), options).await;
        let saved = result.inspect_err(|error| self.record_refusal(request, error))?;
        for file in &members.files {
            self.record_member_removal(request, file);
        }
        self.move_local_state(request, destination, None).await;
        Ok(saved)
    }

    /// Copies `source` beside `destination`, and moves the complete copy over that.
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

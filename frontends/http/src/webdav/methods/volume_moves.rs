//! `MOVE` into or out of a volume. No transaction crosses that boundary, so each file is copied and then deleted.

use bytes::Bytes;
use meshdrive_client::trees::{CopyOptions, TreeCopy};
use meshdrive_core::ids::DirectoryId;
use meshdrive_core::interface::{
    Attributes, DEFAULT_TIMEOUT, DriveResult, FileKind, FileSetPart, PartChange, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::webdav::WebDav;
use crate::webdav::errors::DavResult;
use crate::webdav::errors::member_errors::MemberErrors;
use crate::webdav::request::DavRequest;
use crate::webdav::resource::Resource;

impl WebDav {
    /// Returns false for the directory of a volume itself, whose move the drive refuses.
    pub(super) async fn is_in_other_volume(&self, source: &Resource, destination: &DrivePath) -> DriveResult<bool> {
        let get_directory_id =
            |resource: &Resource| resource.info.as_ref()?.directory_id.as_ref()?.parse::<DirectoryId>().ok();
        let parent = self.find_resource(&destination.split_last().unwrap_or_default().0).await?;
        let volume_id = get_directory_id(&parent).and_then(DirectoryId::get_volume_id);
        Ok(!get_directory_id(source).is_some_and(DirectoryId::is_volume_root)
            && source.get_existing()?.file_id.get_directory().get_volume_id() != volume_id)
    }

    /// A directory is merged into an existing one. Replacing that would delete what an interrupted request has moved.
    pub(super) async fn move_to_other_volume(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
    ) -> DavResult<()> {
        let mut roots = vec![(source.get_existing()?.clone(), destination.path.clone())];
        if let Some(plan) = self.plan_shapefile_move(request, source, &destination.path).await? {
            roots = plan.parts;
        } else if !source.is_directory() && !destination.is_directory() {
            return self.copy_and_delete_file(request, source, destination).await;
        }
        let locks = roots.iter().flat_map(|(info, path)| [&info.path, path]).flat_map(|it| self.locks.list_subtree(it));
        let own_locks = locks.filter(|lock| request.if_header.contains_token(&lock.token));
        let lease_epochs =
            own_locks.filter_map(|lock| Some((lock.get_path().fold(), lock.get_lease_epoch()?))).collect();
        let options =
            CopyOptions { deletes_sources: true, lease_epochs, timeout: DEFAULT_TIMEOUT, ..CopyOptions::default() };
        let (_, failures) =
            TreeCopy::plan_copy(&*self.drive, roots.clone(), options).await?.run_and_count_steps().await;
        let mut errors = MemberErrors::default();
        for failure in failures {
            if !source.is_directory() {
                return Err(failure.error.into());
            }
            errors.add_error(failure.path.parse().unwrap_or_default(), FileKind::File, failure.error);
        }
        errors.into_result(&source.path)?;
        for (info, path) in roots {
            self.move_local_state(request, &Resource::new(&info.path.clone(), Some(info)), Some(&path)).await;
        }
        Ok(())
    }

    async fn copy_and_delete_file(
        &self,
        request: &DavRequest,
        source: &Resource,
        destination: &Resource,
    ) -> DavResult<()> {
        let moved = source.get_existing()?;
        let transfer = async {
            self.check_lease(request, source).await?;
            self.check_shapefile_lease(&source.path).await?;
            let mut body = self.create_body(&source.path, moved);
            let plan = self.plan_save(request, destination, Some(&source.path), &mut body).await?;
            let WriteOptions { base_etag, lease_epoch, .. } = self.create_write_options(request, destination);
            let (path, change) =
                (destination.path.clone(), PartChange::Copy { file_id: moved.file_id, version: moved.version });
            let part = FileSetPart {
                path,
                base_etag,
                lease_epoch,
                attributes: Attributes::default(),
                change,
                body: Bytes::new().into(),
            };
            let saved = plan.write_file_set(&*self.drive, vec![part], WriteOptions::default()).await?.remove(0);
            self.shapefile_saves.record_save(request, &plan, &saved);
            self.drive.delete_file(&source.path, self.create_write_options(request, source)).await?;
            DriveResult::Ok(saved)
        };
        let saved = transfer.await.inspect_err(|error| self.record_refusal(request, error))?;
        self.record_move(request, source, destination, &saved).await
    }
}

//! Carries a client's bases of a file through a colleague's rename, which gives the file another ID.

use futures::{StreamExt, TryStreamExt};
use meshdrive_client::FileBases;
use meshdrive_client::trees::stream_history;
use meshdrive_core::interface::{DriveError, DriveResult, MoveTracing, ReadOptions, VersionInfo};

use crate::webdav::WebDav;
use crate::webdav::base_store::ClientBases;
use crate::webdav::conditions::Resource;
use crate::webdav::request::DavRequest;

/// A rename is found if the file has had fewer versions since the client read it.
const MAX_TRACED_VERSIONS: usize = 1000;

impl WebDav {
    /// As [`Self::load_bases`]. Until the program saves the file under this name, its earlier names count too.
    pub(crate) async fn load_traced_bases(&self, request: &DavRequest, file: &Resource) -> DriveResult<ClientBases> {
        let known = self.load_bases(request, file);
        let Some(current) = file.info.as_ref().filter(|_| known.last_save.is_none()) else { return Ok(known) };
        let Some(earlier) = self.find_renamed_bases(request, current).await? else { return Ok(known) };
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

    /// Returns the bases for the last earlier name of `current` under which the user has known a version of that file.
    async fn find_renamed_bases(&self, request: &DavRequest, current: &VersionInfo) -> DriveResult<Option<FileBases>> {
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
        }
    }
}

//! Compares databases, shapefiles and files of any size by their rows, on disk.

mod databases;
mod reversion;

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::TryStreamExt;
use meshdrive_client::{BaseEtag, Comparison, Likelihood, OlderVersion};
use meshdrive_core::interface::{Etag, ReadOptions, VersionInfo};
use tokio::io::AsyncWriteExt;

pub use self::databases::is_written_without_journal;
use self::databases::{find_recalculated_columns, has_outdated_counter};
pub use self::reversion::RowFormat;
use self::reversion::{Reversion, measure_reversion};
use super::Executor;
use crate::sync::Part;

/// What is known of an edit besides its rows.
#[derive(Clone, Copy)]
pub struct RowHints {
    pub format: RowFormat,
    /// The edit of a `.dbf` has a record for each feature that the colleague has added.
    pub has_same_shapes: bool,
    /// A database was last written by a copy, or by a program that uses no journal.
    pub is_copied: bool,
}

/// `paths` are the older, the newest and the edited content.
fn compare_files(
    paths: &[PathBuf; 3],
    RowHints { format, has_same_shapes, is_copied }: RowHints,
) -> Result<Comparison> {
    let is_stale = |reversion: &Reversion| reversion.is_nearly_complete() || is_copied && reversion.lacks_additions();
    let reversion = measure_reversion(format, paths, &HashSet::new())?;
    let is_reverted = is_stale(&reversion)
        && match format {
            RowFormat::Database => {
                let columns = find_recalculated_columns(paths).unwrap_or_default();
                columns.is_empty() || is_stale(&measure_reversion(format, paths, &columns)?)
            }
            RowFormat::Attributes => !has_same_shapes || reversion.restored_count > 0,
            RowFormat::Lines | RowFormat::Shapes => true,
        };
    Ok(match reversion.undone_count {
        0 => Comparison::KeepsChanges,
        _ if is_reverted => Comparison::UndoesChanges,
        _ => Comparison::Inconclusive,
    })
}

impl Executor {
    /// Compares the local file of `part` with the changes from each of `candidates` to `replaced`, and returns them with
    /// the results. A candidate's flag says that the user's own saves have changed rows since then too.
    pub(super) async fn compare_rows(
        &self,
        part: &Part,
        replaced: &VersionInfo,
        candidates: Vec<(OlderVersion, bool)>,
        hints: RowHints,
    ) -> Result<Vec<OlderVersion>> {
        if candidates.is_empty() {
            return Ok(Vec::new());
        }
        let directory = self.store.create_temporary_directory()?;
        let paths = ["older", "newest", "edited"].map(|name| directory.path().join(name));
        self.download_version(part, BaseEtag { other_file_id: Some(replaced.file_id), etag: replaced.etag }, &paths[1])
            .await?;
        let (source, target) = (part.local_path.clone(), paths[2].clone());
        tokio::task::spawn_blocking(move || io::copy(&mut File::open(source)?, &mut File::create(target)?)).await??;
        let is_forked = hints.format == RowFormat::Database && has_outdated_counter(&paths[1], &paths[2]);
        let mut versions = Vec::new();
        for (mut version, is_superseded) in candidates {
            if is_forked && !is_superseded {
                version.likelihood = version.likelihood.max(Likelihood::Possible);
            }
            if version.etag.etag == Etag::NONE {
                // After a refused creation, every row of `replaced` is the colleague's.
                File::create(&paths[0])?;
            } else if self.download_version(part, version.etag, &paths[0]).await.is_err() {
                version.add_comparison(Comparison::Unreadable);
                versions.push(version);
                continue;
            }
            let (paths, hints) = (paths.clone(), RowHints { is_copied: hints.is_copied && !is_superseded, ..hints });
            match tokio::task::spawn_blocking(move || compare_files(&paths, hints)).await? {
                Ok(comparison) => version.add_comparison(comparison),
                Err(error) => tracing::debug!(%error, "cannot compare the rows of {}", part.remote_path),
            }
            versions.push(version);
        }
        Ok(versions)
    }

    async fn download_version(
        &self,
        part: &Part,
        BaseEtag { other_file_id, etag }: BaseEtag,
        path: &Path,
    ) -> Result<()> {
        let (version, file_key) = (Some(etag.get_version()), other_file_id.map(|file_id| file_id.0));
        let options = ReadOptions { version, file_key, timeout: self.timeout, ..ReadOptions::default() };
        let reader = self.drive.open_file(&part.remote_path, options).await?;
        let (mut file, size) = (tokio::fs::File::create(path).await?, reader.get_info().size);
        if size > 0 {
            let mut blocks = reader.read_range(0..size, self.timeout).await?;
            while let Some(block) = blocks.try_next().await? {
                file.write_all(&block).await?;
            }
        }
        Ok(file.flush().await?)
    }
}

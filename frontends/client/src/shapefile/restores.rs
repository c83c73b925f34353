//! Restores all parts of a shapefile in one transaction, when the user has named a past version of one.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    Attributes, Consistency, Drive, DriveError, DriveResult, Etag, FileSetPart, PartChange, ReadOptions, VersionInfo,
    WriteOptions,
};
use meshdrive_core::path::DrivePath;

use super::history::is_file;
use super::{
    Certainty, FILE_CODE, HEADER_BYTES, INDEX_RECORD_BYTES, MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT,
    ShapefileHistory, ShapefileState, find_mismatch,
};
use crate::history::build_expired_error;

/// The change of one part.
pub struct PartRestore {
    /// The path of the part.
    pub path: DrivePath,
    /// The version to save again, or `None` to delete the part.
    pub source: Option<VersionInfo>,
    /// The etag of the part that exists now.
    pub base_etag: Option<Etag>,
}

/// The changes of one shapefile. The first is that of the part which the user has named.
pub struct ShapefileRestore(pub Vec<PartRestore>);

impl ShapefileRestore {
    /// Plans the restore of `source` at `path`, with the other parts as they were at `time_ns`, or else with `source`.
    ///
    /// Returns `None` unless `path` is the `.shp`, `.shx` or `.dbf` of a shapefile with several parts.
    pub async fn plan(
        drive: &dyn Drive,
        path: &DrivePath,
        source: &VersionInfo,
        time_ns: Option<i64>,
        timeout: Duration,
    ) -> DriveResult<Option<Self>> {
        let is_record_part = |name: &PartName| name.index < RECORD_PART_COUNT && is_file(source);
        let Some(name) = PartName::parse(path).filter(is_record_part) else { return Ok(None) };
        let options = ReadOptions { consistency: Consistency::Latest, timeout, ..ReadOptions::default() };
        // A save by rename has an earlier version under a temporary name.
        let past_name = PartName::parse(&source.path).filter(|past_name| past_name.index == name.index);
        let history = ShapefileHistory::read(drive, past_name.as_ref().unwrap_or(&name), source, options).await?;
        let (mut sources, certainty) = match time_ns {
            Some(time_ns) => (history.find_state_at(time_ns), Certainty::Whole),
            // A version under another name has no other parts.
            None => history.find_state(source).unwrap_or((ShapefileState::default(), Certainty::Whole)),
        };
        sources[name.index] = Some(source.clone());
        if sources[MAIN_PART].is_none() {
            return Ok(None);
        }
        let paths = Vec::from_iter((0..PART_COUNT).map(|index| name.create_path(index)));
        let current_parts = try_join_all(paths.iter().map(|path| find_file(drive, path, options))).await?;
        let build_refusal = |reason: String| {
            DriveError::InvalidRequest(format!("version {} of {} {reason}, or to a time", source.version, source.path))
        };
        for index in (0..RECORD_PART_COUNT).filter(|index| time_ns.is_none() && sources[*index].is_none()) {
            let part_path = &paths[index];
            if current_parts[index].is_some() {
                return Err(build_refusal(format!("was replaced before {part_path} existed; restore a later version")));
            } else if current_parts[MAIN_PART].is_none() && history.has_had_part(index) {
                return Err(build_refusal(format!(
                    "is incomplete, and {part_path} was deleted; restore another version"
                )));
            }
        }
        match certainty {
            Certainty::Ambiguous(index) => {
                let part_path = &paths[index];
                return Err(build_refusal(format!(
                    "has existed with several versions of {part_path}, because the parts were saved one at a time; \
                     restore another version"
                )));
            }
            Certainty::PossiblyMixed if has_mismatch(drive, &sources, options).await? => {
                return Err(build_refusal(format!(
                    "does not match the other parts, which were saved one at a time; restore a later version of {}",
                    paths[MAIN_PART]
                )));
            }
            _ => {}
        }
        let get_content = |info: &Option<VersionInfo>| info.as_ref().map(|info| info.content_id.clone());
        let mut parts = Vec::new();
        for (index, (source, current)) in sources.into_iter().zip(current_parts).enumerate() {
            // The lease and the etag of the `.shp` stand for all parts.
            if index == name.index || index == MAIN_PART || get_content(&source) != get_content(&current) {
                let part_path = match (&current, &source) {
                    (Some(current), _) => current.path.clone(),
                    (_, Some(source)) if source.path.fold() == paths[index].fold() => source.path.clone(),
                    _ => paths[index].clone(),
                };
                // A part that is as it was needs no past version, which may have expired.
                let is_unchanged = index != name.index && get_content(&source) == get_content(&current);
                let source = if is_unchanged { current.clone() } else { source };
                if let Some(source) = source.as_ref().filter(|source| source.expired) {
                    return Err(build_expired_error(&source.path, source.version));
                }
                let part = PartRestore { path: part_path, source, base_etag: current.map(|current| current.etag) };
                parts.insert(if index == name.index { 0 } else { parts.len() }, part);
            }
        }
        Ok((parts.len() > 1).then_some(Self(parts)))
    }

    /// Commits all changes or none, and returns the version that each has saved.
    ///
    /// `options` gives the idempotency key and the timeout, and `get_lease_epoch` the leases that the caller holds.
    pub async fn apply_to(
        &self,
        drive: &dyn Drive,
        options: WriteOptions,
        get_lease_epoch: &(dyn Fn(&DrivePath) -> Option<u64> + Sync),
    ) -> DriveResult<Vec<VersionInfo>> {
        let build_part = |PartRestore { path, source, base_etag }: &PartRestore| FileSetPart {
            path: path.clone(),
            base_etag: *base_etag,
            lease_epoch: get_lease_epoch(path),
            attributes: Attributes::default(),
            change: source.as_ref().map_or(PartChange::Delete, |source| PartChange::Copy {
                file_id: source.file_id,
                version: source.version,
            }),
            body: Bytes::new().into(),
        };
        let parts = Vec::from_iter(self.0.iter().map(build_part));
        drive.write_file_set(stream::iter(parts).map(Ok).boxed(), options).await
    }
}

async fn find_file(drive: &dyn Drive, path: &DrivePath, options: ReadOptions) -> DriveResult<Option<VersionInfo>> {
    match drive.get_info(path, options).await {
        Err(DriveError::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?).filter(is_file)),
    }
}

/// Returns whether the `.shp`, the `.shx` and the `.dbf` of `state` are well formed, and describe different features.
async fn has_mismatch(drive: &dyn Drive, state: &ShapefileState, options: ReadOptions) -> DriveResult<bool> {
    let [Some(shapes), Some(index), Some(table), ..] = state else { return Ok(false) };
    let read_bytes = async |info: &VersionInfo, range| {
        let options = ReadOptions { file_key: Some(info.file_id.0), version: Some(info.version), ..options };
        let blocks = drive.open_file(&info.path, options).await?.read_range(range, options.timeout).await?;
        DriveResult::Ok(blocks.try_collect::<Vec<Bytes>>().await?.concat())
    };
    let read_header = async |info| DriveResult::Ok((read_bytes(info, 0..HEADER_BYTES).await?, info.size));
    let headers = [read_header(shapes).await?, read_header(index).await?, read_header(table).await?];
    if find_mismatch(&headers).is_some() {
        return Ok(true);
    }
    if index.size < HEADER_BYTES + INDEX_RECORD_BYTES
        || !headers[..2].iter().all(|(header, _)| header.starts_with(&FILE_CODE))
    {
        return Ok(false);
    }
    // The last entry of the index has the offset and the length of the last shape, in 16-bit words and without the 8
    // bytes of its header.
    let last_entry = read_bytes(index, index.size - INDEX_RECORD_BYTES..index.size).await?;
    let word_count: u64 = last_entry.as_chunks().0.iter().map(|&bytes| u64::from(u32::from_be_bytes(bytes))).sum();
    Ok(2 * word_count + 8 != shapes.size)
}

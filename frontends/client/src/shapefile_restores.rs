//! Restores all parts of a shapefile in one transaction, when the user has named a past version of one.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::interface::{
    Attributes, Consistency, Drive, DriveError, DriveResult, Etag, FileKind, FileSetPart, PartChange, ReadOptions,
    VersionInfo, WriteOptions,
};
use meshdrive_core::path::DrivePath;

use crate::shapefile::{FIRST_INDEX_PART, MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};
use crate::trees::{hash_content, stream_history};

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

/// The versions of one part in a period, newest first. The last may have been saved before the period.
type PartVersions = Vec<VersionInfo>;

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
        let mut sources = find_sources(drive, past_name.as_ref().unwrap_or(&name), source, time_ns, options).await?;
        sources[name.index] = Some(source.clone());
        if sources[MAIN_PART].is_none() {
            return Ok(None);
        }
        let paths = Vec::from_iter((0..PART_COUNT).map(|index| name.create_path(index)));
        let current_parts = try_join_all(paths.iter().map(|path| find_file(drive, path, options))).await?;
        for index in (0..RECORD_PART_COUNT).filter(|index| time_ns.is_none() && sources[*index].is_none()) {
            let part_path = &paths[index];
            let reason = match drive.get_info(part_path, options).await {
                Ok(info) if is_file(&info) => format!("was replaced before {part_path} existed; restore a later"),
                Err(DriveError::NotFound { version: Some(_), .. }) => {
                    format!("is incomplete, and {part_path} was deleted; restore another")
                }
                Ok(_) | Err(DriveError::NotFound { .. }) => continue,
                Err(error) => return Err(error),
            };
            let detail = format!("version {} of {} {reason} version, or to a time", source.version, source.path);
            return Err(DriveError::InvalidRequest(detail));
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

fn is_file(info: &VersionInfo) -> bool {
    !info.deleted && info.kind == FileKind::File
}

async fn find_file(drive: &dyn Drive, path: &DrivePath, options: ReadOptions) -> DriveResult<Option<VersionInfo>> {
    match drive.get_info(path, options).await {
        Err(DriveError::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?).filter(is_file)),
    }
}

/// Returns the version of each part of `name` that belongs with `source`.
async fn find_sources(
    drive: &dyn Drive,
    name: &PartName,
    source: &VersionInfo,
    time_ns: Option<i64>,
    options: ReadOptions,
) -> DriveResult<Vec<Option<VersionInfo>>> {
    let start_ns = time_ns.unwrap_or(source.saved_ns);
    let paths = Vec::from_iter((0..PART_COUNT).map(|index| name.create_path(index)));
    let past_options = ReadOptions { at: Some(start_ns), ..options };
    let is_source = |info: &VersionInfo| info.etag == source.etag;
    // Another directory may have taken the path since, and then has other histories.
    if time_ns.is_some() && find_file(drive, &paths[name.index], past_options).await?.as_ref().is_some_and(is_source) {
        return try_join_all(paths.iter().map(|path| find_file(drive, path, past_options))).await;
    }
    let histories = try_join_all(paths.iter().map(|path| list_versions(drive, path, start_ns, options))).await?;
    let select_state = |time_ns: i64| {
        let select_version = |versions: &PartVersions| versions.iter().find(|info| info.saved_ns <= time_ns).cloned();
        Vec::from_iter(histories.iter().map(|versions| select_version(versions).filter(is_file)))
    };
    if let Some(time_ns) = time_ns {
        return Ok(select_state(time_ns));
    }
    // The parts of a transaction have one time.
    let is_in_transaction = |info: &VersionInfo| {
        histories.iter().flatten().any(|other| other.file_id != info.file_id && other.saved_ns == info.saved_ns)
    };
    let count_record_parts = |time_ns| select_state(time_ns).iter().take(RECORD_PART_COUNT).flatten().count();
    // A transaction that only adds parts to `source` completes its state.
    let replaces_parts = |info: &VersionInfo| {
        is_in_transaction(info) && count_record_parts(info.saved_ns) <= count_record_parts(info.saved_ns - 1)
    };
    let is_successor = |info: &&VersionInfo| {
        info.saved_ns > start_ns && (info.content_id != source.content_id || replaces_parts(info))
    };
    let Some(successor) = histories[name.index].iter().rfind(is_successor) else { return Ok(select_state(i64::MAX)) };
    // The last state with `source` undoes the fewest changes. A part that was saved alone may belong to the next one.
    let (end_ns, mut last_state) = (successor.saved_ns, select_state(successor.saved_ns - 1));
    let is_settled = |info: &VersionInfo| info.saved_ns <= start_ns || is_in_transaction(info);
    // Programs work without an index, so one that may belong to the next state is left out.
    last_state[FIRST_INDEX_PART..].iter_mut().for_each(|part| *part = part.take().filter(is_settled));
    if is_in_transaction(successor) && last_state.iter().flatten().all(is_settled) {
        return Ok(last_state);
    }
    let select_period =
        |versions: &PartVersions| Vec::from_iter(versions.iter().filter(|info| info.saved_ns < end_ns).cloned());
    let histories = Vec::from_iter(histories.iter().map(select_period));
    let is_shapefile = histories[MAIN_PART].iter().any(is_file);
    for index in (0..FIRST_INDEX_PART).filter(|index| is_shapefile && *index != name.index) {
        // An optional part that was added alone to a complete state may belong to the next one, if there is one.
        let first_file = histories[index].iter().rfind(|info| is_file(info));
        let is_added_alone = index >= RECORD_PART_COUNT
            && is_in_transaction(source)
            && is_file(successor)
            && first_file.is_some_and(|info| !is_settled(info));
        if is_added_alone || !has_one_content(drive, &histories[index], options).await? {
            return Err(DriveError::InvalidRequest(format!(
                "the parts of this shapefile were saved one at a time, and version {} of {} has existed with several \
                 versions of {}; restore it to a time instead",
                source.version, source.path, paths[index]
            )));
        }
    }
    for (part, versions) in last_state.iter_mut().zip(histories).take(FIRST_INDEX_PART) {
        *part = versions.into_iter().find(is_file);
    }
    Ok(last_state)
}

/// Returns whether all files among `versions` have the same bytes. Each upload gives them another `content_id`.
async fn has_one_content(drive: &dyn Drive, versions: &[VersionInfo], options: ReadOptions) -> DriveResult<bool> {
    let mut files = Vec::from_iter(versions.iter().filter(|info| is_file(info)));
    files.dedup_by_key(|info| info.content_id.as_ref());
    if files.len() <= 1 || files.iter().any(|info| info.size != files[0].size) {
        return Ok(files.len() <= 1);
    }
    let mut first_hash = None;
    for info in files {
        let reader = drive.open_file(&info.path, ReadOptions { version: Some(info.version), ..options }).await?;
        let hash = hash_content(&*reader, options.timeout).await?;
        if *first_hash.get_or_insert(hash) != hash {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the versions of `path` from the one that it had at `start_ns`.
async fn list_versions(
    drive: &dyn Drive,
    path: &DrivePath,
    start_ns: i64,
    options: ReadOptions,
) -> DriveResult<PartVersions> {
    let mut history = stream_history(drive, path.clone(), ReadOptions { newest_first: true, ..options });
    let mut versions = PartVersions::new();
    while versions.last().is_none_or(|info| info.saved_ns > start_ns) {
        match history.try_next().await {
            Ok(Some(info)) => versions.push(info),
            Ok(None) | Err(DriveError::NotFound { .. }) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(versions)
}

//! A client saves the parts of a shapefile by separate requests. A conflict copy has all parts of the state before the first.

use hashlink::LruCache;
use meshdrive_client::shapefile::{FIRST_INDEX_PART, MAIN_PART, PartName};
use meshdrive_client::{ConflictCopy, Evidence, SaveDecision, SavePlan, decide_save, plan_unit_save};
use meshdrive_core::interface::{
    BaseKind, Consistency, DEFAULT_TIMEOUT, DriveResult, FileKind, ReadOptions, VersionInfo,
};
use meshdrive_core::path::DrivePath;
use parking_lot::Mutex;

use crate::webdav::WebDav;
use crate::webdav::request::DavRequest;

/// Without its entry, a copy has the parts that exist when it is made.
const MAX_RECENT_SHAPEFILES: usize = 1024;

/// The requests with which one client saves one shapefile.
#[derive(Clone, Default)]
struct SaveSequence {
    /// The parts before the first request, the main one first.
    parts: Vec<VersionInfo>,
    saved_parts: Vec<VersionInfo>,
    /// The conflict copy of `parts`.
    copies: Vec<ConflictCopy>,
}

pub(crate) struct ShapefileSaves(Mutex<LruCache<[u8; 16], SaveSequence>>);

fn contains_content(parts: &[VersionInfo], part: &VersionInfo) -> bool {
    parts.iter().any(|other| (other.file_id, &other.content_id) == (part.file_id, &part.content_id))
}

fn create_key(request: &DavRequest, name: &PartName) -> [u8; 16] {
    request.client.hash_path(&name.create_path(MAIN_PART))
}

impl ShapefileSaves {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_RECENT_SHAPEFILES)))
    }

    /// Records that `plan` has saved the file `saved`.
    pub(crate) fn record_save(&self, request: &DavRequest, plan: &SavePlan, saved: &VersionInfo) {
        let Some(name) = PartName::parse(&saved.path) else { return };
        if let Some(sequence) = self.0.lock().get_mut(&create_key(request, &name)) {
            sequence.saved_parts.retain(|part| part.file_id != saved.file_id);
            sequence.saved_parts.push(saved.clone());
            if !plan.copies.is_empty() {
                sequence.copies.clone_from(&plan.copies);
            }
        }
    }
}

impl WebDav {
    /// Decides the save of the file at `path`, whose `evidence` is complete. Its copy includes the rest of its shapefile.
    pub(crate) async fn plan_part_save(
        &self,
        request: &DavRequest,
        path: &DrivePath,
        evidence: Evidence,
    ) -> DriveResult<SavePlan> {
        let mut parts = Vec::from_iter(evidence.replaced.clone().map(|replaced| (path.clone(), replaced)));
        if let Some(name) = PartName::parse(path).filter(|name| name.index < FIRST_INDEX_PART)
            && let Some(sequence) = self.find_sequence(request, &name).await?
            && let Some(replaced) =
                evidence.replaced.as_ref().filter(|replaced| contains_content(&sequence.parts, replaced))
        {
            if decide_save(&evidence) == SaveDecision::SaveWithCopy && self.is_kept(&sequence, replaced).await {
                return Ok(SavePlan::new(BaseKind::Doubtful));
            }
            parts = sequence.parts.into_iter().map(|part| (part.path.clone(), part)).collect();
        }
        plan_unit_save(&*self.drive, &[evidence], async { Ok(parts) }, DEFAULT_TIMEOUT).await
    }

    /// Returns the sequence that a save of the part `name` continues or begins, unless there is no `.shp`.
    async fn find_sequence(&self, request: &DavRequest, name: &PartName) -> DriveResult<Option<SaveSequence>> {
        let mut parts = Vec::new();
        for index in 0..FIRST_INDEX_PART {
            let resource = self.find_resource(&name.create_path(index)).await?;
            let part = match resource.info {
                None if self.load_bases(request, &resource).is_reported_missing => {
                    self.get_lineage().find_last_file(&resource.path).await?
                }
                info => info.filter(|info| info.kind == FileKind::File),
            };
            if index == MAIN_PART && part.is_none() {
                return Ok(None);
            }
            parts.extend(part);
        }
        let folded_path = name.create_path(name.index).fold();
        let replaced = parts.iter().find(|part| part.path.fold() == folded_path);
        let mut sequences = self.shapefile_saves.0.lock();
        let is_continued = |sequence: &SaveSequence| {
            let is_known =
                |part| contains_content(&sequence.parts, part) || contains_content(&sequence.saved_parts, part);
            replaced.is_none_or(|replaced| contains_content(&sequence.parts, replaced)) && parts.iter().all(is_known)
        };
        let key = create_key(request, name);
        let sequence =
            sequences.remove(&key).filter(is_continued).unwrap_or(SaveSequence { parts, ..Default::default() });
        sequences.insert(key, sequence.clone());
        Ok(Some(sequence))
    }

    /// Returns whether an earlier request of `sequence` has saved a copy of `replaced`, and nobody has changed that copy.
    async fn is_kept(&self, sequence: &SaveSequence, replaced: &VersionInfo) -> bool {
        let Some(copy) = sequence.copies.iter().find(|copy| copy.get_version().file_id == replaced.file_id) else {
            return false;
        };
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        self.drive.get_info(&copy.path, options).await.is_ok_and(|info| info.content_id == replaced.content_id)
    }
}

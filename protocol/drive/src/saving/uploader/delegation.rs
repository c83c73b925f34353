//! Has a well-connected server encrypt the unchanged bytes of a file again, so that they do not pass the writer's uplink.
//!
//! The writer chooses a secret, from which the same bytes always yield the same objects. The server sends its objects to
//! the holders. The writer computes them too, and sends those that the holders lack. So the version names only IDs that
//! the writer has computed, and a server that fails or is modified costs only time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_blocks::transfer::{Placement, UploadAttempt, UploadOptions, is_inline_length};
use meshdrive_core::codec::{decode, encode};
use meshdrive_core::content::Content;
use meshdrive_core::content_tree::Tree;
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{Method, Priority, Request};
use meshdrive_core::ids::{FileKey, KeyVersion, PeerId, compute_rendezvous_weight};
use meshdrive_core::interface::DEFAULT_TIMEOUT;
use meshdrive_metadata::namespace::FileVersion;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Uploader;
use crate::reading::OpenContent;

/// The most bytes of one request, which the server keeps in its cache meanwhile.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// The writer sends a shorter unchanged range itself, which takes about as long as a request.
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
/// The writer also sends a file itself if its uplink needs less than this, unless the file has to be streamed.
const MIN_UPLOAD_TIME: Duration = Duration::from_secs(1);
/// A server that needs longer for one segment is slower than the writer's uplink.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The servers that a writer tries: one more than the 2 that may fail together.
const MAX_SERVER_COUNT: usize = 3;
/// Twelve holders and their replacements. A longer placement comes from a modified peer.
const MAX_HOLDER_COUNT: usize = 16;
const SEALING_DOMAIN: &str = "delegated encryption";

/// A range of the new version that is cut into chunks by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Segment {
    pub range: Range<u64>,
    /// Whether the source has the same bytes at these offsets.
    pub is_unchanged: bool,
}

/// Divides a file of `size` bytes. It has the bytes of a source of `source_size` bytes, except in the ascending
/// `changed_ranges`.
fn plan_segments(size: u64, source_size: u64, changed_ranges: &[Range<u64>]) -> Vec<Segment> {
    let (mut segments, mut start, shared_size) = (Vec::<Segment>::new(), 0, size.min(source_size));
    let add_changed_segment = |segments: &mut Vec<Segment>, end: u64| {
        let range = segments.last().map_or(0, |segment| segment.range.end)..end;
        segments.extend((!range.is_empty()).then_some(Segment { range, is_unchanged: false }));
    };
    for changed_range in changed_ranges.iter().chain([&(size..size)]) {
        let end = changed_range.start.min(shared_size);
        if end >= start + MIN_SEGMENT_BYTES {
            add_changed_segment(&mut segments, start);
            let starts = (start..end).step_by(MAX_SEGMENT_BYTES as usize);
            let ranges = starts.map(|start| start..end.min(start + MAX_SEGMENT_BYTES));
            segments.extend(ranges.map(|range| Segment { range, is_unchanged: true }));
        }
        start = changed_range.end;
    }
    add_changed_segment(&mut segments, size);
    segments
}

/// What a server needs for one segment. A relay can read requests, and may have just been removed, so it is sealed.
#[derive(Clone, Serialize, Deserialize)]
struct SegmentJob {
    source_key: FileKey,
    source: Content,
    content_key: SecretKey,
    source_size: u64,
    /// The log and the size of the new version.
    file_key: FileKey,
    size: u64,
    upload_id: u64,
    range: Range<u64>,
    secret: SecretKey,
    /// Empty if the server chooses the holders.
    placement: Placement,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct EncryptSegment {
    key_version: KeyVersion,
    sealed_job: Vec<u8>,
}

impl Request for EncryptSegment {
    const METHOD: Method = Method::ENCRYPT_SEGMENT;
    /// The servers that have the objects.
    type Reply = Option<Placement>;

    fn get_priority(&self) -> Priority {
        Priority::Interactive
    }
}

/// The writer's side of one encryption.
pub(super) struct Delegation {
    pub segments: Vec<Segment>,
    uploader: Uploader,
    key_version: KeyVersion,
    drive_key: SecretKey,
    /// Each segment's secret derives from that of this job.
    template: SegmentJob,
    /// The servers that have not failed, best first.
    servers: Mutex<Vec<PeerId>>,
}

impl Delegation {
    /// Plans the encryption of `size` bytes for a manifest of `file_key` under `key_version`. They are those of `source`,
    /// except in the ascending `changed_ranges`. Returns `None` if this peer had better send them itself.
    pub fn plan(
        uploader: &Uploader,
        source: &FileVersion,
        changed_ranges: &[Range<u64>],
        (file_key, size): (FileKey, u64),
        key_version: KeyVersion,
    ) -> Option<Self> {
        let (environment, topology) = (uploader.block_service.get_environment(), uploader.roster.get_topology());
        // The server would learn the keys of both trees.
        let directories = [source.file_key.directory, file_key.directory];
        directories.iter().all(|&it| topology.roster.find_closed_volume(it).is_none()).then_some(())?;
        let segments = plan_segments(size, source.manifest.size, changed_ranges);
        let unchanged = segments.iter().filter(|segment| segment.is_unchanged);
        let length: u64 = unchanged.map(|segment| segment.range.end - segment.range.start).sum();
        let upload_time = uploader.block_service.get_uplink_state().compute_transfer_time(length as usize);
        let is_long = upload_time > MIN_UPLOAD_TIME || !is_inline_length(length, topology.roster.chunk_size);
        (is_long && !(topology.is_server(environment.peer_id) && topology.is_well_connected(environment.peer_id)))
            .then_some(())?;
        let content = source.entry.content.clone()?;
        let mut servers = Vec::from_iter(topology.iterate_servers().map(|server| server.id));
        servers.retain(|&server| topology.is_well_connected(server) && uploader.liveness.is_live(server));
        servers.sort_by_cached_key(|&server| {
            let is_holder = content.holders.iter().any(|holder| holder.peer == server);
            let weight = compute_rendezvous_weight(&file_key, &server);
            (uploader.liveness.is_suspect(server), !topology.is_local(server), !is_holder, weight)
        });
        servers.truncate(MAX_SERVER_COUNT);
        let template = SegmentJob {
            source_key: source.file_key,
            source: content,
            content_key: source.manifest.content_key.clone()?,
            source_size: source.manifest.size,
            file_key,
            size,
            upload_id: environment.generate_u64(),
            range: 0..0,
            secret: SecretKey::from_bytes(environment.generate_bytes()),
            placement: Placement::default(),
        };
        let drive_key = uploader.roster.get_drive_key(key_version)?;
        Some(Self { segments, uploader: uploader.clone(), key_version, drive_key, template, servers: servers.into() })
    }

    /// Describes the writer's upload, which continues those of the server.
    pub fn describe_attempt(&self) -> UploadAttempt {
        UploadAttempt { id: self.template.upload_id, is_resumed: true }
    }

    /// Returns the secret of the chunks of `segment`. Changed bytes get random keys, of which the server learns nothing.
    pub fn derive_secret(&self, segment: &Segment) -> Option<SecretKey> {
        segment.is_unchanged.then(|| self.template.secret.derive_key("segment", &segment.range.start))
    }

    /// Has a server send the objects of an unchanged `segment` to `placement`, and returns the holders that have them.
    pub async fn request_segment(&self, segment: &Segment, placement: Placement) -> Option<Placement> {
        let (range, secret) = (segment.range.clone(), self.derive_secret(segment)?);
        let job = encode(&SegmentJob { range, secret, placement, ..self.template.clone() });
        let request = EncryptSegment {
            key_version: self.key_version,
            sealed_job: self.drive_key.seal_bytes(SEALING_DOMAIN, job),
        };
        loop {
            let server = *self.servers.lock().first()?;
            match self.uploader.block_service.call_while_responsive(server, request.clone(), SEGMENT_TIMEOUT).await {
                Ok(Some(placement)) if placement.assignments.len() <= MAX_HOLDER_COUNT => return Some(placement),
                _ => self.servers.lock().retain(|&other| other != server),
            }
        }
    }
}

impl Uploader {
    pub(super) async fn handle_segment(self: Arc<Self>, writer: PeerId, request: EncryptSegment) -> Option<Placement> {
        let job =
            self.roster.get_drive_key(request.key_version)?.open_bytes(SEALING_DOMAIN, &request.sealed_job).ok()?;
        let job: SegmentJob = decode(&job).ok()?;
        let length = job.range.end.checked_sub(job.range.start).filter(|_| job.range.end <= job.source_size)?;
        (length <= MAX_SEGMENT_BYTES && job.placement.assignments.len() <= MAX_HOLDER_COUNT).then_some(())?;
        let (environment, timeout) = (self.block_service.get_environment(), DEFAULT_TIMEOUT);
        let _permit = environment.run_with_timeout(SEGMENT_TIMEOUT / 2, self.segment_permits.acquire()).await.ok()?;
        let tree = Tree::new(job.source.root, job.content_key, job.source_size);
        let download = self.block_service.begin_download(job.source_key, job.source, Priority::Bulk, timeout);
        let source = OpenContent { download: Arc::new(download.with_file_size(tree.size)), tree };
        source.fetch_range(job.range.clone(), drop).await.ok()?;
        let options = UploadOptions {
            file_key: job.file_key,
            author: Some(writer),
            path_hashes: Vec::new(),
            base: None,
            length: Some(job.size),
            voters: Vec::new(),
            timeout,
        };
        let attempt = UploadAttempt { id: job.upload_id, is_resumed: false };
        let upload = self.block_service.begin_upload(options).with_attempt(Some(attempt));
        upload.begin_stream(job.placement).ok()?;
        self.encode_range(&source.tree, job.range, source.download, Some(&job.secret), &upload).await.ok()?;
        upload.flush_stream().await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_cover_the_file_and_only_long_shared_ranges_are_unchanged() {
        const MIB: u64 = 1 << 20;
        let list_segments = |size, source_size, changed_ranges: &[(u64, u64)]| {
            let segments =
                plan_segments(size, source_size, &Vec::from_iter(changed_ranges.iter().map(|pair| pair.0..pair.1)));
            assert!(segments.windows(2).all(|pair| pair[0].range.end == pair[1].range.start));
            Vec::from_iter(segments.into_iter().map(|segment| (segment.range.end, segment.is_unchanged)))
        };
        assert_eq!(list_segments(20 * MIB, 20 * MIB, &[]), [(16 * MIB, true), (20 * MIB, true)]);
        assert_eq!(list_segments(MIB + 9, MIB, &[(MIB, MIB + 9)]), [(MIB, true), (MIB + 9, false)]);
        assert_eq!(list_segments(MIB, 2 * MIB, &[(5, 6), (100, 200)]), [(200, false), (MIB, true)]);
        assert_eq!(list_segments(2 * MIB, MIB, &[(MIB / 2, 2 * MIB)]), [(MIB / 2, true), (2 * MIB, false)]);
        assert_eq!(list_segments(100, 100, &[]), [(100, false)]);
    }
}

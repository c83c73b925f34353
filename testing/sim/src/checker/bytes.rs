//! Computes the bytes of each version from the clients' requests, and compares reads with them.

use bytes::Bytes;
use meshdrive_core::entry::{Entry, EntryKind};
use meshdrive_core::ids::{FileKey, Version};
use meshdrive_metadata::namespace::Namespace;

use super::versions::iterate_other_parts;
use super::{CheckResult, Model, ensure};

/// What a request does to the bytes of its files.
#[derive(Clone, Debug)]
pub enum Effect {
    /// It keeps the bytes of its base, or moves those of another file.
    Keep,
    Append(Bytes),
    Replace(Bytes),
    Patch(usize, Bytes),
    /// The bodies of a file set. Each part has its index as its modification time.
    ReplaceAll(Vec<Bytes>),
}

impl Model {
    /// Returns the effect of the request that added `entry`. That of a transaction is found through its primary part.
    fn find_effect(&self, entry: &Entry) -> &Effect {
        let parts = iterate_other_parts(entry).filter_map(|(file_key, version)| self.get_entry(file_key, version));
        // Only the recovery of orphans writes without a client, and it moves them.
        [entry].into_iter().chain(parts).find_map(|part| self.get_effect(part.request_id)).unwrap_or(&Effect::Keep)
    }

    fn compute_bytes(&self, namespace: &Namespace, file_key: FileKey, version: Version) -> Vec<u8> {
        let entry = self.get_entry(file_key, version);
        let Some(entry) = entry.filter(|entry| entry.kind == EntryKind::File) else { return Vec::new() };
        let compute_base = |(file_key, version)| self.compute_bytes(namespace, file_key, version - 1);
        match self.find_effect(entry) {
            _ if self.is_repetition(file_key, version) => compute_base((file_key, version)),
            Effect::Keep => compute_base(iterate_other_parts(entry).next().unwrap_or((file_key, version))),
            Effect::Append(body) => {
                let mut bytes = compute_base((file_key, version));
                bytes.extend_from_slice(body);
                bytes
            }
            Effect::Replace(body) => body.to_vec(),
            Effect::Patch(offset, body) => {
                let mut bytes = compute_base((file_key, version));
                bytes.splice(*offset..bytes.len().min(offset + body.len()), body.iter().copied());
                bytes
            }
            Effect::ReplaceAll(bodies) => {
                let part = namespace.open_version(file_key, entry.clone()).expect("the reader has every earlier key");
                bodies[part.manifest.modified_ns as usize].to_vec()
            }
        }
    }

    /// Checks that `bytes`, which were read through `namespace`, are all of `version` of `file_key`.
    pub fn check_bytes(
        &mut self,
        namespace: &Namespace,
        file_key: FileKey,
        version: Version,
        bytes: &[u8],
    ) -> CheckResult {
        let expected = self.compute_bytes(namespace, file_key, version);
        ensure!(
            bytes == expected,
            ReadsReturnSavedBytes,
            "version {version} of {file_key:?} has {} bytes that are not the {} saved ones",
            bytes.len(),
            expected.len()
        );
        self.count_event("verified reads of content");
        Ok(())
    }
}

//! What a version says of earlier ones, for a reader that cannot follow the history to them.

use serde::{Deserialize, Serialize};

use crate::ids::FileKey;
use crate::interface::Etag;

/// Beyond this, a list keeps its oldest items and its newest one.
const MAX_LIST_LENGTH: usize = 4;

/// No transaction links the ends of a move between volumes, and servers may collect superseded records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The logs from which a move, or a copy from another volume, has brought this file. Later versions keep them.
    pub source_keys: Vec<FileKey>,
    /// Earlier versions with the same bytes, from which only moves and changes of attributes have led to this one.
    pub same_content_etags: Vec<Etag>,
}

fn push_bounded<T: PartialEq>(items: &mut Vec<T>, item: T) {
    if !items.contains(&item) {
        items.truncate(MAX_LIST_LENGTH - 1);
        items.push(item);
    }
}

impl Provenance {
    /// Returns the provenance of a version in the log `file_key` that repeats the bytes of this one, which is `source`.
    pub fn derive_successor(&self, (source_key, source_etag): (FileKey, Etag), file_key: FileKey) -> Self {
        let mut successor = self.clone();
        push_bounded(&mut successor.same_content_etags, source_etag);
        successor.source_keys.retain(|key| *key != file_key);
        if source_key != file_key {
            push_bounded(&mut successor.source_keys, source_key);
        }
        successor
    }

    /// Adds the sources of `replaced`, the previous version of the same log.
    pub fn inherit_sources(&self, replaced: &Self) -> Self {
        let mut source_keys = replaced.source_keys.clone();
        self.source_keys.iter().for_each(|key| push_bounded(&mut source_keys, *key));
        Self { source_keys, same_content_etags: self.same_content_etags.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_keep_the_oldest_items_and_the_newest() {
        let create_key = |index| FileKey::from_bytes([index; 32]);
        let create_etag = |index: u8| Etag::new(index.into(), [index; 8]);
        let provenance = (1..=6).fold(Provenance::default(), |provenance, index| {
            provenance.derive_successor((create_key(index), create_etag(index)), create_key(index + 1))
        });
        assert_eq!(provenance.source_keys, [1, 2, 3, 6].map(create_key));
        assert_eq!(provenance.same_content_etags, [1, 2, 3, 6].map(create_etag));
        let edit = Provenance::default().inherit_sources(&provenance);
        assert_eq!(edit, Provenance { same_content_etags: Vec::new(), ..provenance });
    }
}

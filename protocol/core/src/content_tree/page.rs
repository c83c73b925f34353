//! The stored formats of an index page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::codec::{DecodeError, decode, encode};
use crate::content::TreeRoot;
use crate::content_tree::chunk::MAX_PATCH_COUNT;
use crate::content_tree::{ContentError, Layer, ObjectSource, Tree, Trim, report_corruption};
use crate::encryption::{SecretKey, TAG_LENGTH};
use crate::ids::ObjectId;

/// The objects that one index page lists. A full page has under 5 KB, which an append rewrites at each level, and two
/// levels list 4 GiB of 1 MiB chunks.
pub const MAX_CHILDREN: usize = 64;
/// The approximate length of a full page. Each child has an ID and a key of 32 bytes, and about 14 bytes of lengths.
pub const FULL_PAGE_BYTES: u32 = MAX_CHILDREN as u32 * (32 + 32 + 14) + 8;
/// A chunk and its patches are in one page, so they may exceed [`MAX_CHILDREN`].
const MAX_OBJECT_COUNT: usize = MAX_CHILDREN + MAX_PATCH_COUNT;
/// The first byte of a new page. Format 1 has a key and a size in each entry, and format 2 also a [`Trim`].
const FORMAT_VERSION: u8 = 3;

/// The part of a page that holders read without a key. It is the associated data of the encrypted part.
#[derive(Serialize, Deserialize)]
struct PageHeader {
    format_version: u8,
    child_height: u8,
    /// The objects of all entries, in order.
    child_ids: Vec<ObjectId>,
}

#[derive(Serialize, Deserialize)]
struct Page {
    header: PageHeader,
    /// A list of [`Entry`].
    ciphertext: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// The key, plaintext length and stored length of a page, or of a chunk and each of its patches.
    objects: Vec<(SecretKey, u64, u64)>,
    trim: Trim,
}

/// Builds the page that lists `children`, which have one height, under `key`, which must be new.
pub(crate) fn encrypt_page(children: &[Tree], key: SecretKey) -> Result<(Tree, Bytes), ContentError> {
    let TreeRoot { id, height: child_height } = children[0].root;
    let height = child_height.checked_add(1).ok_or_else(|| report_corruption(id, "has height 255"))?;
    let child_ids = children.iter().flat_map(Tree::iterate_objects).map(|(id, _)| id).collect();
    let entries = children.iter().map(|child| Entry {
        objects: child.list_layers().into_iter().map(|layer| (layer.key, layer.size, layer.stored_length)).collect(),
        trim: child.trim,
    });
    let mut buffer = encode(&entries.collect::<Vec<_>>());
    let header = PageHeader { format_version: FORMAT_VERSION, child_height, child_ids };
    key.encrypt_once(&encode(&header), &mut buffer);
    let bytes = encode(&Page { header, ciphertext: buffer.into() });
    let size = children.iter().map(|child| child.size).sum();
    let page = Tree::new(TreeRoot { id: ObjectId::compute(&bytes), height }, key, size);
    Ok((Tree { stored_length: bytes.len() as u64, ..page }, bytes.into()))
}

fn decode_entries(format_version: u8, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    let convert_entry = |(key, size, trim): (SecretKey, u64, Trim)| {
        let size = size.saturating_add(trim.get_length());
        Entry { objects: vec![(key, size, size.saturating_add(TAG_LENGTH as u64))], trim }
    };
    match format_version {
        1 => {
            let entries: Vec<(SecretKey, u64)> = decode(bytes)?;
            Ok(entries.into_iter().map(|(key, size)| convert_entry((key, size, Trim::default()))).collect())
        }
        2 => Ok(decode::<Vec<_>>(bytes)?.into_iter().map(convert_entry).collect()),
        _ => decode(bytes),
    }
}

impl Entry {
    /// Takes the IDs of its objects from `ids`. Returns `None` if the entry is invalid.
    fn build_tree(self, ids: &mut impl Iterator<Item = ObjectId>, height: u8) -> Option<Tree> {
        let Self { objects, trim } = self;
        let build_layer = |(key, size, stored_length)| Some(Layer { id: ids.next()?, key, size, stored_length });
        let mut bases = objects.into_iter().map(build_layer).collect::<Option<Vec<_>>>()?;
        let Layer { id, key, size, stored_length } = bases.pop()?;
        bases.shrink_to_fit();
        let size = size.checked_sub(trim.get_length()).filter(|&size| size > 0)?;
        let tree = Tree { root: TreeRoot { id, height }, key, size, stored_length, trim, bases };
        (tree.bases.len() <= MAX_PATCH_COUNT && (height == 0 || tree.is_one_object())).then_some(tree)
    }
}

impl Page {
    fn parse(bytes: &[u8]) -> Result<Self, ContentError> {
        if let Some(version) = bytes.first().filter(|version| !(1..=FORMAT_VERSION).contains(version)) {
            return Err(ContentError::Corrupt(format!("index page has format {version}, not 1 to {FORMAT_VERSION}")));
        }
        let page: Self = decode(bytes).map_err(|error| ContentError::Corrupt(error.to_string()))?;
        match page.header.child_ids.len() {
            1..=MAX_OBJECT_COUNT => Ok(page),
            count => {
                Err(ContentError::Corrupt(format!("index page has {count} children, not 1 to {MAX_OBJECT_COUNT}")))
            }
        }
    }
}

/// Returns the objects that the index page with the stored bytes `page` lists, patches too. It needs no key.
pub fn list_children(page: &[u8]) -> Result<Vec<TreeRoot>, ContentError> {
    let PageHeader { child_height, child_ids, .. } = Page::parse(page)?.header;
    Ok(child_ids.into_iter().map(|id| TreeRoot { id, height: child_height }).collect())
}

/// Fetches and decrypts the top page of `tree`, which begins at `offset`, and returns each child with its offset.
pub(crate) async fn read_page(
    tree: &Tree,
    offset: u64,
    source: &dyn ObjectSource,
) -> Result<Vec<(u64, Tree)>, ContentError> {
    let Page { header, ciphertext } = Page::parse(&source.get_object(tree.root).await?)?;
    let (id, mut buffer) = (tree.root.id, Zeroizing::new(Vec::from(ciphertext)));
    tree.key.decrypt(&encode(&header), &mut buffer).map_err(|error| report_corruption(id, error))?;
    let entries = decode_entries(header.format_version, &buffer).map_err(|error| report_corruption(id, error))?;
    let (mut ids, mut end) = (header.child_ids.into_iter(), offset);
    let children = entries.into_iter().map(|entry| {
        let (child_offset, child) = (end, entry.build_tree(&mut ids, header.child_height)?);
        end = end.checked_add(child.size)?;
        Some((child_offset, child))
    });
    let children: Option<Vec<_>> = children.collect();
    let is_consistent =
        end - offset == tree.size && ids.len() == 0 && tree.root.height.checked_sub(1) == Some(header.child_height);
    children
        .filter(|_| is_consistent)
        .ok_or_else(|| report_corruption(id, "the count, sizes or height of its children disagree with its parent"))
}

#[cfg(test)]
mod tests {
    use super::*;

    struct OneObject(Bytes);

    #[async_trait::async_trait]
    impl ObjectSource for OneObject {
        async fn get_object(&self, _: TreeRoot) -> Result<Bytes, ContentError> {
            Ok(self.0.clone())
        }
    }

    /// Any writer can encrypt arbitrary entries, so the input is their plaintext.
    #[test]
    fn fuzz_index_page() {
        bolero::check!().for_each(|bytes: &[u8]| {
            assert!(list_children(bytes).map_or(0, |children| children.len()) <= MAX_OBJECT_COUNT);
            let Some((&[format_version, child_height, child_count, size], entries)) = bytes.split_first_chunk() else {
                return;
            };
            let (key, id, mut buffer) = (SecretKey::from_bytes([1; 32]), ObjectId::compute(&[]), entries.to_vec());
            let header = PageHeader { format_version, child_height, child_ids: vec![id; child_count.into()] };
            key.encrypt_once(&encode(&header), &mut buffer);
            let source = OneObject(encode(&Page { header, ciphertext: buffer.into() }).into());
            let tree = Tree::new(TreeRoot { id, height: 1 }, key, size.into());
            if let Ok(children) = futures::executor::block_on(read_page(&tree, 0, &source)) {
                assert_eq!(children.iter().map(|(_, child)| child.size).sum::<u64>(), tree.size);
            }
        });
    }
}

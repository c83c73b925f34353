//! The stored formats of chunks and index pages.

use bytes::Bytes;
use meshdrive_core::codec::{DecodeError, decode, encode};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::encryption::{SecretKey, TAG_LENGTH};
use meshdrive_core::ids::ObjectId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{ContentError, ObjectSource, Tree, Trim};

/// The most children of one index page. A full page has under 5 KB, which an append rewrites at each level, and two
/// levels list 4 GiB of 1 MiB chunks.
pub const MAX_CHILDREN: usize = 64;
/// The first byte of a page, and the associated data of a chunk.
const FORMAT_VERSION: u8 = 1;
/// The first byte of a page that lists a trimmed chunk. Each of its entries ends with a [`Trim`].
const TRIMMED_FORMAT_VERSION: u8 = 2;

/// The part of a page that holders read without a key. It is the associated data of the encrypted part.
#[derive(Serialize, Deserialize)]
struct PageHeader {
    format_version: u8,
    child_height: u8,
    child_ids: Vec<ObjectId>,
}

#[derive(Serialize, Deserialize)]
struct Page {
    header: PageHeader,
    /// The key and the size of each child.
    ciphertext: Bytes,
}

/// Encrypts `plaintext` under a new key, in place if it has [`TAG_LENGTH`] bytes of spare capacity.
pub fn encrypt_chunk(mut plaintext: Vec<u8>) -> (Tree, Bytes) {
    let (key, size) = (SecretKey::generate(), plaintext.len() as u64);
    plaintext.reserve_exact(TAG_LENGTH);
    key.encrypt_once(&[FORMAT_VERSION], &mut plaintext);
    // Caches count an object's length, so a short chunk must not keep a full-size buffer alive.
    plaintext.shrink_to_fit();
    (Tree::new(TreeRoot { id: ObjectId::compute(&plaintext), height: 0 }, key, size), plaintext.into())
}

/// Builds the page that lists `children`: 1 to [`MAX_CHILDREN`] trees of one height.
pub(crate) fn encrypt_page(children: &[Tree]) -> Result<(Tree, Bytes), ContentError> {
    let child_height = children[0].root.height;
    let height = child_height.checked_add(1).ok_or_else(|| report_corruption(&children[0], "has height 255"))?;
    let child_ids = children.iter().map(|child| child.root.id).collect();
    let (format_version, mut buffer) = encode_entries(children);
    let header = PageHeader { format_version, child_height, child_ids };
    let key = SecretKey::generate();
    key.encrypt_once(&encode(&header), &mut buffer);
    let bytes = encode(&Page { header, ciphertext: buffer.into() });
    let size = children.iter().map(|child| child.size).sum();
    Ok((Tree::new(TreeRoot { id: ObjectId::compute(&bytes), height }, key, size), bytes.into()))
}

/// Returns the oldest format that can express `children`, and their entries in that format.
fn encode_entries(children: &[Tree]) -> (u8, Vec<u8>) {
    if children.iter().all(|child| child.trim.is_empty()) {
        return (FORMAT_VERSION, encode(&children.iter().map(|child| (&child.key, child.size)).collect::<Vec<_>>()));
    }
    let entries: Vec<_> = children.iter().map(|child| (&child.key, child.size, child.trim)).collect();
    (TRIMMED_FORMAT_VERSION, encode(&entries))
}

fn decode_entries(format_version: u8, bytes: &[u8]) -> Result<Vec<(SecretKey, u64, Trim)>, DecodeError> {
    if format_version == TRIMMED_FORMAT_VERSION {
        return decode(bytes);
    }
    let entries: Vec<(SecretKey, u64)> = decode(bytes)?;
    Ok(entries.into_iter().map(|(key, size)| (key, size, Trim::default())).collect())
}

impl Page {
    fn parse(bytes: &[u8]) -> Result<Self, ContentError> {
        if let Some(version) =
            bytes.first().filter(|version| !(FORMAT_VERSION..=TRIMMED_FORMAT_VERSION).contains(version))
        {
            return Err(ContentError::Corrupt(format!(
                "index page has format {version}, expected {FORMAT_VERSION} or {TRIMMED_FORMAT_VERSION}"
            )));
        }
        let page: Self = decode(bytes).map_err(|error| ContentError::Corrupt(error.to_string()))?;
        match page.header.child_ids.len() {
            1..=MAX_CHILDREN => Ok(page),
            count => Err(ContentError::Corrupt(format!("index page has {count} children, not 1 to {MAX_CHILDREN}"))),
        }
    }
}

impl PageHeader {
    fn iterate_children(&self) -> impl Iterator<Item = TreeRoot> {
        self.child_ids.iter().map(|&id| TreeRoot { id, height: self.child_height })
    }
}

/// Returns the objects that the index page with the stored bytes `page` lists. It needs no key.
pub fn list_children(page: &[u8]) -> Result<Vec<TreeRoot>, ContentError> {
    Ok(Page::parse(page)?.header.iterate_children().collect())
}

pub(crate) fn report_corruption(tree: &Tree, reason: impl std::fmt::Display) -> ContentError {
    ContentError::Corrupt(format!("object {}: {reason}", tree.root.id))
}

/// Fetches, decrypts and trims `chunk`.
pub(crate) async fn read_chunk(chunk: &Tree, source: &dyn ObjectSource) -> Result<Bytes, ContentError> {
    let mut buffer = Vec::from(source.get_object(chunk.root).await?);
    chunk.key.decrypt(&[FORMAT_VERSION], &mut buffer).map_err(|error| report_corruption(chunk, error))?;
    let expected_length = chunk.get_untrimmed_size();
    if buffer.len() as u64 != expected_length {
        return Err(report_corruption(chunk, format_args!("has {} bytes, expected {expected_length}", buffer.len())));
    }
    let start = chunk.trim.prefix_length as usize;
    Ok(Bytes::from(buffer).slice(start..start + chunk.size as usize))
}

/// Fetches and decrypts the top page of `tree`, which begins at `offset`, and returns each child with its offset.
pub(crate) async fn read_page(
    tree: &Tree,
    offset: u64,
    source: &dyn ObjectSource,
) -> Result<Vec<(u64, Tree)>, ContentError> {
    let Page { header, ciphertext } = Page::parse(&source.get_object(tree.root).await?)?;
    let mut buffer = Zeroizing::new(Vec::from(ciphertext));
    tree.key.decrypt(&encode(&header), &mut buffer).map_err(|error| report_corruption(tree, error))?;
    let entries = decode_entries(header.format_version, &buffer).map_err(|error| report_corruption(tree, error))?;
    let total_size = entries.iter().try_fold(0u64, |sum, (_, size, _)| sum.checked_add(*size).filter(|_| *size > 0));
    if total_size != Some(tree.size)
        || entries.len() != header.child_ids.len()
        || tree.root.height.checked_sub(1) != Some(header.child_height)
    {
        return Err(report_corruption(tree, "the count, sizes or height of its children disagree with its parent"));
    }
    let mut end = offset;
    let children = header.iterate_children().zip(entries).map(|(root, (key, size, trim))| {
        end += size;
        (end - size, Tree { root, key, size, trim })
    });
    Ok(children.collect())
}

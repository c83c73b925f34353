//! Reading a range of a tree.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};

use crate::content::TreeRoot;
use crate::content_tree::chunk::RecentChunks;
use crate::content_tree::page::read_page;
use crate::content_tree::{
    ContentError, DecodedChunk, MAX_CHILDREN, ObjectSource, Tree, list_children, report_corruption,
};

/// Chunks that [`read_range`] requests ahead of its consumer. It bounds the memory of one read.
pub const READ_AHEAD_CHUNKS: usize = 4;

/// Returns the part of `range` within `tree`, which begins at `offset`, relative to that offset.
fn clip_range(range: &Range<u64>, offset: u64, tree: &Tree) -> Range<u64> {
    range.start.saturating_sub(offset)..range.end.saturating_sub(offset).min(tree.size)
}

/// Returns, in order, each chunk that overlaps `range` with its offset in the file.
pub async fn list_chunks(
    tree: &Tree,
    range: Range<u64>,
    source: &dyn ObjectSource,
) -> Result<Vec<(u64, Tree)>, ContentError> {
    list_new_chunks(tree, range, None, source).await
}

/// Like [`list_chunks`], without the subtrees that `tree` shares with `known_root`. Its cost follows their difference.
pub async fn list_new_chunks(
    tree: &Tree,
    range: Range<u64>,
    known_root: Option<TreeRoot>,
    source: &dyn ObjectSource,
) -> Result<Vec<(u64, Tree)>, ContentError> {
    list_new_subtrees(tree, range, known_root, 0, source).await
}

/// Like [`list_new_chunks`], but stops at the subtrees of `min_height`.
pub(crate) async fn list_new_subtrees(
    tree: &Tree,
    range: Range<u64>,
    known_root: Option<TreeRoot>,
    min_height: u8,
    source: &dyn ObjectSource,
) -> Result<Vec<(u64, Tree)>, ContentError> {
    let mut level = vec![(0, tree.clone())];
    let mut known: BTreeSet<TreeRoot> = known_root.into_iter().collect();
    loop {
        let height = level.first().map_or(u8::MAX, |(_, tree)| tree.root.height);
        known = descend_to_height(known, height, source).await;
        level.retain(|(offset, tree)| {
            // A shared page is not read again, while several entries may name one chunk.
            let is_known = if height > 0 { known.remove(&tree.root) } else { known.contains(&tree.root) };
            !is_known && !clip_range(&range, *offset, tree).is_empty()
        });
        if level.first().is_none_or(|(_, tree)| tree.root.height <= min_height) {
            return Ok(level);
        }
        // A few pages that each listed one child repeatedly would multiply `level` by 64 at every height.
        let mut page_ids = BTreeSet::new();
        if let Some((_, page)) = level.iter().find(|(_, page)| !page_ids.insert(page.root.id)) {
            return Err(report_corruption(page.root.id, "occurs more than once in its tree"));
        }
        let pages = level.into_iter().map(|(offset, page)| async move { read_page(&page, offset, source).await });
        level = stream::iter(pages).buffered(MAX_CHILDREN).try_concat().await?;
    }
}

/// Replaces each of `objects` above `height` by its descendants at that height. An unreadable page has none.
async fn descend_to_height(objects: BTreeSet<TreeRoot>, height: u8, source: &dyn ObjectSource) -> BTreeSet<TreeRoot> {
    let mut unvisited = Vec::from_iter(objects);
    let mut visited = BTreeSet::new();
    while let Some(object) = unvisited.pop() {
        if visited.insert(object) && object.height > height {
            unvisited.extend(source.get_object(object).await.and_then(|page| list_children(&page)).unwrap_or_default());
        }
    }
    visited.retain(|object| object.height <= height);
    visited
}

/// Streams the plaintext of `range`, or of the part of it that the file has. Memory does not grow with the range.
pub fn read_range(
    tree: Tree,
    range: Range<u64>,
    source: Arc<dyn ObjectSource>,
) -> BoxStream<'static, Result<Bytes, ContentError>> {
    let mut recent_chunks = RecentChunks::new();
    stream_chunks(tree, range, source.clone())
        .map_ok(move |(chunk, range)| {
            let decoding = recent_chunks.get_value(&chunk).unwrap_or_else(|| {
                let (source, whole_chunk) = (source.clone(), chunk.clone());
                let decoding = async move { DecodedChunk::read(&whole_chunk, &*source).await.map(Arc::new) };
                let decoding = decoding.boxed().shared();
                if chunk.trim.is_empty() { decoding } else { recent_chunks.insert_value(&chunk, decoding) }
            });
            decoding.map_ok(move |decoded| decoded.get_range(&chunk).slice(range.start as usize..range.end as usize))
        })
        .try_buffered(READ_AHEAD_CHUNKS)
        .boxed()
}

/// Streams each chunk that overlaps `range`, with the overlap relative to the chunk.
fn stream_chunks(
    tree: Tree,
    range: Range<u64>,
    source: Arc<dyn ObjectSource>,
) -> BoxStream<'static, Result<(Tree, Range<u64>), ContentError>> {
    let range = clip_range(&range, 0, &tree);
    if range.is_empty() {
        return stream::empty().boxed();
    }
    if tree.root.height == 0 {
        return stream::iter([Ok((tree, range))]).boxed();
    }
    let chunks = async move {
        let children = stream::iter(read_page(&tree, 0, &*source).await?);
        Ok(children.flat_map(move |(offset, child)| {
            let child_range = clip_range(&range, offset, &child);
            stream_chunks(child, child_range, source.clone())
        }))
    };
    chunks.try_flatten_stream().boxed()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use async_trait::async_trait;

    use super::*;
    use crate::content_tree::encrypt_chunk;
    use crate::content_tree::page::encrypt_page;
    use crate::encryption::SecretKey;

    #[async_trait]
    impl ObjectSource for HashMap<TreeRoot, Bytes> {
        async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
            Ok(self[&object].clone())
        }
    }

    #[test]
    fn six_pages_that_describe_billions_of_chunks_are_refused() {
        let (mut tree, mut pages) = (encrypt_chunk(vec![1], SecretKey::generate()).0, HashMap::new());
        for _ in 0..6 {
            let (page, bytes) = encrypt_page(&vec![tree; MAX_CHILDREN], SecretKey::generate()).unwrap();
            pages.insert(page.root, bytes);
            tree = page;
        }
        let error = futures::executor::block_on(list_chunks(&tree, 0..tree.size, &pages)).unwrap_err();
        assert!(error.to_string().contains("more than once"), "{error}");
    }
}

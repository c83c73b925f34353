//! Reading a range of a tree.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use crate::object::{read_chunk, read_page, report_corruption};
use crate::{ContentError, MAX_CHILDREN, ObjectSource, Tree};

/// Chunks that [`read_range`] requests ahead of its consumer. It bounds the memory of one read.
const READ_AHEAD_CHUNKS: usize = 4;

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
    let mut level = vec![(0, tree.clone())];
    loop {
        level.retain(|(offset, tree)| !clip_range(&range, *offset, tree).is_empty());
        if level.first().is_none_or(|(_, tree)| tree.root.height == 0) {
            return Ok(level);
        }
        // A few pages that each listed one child repeatedly would multiply `level` by 64 at every height.
        let mut page_ids = HashSet::new();
        if let Some((_, page)) = level.iter().find(|(_, page)| !page_ids.insert(page.root.id)) {
            return Err(report_corruption(page, "occurs more than once in its tree"));
        }
        let pages = level.into_iter().map(|(offset, page)| async move { read_page(&page, offset, source).await });
        level = stream::iter(pages).buffered(MAX_CHILDREN).try_concat().await?;
    }
}

/// Streams the plaintext of `range`, or of the part of it that the file has. Memory does not grow with the range.
pub fn read_range(
    tree: Tree,
    range: Range<u64>,
    source: Arc<dyn ObjectSource>,
) -> BoxStream<'static, Result<Bytes, ContentError>> {
    stream_chunks(tree, range, source.clone())
        .map_ok(move |(chunk, range)| {
            let source = source.clone();
            async move { Ok(read_chunk(&chunk, &*source).await?.slice(range.start as usize..range.end as usize)) }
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
    use meshdrive_core::content::TreeRoot;

    use super::*;
    use crate::object::{encrypt_chunk, encrypt_page};

    #[async_trait]
    impl ObjectSource for HashMap<TreeRoot, Bytes> {
        async fn get_object(&self, object: TreeRoot) -> Result<Bytes, ContentError> {
            Ok(self[&object].clone())
        }
    }

    #[test]
    fn six_pages_that_describe_billions_of_chunks_are_refused() {
        let (mut tree, mut pages) = (encrypt_chunk(vec![1]).0, HashMap::new());
        for _ in 0..6 {
            let (page, bytes) = encrypt_page(&vec![tree; MAX_CHILDREN]).unwrap();
            pages.insert(page.root, bytes);
            tree = page;
        }
        let error = futures::executor::block_on(list_chunks(&tree, 0..tree.size, &pages)).unwrap_err();
        assert!(error.to_string().contains("more than once"), "{error}");
    }
}

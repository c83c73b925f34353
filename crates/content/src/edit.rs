//! Builds the tree of a new version from its base and the changed chunks.
//!
//! The tree is a copy-on-write B-tree that splits full pages evenly and never merges sparse ones. A page needs at
//! least `MAX_CHILDREN / 2` insertions between two splits, so the height is logarithmic in the chunks ever written.

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::object::{encrypt_page, read_chunk, read_page};
use crate::slices::{Slice, resolve_edits};
use crate::{ContentError, MAX_CHILDREN, ObjectSink, ObjectSource, Tree, Trim, encrypt_chunk};

/// Partly overwritten chunks that one call holds in memory at a time.
const MAX_CONCURRENT_COPIES: usize = 8;
/// Up to this size a file drops overwritten bytes at once, because they would be a large part of what is stored.
const MAX_COMPACT_FILE_SIZE: u64 = 8 << 20;
/// A chunk is reused only while it is at most this many times as long as the part that an entry names. That bounds
/// both the unused bytes that readers fetch and the bytes that a patch copies. See journal/patches.md.
const MAX_READ_AMPLIFICATION: u64 = 4;

/// New bytes at one offset of a file.
#[derive(Clone, Debug)]
pub struct Edit {
    /// The offset of the first chunk.
    pub offset: u64,
    /// Consecutive results of [`encrypt_chunk`], already stored.
    pub chunks: Vec<Tree>,
}

/// Overwrites `base` with each of `edits` in order, and cuts the result to `size` bytes.
///
/// It reads the index pages above the changes. What remains of a partly overwritten chunk is named as a byte range of
/// that chunk if the part and the file are large, and is otherwise copied to a new chunk.
/// `sink` receives only objects of the result, children before their parents.
///
/// # Errors
/// [`ContentError::InvalidEdit`] if a byte below `size` is neither in `base` nor in an edit.
pub async fn apply_edits(
    base: Option<&Tree>,
    edits: &[Edit],
    size: u64,
    source: &dyn ObjectSource,
    sink: &dyn ObjectSink,
) -> Result<Option<Tree>, ContentError> {
    let slices = resolve_edits(edits, base.map_or(0, |base| base.size), size)?;
    let editor = Editor { size, source, sink, copy_permits: Semaphore::new(MAX_CONCURRENT_COPIES) };
    let new_byte_count: u64 = slices.iter().map(|slice| slice.end - slice.start).sum();
    let mut nodes = match base {
        Some(base) if new_byte_count < size => editor.rewrite_tree(base.clone(), 0, u64::MAX, &slices).await?,
        _ => editor.create_chunks(slices).await?,
    };
    while nodes.len() > 1 {
        nodes = group_into_pages(nodes);
    }
    loop {
        match nodes.pop() {
            None => return Ok(None),
            Some(Node::NewPage(children)) if children.len() == 1 => nodes = children,
            // A manifest cannot name a byte range.
            Some(Node::Stored(chunk)) if !chunk.trim.is_empty() => return editor.copy_chunk(&chunk).await.map(Some),
            Some(root) => return editor.store_node(root).await.map(Some),
        }
    }
}

/// A subtree of the result. Pages are stored last, once it is known which of them the result needs.
enum Node {
    Stored(Tree),
    NewPage(Vec<Node>),
}

/// Distributes `nodes` evenly over the fewest pages that hold them.
fn group_into_pages(nodes: Vec<Node>) -> Vec<Node> {
    let page_count = nodes.len().div_ceil(MAX_CHILDREN);
    let mut nodes = nodes.into_iter();
    let take_page = |remaining_page_count| {
        let child_count = nodes.len().div_ceil(remaining_page_count);
        Node::NewPage(nodes.by_ref().take(child_count).collect())
    };
    (1..=page_count).rev().map(take_page).collect()
}

struct Editor<'a> {
    size: u64,
    source: &'a dyn ObjectSource,
    sink: &'a dyn ObjectSink,
    copy_permits: Semaphore,
}

impl Editor<'_> {
    /// Returns the nodes, of the height of `tree`, that replace it. It begins at `offset`, and takes the slices that
    /// start in `offset..limit`. `limit` is its end, or `u64::MAX` at the right edge, which takes appended slices.
    fn rewrite_tree<'a>(
        &'a self,
        tree: Tree,
        offset: u64,
        limit: u64,
        slices: &'a [Slice<'a>],
    ) -> BoxFuture<'a, Result<Vec<Node>, ContentError>> {
        let slices = &slices[slices.partition_point(|slice| slice.end <= offset)..];
        let slices = &slices[..slices.partition_point(|slice| slice.start < limit)];
        let end = offset + tree.size;
        async move {
            if offset >= self.size {
                return Ok(Vec::new());
            }
            if slices.is_empty() && end <= self.size {
                return Ok(vec![Node::Stored(tree)]);
            }
            if tree.root.height == 0 {
                let old = Slice { chunk: &tree, chunk_offset: offset, start: offset, end: end.min(self.size) };
                return self.create_chunks(overlay_slices(old, slices)).await;
            }
            let children = read_page(&tree, offset, self.source).await?.into_iter().map(|(child_offset, child)| {
                let child_end = child_offset + child.size;
                self.rewrite_tree(child, child_offset, if child_end == end { limit } else { child_end }, slices)
            });
            Ok(group_into_pages(try_join_all(children).await?.into_iter().flatten().collect()))
        }
        .boxed()
    }

    async fn create_chunks(&self, slices: Vec<Slice<'_>>) -> Result<Vec<Node>, ContentError> {
        let chunks = stream::iter(0..slices.len()).map(|index| self.create_chunk(slices[index]));
        chunks.buffered(MAX_CONCURRENT_COPIES).map_ok(Node::Stored).try_collect().await
    }

    /// Returns a chunk with exactly the bytes of `slice`.
    async fn create_chunk(&self, slice: Slice<'_>) -> Result<Tree, ContentError> {
        if slice.end - slice.start == slice.chunk.size {
            return Ok(slice.chunk.clone());
        }
        let Slice { chunk, chunk_offset, start, end } = slice;
        let trim = Trim {
            prefix_length: chunk.trim.prefix_length.saturating_add(start - chunk_offset),
            suffix_length: chunk.trim.suffix_length.saturating_add(chunk.size - (end - chunk_offset)),
        };
        let part = Tree { size: end - start, trim, ..chunk.clone() };
        if self.size > MAX_COMPACT_FILE_SIZE && part.size >= part.get_untrimmed_size().div_ceil(MAX_READ_AMPLIFICATION)
        {
            return Ok(part);
        }
        self.copy_chunk(&part).await
    }

    /// Stores the bytes that `part` names as a new chunk.
    async fn copy_chunk(&self, part: &Tree) -> Result<Tree, ContentError> {
        let _permit = self.copy_permits.acquire().await;
        let (chunk, bytes) = encrypt_chunk(read_chunk(part, self.source).await?.to_vec());
        self.sink.put_object(chunk.root, bytes).await?;
        Ok(chunk)
    }

    fn store_node(&self, node: Node) -> BoxFuture<'_, Result<Tree, ContentError>> {
        async move {
            let children = match node {
                Node::Stored(tree) => return Ok(tree),
                Node::NewPage(children) => children.into_iter().map(|child| self.store_node(child)),
            };
            let (page, bytes) = encrypt_page(&try_join_all(children).await?)?;
            self.sink.put_object(page.root, bytes).await?;
            Ok(page)
        }
        .boxed()
    }
}

/// Returns, in order, the parts of `old` that `slices` leave uncovered and the `slices` that do not start before it.
fn overlay_slices<'a>(old: Slice<'a>, slices: &[Slice<'a>]) -> Vec<Slice<'a>> {
    let mut result = Vec::new();
    let mut start = old.start;
    for &slice in slices {
        result.push(Slice { start, end: slice.start.min(old.end), ..old });
        result.extend((slice.start >= old.start).then_some(slice));
        start = slice.end;
    }
    result.push(Slice { start, ..old });
    result.retain(|slice| slice.start < slice.end);
    result
}

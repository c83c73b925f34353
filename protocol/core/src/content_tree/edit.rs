//! Builds the tree of a new version from its base and the changed chunks.
//!
//! The tree is a copy-on-write B-tree that splits full pages evenly and never merges sparse ones. A page needs at
//! least `MAX_CHILDREN / 2` insertions between two splits, so the height is logarithmic in the chunks ever written.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::content_tree::chunk::RecentChunks;
use crate::content_tree::page::{encrypt_page, read_page};
use crate::content_tree::read::list_new_subtrees;
use crate::content_tree::slices::{Edit, Slice, resolve_edits};
use crate::content_tree::{ContentError, DecodedChunk, MAX_CHILDREN, ObjectSink, ObjectSource, Tree, encrypt_chunk};
use crate::encryption::TAG_LENGTH;

/// Partly overwritten chunks that one call holds in memory at a time.
const MAX_CONCURRENT_COPIES: usize = 8;
/// Children of one page that are rewritten or stored at a time.
const MAX_CONCURRENT_CHILDREN: usize = 8;
/// A part of a chunk that is shorter than this is copied, since its index entry would cost about as much.
const MIN_REUSED_PART_BYTES: u64 = 256;
/// A write may copy this many bytes of a chunk that it overwrites, or as many as it sends for it, to release the chunk.
const MIN_COPY_BUDGET_BYTES: u64 = 2048;
/// A part with this fraction of its chunk is never copied. See journal/patches.md.
const LARGE_PART_DIVISOR: u64 = 4;
/// The short chunks at the end of a file are merged once they are this many, or fill half of a merged chunk.
const MERGED_CHUNK_COUNT: usize = 16;
/// A merge multiplies the length of each chunk at least by this, so a byte is merged only a few times.
const MIN_MERGE_GROWTH: u64 = 5;
/// A write of this length or more merges nothing, so it sends only its own bytes and pages. Its index entry is a small
/// fraction of it.
const MIN_UNMERGED_WRITE_BYTES: u64 = 2048;
/// Bounds what one append sends for a merge.
const MAX_MERGED_BYTES: u64 = 256 << 10;

/// Overwrites `base` with each of `edits` in order, and cuts the result to `size` bytes.
///
/// It reads the index pages above the changes. What remains of a partly overwritten chunk is named as a byte range of
/// that chunk, or copied if it is short. A short append sometimes merges the short chunks at the end of the file.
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
    let new_byte_count: u64 = slices.iter().map(|slice| slice.end - slice.start).sum();
    let may_merge = base.is_none_or(|base| base.size < size) && new_byte_count < MIN_UNMERGED_WRITE_BYTES;
    let editor = Editor::new(size, may_merge, source, sink);
    let nodes = match base {
        Some(base) if new_byte_count < size => editor.rewrite_tree(base.clone(), 0, u64::MAX, &slices).await?,
        _ => editor.merge_tail(editor.create_chunks(slices, false).await?).await?,
    };
    editor.store_root(nodes).await
}

/// Builds the tree that lists `chunks`. It shares each lowest page of `previous` whose chunks recur unchanged.
pub async fn replace_chunks(
    previous: &Tree,
    mut chunks: &[Tree],
    source: &dyn ObjectSource,
    sink: &dyn ObjectSink,
) -> Result<Option<Tree>, ContentError> {
    let mut pages = BTreeMap::new();
    if previous.root.height > 1 {
        for (offset, page) in list_new_subtrees(previous, 0..previous.size, None, 1, source).await? {
            let children = Vec::from_iter(read_page(&page, 0, source).await?.into_iter().map(|(_, child)| child));
            pages.insert(children[0].root, (offset + page.size == previous.size, page, children));
        }
    }
    let editor = Editor::new(chunks.iter().map(|chunk| chunk.size).sum(), true, source, sink);
    let (mut nodes, mut unlisted) = (Vec::new(), Vec::new());
    while let Some(first) = chunks.first() {
        // A page occurs only once in a tree. The last one takes the chunks that follow it.
        match pages.remove(&first.root) {
            Some((is_last, page, children)) if chunks == children || !is_last && chunks.starts_with(&children) => {
                nodes.extend(group_into_pages(std::mem::take(&mut unlisted)));
                nodes.push(Node::Stored(page));
                chunks = &chunks[children.len()..];
            }
            _ => {
                unlisted.push(Node::Stored(first.clone()));
                chunks = &chunks[1..];
            }
        }
    }
    nodes.extend(group_into_pages(editor.merge_tail(unlisted).await?));
    editor.store_root(nodes).await
}

/// A subtree of the result. Pages are stored last, once it is known which of them the result needs.
enum Node {
    Stored(Tree),
    NewPage(Vec<Node>),
}

impl Node {
    /// Returns how many objects its parent lists for it.
    fn count_objects(&self) -> usize {
        if let Self::Stored(tree) = self { tree.bases.len() + 1 } else { 1 }
    }
}

/// Distributes the objects of `nodes` evenly over the fewest pages that hold them.
fn group_into_pages(nodes: Vec<Node>) -> Vec<Node> {
    let total_count: usize = nodes.iter().map(Node::count_objects).sum();
    let page_count = total_count.div_ceil(MAX_CHILDREN);
    let (mut pages, mut preceding_count) = (Vec::from_iter((0..page_count).map(|_| Vec::new())), 0);
    for node in nodes {
        let page = &mut pages[preceding_count * page_count / total_count];
        preceding_count += node.count_objects();
        page.push(node);
    }
    pages.into_iter().map(Node::NewPage).collect()
}

/// Returns the last chunks of `nodes`, in order, if they should become one chunk of at most `max_size` bytes.
fn select_merged_tail(nodes: &[Node], max_size: u64) -> Vec<Tree> {
    let (mut tail, mut size, mut largest_size, mut merged_count) = (Vec::new(), 0, 0, 0);
    for node in nodes.iter().rev().take(MAX_CHILDREN) {
        let Node::Stored(chunk) = node else { break };
        (size, largest_size) = (size + chunk.size, largest_size.max(chunk.size));
        if chunk.root.height > 0 || !chunk.is_one_object() || size > max_size {
            break;
        }
        tail.push(chunk);
        if largest_size * MIN_MERGE_GROWTH <= size && (tail.len() >= MERGED_CHUNK_COUNT || size > max_size / 2) {
            merged_count = tail.len();
        }
    }
    tail[..merged_count].iter().rev().copied().cloned().collect()
}

/// Returns the results of `tasks` in order. A slow task does not keep later ones from starting.
async fn join_children<T>(tasks: Vec<BoxFuture<'_, Result<T, ContentError>>>) -> Result<Vec<T>, ContentError> {
    let tasks: Vec<_> =
        tasks.into_iter().enumerate().map(|(index, task)| task.map_ok(move |value| (index, value))).collect();
    let mut results: Vec<_> = stream::iter(tasks).buffer_unordered(MAX_CONCURRENT_CHILDREN).try_collect().await?;
    results.sort_by_cached_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, value)| value).collect())
}

/// Adjacent slices that become one entry of a page.
enum Run {
    Reused(Tree),
    /// `size` stays within `limit`, the longest chunk among `parts`, so that no new chunk exceeds the drive's chunk size.
    Copied {
        parts: Vec<Tree>,
        size: u64,
        limit: u64,
    },
}

struct Editor<'a> {
    size: u64,
    /// It ends with the first copy, which a merge would leave unused.
    may_merge: AtomicBool,
    source: &'a dyn ObjectSource,
    sink: &'a dyn ObjectSink,
    copy_permits: Semaphore,
}

impl<'e> Editor<'e> {
    fn new(size: u64, may_merge: bool, source: &'e dyn ObjectSource, sink: &'e dyn ObjectSink) -> Self {
        Self { size, may_merge: may_merge.into(), source, sink, copy_permits: Semaphore::new(MAX_CONCURRENT_COPIES) }
    }

    /// Stores the lowest tree that lists `nodes`, which have one height.
    async fn store_root(&self, mut nodes: Vec<Node>) -> Result<Option<Tree>, ContentError> {
        while nodes.len() > 1 {
            nodes = group_into_pages(nodes);
        }
        loop {
            match nodes.pop() {
                None => return Ok(None),
                Some(Node::NewPage(children)) if children.len() == 1 => nodes = children,
                Some(Node::Stored(chunk)) if !chunk.is_one_object() => {
                    return self.store_node(Node::NewPage(vec![Node::Stored(chunk)])).await.map(Some);
                }
                Some(root) => return self.store_node(root).await.map(Some),
            }
        }
    }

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
                let measure_overlap = |slice: &Slice| slice.end.min(old.end).saturating_sub(slice.start.max(offset));
                let remaining_length = old.end - offset - slices.iter().map(measure_overlap).sum::<u64>();
                let sent_length: u64 =
                    slices.iter().map(|slice| measure_overlap(slice).min(slice.chunk.stored_length)).sum();
                let copies_parts = remaining_length <= sent_length.max(MIN_COPY_BUDGET_BYTES);
                return self.create_chunks(overlay_slices(old, slices), copies_parts).await;
            }
            let children = read_page(&tree, offset, self.source).await?.into_iter().map(|(child_offset, child)| {
                let child_end = child_offset + child.size;
                self.rewrite_tree(child, child_offset, if child_end == end { limit } else { child_end }, slices)
            });
            let nodes = join_children(children.collect()).await?.into_iter().flatten().collect();
            Ok(group_into_pages(if limit == u64::MAX { self.merge_tail(nodes).await? } else { nodes }))
        }
        .boxed()
    }

    /// Merges the short chunks at the end of `nodes`, which end the file, if that is due and they can be read.
    async fn merge_tail(&self, mut nodes: Vec<Node>) -> Result<Vec<Node>, ContentError> {
        let tail = select_merged_tail(&nodes, self.sink.get_chunk_size().min(MAX_MERGED_BYTES));
        if tail.is_empty() || !self.may_merge.load(Ordering::Relaxed) {
            return Ok(nodes);
        }
        let reads = tail.iter().map(|chunk| DecodedChunk::read(chunk, self.source));
        if let Ok(decoded_chunks) = try_join_all(reads.collect::<Vec<_>>()).await {
            let parts = decoded_chunks.iter().zip(&tail).map(|(decoded, chunk)| decoded.get_range(chunk));
            let merged_chunk = self.store_chunk(parts.collect::<Vec<_>>().concat()).await?;
            nodes.splice(nodes.len() - tail.len().., [Node::Stored(merged_chunk)]);
        }
        Ok(nodes)
    }

    /// With `copies_parts`, the slices that are a small part of their chunk are copied.
    async fn create_chunks(&self, slices: Vec<Slice<'_>>, copies_parts: bool) -> Result<Vec<Node>, ContentError> {
        let chunks = stream::iter(self.group_into_runs(slices, copies_parts)).map(|run| self.create_chunk(run));
        chunks.buffered(MAX_CONCURRENT_COPIES).map_ok(Node::Stored).try_collect().await
    }

    fn group_into_runs(&self, slices: Vec<Slice<'_>>, copies_parts: bool) -> Vec<Run> {
        let mut runs = Vec::new();
        for Slice { chunk, chunk_offset, start, end } in slices {
            let part = chunk.slice_chunk(start - chunk_offset..end - chunk_offset);
            let chunk_size = part.get_untrimmed_size();
            let is_small = part.size < chunk_size.div_ceil(LARGE_PART_DIVISOR);
            // A file that was cut short must not keep a chunk of more than twice its size.
            let is_copied = part.size < MIN_REUSED_PART_BYTES || copies_parts && is_small || self.size < chunk_size / 2;
            match runs.last_mut() {
                _ if !is_copied || part.trim.is_empty() => runs.push(Run::Reused(part)),
                Some(Run::Copied { parts, size, limit }) if *size + part.size <= chunk_size.max(*limit) => {
                    (*size, *limit) = (*size + part.size, chunk_size.max(*limit));
                    parts.push(part);
                }
                _ => runs.push(Run::Copied { size: part.size, limit: chunk_size, parts: vec![part] }),
            }
        }
        runs
    }

    async fn create_chunk(&self, run: Run) -> Result<Tree, ContentError> {
        match run {
            Run::Reused(chunk) => Ok(chunk),
            Run::Copied { parts, .. } => self.copy_parts(&parts).await,
        }
    }

    /// Stores the bytes that `parts` name as one new chunk.
    async fn copy_parts(&self, parts: &[Tree]) -> Result<Tree, ContentError> {
        self.may_merge.store(false, Ordering::Relaxed);
        let _permit = self.copy_permits.acquire().await;
        let (mut recent_chunks, mut plaintext) = (RecentChunks::new(), Vec::new());
        for part in parts {
            let decoded = match recent_chunks.get_value(part) {
                Some(decoded) => decoded,
                None => recent_chunks.insert_value(part, Arc::new(DecodedChunk::read(part, self.source).await?)),
            };
            let bytes = decoded.get_range(part);
            plaintext.reserve(bytes.len() + TAG_LENGTH);
            plaintext.extend_from_slice(&bytes);
        }
        drop(recent_chunks);
        self.store_chunk(plaintext).await
    }

    async fn store_chunk(&self, plaintext: Vec<u8>) -> Result<Tree, ContentError> {
        let (chunk, bytes) = encrypt_chunk(plaintext, self.sink.generate_key());
        self.sink.put_object(chunk.root, bytes).await?;
        Ok(chunk)
    }

    fn store_node(&self, node: Node) -> BoxFuture<'_, Result<Tree, ContentError>> {
        async move {
            let children = match node {
                Node::Stored(tree) => return Ok(tree),
                Node::NewPage(children) => children.into_iter().map(|child| self.store_node(child)),
            };
            let (page, bytes) = encrypt_page(&join_children(children.collect()).await?, self.sink.generate_key())?;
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

//! Lists the objects of a content tree from its stored index pages.

use std::collections::{BTreeSet, HashSet};

use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::{ContentError, list_children};
use meshdrive_core::ids::ObjectId;

/// A breadth-first traversal that skips the subtrees shared with a known tree, so its cost follows the difference.
pub struct TreeWalk {
    /// Visited objects, from the root down and in file order within a height.
    visited: Vec<TreeRoot>,
    frontier: Vec<TreeRoot>,
    known: BTreeSet<TreeRoot>,
}

impl TreeWalk {
    /// Starts at `root`. Objects below `known_root` are skipped.
    pub fn new(root: TreeRoot, known_root: Option<TreeRoot>) -> Self {
        let frontier = if known_root == Some(root) { Vec::new() } else { vec![root] };
        Self { visited: Vec::new(), frontier, known: known_root.into_iter().collect() }
    }

    /// Omits the unvisited subtrees for which `is_skipped` holds.
    pub fn prune_frontier(&mut self, is_skipped: impl Fn(TreeRoot) -> bool) -> &Self {
        self.frontier.retain(|&object| !is_skipped(object));
        self
    }

    /// Returns the index pages that the next call of [`Self::expand_frontier`] reads. None are left at the end.
    pub fn list_next_pages(&self) -> Vec<ObjectId> {
        self.frontier.iter().filter(|object| object.height > 0).map(|page| page.id).collect()
    }

    /// Replaces each page of the frontier by its children. Fails, with no change, if a page is not in `store`.
    pub async fn expand_frontier(&mut self, store: &dyn ChunkStore) -> Result<(), ContentError> {
        let (mut children, mut distinct) = (Vec::new(), HashSet::new());
        for &page in self.frontier.iter().filter(|object| object.height > 0) {
            children.extend(read_children(store, page).await?.into_iter().filter(|&child| distinct.insert(child)));
        }
        let height = children.iter().map(|child| child.height).max().unwrap_or(0);
        while let Some(&page) = self.known.iter().find(|object| object.height > height) {
            self.known.remove(&page);
            // A missing page of the known tree only makes the difference larger.
            self.known.extend(read_children(store, page).await.unwrap_or_default());
        }
        children.retain(|child| !self.known.remove(child));
        self.visited.extend(std::mem::replace(&mut self.frontier, children));
        Ok(())
    }

    /// Finishes the traversal and returns every object that is not below the known root.
    pub async fn list_objects(mut self, store: &dyn ChunkStore) -> Result<Vec<TreeRoot>, ContentError> {
        while self.frontier.iter().any(|object| object.height > 0) {
            self.expand_frontier(store).await?;
        }
        self.visited.append(&mut self.frontier);
        Ok(self.visited)
    }
}

/// Returns the children of the stored index page `page`.
pub async fn read_children(store: &dyn ChunkStore, page: TreeRoot) -> Result<Vec<TreeRoot>, ContentError> {
    // A page in memory is read without waiting, so a long traversal would otherwise occupy its worker.
    tokio::task::consume_budget().await;
    let missing = || ContentError::Unavailable(format!("index page {:?} is not stored on this peer", page.id));
    let children = list_children(&store.get(page.id).await.ok_or_else(missing)?)?;
    if children.iter().any(|child| child.height >= page.height) {
        return Err(ContentError::Corrupt(format!("index page {:?} is not of height {}", page.id, page.height)));
    }
    Ok(children)
}

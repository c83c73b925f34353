//! Finds the retained trees, of any file, that contain given objects.
//!
//! No index leads from an object to its trees, because every save would have to maintain it. A server that retains one
//! of the objects reads the index pages of all its replica references instead. Only a purge asks for that.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{REPLICA_COUNT, TreeRoot};
use meshdrive_core::content_tree::list_children;
use meshdrive_core::environment::{Method, Request};
use meshdrive_core::ids::{FileKey, ObjectId, PeerId};
use serde::{Deserialize, Serialize};

use crate::repair::{PAGE_LENGTH, Repair};
use crate::transfer::ReplicaReference;

/// The objects in one request, which then has 2 MB.
const MAX_REQUEST_OBJECTS: usize = 1 << 16;
/// A server replies after it has visited about this many replica references and index pages.
const MAX_REQUEST_VISITS: usize = 8192;
/// Covers a server that reads that many index pages from a rotating disk.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
/// The search on a server ends once it has found this many trees.
const MAX_TREE_COUNT: usize = 10_000;

/// The trees that a search has found.
#[derive(Default)]
pub struct FoundTrees {
    /// Each with the file for which a server retains it.
    pub trees: BTreeSet<(FileKey, TreeRoot)>,
    /// Whether there may be more: 3 servers did not finish their search, which may be all holders of a tree.
    pub is_incomplete: bool,
}

/// A position in a server's replica references. The archived ones come first, since they may leave the archive.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SearchCursor {
    is_past_archive: bool,
    after: Option<ReplicaReference>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchRequest {
    object_ids: Vec<ObjectId>,
    cursor: SearchCursor,
}

impl Request for SearchRequest {
    const METHOD: Method = Method::SEARCH_OBJECTS;
    /// The trees, and the cursor of the next request. It is `None` if the sender is not an admin.
    type Reply = Option<(Vec<(FileKey, TreeRoot)>, Option<SearchCursor>)>;
}

impl Repair {
    /// Asks all servers for their trees that contain one of `object_ids`. This peer's member must be an admin.
    pub async fn search_objects(&self, object_ids: &[ObjectId]) -> FoundTrees {
        let (roster, mut found) = (self.roster.get_roster(), FoundTrees::default());
        for object_ids in object_ids.chunks(MAX_REQUEST_OBJECTS) {
            let results =
                join_all(roster.iterate_servers().map(|server| self.search_server(server.id, object_ids))).await;
            found.is_incomplete |= results.iter().filter(|result| result.is_incomplete).count() >= REPLICA_COUNT;
            found.trees.extend(results.into_iter().flat_map(|result| result.trees));
        }
        found
    }

    async fn search_server(&self, server: PeerId, object_ids: &[ObjectId]) -> FoundTrees {
        let mut request = SearchRequest { object_ids: object_ids.to_vec(), cursor: SearchCursor::default() };
        let mut trees = BTreeSet::new();
        while trees.len() < MAX_TREE_COUNT
            && let Ok(Some((new_trees, next_cursor))) =
                self.environment.call_while_live(&*self.liveness, server, &request, SEARCH_TIMEOUT).await
        {
            trees.extend(new_trees);
            let Some(cursor) = next_cursor else { return FoundTrees { trees, is_incomplete: false } };
            request.cursor = cursor;
        }
        FoundTrees { trees, is_incomplete: true }
    }

    pub(crate) async fn handle_search_request(
        self: Arc<Self>,
        sender: PeerId,
        SearchRequest { object_ids, mut cursor }: SearchRequest,
    ) -> <SearchRequest as Request>::Reply {
        self.roster.check_current_admin(sender).ok()?;
        let mut search = TreeSearch::default();
        for id in object_ids.into_iter().take(MAX_REQUEST_OBJECTS) {
            search.object_ids.extend(self.store.is_retained(Retention::Replica, id).then_some(id));
            tokio::task::consume_budget().await;
        }
        let (mut trees, mut reference_count) = (Vec::new(), 0);
        while !search.object_ids.is_empty() {
            let page = match cursor.is_past_archive {
                true => self.block_service.list_references(cursor.after.as_ref(), PAGE_LENGTH),
                false => self.block_service.list_archived_references(cursor.after.as_ref(), PAGE_LENGTH),
            };
            if page.is_empty() && cursor.is_past_archive {
                break;
            } else if page.is_empty() {
                cursor = SearchCursor { is_past_archive: true, after: None };
            }
            for reference in page {
                if reference_count + search.page_results.len() >= MAX_REQUEST_VISITS {
                    return Some((trees, Some(cursor)));
                }
                if self.contains_object(reference.root, &mut search).await {
                    trees.push((reference.file_key, reference.root));
                }
                (cursor.after, reference_count) = (Some(reference), reference_count + 1);
            }
            self.yield_to_clients().await;
        }
        Some((trees, None))
    }

    /// A page that this server lacks has no children.
    async fn contains_object(&self, subtree: TreeRoot, search: &mut TreeSearch) -> bool {
        if subtree.height == 0 {
            return search.object_ids.contains(&subtree.id);
        }
        if let Some(&result) = search.page_results.get(&subtree.id) {
            return result;
        }
        let mut result = false;
        let children = self.store.get(subtree.id).await.and_then(|page| list_children(&page).ok());
        for child in children.into_iter().flatten().filter(|child| child.height < subtree.height) {
            result = result || Box::pin(self.contains_object(child, search)).await;
        }
        search.page_results.insert(subtree.id, result);
        result
    }
}

/// The state of one request.
#[derive(Default)]
struct TreeSearch {
    /// The requested objects that this server retains.
    object_ids: HashSet<ObjectId>,
    /// Whether one of them is below each index page that was read. The versions of a file share most pages.
    page_results: HashMap<ObjectId, bool>,
}

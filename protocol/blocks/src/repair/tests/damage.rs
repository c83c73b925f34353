//! Servers whose copy of a tree is damaged or incomplete.

use std::time::Duration;

use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{Availability, Content, StripeSet, TreeRoot};
use meshdrive_core::content_tree::list_children;
use meshdrive_core::ids::{ObjectId, PeerId};
use meshdrive_core::record::LogId;

use super::cluster::{Cluster, WRITER, list_other_servers};
use crate::repair::STEP_TIMEOUT;
use crate::transfer::Placement;

fn corrupt_object(cluster: &Cluster, server: PeerId, object: &[u8]) {
    for entry in std::fs::read_dir(cluster.directory.path().join(server.to_string())).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(offset) = bytes.windows(object.len()).position(|window| window == object) {
            bytes[offset] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
    }
}

/// Corrupts all copies of a file's root page, and gives its first holder an unused object, whose ID is returned.
fn lose_root_page(cluster: &Cluster) -> (Content, ObjectId) {
    let (_, content) = cluster.save_file("file");
    let (repair, simulation) = (cluster.get_repair(content.holders[0].peer), &cluster.simulation);
    let page = simulation.block_on(repair.store.get(content.root.id)).unwrap();
    for peer in (0..=WRITER.0).map(PeerId) {
        corrupt_object(cluster, peer, &page);
        assert_eq!(simulation.block_on(cluster.get_repair(peer).store.read_from_disk(content.root.id)), None);
    }
    let unused_id = ObjectId::compute(b"unused");
    simulation.block_on(repair.store.put(unused_id, b"unused"[..].into())).unwrap();
    simulation.block_on(repair.store.retain(Retention::Replica, &[unused_id])).unwrap();
    repair.request_sweep();
    (content, unused_id)
}

#[test]
#[should_panic(expected = "the unused object is still retained")]
fn page_that_all_holders_have_lost_does_not_delay_the_release_of_other_objects() {
    let cluster = Cluster::start();
    let (content, unused_id) = lose_root_page(&cluster);
    cluster.simulation.run_for(Duration::from_secs(600));
    let store = &cluster.get_repair(content.holders[0].peer).store;
    assert!(!store.is_retained(Retention::Replica, unused_id), "the unused object is still retained");
}

#[test]
fn sweep_waits_for_a_page_that_all_holders_have_lost_only_for_the_retention_period() {
    const RETENTION: Duration = Duration::from_secs(120);
    let cluster = Cluster::start_with(|spec| spec.retention_seconds = RETENTION.as_secs());
    let (content, unused_id) = lose_root_page(&cluster);
    let (repair, simulation) = (cluster.get_repair(content.holders[0].peer), &cluster.simulation);
    simulation.run_for(RETENTION - STEP_TIMEOUT);
    assert!(repair.store.is_retained(Retention::Replica, unused_id));
    simulation.run_for(RETENTION * 2);
    assert!(!repair.store.is_retained(Retention::Replica, unused_id));
    assert!(repair.store.has_retention(Retention::Replica, content.root.id));
}

#[test]
fn sweep_spares_the_chunks_below_a_corrupt_root_page() {
    let cluster = Cluster::start();
    let (_, content) = cluster.save_file("file");
    let server = content.holders[0].peer;
    let (repair, simulation) = (cluster.get_repair(server), &cluster.simulation);
    let page = simulation.block_on(repair.store.get(content.root.id)).unwrap();
    corrupt_object(&cluster, server, &page);
    simulation.isolate_peer(server);
    for _ in 0..2 {
        repair.request_sweep();
        simulation.block_on(repair.sweep_objects());
    }
    assert!(!repair.store.contains(content.root.id));
    let chunks = list_children(&page).unwrap();
    assert!(chunks.iter().all(|chunk| repair.store.is_retained(Retention::Replica, chunk.id)));

    simulation.heal_network();
    cluster.wait_for_clean_status();
    simulation.run_for(STEP_TIMEOUT);
    assert!(cluster.list_retaining_servers(content.root).contains(&server));
}

#[test]
fn restarted_holder_without_its_reference_adopts_the_tree_of_a_new_head() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let server = content.holders[0].peer;
    cluster.restart_peer(server);
    cluster.wait_for_clean_status();
    let (repair, simulation) = (cluster.get_repair(server), &cluster.simulation);
    simulation.isolate_peer(server);
    let reference = repair.block_service.get_reference(file_key, content.root).unwrap();
    assert!(simulation.block_on(repair.block_service.release_reference(&reference)));
    repair.observe_head(&repair.heads.get_head(LogId::File(file_key)).unwrap());
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(simulation.block_on(repair.block_service.find_retained_stripes(file_key, content.root)), StripeSet::ALL);
}

#[test]
fn holder_that_restarts_before_it_has_adopted_the_tree_of_a_head_keeps_its_objects() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let server = content.holders[0].peer;
    cluster.wait_for_clean_status();
    let (repair, simulation) = (cluster.get_repair(server), &cluster.simulation);
    simulation.isolate_peer(server);
    let reference = repair.block_service.get_reference(file_key, content.root).unwrap();
    assert!(simulation.block_on(repair.block_service.release_reference(&reference)));
    repair.request_sweep();
    simulation.block_on(repair.environment.database.sync()).unwrap();
    cluster.restart_peer(server);
    let (repair, simulation) = (cluster.get_repair(server), &cluster.simulation);
    simulation.block_on(repair.sweep_objects());
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(simulation.block_on(repair.block_service.find_retained_stripes(file_key, content.root)), StripeSet::ALL);
}

#[test]
fn failed_copy_with_a_cached_root_does_not_stop_sweeps() {
    let cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let server = content.holders[0].peer;
    let (repair, simulation) = (cluster.get_repair(server), &cluster.simulation);
    // The second byte of a page is the height of its children, so this one lists two pages that nobody has.
    let mut page = simulation.block_on(repair.store.get(content.root.id)).unwrap().to_vec();
    let chunks = list_children(&page).unwrap();
    page[1] = 1;
    chunks.iter().for_each(|chunk| {
        let offset = page.windows(32).position(|window| window == chunk.id.0).unwrap();
        page[offset] ^= 1;
    });
    let root = TreeRoot { id: ObjectId::compute(&page), height: 2 };
    assert!(list_children(&page).unwrap().iter().all(|child| child.height == 1));
    simulation.block_on(repair.store.put(root.id, page.into())).unwrap();
    let copy =
        repair.block_service.acquire_reference(file_key, root, StripeSet::ALL, Placement::default(), STEP_TIMEOUT);
    assert!(simulation.block_on(copy).is_err());

    cluster.drop_replica(server, file_key, content.root);
    assert_eq!(repair.store.get_usage().retained_bytes, 0);
}

#[test]
fn tree_is_available_without_the_holders_of_its_empty_stripes() {
    let cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let (simulation, server) = (&cluster.simulation, list_other_servers(&content)[0]);
    let page = simulation.block_on(cluster.get_repair(content.holders[0].peer).store.get(content.root.id)).unwrap();
    let chunks = list_children(&page).unwrap();
    let used_stripes = chunks.iter().fold(0, |stripes, chunk| stripes | 1 << StripeSet::get_stripe(chunk.id));
    cluster.request_stripes(server, (file_key, &content), StripeSet(used_stripes), 1, None).unwrap();
    // No other server holds a stripe, and the reader has nothing in its cache.
    content.holders.iter().for_each(|holder| cluster.drop_replica(holder.peer, file_key, content.root));
    let mut cluster = cluster;
    cluster.wipe_peer(WRITER);
    cluster.simulation.run_for(STEP_TIMEOUT / 4);
    let contents = [(file_key, Content { root: content.root, holders: Vec::new() })];
    let check = cluster.get_repair(WRITER).block_service.check_contents(&contents, STEP_TIMEOUT);
    assert_eq!(cluster.simulation.block_on(check), [meshdrive_core::content::Presence::Present]);
}

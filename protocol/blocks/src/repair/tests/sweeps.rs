//! A sweep after a release reads only the files that share objects with the released tree.

use meshdrive_core::content::{StripeSet, TreeRoot};
use meshdrive_core::environment::{Table, WriteBatch};
use meshdrive_core::ids::{FileKey, PeerId};

use super::cluster::Cluster;
use crate::repair::STEP_TIMEOUT;
use crate::transfer::Placement;

const OWNERS: Table = Table(210);

/// Returns a holder, its tree, and two files for which it has a replica reference on that tree.
fn share_tree(cluster: &Cluster) -> (PeerId, TreeRoot, [FileKey; 2]) {
    let ((file_key, content), other_key) = (cluster.save_file("file"), cluster.get_file_key("copy"));
    let (server, root) = (content.holders[0].peer, content.root);
    let block_service = &cluster.get_repair(server).block_service;
    let acquisition =
        block_service.acquire_reference(other_key, root, StripeSet::ALL, Placement::default(), STEP_TIMEOUT);
    cluster.simulation.block_on(acquisition).unwrap();
    (server, root, [file_key, other_key])
}

#[test]
fn shared_tree_is_released_with_its_last_owner() {
    for has_owners in [true, false] {
        let cluster = Cluster::start();
        let (server, root, [first_key, second_key]) = share_tree(&cluster);
        let repair = cluster.get_repair(server);
        if !has_owners {
            // The state of format 4, and after a salvage.
            let (database, mut batch) = (&repair.environment.database, WriteBatch::default());
            database.iterate_prefix::<()>(OWNERS, Vec::new()).for_each(|(key, ())| batch.delete(OWNERS, key));
            database.write(batch);
        }
        cluster.drop_replica(server, first_key, root);
        assert!(cluster.list_retaining_servers(root).contains(&server) && repair.block_service.has_all_owners());
        cluster.drop_replica(server, second_key, root);
        assert_eq!(repair.store.get_usage().retained_bytes, 0);
        assert_eq!(repair.block_service.iterate_owned_objects().count(), 0);
    }
}

#[test]
fn sweep_marks_only_the_owners_of_the_released_objects() {
    let cluster = Cluster::start();
    let (server, root, file_keys) = share_tree(&cluster);
    (0..10).for_each(|index| _ = cluster.save_file(&index.to_string()));
    let block_service = &cluster.get_repair(server).block_service;
    let (_, owners) = cluster.simulation.block_on(block_service.begin_partial_sweep(&[root.id]));
    assert_eq!(owners, file_keys.into());
}

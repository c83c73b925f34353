//! Releases and sweeps that race with receipts.

use futures::FutureExt;
use meshdrive_blocks::transfer::Placement;
use meshdrive_core::chunk_store::{ChunkStore, Retention};
use meshdrive_core::content::StripeSet;
use meshdrive_core::ids::PeerId;

use crate::cluster::Cluster;
use crate::files::{FILE_KEY, SMALL_LENGTH, TIMEOUT};

#[test]
fn reference_is_not_released_during_or_after_a_newer_receipt() {
    let cluster = Cluster::start(3, 1, 1);
    let file = cluster.save_file(PeerId(1), None, SMALL_LENGTH);
    let block_service = &cluster.peers[0].block_service;
    cluster.run(async {
        let hold_before = block_service.list_references(None, 10)[0];
        let mut acquisition = block_service
            .acquire_reference(FILE_KEY, file.tree.root, StripeSet::ALL, Placement::default(), TIMEOUT)
            .boxed();
        assert!(futures::poll!(&mut acquisition).is_pending());
        let hold_during = block_service.list_references(None, 10)[0];
        assert!(!block_service.release_reference(&hold_during).await);
        acquisition.await.unwrap();
        assert!(
            !block_service.release_reference(&hold_before).await
                && !block_service.release_reference(&hold_during).await
        );
        assert!(block_service.release_reference(&block_service.list_references(None, 10)[0]).await);
        assert_eq!(block_service.list_references(None, 10), []);
    });
}

#[test]
fn sweep_spares_objects_that_a_receipt_covers_meanwhile() {
    let cluster = Cluster::start(3, 1, 1);
    let holder = &cluster.peers[0];
    let [base, unused] = [(); 2].map(|()| cluster.save_file(PeerId(1), None, SMALL_LENGTH));
    for reference in holder.block_service.list_references(None, 10) {
        assert!(cluster.run(holder.block_service.release_reference(&reference)));
    }
    let sweep = cluster.run(holder.block_service.begin_sweep());
    let unmarked_ids = holder.store.list_retained(Retention::Replica, None, 100);
    let appended = cluster.save_file(PeerId(1), Some(&base), 100);
    sweep.release_objects(&unmarked_ids);
    cluster.assert_replicated(PeerId(1), &appended);
    assert!(!holder.store.list_retained(Retention::Replica, None, 100).contains(&unused.tree.root.id));
}

//! Placement beside a server whose disk is impaired.

use bytes::Bytes;
use meshdrive_core::chunk_store::ChunkStore;
use meshdrive_core::ids::{ObjectId, PeerId};

use crate::cluster::Cluster;
use crate::files::{LARGE_LENGTH, SMALL_LENGTH};

/// Makes one write fail, after which the disk works again but reports its error for a minute.
fn inject_write_error(cluster: &Cluster, server: PeerId) {
    let peer = cluster.get_peer(server);
    std::fs::remove_dir(&peer.directory).unwrap();
    assert!(cluster.run(peer.store.put(ObjectId::compute(b"x"), Bytes::from("x"))).is_err());
    std::fs::create_dir(&peer.directory).unwrap();
}

#[test]
fn server_with_an_impaired_disk_gets_replicas_only_if_no_other_can() {
    let (writer, impaired_server) = (PeerId(0), PeerId(1));
    // A small save asks 5 servers for receipts.
    for (site_count, is_needed) in [(7, false), (4, true)] {
        let cluster = Cluster::start(site_count, 1, 0);
        inject_write_error(&cluster, impaired_server);
        let is_holder = |length| cluster.save_file(writer, None, length).list_holders().contains(&impaired_server);
        // The writer learns of the error during the first save that the server takes part in.
        (0..10).for_each(|_| _ = is_holder(SMALL_LENGTH));
        for length in [SMALL_LENGTH, LARGE_LENGTH].repeat(5) {
            assert_eq!(is_holder(length), is_needed, "{site_count} sites, {length} bytes");
        }
    }
}

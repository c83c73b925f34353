//! Replays the requests of a normal run with seeded mutations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use meshdrive_simenv::{Message, Verdict};
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::files::{FILE_KEY, LARGE_LENGTH, PATH_HASH, SMALL_LENGTH};
use crate::uploads::make_first_site_slow;

const MUTATIONS_PER_METHOD: usize = 200;

#[test]
fn mutated_requests_cause_no_panic_and_no_data_loss() {
    let cluster = Cluster::start_with(3, 2, 1, make_first_site_slow);
    let simulation = &cluster.simulation;
    let requests = Arc::new(Mutex::new(BTreeMap::<u16, Vec<Message>>::new()));
    let recorded_requests = requests.clone();
    simulation.set_message_filter(move |message| {
        if !message.is_reply && (600..700).contains(&message.method.0) && !message.payload.is_empty() {
            recorded_requests.lock().entry(message.method.0).or_default().push(message.clone());
        }
        Verdict::Deliver
    });
    cluster.peers[5].block_service.set_pinned_paths(vec![PATH_HASH]);
    let files = [SMALL_LENGTH, LARGE_LENGTH].map(|length| cluster.save_file(PeerId(2), None, length));
    for file in &files {
        cluster.run(cluster.peers[5].read_file(file)).unwrap();
        cluster
            .run(cluster.peers[5].block_service.confirm_references(PeerId(0), &[(FILE_KEY, file.tree.root)]))
            .unwrap();
    }
    simulation.clear_message_filter();
    assert!(requests.lock().len() >= 8, "the run must use every request type");

    for messages in requests.lock().values() {
        for _ in 0..MUTATIONS_PER_METHOD {
            let message = &messages[simulation.generate_range(0..messages.len())];
            // The fields come before the objects.
            let payload = simulation.mutate_payload_prefix(&message.payload, 200);
            let transport = &cluster.get_peer(message.source).environment.transport;
            transport.notify(message.destination, message.method, Priority::Bulk, payload.into());
        }
    }
    cluster.run_for(Duration::from_secs(15));
    files.iter().for_each(|file| cluster.run(cluster.peers[8].read_file(file)).unwrap());
    cluster.save_file(PeerId(8), Some(&files[1]), SMALL_LENGTH);
}

//! Corrupted copies of real messages neither stop a peer nor change what it shows.

use std::collections::BTreeMap;

use meshdrive_core::environment::{Method, Priority};
use meshdrive_core::ids::DirectoryId;
use meshdrive_simenv::Message;

use crate::cluster::*;
use crate::events::Watcher;
use crate::writer::{WRITER, create_root_key};

const MUTATIONS_PER_METHOD: usize = 1500;

#[test]
fn mutated_requests_are_harmless() {
    let (cluster, file_key, laptop) = (Cluster::start(), create_root_key("file"), get_laptop(SLOW_SITE));
    let cut_off_server = get_server(SLOW_SITE, 0);
    let messages = cluster.record_messages(|| {
        let _watcher = Watcher::start(&cluster, laptop, DirectoryId::ROOT);
        cluster.isolate_site(SLOW_SITE);
        cluster.write_file(file_key);
        cluster.run_for(SECOND);
        cluster.heal_network();
        cluster.wait_for_version(laptop, file_key, 1);
        cluster.list_entries(laptop, DirectoryId::ROOT, LOCAL).unwrap();
        cluster.block_on(cluster.get_peer(get_laptop(0)).metadata_reader.wait_for_proposal(file_key, 0)).unwrap();
        cluster.isolate_peer(cut_off_server);
        cluster.write_file(file_key);
        cluster.run_for(SECOND);
        cluster.heal_network();
        cluster.run_for(VISIBILITY_LIMIT);
        cluster.isolate_peer(cut_off_server);
        cluster.write_file(file_key);
        cluster.run_for(SECOND);
    });
    cluster.heal_network();
    let mut samples = BTreeMap::<Method, Vec<Message>>::new();
    for message in
        messages.into_iter().filter(|message| !message.is_reply && [2, 4].contains(&(message.method.0 / 100)))
    {
        samples.entry(message.method).or_default().push(message);
    }
    assert_eq!(
        samples.keys().map(|method| method.0).collect::<Vec<_>>(),
        [200, 201, 400, 401, 402, 403, 404, 405, 420, 450, 451]
    );

    for messages in samples.values().cycle().take(samples.len() * MUTATIONS_PER_METHOD) {
        let Message { source, destination, method, payload, .. } = &messages[cluster.generate_range(0..messages.len())];
        let destination = if cluster.generate_bool(0.5) { *destination } else { cut_off_server };
        let payload = cluster.mutate_payload(payload).into();
        cluster.get_peer(*source).environment.transport.notify(destination, *method, Priority::Control, payload);
    }
    cluster.run_for(VISIBILITY_LIMIT);

    let expected = cluster.list_entries(WRITER, DirectoryId::ROOT, LOCAL).unwrap();
    assert_eq!(expected.iter().map(|listed| listed.entry.version).collect::<Vec<_>>(), [3]);
    for peer in iterate_peers() {
        assert_eq!(cluster.list_entries(peer, DirectoryId::ROOT, LOCAL).unwrap(), expected);
    }
    cluster.wait_for_version(laptop, file_key, cluster.write_file(file_key));
}

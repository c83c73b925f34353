//! Receipt horizons, sweeps, scrubs and copies.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meshdrive_consensus::membership::ReplicaReporter;
use meshdrive_core::chunk_store::Retention;
use meshdrive_core::content::{REPLICA_COUNT, StripeSet};
use meshdrive_core::content_tree::list_children;
use meshdrive_core::environment::Method;
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::WriteOptions;
use meshdrive_core::record::LogId;
use meshdrive_metadata::namespace::{BaseRule, ContentBuilder};
use meshdrive_simenv::{Message, Verdict};
use parking_lot::Mutex;

use super::cluster::{Cluster, NewContent, WRITER, list_other_servers};
use crate::repair::history_search::HistoryIndexes;
use crate::repair::passes::Pass;
use crate::repair::replica_reports::ReportRequest;
use crate::repair::replication::CopyRequest;
use crate::repair::{PAGE_LENGTH, Repair, STEP_TIMEOUT};
use crate::transfer::Placement;

#[test]
fn version_that_only_an_unsettled_intent_names_is_repaired() {
    let cluster = Cluster::start();
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_references(file_key);
    cluster.simulation.crash_peer(cluster.list_running_holders(file_key)[0]);
    assert_eq!(cluster.list_running_holders(file_key).len(), REPLICA_COUNT - 1);
    cluster.simulation.run_for(Duration::from_secs(60));
    assert!(cluster.list_running_holders(file_key).len() >= REPLICA_COUNT);
}

#[test]
fn status_shows_a_problem_until_every_server_has_counted_after_a_failure() {
    let cluster = Cluster::start();
    let (simulation, file_key) = (&cluster.simulation, cluster.save_unsettled_file_set());
    simulation.run_for(Duration::from_secs(60));
    let [observer, late_server, victim, ..] = cluster.list_running_holders(file_key)[..] else { panic!("no holders") };
    let list_codes = || {
        let problems = simulation.block_on(cluster.peers[observer.0 as usize].0.list_problems());
        problems.into_iter().map(|problem| problem.code).collect::<Vec<_>>()
    };
    simulation.set_message_filter(move |message| {
        if message.is_request::<ReportRequest>() && message.destination == late_server {
            Verdict::Drop
        } else {
            Verdict::Deliver
        }
    });
    simulation.crash_peer(victim);
    simulation.run_for(Duration::from_secs(120));
    assert_eq!(list_codes(), ["checking_replicas"]);
    simulation.clear_message_filter();
    simulation.run_for(Duration::from_secs(30));
    assert!(list_codes().is_empty());
}

#[test]
fn unused_receipt_is_fenced_only_by_the_second_slot() {
    let cluster = Cluster::start();
    for (name, decided_slot, has_horizon) in [("one", 1, false), ("two", 2, true)] {
        let (writer, namespace) = &cluster.peers[WRITER.0 as usize];
        let path = name.parse().unwrap();
        let write = namespace.begin_write(&path, BaseRule::Optional, WriteOptions::default());
        let file_key = cluster.simulation.block_on(write).unwrap().get_file_key();
        cluster
            .simulation
            .block_on(NewContent { block_service: &writer.block_service, file_key }.build_content(None, 1, 0))
            .unwrap();
        let holder = &cluster.peers[cluster.list_running_holders(file_key)[0].0 as usize].0;
        let reference = holder
            .block_service
            .list_references(None, PAGE_LENGTH)
            .into_iter()
            .find(|reference| reference.file_key == file_key);
        let mut evaluated = [holder.retention_states.load_retention_state(reference.unwrap())];
        cluster.simulation.block_on(async {
            holder.evaluate_references(&mut evaluated, false, &HistoryIndexes::default()).await.unwrap();
            for slot in 1..=decided_slot {
                writer.consensus.proposer.fill_slot(LogId::File(file_key), slot, STEP_TIMEOUT).await.unwrap();
            }
            holder.environment.sleep(STEP_TIMEOUT).await;
            holder.evaluate_references(&mut evaluated, false, &HistoryIndexes::default()).await.unwrap();
        });
        assert_eq!(evaluated[0].state.horizon.unwrap().is_closed, has_horizon);
    }
}

#[test]
fn sweep_releases_nothing_while_an_index_page_is_unreadable() {
    let cluster = Cluster::start();
    let holder = cluster.list_running_holders(cluster.save_unsettled_file_set())[0];
    // After a restart no pack is open, and a file in place of the directory makes each `open` fail with ENOTDIR.
    let (repair, _) = cluster.start_peer(holder);
    let pack_directory = cluster.directory.path().join(holder.to_string());
    std::fs::rename(&pack_directory, pack_directory.with_extension("moved")).unwrap();
    std::fs::write(&pack_directory, []).unwrap();

    let expected_usage = repair.store.get_usage();
    assert!(expected_usage.retained_bytes > 0);
    repair.request_sweep();
    cluster.simulation.block_on(repair.sweep_objects());
    // The store drops the unreadable page itself. A released object would be a cache entry.
    assert_eq!(repair.store.get_usage().cached_bytes, expected_usage.cached_bytes);
}

#[test]
fn scrub_replaces_corrupt_replicas_that_nobody_reads() {
    let cluster = Cluster::start();
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_references(file_key);
    cluster.simulation.run_for(Duration::from_secs(60));
    let holder = cluster.list_running_holders(file_key)[0];
    let store = &cluster.peers[holder.0 as usize].0.store;
    let ids: Vec<_> = store.iterate_retained_pages(Retention::Replica, None).flatten().collect();
    for entry in std::fs::read_dir(cluster.directory.path().join(holder.to_string())).unwrap() {
        let path = entry.unwrap().path();
        std::fs::write(&path, vec![0xee; path.metadata().unwrap().len() as usize]).unwrap();
    }

    // A server's first scrub begins after 10 minutes.
    cluster.simulation.run_for(Duration::from_secs(480));
    assert_eq!(store.get_corrupt_count(), 0);
    cluster.simulation.run_for(Duration::from_secs(120));
    assert!(store.get_corrupt_count() > 0);
    assert!(ids.iter().all(|&id| cluster.simulation.block_on(store.read_from_disk(id)).is_some()));
}

#[test]
fn failed_copy_does_not_restart_the_retention_period() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    cluster.save_file("file");
    // No server holds this tree any more, and at the sender it expires in 30 s.
    let (root, target) = (content.root, PeerId(1));
    content.holders.iter().for_each(|holder| cluster.drop_replica(holder.peer, file_key, root));
    cluster.wipe_peer(target);
    cluster.wait_for_clean_status();
    let sender = cluster.get_repair(PeerId(0));
    let idle_duration = Some(sender.get_retention() - Duration::from_secs(30));
    let request =
        CopyRequest { file_key, root, stripes: StripeSet::ALL, version: 1, holders: Vec::new(), idle_duration };
    // The released objects are still cache entries.
    cluster.simulation.set_message_filter(|message| match message.method == Method::FETCH_OBJECTS {
        true => Verdict::Drop,
        false => Verdict::Deliver,
    });
    let reply = cluster.simulation.block_on(sender.environment.call(target, &request, 6 * STEP_TIMEOUT));
    cluster.simulation.clear_message_filter();
    assert!(
        reply.unwrap().is_err() && cluster.get_repair(target).block_service.get_reference(file_key, root).is_some()
    );
    cluster.simulation.run_for(Duration::from_secs(240));
    for (repair, _) in &cluster.peers[..WRITER.0 as usize] {
        assert_eq!(cluster.simulation.block_on(repair.list_problems()), []);
        if let Some(reference) = repair.block_service.get_reference(file_key, root) {
            assert!(repair.is_expired(&repair.retention_states.load_retention_state(reference)));
        }
    }
}

#[test]
fn mutated_requests_cause_no_panic_and_release_no_replica() {
    const MUTATIONS_PER_METHOD: usize = 400;
    let cluster = Cluster::start();
    let (simulation, requests) = (&cluster.simulation, Arc::new(Mutex::new(BTreeMap::<u16, Vec<Message>>::new())));
    let recorded_requests = requests.clone();
    simulation.set_message_filter(move |message| {
        if !message.is_reply && (900..1000).contains(&message.method.0) {
            recorded_requests.lock().entry(message.method.0).or_default().push(message.clone());
        }
        Verdict::Deliver
    });
    simulation.block_on(cluster.peers[WRITER.0 as usize].0.list_problems());
    simulation.block_on(cluster.peers[0].0.count_remaining_replicas(&[PeerId(1)], STEP_TIMEOUT));
    let file_key = cluster.save_unsettled_file_set();
    cluster.release_surplus_references(file_key);
    simulation
        .block_on(cluster.peers[0].0.consensus.proposer.fill_slot(LogId::File(file_key), 2, STEP_TIMEOUT))
        .unwrap();
    simulation.crash_peer(cluster.list_running_holders(file_key)[0]);
    simulation.run_for(Duration::from_secs(60));
    simulation.clear_message_filter();
    assert_eq!(requests.lock().keys().copied().take(4).collect::<Vec<_>>(), [900, 901, 903, 904]);

    let holders: Vec<_> =
        cluster.list_running_holders(file_key).iter().map(|peer| &cluster.peers[peer.0 as usize].0).collect();
    let references = holders.iter().flat_map(|holder| holder.iterate_reference_pages().flatten());
    let roots = Vec::from_iter(references.map(|reference| reference.root));
    for messages in requests.lock().values() {
        for _ in 0..MUTATIONS_PER_METHOD {
            let Message { method, payload, .. } = &messages[simulation.generate_range(0..messages.len())];
            let (destination, payload) =
                (PeerId(simulation.generate_range(0..WRITER.0)), simulation.mutate_payload(payload));
            holders[0].environment.transport.notify(destination, *method, Priority::Control, payload.into());
        }
    }
    simulation.run_for(Duration::from_secs(60));
    for (holder, _) in cluster.peers.iter().filter(|(repair, _)| simulation.is_running(repair.environment.peer_id)) {
        holder.request_sweep();
        simulation.block_on(holder.run_pass(&Pass { checks_local_copies: true, ..Pass::default() }));
    }
    // A request for a copy can add a surplus, of which any holder may release its own.
    assert!(roots.iter().all(|&root| cluster.count_retaining_hosts(root) >= meshdrive_core::content::REPLICA_COUNT));
}

#[test]
fn sweep_that_begins_during_the_download_of_a_single_chunk_spares_it() {
    let mut cluster = Cluster::start();
    let (file_key, content) = cluster.save_file("file");
    let store = &cluster.get_repair(content.holders[0].peer).store;
    let page = cluster.simulation.block_on(store.get(content.root.id)).unwrap();
    let root = list_children(&page).unwrap()[0];
    // A spare server has the chunk in its cache.
    let server = list_other_servers(&content)[0];
    cluster.wipe_peer(server);
    cluster.simulation.run_for(STEP_TIMEOUT);
    let Repair { block_service, store, .. } = &**cluster.get_repair(server);
    let sources = Placement::from_holders(&content.holders);
    cluster.simulation.block_on(async {
        let mut acquisition =
            pin!(block_service.acquire_reference(file_key, root, StripeSet::ALL, sources, STEP_TIMEOUT));
        assert!(futures::poll!(&mut acquisition).is_pending() && !store.contains(root.id));
        let mut sweep = block_service.begin_sweep().await;
        sweep.mark_reference(&block_service.get_reference(file_key, root).unwrap()).await.unwrap();
        acquisition.await.unwrap();
        sweep.release_objects(&[root.id]);
    });
    assert!(store.is_retained(Retention::Replica, root.id));
}

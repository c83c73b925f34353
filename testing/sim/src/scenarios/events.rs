//! Event streams of a peer that lags while directories are moved.

mod watchers;

use std::collections::BTreeSet;

use meshdrive_core::interface::{DriveStream, Etag};

use super::*;
use crate::{Rule, Violation};

const SUBSCRIBING_SERVER: PeerId = PeerId(3);
const HOUR_NS: i64 = 3_600_000_000_000;
const SEEDS: std::ops::Range<u64> = 0..4;

struct Subscriber {
    events: DriveStream<VersionInfo>,
    etags: BTreeSet<Etag>,
    has_ended: bool,
}

impl Subscriber {
    fn start(simulation: &Simulation, cluster: &Cluster, peer: PeerId, prefix: &str) -> Self {
        simulation.run_for(DEFAULT_TIMEOUT);
        let events =
            simulation.block_on(cluster.get_services(peer).unwrap().namespace.subscribe_events(prefix)).unwrap();
        Self { events, etags: BTreeSet::new(), has_ended: false }
    }

    /// Receives events for `duration`, or until the stream ends.
    fn receive_events(&mut self, simulation: &Simulation, duration: Duration) {
        let receive = async {
            while let Some(Ok(event)) = self.events.next().await {
                self.etags.insert(event.etag);
            }
            assert!(self.events.next().await.is_none());
            self.has_ended = true;
        };
        simulation.block_on(futures::future::select(Box::pin(receive), Box::pin(simulation.sleep(duration))));
    }

    fn has_all(&self, versions: &[VersionInfo]) -> bool {
        versions.iter().all(|version| self.etags.contains(&version.etag))
    }
}

async fn append_files(cluster: &Cluster, directory: &str) -> DriveResult<Vec<VersionInfo>> {
    let mut versions = Vec::new();
    for name in ["a", "b", "c"] {
        versions.push(append_body(cluster, SERVER, &format!("{directory}/{name}"), WriteOptions::default()).await?);
    }
    Ok(versions)
}

/// Asserts that a stream with `prefix` gets the versions that `change` saves while the subscriber lags, or ends. A stream
/// with an unrelated prefix must go on, if `spares_other_streams`.
fn check_lagging_stream(
    prefix: &str,
    spares_other_streams: bool,
    change: impl AsyncFn(&Cluster) -> DriveResult<Vec<VersionInfo>>,
) -> DriveResult<()> {
    for (seed, peer) in SEEDS.flat_map(|seed| [(seed, SUBSCRIBING_SERVER), (seed, LAPTOP)]) {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        for directory in ["inbox/job", "staging", "other"] {
            simulation.block_on(append_files(&cluster, directory))?;
        }
        let mut subscriber = Subscriber::start(&simulation, &cluster, peer, prefix);
        let mut other_subscriber = Subscriber::start(&simulation, &cluster, peer, "other/");
        simulation.isolate_peer(peer);
        simulation.run_for(DEFAULT_TIMEOUT);
        let versions = simulation.block_on(change(&cluster))?;
        simulation.heal_network();
        subscriber.receive_events(&simulation, DEFAULT_TIMEOUT * 4);
        assert!(subscriber.has_ended || subscriber.has_all(&versions), "seed {seed}, peer {peer}");
        other_subscriber.receive_events(&simulation, DEFAULT_TIMEOUT);
        assert!(!(spares_other_streams && other_subscriber.has_ended), "seed {seed}, peer {peer}");
    }
    Ok(())
}

#[test]
fn stream_does_not_omit_a_version_whose_directory_left_its_prefix() -> DriveResult<()> {
    for (prefix, directory) in [("inbox/", "inbox"), ("inbox/", "inbox/job"), ("in", "inbox")] {
        check_lagging_stream(prefix, true, async |cluster| {
            let versions = append_files(cluster, "inbox/job").await?;
            move_directory(cluster, SERVER, directory, "done").await?;
            append_files(cluster, if directory == "inbox" { "done/job" } else { "done" }).await?;
            Ok(versions)
        })?;
    }
    Ok(())
}

#[test]
fn chain_of_moves_ends_only_the_streams_whose_prefix_it_left() -> DriveResult<()> {
    check_lagging_stream("inbox/", true, async |cluster| {
        let versions = append_files(cluster, "inbox/job").await?;
        for (from, to) in
            [("inbox/job", "staging/job"), ("staging", "first"), ("first/job", "second"), ("second", "third")]
        {
            move_directory(cluster, SERVER, from, to).await?;
        }
        Ok(versions)
    })
}

#[test]
fn stream_does_not_omit_a_version_whose_directory_had_entered_its_prefix() -> DriveResult<()> {
    check_lagging_stream("inbox/", true, async |cluster| {
        move_directory(cluster, SERVER, "staging", "inbox/new").await?;
        append_files(cluster, "inbox/new").await
    })
}

#[test]
fn stream_does_not_omit_a_version_that_arrives_before_the_move_into_its_prefix() -> DriveResult<()> {
    check_version_that_overtakes_a_move(SERVER, SERVER, 0)
}

#[test]
fn stream_does_not_omit_such_a_version_if_the_mover_has_a_wrong_clock() -> DriveResult<()> {
    check_version_that_overtakes_a_move(PeerId(1), PeerId(1), HOUR_NS)?;
    check_version_that_overtakes_a_move(PeerId(1), PeerId(1), -HOUR_NS)
}

#[test]
fn stream_does_not_omit_such_a_version_if_its_writer_has_a_wrong_clock() -> DriveResult<()> {
    check_version_that_overtakes_a_move(PeerId(1), SERVER, HOUR_NS)?;
    check_version_that_overtakes_a_move(PeerId(1), SERVER, -HOUR_NS)
}

#[test]
fn stream_does_not_omit_a_version_whose_directory_a_mover_with_a_wrong_clock_took_from_its_prefix() {
    let (simulation, mover) = (Simulation::new(1), PeerId(1));
    let cluster = start_cluster(&simulation);
    simulation.set_wall_clock_offset(mover, -HOUR_NS);
    simulation.block_on(append_files(&cluster, "inbox/job")).unwrap();
    let mut subscriber = Subscriber::start(&simulation, &cluster, SUBSCRIBING_SERVER, "inbox/");
    simulation.isolate_peer(SUBSCRIBING_SERVER);
    simulation.run_for(DEFAULT_TIMEOUT);
    let versions = simulation.block_on(append_files(&cluster, "inbox/job")).unwrap();
    simulation.block_on(move_directory(&cluster, mover, "inbox/job", "done")).unwrap();
    simulation.heal_network();
    subscriber.receive_events(&simulation, DEFAULT_TIMEOUT * 4);
    assert!(!subscriber.has_ended && subscriber.has_all(&versions), "the stream has omitted a version");
}

#[test]
fn laptop_gets_a_version_whose_directory_left_its_prefix_during_the_upload() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.block_on(append_files(&cluster, "inbox/job"))?;
    let mut subscriber = Subscriber::start(&simulation, &cluster, LAPTOP, "inbox/");
    let append = simulation.block_on(begin_append(&cluster, SERVER, "inbox/job/a", WriteOptions::default()));
    simulation.block_on(move_directory(&cluster, PeerId(1), "inbox/job", "done"))?;
    subscriber.receive_events(&simulation, DEFAULT_TIMEOUT / 5);
    let version = simulation.block_on(append)?;
    subscriber.receive_events(&simulation, DEFAULT_TIMEOUT);
    let violation = Violation::new(Rule::EventsAreComplete, format!("the stream omits {version:?}"));
    assert!(!subscriber.has_ended && subscriber.has_all(&[version]), "{violation:?}");
    Ok(())
}

fn check_version_that_overtakes_a_move(mover: PeerId, skewed_peer: PeerId, clock_offset_ns: i64) -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    simulation.set_wall_clock_offset(skewed_peer, clock_offset_ns);
    for directory in ["inbox", "staging"] {
        simulation.block_on(append_files(&cluster, directory))?;
    }
    let mut subscriber = Subscriber::start(&simulation, &cluster, SUBSCRIBING_SERVER, "inbox/");
    simulation.isolate_peer(SUBSCRIBING_SERVER);
    simulation.run_for(DEFAULT_TIMEOUT);
    simulation.block_on(move_directory(&cluster, mover, "staging", "inbox/new"))?;
    let versions = simulation.block_on(append_files(&cluster, "inbox/new"))?;
    let [writer, reader] = [SERVER, SUBSCRIBING_SERVER].map(|peer| cluster.get_services(peer).unwrap());
    for version in &versions {
        reader.heads.add_verified_record(writer.heads.get_head(LogId::File(version.file_id.0)).unwrap());
    }
    simulation.run_for(DEFAULT_TIMEOUT / 2);
    simulation.heal_network();
    subscriber.receive_events(&simulation, DEFAULT_TIMEOUT * 4);
    assert!(subscriber.has_ended || subscriber.has_all(&versions), "the stream has omitted a version");
    Ok(())
}

#[test]
fn stream_does_not_omit_the_deletions_in_a_replaced_directory() -> DriveResult<()> {
    check_lagging_stream("", false, async |cluster| {
        let (namespace, mut tombstones) = (&cluster.get_services(SERVER).unwrap().namespace, Vec::new());
        for file in append_files(cluster, "staging").await? {
            let options = WriteOptions { base_etag: Some(file.etag), ..WriteOptions::default() };
            tombstones
                .push(namespace.begin_write(&file.path, BaseRule::Required, options).await?.commit_deletion().await?);
        }
        namespace.remove_directory(&parse_path("staging"), WriteOptions::default()).await?;
        move_directory(cluster, SERVER, "other", "staging").await?;
        Ok(tombstones)
    })
}

#[test]
fn stream_of_a_prompt_peer_goes_on_while_directories_enter_and_leave_its_prefix() -> DriveResult<()> {
    for peer in [SUBSCRIBING_SERVER, LAPTOP] {
        let simulation = Simulation::new(1);
        let cluster = start_cluster(&simulation);
        simulation.block_on(append_files(&cluster, "inbox"))?;
        let mut subscriber = Subscriber::start(&simulation, &cluster, peer, "inbox/");
        for round in 0..3 {
            let versions = simulation.block_on(async {
                append_files(&cluster, "staging").await?;
                move_directory(&cluster, SERVER, "staging", "inbox/job").await?;
                append_files(&cluster, "inbox/job").await
            })?;
            subscriber.receive_events(&simulation, DEFAULT_TIMEOUT / 10);
            simulation.block_on(move_directory(&cluster, SERVER, "inbox/job", &format!("done-{round}")))?;
            let later_versions = simulation.block_on(append_files(&cluster, &format!("done-{round}")))?;
            subscriber.receive_events(&simulation, DEFAULT_TIMEOUT / 10);
            assert!(!subscriber.has_ended && subscriber.has_all(&versions), "peer {peer}, round {round}");
            assert!(later_versions.iter().all(|version| !subscriber.etags.contains(&version.etag)));
        }
    }
    Ok(())
}

#[test]
fn cut_off_holder_reads_a_file_whose_former_directory_was_replaced() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let (namespace, options) = (&cluster.get_services(LAPTOP).unwrap().namespace, WriteOptions::default);
    let moved = simulation.block_on(async {
        let saved = append_body(&cluster, LAPTOP, "incoming/scan", options()).await?;
        let request =
            MoveRequest { from: saved.path, to: parse_path("scan"), from_etag: Some(saved.etag), ..Default::default() };
        let moved = namespace.move_entry(request, options()).await?;
        namespace.remove_directory(&parse_path("incoming"), options()).await?;
        move_directory(&cluster, LAPTOP, "next", "incoming").await.map(|_| moved)
    })?;
    simulation.run_for(DEFAULT_TIMEOUT);
    let is_holder = |&peer: &PeerId| moved.replicas.contains(&get_peer_name(peer));
    let holder = (0..5).map(PeerId).find(is_holder).unwrap();
    simulation.isolate_peer(holder);
    let (namespace, policy) =
        (&cluster.get_services(holder).unwrap().namespace, ReadPolicy::new(Consistency::Local, DEFAULT_TIMEOUT));
    assert_eq!(simulation.block_on(namespace.get_info(&moved.path, None, policy))?.etag, moved.etag);
    Ok(())
}

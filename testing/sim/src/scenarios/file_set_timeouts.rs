//! File sets on a server that reaches no other.

use meshdrive_core::interface::{Attributes, FileSetPart, PartChange};

use super::*;
use crate::checker::{CheckResult, ensure};

const PART_COUNT: usize = 20;

/// Checks that the time until a file set fails does not grow with the number of its parts.
fn check_refusal_time() -> CheckResult {
    let simulation = Simulation::new(1);
    let cluster = start_cluster(&simulation);
    let create_part = |index: usize| {
        let path = &index.to_string();
        let info = simulation.block_on(append_body(&cluster, SERVER, path, WriteOptions::default())).unwrap();
        Ok(FileSetPart {
            path: info.path,
            base_etag: Some(info.etag),
            lease_epoch: None,
            attributes: Attributes::default(),
            change: PartChange::Replace,
            body: Bytes::new().into(),
        })
    };
    let parts = Vec::from_iter((0..PART_COUNT).map(create_part));
    simulation.run_for(DEFAULT_TIMEOUT);
    // After its start, the server's `local` reads wait for a quorum sync.
    cluster.shut_down_peer(SERVER);
    simulation.isolate_peer(SERVER);
    cluster.start_peer(SERVER);
    let (server, start_time) = (cluster.get_services(SERVER).unwrap(), simulation.get_time());
    let result = simulation.block_on(server.saver.save_file_set(stream::iter(parts).boxed(), WriteOptions::default()));
    assert!(matches!(result, Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_))), "{result:?}");
    let duration = simulation.get_time() - start_time;
    ensure!(duration < DEFAULT_TIMEOUT * 3, Recovery, "the refusal takes {duration:?}");
    Ok(())
}

#[test]
fn file_set_waits_for_one_unavailable_lookup() {
    assert_eq!(check_refusal_time(), Ok(()));
}

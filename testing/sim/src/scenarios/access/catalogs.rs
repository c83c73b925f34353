//! Queries of a closed volume, which lists each directory at another instant, during moves.

use super::*;

/// A query lists it so long after the volume's root directory that a whole move fits in between.
const DEEP_DIRECTORY: &str = "hr/a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p";

/// Begins a query of BOB at each of several delays after the start of the calls of ALICE, which return the directory
/// that has the file `f` afterwards. Every reply must have each file once, and a later one also a later save.
fn check_queries(
    get_source: impl Fn(u32) -> String,
    move_file: impl AsyncFn(&Cluster, u32) -> DriveResult<String>,
) -> DriveResult<()> {
    let office = Office::start(1);
    office.create_volume("hr", false, &[(ALICE, Write), (BOB, Write)]);
    office.append_text(ALICE, &format!("{DEEP_DIRECTORY}/first"), "text")?;
    let (bob, top) = (office.get_peer(BOB), parse_path("hr"));
    for index in 0..8 {
        office.append_text(ALICE, &format!("{}/f", get_source(index)), "text")?;
        let count_files = async || Ok::<_, DriveError>(bob.get_usage(&top, CALL_TIMEOUT).await?.usage.file_count);
        let expected_count = u64::from(2 * index + 2);
        assert_eq!(office.simulation.block_on(count_files())?, expected_count, "before move {index}");
        let query = async {
            bob.environment.sleep(ROUND_TRIP * index).await;
            count_files().await
        };
        let (count, directory) =
            office.simulation.block_on(futures::future::join(query, move_file(&office.cluster, index)));
        assert_eq!(count?, expected_count, "during move {index}");
        office.append_text(ALICE, &format!("{}/later-{index}", directory?), "text")?;
        assert_eq!(office.simulation.block_on(count_files())?, expected_count + 1, "after move {index}");
    }
    Ok(())
}

#[test]
fn query_counts_a_directory_that_moves_down_once() -> DriveResult<()> {
    let move_file = async |cluster: &Cluster, index| {
        let destination = format!("{DEEP_DIRECTORY}/job-{index}");
        move_directory(cluster, ALICE, &format!("hr/job-{index}"), &destination).await.map(|_| destination)
    };
    check_queries(|index| format!("hr/job-{index}"), move_file)
}

#[test]
fn query_counts_a_directory_that_moves_up_once() -> DriveResult<()> {
    let move_file = async |cluster: &Cluster, index| {
        let destination = format!("hr/job-{index}");
        move_directory(cluster, ALICE, &format!("{DEEP_DIRECTORY}/job-{index}"), &destination)
            .await
            .map(|_| destination)
    };
    check_queries(|index| format!("{DEEP_DIRECTORY}/job-{index}"), move_file)
}

#[test]
fn query_counts_a_file_that_moves_into_new_directories_once() -> DriveResult<()> {
    let get_source = |index| format!("{DEEP_DIRECTORY}/job-{index}");
    let move_file = async |cluster: &Cluster, index| {
        let (alice, destination) = (cluster.get_services(ALICE).unwrap(), format!("hr/new-{index}/job"));
        let [from, to] = [get_source(index), destination.clone()].map(|it| parse_path(&format!("{it}/f")));
        let from_etag = Some(alice.get_info(&from, ReadOptions::default()).await?.etag);
        let request = MoveRequest { from, to, from_etag, ..MoveRequest::default() };
        alice.namespace.move_entry(request, WriteOptions::default()).await.map(|_| destination)
    };
    check_queries(get_source, move_file)
}

//! A writer that has missed a change of its directory, while the acceptors of its file learn of that only by a fence.

use futures::future::join;
use meshdrive_core::interface::Drive;
use meshdrive_core::link::LinkChange;

use super::*;
use crate::workload::{Target, Write};
use crate::{Rule, Violation};

impl Fleet {
    fn submit_write(&self, peer: PeerId, write: Write) -> DriveResult<()> {
        self.simulation.block_on(create_client(&self.cluster, peer).submit_once(write))
    }

    fn locate_name(&self, name: &str) -> Target {
        Target::new(&format!("{}/{name}", self.parent))
    }

    fn read_target(&self, peer: PeerId, path: &str) -> Target {
        self.simulation.block_on(create_client(&self.cluster, peer).read_target(path))
    }

    /// Runs `change` without the writer and without gossip, and then the writer's `writes` at once.
    fn write_after_change(&self, change: impl FnOnce(), writes: Vec<Write>) -> Vec<DriveResult<()>> {
        self.set_outage(&Outage::from_minority(&[WRITER.0]));
        change();
        self.set_outage(&Outage::default());
        let writer = create_client(&self.cluster, WRITER);
        let results = self.simulation.block_on(join_all(writes.into_iter().map(|write| writer.submit_once(write))));
        assert_eq!(self.cluster.checker.take_results().0, None);
        results
    }

    fn move_away(&self) {
        self.simulation.block_on(move_directory(&self.cluster, MOVER, &self.directory, "archive")).unwrap();
    }

    /// Deletes the file, and creates the directory `next`.
    fn empty_directory(&self) {
        let file = self.read_target(WRITER, &format!("{}/f", self.parent));
        self.submit_write(WRITER, Write::Delete(file)).unwrap();
        self.submit_write(MOVER, Write::CreateDirectory(Target::new("next"))).unwrap();
        self.simulation.run_for(STEP_DURATION);
    }
}

#[test]
fn no_kind_of_write_uses_a_moved_directory() {
    type Plan = fn(&Fleet, Target) -> Write;
    let cases: [(Plan, bool); 9] = [
        (|fleet, _| Write::Append(fleet.locate_name("f")), true),
        (|fleet, _| Write::Replace(fleet.locate_name("f")), true),
        (|fleet, _| Write::Replace(fleet.locate_name("new/f")), true),
        (|fleet, _| Write::CreateDirectory(fleet.locate_name("new")), true),
        (|fleet, _| Write::FileSet(vec![fleet.locate_name("g"), fleet.locate_name("h")]), true),
        (|fleet, _| Write::FileSet(vec![Target::new("g"), fleet.locate_name("h")]), true),
        (|_, file| Write::Patch(0, file), false),
        (|_, file| Write::Delete(file), false),
        (|_, source| Write::Move { source, destination: Target::new("g") }, false),
    ];
    for (plan_write, is_saved) in cases {
        let fleet = Fleet::start();
        let write = plan_write(&fleet, fleet.read_target(WRITER, &format!("{}/f", fleet.parent)));
        let results = fleet.write_after_change(|| fleet.move_away(), vec![write.clone()]);
        assert_eq!(results[0].is_ok(), is_saved, "{write:?}: {results:?}");
    }
}

#[test]
fn write_without_an_idempotency_key_does_not_use_a_moved_directory() {
    let fleet = Fleet::start();
    fleet.write_after_change(|| fleet.move_away(), Vec::new());
    let save = append_empty(&fleet.cluster, WRITER, &fleet.parent, DEFAULT_TIMEOUT);
    let file_key = fleet.simulation.block_on(save).unwrap().file_id.0;
    let violation = (file_key == fleet.file_key).then(|| Violation::new(Rule::PathsAreCurrent, "the moved file"));
    assert_eq!(violation, None);
}

#[test]
fn write_after_a_removal_and_a_move_uses_the_new_directory() {
    let fleet = Fleet::start();
    fleet.empty_directory();
    let replace_directory = || {
        fleet.submit_write(MOVER, Write::RemoveDirectory(Target::new(&fleet.parent))).unwrap();
        fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, "next", &fleet.parent)).unwrap();
    };
    assert_eq!(fleet.write_after_change(replace_directory, vec![Write::Append(fleet.locate_name("f"))]), [Ok(())]);
}

#[test]
fn write_after_a_move_over_its_directory_uses_the_new_one() {
    let fleet = Fleet::start();
    fleet.empty_directory();
    let [from, to] = ["next", &fleet.parent].map(|path| fleet.read_target(MOVER, path));
    let [from_etag, to_etag] = [&from, &to].map(|target| target.base.map(|(.., etag)| etag));
    let request = MoveRequest { from: from.path, to: to.path, from_etag, to_etag, ..MoveRequest::default() };
    let options = WriteOptions { replaced_entries: Some([].into()), ..WriteOptions::default() };
    let mover = fleet.cluster.get_services(MOVER).unwrap();
    let replace_directory = || drop(fleet.simulation.block_on(mover.move_entry(request, options)).unwrap());
    assert_eq!(fleet.write_after_change(replace_directory, vec![Write::Append(fleet.locate_name("f"))]), [Ok(())]);
}

#[test]
fn writes_after_a_mark_name_it() {
    for name in ["f", "new/f"] {
        let fleet = Fleet::start();
        let marker = create_client(&fleet.cluster, MOVER);
        let mark_directory = || fleet.simulation.block_on(marker.mark_directory(&fleet.directory));
        assert_eq!(fleet.write_after_change(mark_directory, vec![Write::Append(fleet.locate_name(name))]), [Ok(())]);
    }
}

#[test]
fn move_after_an_aborted_closing_fences_the_granted_shard() {
    let fleet = Fleet::start();
    let close_and_move = || {
        let mover = fleet.cluster.get_services(MOVER).unwrap();
        let request = CommitRequest {
            log: LogId::File(fleet.read_target(MOVER, &fleet.directory).base.unwrap().0),
            request_id: RequestId([1; 16]),
            batched_request_ids: Vec::new(),
            claim: LeaseClaim::Ignored,
            timeout: DEFAULT_TIMEOUT,
        };
        for (index, draft) in (0..).zip([Draft::Link(LinkChange::Close), Draft::Noop]) {
            let request = CommitRequest { request_id: RequestId([index; 16]), ..request.clone() };
            let commit = mover.consensus.proposer.commit_with(request, |_| Ok::<_, ()>(draft.clone()));
            fleet.simulation.block_on(commit).unwrap();
        }
        fleet.move_away();
    };
    assert_eq!(fleet.write_after_change(close_and_move, vec![Write::Append(fleet.locate_name("f"))]), [Ok(())]);
}

#[test]
fn write_claims_no_link_that_lacks_its_grant() {
    let fleet = Fleet::start();
    let roster = fleet.cluster.find_newest_roster();
    // The directory gets a parent of the other shard, which no write below it has gone through.
    let is_in_link_shard = |parent: &String| {
        let (mover, path) = (fleet.cluster.get_services(MOVER).unwrap(), parse_path(parent));
        let info = fleet.simulation.block_on(mover.create_directory(&path, WriteOptions::default())).unwrap();
        roster.get_directory_shard(info.directory_id.unwrap().parse().unwrap()) != fleet.file_shard
    };
    let parent = (0..).map(|index| format!("parent-{index}")).find(is_in_link_shard).unwrap();
    fleet.simulation.block_on(move_directory(&fleet.cluster, MOVER, &fleet.parent, &format!("{parent}/job"))).unwrap();
    fleet.simulation.run_for(STEP_DURATION);
    let fleet = Fleet { parent: format!("{parent}/job"), directory: parent, ..fleet };
    assert_eq!(fleet.write_after_change(|| fleet.move_away(), vec![Write::Append(fleet.locate_name("f"))]), [Ok(())]);
}

#[test]
fn save_that_joins_the_creation_of_a_directory_does_not_use_its_attestation() {
    let fleet = Fleet::start();
    let writer = create_client(&fleet.cluster, WRITER);
    // The directory's record has its votes before the move, but its writer gets no answer.
    fleet.simulation.set_message_filter(move |message| match message.method {
        Method::FAST_ACCEPT | PREPARE | ACCEPT if message.is_reply && message.destination == WRITER => Verdict::Hold,
        _ if message.destination == WRITER && !message.is_reply => Verdict::Drop,
        Method::ANNOUNCE_RECORDS | Method::COMPARE_SHARDS | Method::UPDATE_PROPOSAL => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    let first_save = writer.submit_once(Write::Append(fleet.locate_name("new/first")));
    let second_save = async {
        fleet.simulation.sleep(ROUND_TRIP).await;
        move_directory(&fleet.cluster, MOVER, &fleet.directory, "archive").await.unwrap();
        let release = fleet.simulation.sleep(ROUND_TRIP).map(|()| {
            fleet.simulation.clear_message_filter();
            fleet.simulation.release_held_messages();
        });
        join(writer.submit_once(Write::Append(fleet.locate_name("new/second"))), release).await.0
    };
    let results = fleet.simulation.block_on(join(first_save, second_save));
    assert_eq!(fleet.cluster.checker.take_results().0, None);
    assert_eq!(results, (Ok(()), Ok(())));
}

#[test]
fn save_does_not_adopt_a_rival_directory_below_a_moved_one() {
    let fleet = Fleet::start();
    let change = || {
        fleet.move_away();
        let path = fleet.parent.replacen(&fleet.directory, "archive", 1) + "/new";
        fleet.submit_write(MOVER, Write::CreateDirectory(Target::new(&path))).unwrap();
    };
    assert_eq!(fleet.write_after_change(change, vec![Write::Replace(fleet.locate_name("new/f"))]), [Ok(())]);
}

#[test]
fn write_does_not_wait_for_the_acceptors_of_its_directories() {
    let fleet = Fleet::start();
    fleet.set_outage(&Outage::from_minority(&FILE_ACCEPTORS));
    assert_eq!(fleet.submit_write(WRITER, Write::Append(fleet.locate_name("f"))), Ok(()));
}

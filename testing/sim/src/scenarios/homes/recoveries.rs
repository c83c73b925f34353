//! Destroys the site of a home during moves, file sets and re-creations, and checks the state that the recovery gives.

use std::collections::BTreeSet;

use meshdrive_core::certificate::CertifiedRecord;
use meshdrive_core::interface::{FileKind, PageRequest};

use super::*;

const THIRD_SITE: SiteId = SiteId(0);
/// Lets the records and the short contents leave the site, and the intents be settled.
const PROPAGATION_DELAY: Duration = Duration::from_secs(3);
const LABEL_LENGTH: usize = 16;

/// The listing of `camp`. The label of a file without content is `lost`, and that of a directory is its ID.
#[derive(Debug, Default, PartialEq)]
struct Tree {
    files: BTreeMap<String, String>,
    directories: BTreeMap<String, String>,
}

/// A home whose only client runs on one of its servers, so that no laptop saves a lost version again.
struct RecoveryDrive {
    drive: HomeDrive,
    site: SiteId,
}

impl RecoveryDrive {
    fn start() -> Self {
        Self { drive: HomeDrive::start(LONG_RETENTION_SECONDS), site: HOME_SITE }
    }

    fn get_writer(&self) -> Arc<crate::Services> {
        self.drive.get_services(self.drive.partition_peers(self.site).0[0])
    }

    fn find_etag(&self, name: &str) -> (DrivePath, Option<meshdrive_core::interface::Etag>) {
        let (writer, path) = (self.get_writer(), parse_path(&format!("camp/{name}")));
        let version = self.drive.simulation.block_on(writer.namespace.read_newest_at_path(&path, DEFAULT_TIMEOUT));
        (path, version.unwrap().filter(|version| !version.is_tombstone()).map(|version| version.get_etag()))
    }

    /// Saves each name with content that begins with its label. Several names are one file set.
    fn save_files(&self, files: &[(&str, &str, usize)]) {
        let (simulation, writer) = (&self.drive.simulation, self.get_writer());
        let mut parts = Vec::from_iter(files.iter().map(|&(name, label, length)| {
            let ((path, base_etag), label) = (self.find_etag(name), format!("{label:LABEL_LENGTH$}"));
            let body = [label.as_bytes(), &generate_body(simulation.generate_range(1..u64::MAX), length)].concat();
            let (attributes, change) = (Default::default(), PartChange::Replace);
            FileSetPart { path, base_etag, lease_epoch: None, attributes, change, body: Bytes::from(body).into() }
        }));
        if parts.len() > 1 {
            let parts = stream::iter(parts).map(Ok).boxed();
            simulation.block_on(writer.saver.save_file_set(parts, WriteOptions::default())).unwrap();
        } else if let Some(FileSetPart { path, base_etag, body, .. }) = parts.pop() {
            let options = WriteOptions { base_etag, ..WriteOptions::default() };
            simulation.block_on(writer.write_file(&path, WriteMode::Replace, body, options)).unwrap();
        }
    }

    fn move_entry(&self, source: &str, destination: &str) {
        let ((from, from_etag), (to, to_etag)) = (self.find_etag(source), self.find_etag(destination));
        let request = MoveRequest { from, to, from_etag, to_etag, ..MoveRequest::default() };
        self.drive.simulation.block_on(self.get_writer().move_entry(request, WriteOptions::default())).unwrap();
    }

    fn delete_file(&self, name: &str) {
        let (path, base_etag) = self.find_etag(name);
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        self.drive.simulation.block_on(self.get_writer().namespace.delete_file(&path, options)).unwrap();
    }

    fn wait_for_propagation(&self) {
        self.drive.simulation.run_for(PROPAGATION_DELAY);
    }

    /// From now on, only records and short files leave the site.
    fn block_long_content(&self) {
        self.drive.simulation.run_for(REPAIR_DELAY);
        let site = self.site;
        deliver_only(&self.drive.simulation, move |message| {
            !(is_at_site(message.source, site) && !is_at_site(message.destination, site) && has_content(message))
        });
    }

    fn isolate_site(&self) {
        self.wait_for_propagation();
        let (inside, outside) = self.drive.partition_peers(self.site);
        self.drive.simulation.partition_network(&inside, &outside);
    }

    fn list_heads(&self) -> Vec<Arc<CertifiedRecord>> {
        let (writer, roster) = (self.get_writer(), self.drive.cluster.find_newest_roster());
        let shards = roster.iterate_file_shards().filter(|&(shard, _)| roster.get_home_site(shard).is_some());
        shards.flat_map(|(shard, _)| writer.heads.list_shard(shard, None, usize::MAX)).collect()
    }

    /// Returns the log that `name` leads to now.
    fn find_log(&self, name: &str) -> LogId {
        let (writer, path) = (self.get_writer(), parse_path(&format!("camp/{name}")));
        let version = self.drive.simulation.block_on(writer.namespace.read_newest_at_path(&path, DEFAULT_TIMEOUT));
        LogId::File(version.unwrap().unwrap().file_key)
    }

    /// Gives the other sites `heads`, as if only those had left the isolated site.
    fn deliver_heads(&self, heads: impl IntoIterator<Item = Arc<CertifiedRecord>>) {
        let servers = list_site_servers(&self.drive.cluster.find_newest_roster(), THIRD_SITE);
        for head in heads {
            servers.iter().for_each(|&it| _ = self.drive.get_services(it).heads.add_verified_record(head.clone()));
        }
    }

    fn deliver_logs(&self, logs: &[LogId]) {
        self.wait_for_propagation();
        self.deliver_heads(self.list_heads().into_iter().filter(|head| logs.contains(&head.log)));
    }

    /// Destroys `site`, recovers the drive, and checks that a repetition of the recovery changes nothing.
    fn destroy_site(&self, site: SiteId) -> Tree {
        self.recover_drive(site);
        self.roll_back_home()
    }

    fn recover_drive(&self, site: SiteId) {
        let HomeDrive { simulation, cluster } = &self.drive;
        self.wait_for_propagation();
        let servers = list_site_servers(&cluster.find_newest_roster(), site);
        self.drive.partition_peers(site).0.into_iter().for_each(|peer| cluster.decommission_peer(peer));
        simulation.clear_message_filter();
        simulation.heal_network();
        simulation.run_for(REPAIR_DELAY * 2);
        let request = RecoveryRequest { lost_servers: servers.into_iter().map(get_peer_name).collect() };
        let admin = self.drive.get_services(SERVER);
        simulation.block_on(admin.membership.recover_drive(request, REPAIR_DELAY * 6)).unwrap();
        simulation.run_for(REPAIR_DELAY);
    }

    fn roll_back_home(&self) -> Tree {
        roll_back_files(&self.drive);
        self.drive.simulation.run_for(REPAIR_DELAY * 2);
        let tree = self.read_tree();
        assert_eq!(roll_back_files(&self.drive), BTreeMap::new(), "a second rollback follows {tree:#?}");
        tree
    }

    fn move_home(&mut self, site: SiteId) {
        let (drive, admin) = (&self.drive, self.drive.get_services(SERVER));
        let site_name = &drive.cluster.find_newest_roster().sites[site.0 as usize].name;
        drive.simulation.block_on(admin.membership.move_home("camp", site_name, DEFAULT_TIMEOUT.into())).unwrap();
        drive.run_until(|| {
            let roster = admin.roster.get_roster();
            roster.iterate_volumes().all(|volume| describe_volume(&roster, volume).settled)
                && drive.fetch_report(SERVER).is_some_and(|report| report.incomplete_version_count == Some(0))
        });
        self.site = site;
    }

    /// Walks the home, and checks that no directory has two names.
    fn read_tree(&self) -> Tree {
        let (reader, simulation) = (self.drive.get_services(SERVER), &self.drive.simulation);
        let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
        let (mut tree, mut pending_paths) = (Tree::default(), vec![parse_path("camp")]);
        while let Some(directory) = pending_paths.pop() {
            let page = simulation.block_on(reader.list_directory(&directory, PageRequest::default(), options));
            for entry in page.unwrap().entries {
                let path = directory.join(&entry.name).unwrap();
                let name = path.as_str()["camp/".len()..].to_owned();
                if entry.kind == FileKind::Directory {
                    let id = simulation.block_on(reader.get_info(&path, options)).unwrap().directory_id.unwrap();
                    assert!(!tree.directories.values().any(|it| *it == id), "{name} is a second name: {tree:#?}");
                    tree.directories.insert(name, id);
                    pending_paths.push(path);
                    continue;
                }
                let content = simulation.block_on(async {
                    let file = reader.open_file(&path, options).await?;
                    file.read_range(0..LABEL_LENGTH as u64, DEFAULT_TIMEOUT).await?.try_collect::<Vec<_>>().await
                });
                let label = content.map_or("lost".into(), |chunks| String::from_utf8(chunks.concat()).unwrap());
                tree.files.insert(name, label.trim().to_owned());
            }
        }
        tree
    }
}

#[track_caller]
fn assert_files(tree: &Tree, expected: &[(&str, &str)]) {
    assert_eq!(Vec::from_iter(tree.files.iter().map(|(name, label)| (&**name, &**label))), expected);
}

#[test]
fn deleted_file_stays_deleted_if_its_successor_is_lost() {
    let home = RecoveryDrive::start();
    home.save_files(&[("plan", "deleted", LONG_LENGTH)]);
    home.block_long_content();
    home.delete_file("plan");
    home.wait_for_propagation();
    home.save_files(&[("plan", "new", LONG_LENGTH)]);
    assert_files(&home.destroy_site(HOME_SITE), &[("plan", "lost")]);
}

#[test]
fn new_file_does_not_depend_on_the_lost_move_of_its_predecessor() {
    let home = RecoveryDrive::start();
    home.save_files(&[("edited.log", "first", LONG_LENGTH)]);
    home.block_long_content();
    for name in ["created", "edited"] {
        home.save_files(&[(&format!("{name}.log"), "rotated", LONG_LENGTH)]);
        home.move_entry(&format!("{name}.log"), &format!("{name}.old"));
        home.save_files(&[(&format!("{name}.log"), "new", SHORT_LENGTH)]);
    }
    let tree = home.destroy_site(HOME_SITE);
    let copy_name = tree.files.keys().find(|name| name.starts_with("edited (version 1 by ")).expect("a copy");
    assert_files(
        &tree,
        &[("created.log", "new"), ("created.old", "lost"), (copy_name, "first"), ("edited.log", "new")],
    );
}

#[test]
fn renamed_part_goes_back_with_its_file_set() {
    let home = RecoveryDrive::start();
    home.save_files(&[("scan", "scan 1", LONG_LENGTH), ("index", "index 1", SHORT_LENGTH)]);
    home.block_long_content();
    home.save_files(&[("scan", "scan 2", LONG_LENGTH), ("index", "index 2", SHORT_LENGTH)]);
    home.move_entry("index", "renamed");
    home.move_entry("renamed", "renamed-again");
    assert_files(&home.destroy_site(HOME_SITE), &[("index", "index 1"), ("scan", "scan 1")]);
}

#[test]
fn moved_file_survives_if_only_the_next_file_of_its_name_has_left() {
    let mut home = RecoveryDrive::start();
    for name in ["lost", "whole", "replaced", "deleted"] {
        home.save_files(&[(name, name, SHORT_LENGTH)]);
        home.save_files(&[(&format!("{name}.new"), "new", SHORT_LENGTH)]);
    }
    home.isolate_site();
    let mut logs = Vec::new();
    for name in ["lost", "whole", "replaced", "deleted"] {
        let (old_name, new_name) = (format!("{name}.old"), format!("{name}.new"));
        logs.extend([home.find_log(name), home.find_log(&new_name)]);
        if name != "replaced" {
            home.move_entry(name, &old_name);
        }
        home.move_entry(&new_name, name);
    }
    home.delete_file("deleted");
    logs.push(home.find_log("whole.old"));
    home.deliver_logs(&logs);
    let tree = home.destroy_site(HOME_SITE);
    let find_copy = |prefix| tree.files.keys().find(|name| name.starts_with(prefix)).expect(prefix).as_str();
    let expected = [
        (find_copy("deleted (version 1 by "), "deleted"),
        ("lost", "new"),
        (find_copy("lost (version 1 by "), "lost"),
        ("replaced", "new"),
        ("whole", "new"),
        ("whole.old", "whole"),
    ];
    assert_files(&tree, &expected);
    home.site = THIRD_SITE;
    home.save_files(&[("whole.old", "later", SHORT_LENGTH)]);
    assert_eq!(roll_back_files(&home.drive), BTreeMap::new());
}

#[test]
fn moves_during_an_earlier_outage_do_not_count_as_lost() {
    let home = RecoveryDrive::start();
    ["edited", "deleted"].into_iter().for_each(|name| home.save_files(&[(name, "first", SHORT_LENGTH)]));
    home.isolate_site();
    for name in ["edited", "deleted"].repeat(4) {
        home.move_entry(name, &format!("{name}~"));
        home.save_files(&[(name, "later", SHORT_LENGTH)]);
        home.delete_file(&format!("{name}~"));
    }
    home.delete_file("deleted");
    home.drive.simulation.heal_network();
    home.drive.simulation.run_for(REPAIR_DELAY * 3);
    assert_files(&home.destroy_site(HOME_SITE), &[("edited", "later")]);
}

#[test]
fn move_is_undone_although_another_part_of_its_file_set_was_saved_after_a_recovery() {
    // That save follows an earlier recovery, or is between this one and its rollback.
    for has_earlier_recovery in [true, false] {
        let mut home = RecoveryDrive::start();
        home.save_files(&[("scan", "first", SHORT_LENGTH), ("index", "first", SHORT_LENGTH)]);
        if has_earlier_recovery {
            home.destroy_site(HOME_SITE);
            home.move_home(OTHER_SITE);
            home.save_files(&[("index", "later", SHORT_LENGTH)]);
        }
        home.isolate_site();
        home.move_entry("scan", "moved");
        home.deliver_logs(&[home.find_log("scan")]);
        home.recover_drive(home.site);
        if !has_earlier_recovery {
            home.site = THIRD_SITE;
            home.save_files(&[("index", "later", SHORT_LENGTH)]);
        }
        assert_files(&home.roll_back_home(), &[("index", "later"), ("scan", "first")]);
    }
}

#[test]
fn repeated_rollback_revives_no_part_of_a_file_set_that_the_first_has_undone() {
    let home = RecoveryDrive::start();
    home.save_files(&[("scan", "first", SHORT_LENGTH)]);
    home.block_long_content();
    home.save_files(&[("scan", "second", LONG_LENGTH), ("index", "second", SHORT_LENGTH)]);
    home.drive.simulation.run_for(REPAIR_DELAY);
    home.save_files(&[("index", "third", LONG_LENGTH)]);
    home.move_entry("scan", "scan.old");
    home.save_files(&[("scan", "new", SHORT_LENGTH)]);
    home.drive.simulation.run_for(REPAIR_DELAY);
    home.isolate_site();
    home.move_entry("index", "index.old");
    home.deliver_logs(&[home.find_log("index")]);
    let tree = home.destroy_site(HOME_SITE);
    assert!(tree.files["scan"] == "new" && !tree.files.contains_key("index"), "{tree:#?}");
}

#[test]
fn shapefile_is_writable_whichever_records_of_a_part_have_left() {
    let mut home = RecoveryDrive::start();
    // Bits 0 and 1 say which heads leave. Without bit 2 the `.shp` is missing, and its head is a guard.
    let names = Vec::from_iter((0..8).map(|number| ["shp", "dbf"].map(|extension| format!("{number}.{extension}"))));
    names[4..].iter().for_each(|[main, _]| home.save_files(&[(main, "first", SHORT_LENGTH)]));
    names.iter().for_each(|[_, part]| home.save_files(&[(part, "first", SHORT_LENGTH)]));
    home.isolate_site();
    for (number, [_, part]) in names.iter().enumerate() {
        let (old_heads, part_log) = (home.list_heads(), home.find_log(part));
        for label in ["second", "third"] {
            home.save_files(&[(part, label, SHORT_LENGTH)]);
        }
        let mut heads = home.list_heads();
        heads.retain(|head| !old_heads.iter().any(|old| (old.log, old.slot) == (head.log, head.slot)));
        assert_eq!(heads.len(), 2);
        home.deliver_heads(heads.into_iter().filter(|head| number >> usize::from(head.log == part_log) & 1 == 1));
    }
    assert_eq!(Vec::from_iter(home.destroy_site(HOME_SITE).files.into_values()), ["first"; 12]);
    home.site = THIRD_SITE;
    names.iter().flatten().rev().for_each(|name| home.save_files(&[(name, "later", SHORT_LENGTH)]));
    assert_eq!(Vec::from_iter(home.read_tree().files.into_values()), ["later"; 16]);
}

#[test]
fn part_that_is_moved_over_another_part_goes_back_with_its_earlier_file_set() {
    for [source, destination] in [["index", "map"], ["map", "index"]] {
        let home = RecoveryDrive::start();
        home.save_files(&[("scan", "first", SHORT_LENGTH), ("index", "first", SHORT_LENGTH)]);
        home.block_long_content();
        home.save_files(&[("scan", "second", LONG_LENGTH), ("index", "second", LONG_LENGTH)]);
        home.save_files(&[("map", "second", LONG_LENGTH)]);
        home.wait_for_propagation();
        home.save_files(&[("map", "third", SHORT_LENGTH), ("index", "third", SHORT_LENGTH)]);
        home.isolate_site();
        home.move_entry(destination, "merged");
        home.deliver_logs(&[destination, "merged"].map(|name| home.find_log(name)));
        home.move_entry(source, "merged");
        home.deliver_logs(&[source, "merged"].map(|name| home.find_log(name)));
        home.move_entry("merged", "done");
        home.deliver_logs(&["merged", "done"].map(|name| home.find_log(name)));
        let mut tree = home.destroy_site(HOME_SITE);
        tree.files.retain(|name, _| !is_copy(name));
        assert_files(&tree, &[("index", "first"), ("scan", "first")]);
    }
}

#[test]
fn laptop_saves_the_successor_of_an_undone_part_as_a_copy() {
    let home = RecoveryDrive::start();
    home.save_files(&[("scan", "first", SHORT_LENGTH), ("index", "first", SHORT_LENGTH)]);
    home.block_long_content();
    home.save_files(&[("scan", "second", LONG_LENGTH), ("index", "second", SHORT_LENGTH)]);
    home.save_files(&[("index", "third", SHORT_LENGTH)]);
    let options = ReadOptions { min_version: 3, ..ReadOptions::default() };
    home.drive.simulation.block_on(home.drive.read_file("index", options)).unwrap();
    home.destroy_site(HOME_SITE);
    let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
    home.drive.simulation.block_on(home.drive.read_file("index", options)).unwrap();
    home.drive.run_until(|| home.read_tree().files.values().any(|label| label == "third"));
    assert_eq!(Vec::from_iter(home.read_tree().files.into_values()), ["first", "third", "first"]);
}

#[test]
fn later_recovery_undoes_no_save_that_followed_an_earlier_one() {
    // The second recovery is of another home, or of the same one at its new site.
    for site in [THIRD_SITE, OTHER_SITE] {
        let mut home = RecoveryDrive::start();
        let admin = home.drive.get_services(SERVER);
        home.drive.simulation.block_on(create_home(&admin, "field", OTHER_SITE)).unwrap();
        home.save_files(&[("survey", "first", SHORT_LENGTH)]);
        home.block_long_content();
        home.save_files(&[("survey", "second", LONG_LENGTH), ("scan", "scan", LONG_LENGTH)]);
        assert_eq!(home.destroy_site(HOME_SITE).files["survey"], "first");
        home.move_home(site);
        home.save_files(&[("survey", "later", SHORT_LENGTH)]);
        assert_eq!(home.destroy_site(OTHER_SITE).files["survey"], "later");
    }
}

#[test]
fn directory_has_one_name_whichever_records_of_its_moves_have_left() {
    const NAMES: [&str; 3] = ["open", "checked", "done"];
    let home = RecoveryDrive::start();
    // Each bit of a directory's number says whether the head of the name with that index leaves.
    let numbers = 0..1 << NAMES.len();
    numbers.clone().for_each(|number| home.save_files(&[(&format!("open-{number}/data"), "data", SHORT_LENGTH)]));
    home.isolate_site();
    let mut logs = Vec::new();
    for number in numbers.clone() {
        let names = NAMES.map(|name| format!("{name}-{number}"));
        names.windows(2).for_each(|pair| home.move_entry(&pair[0], &pair[1]));
        let delivered_names = names.iter().enumerate().filter(|(index, _)| number >> index & 1 == 1);
        logs.extend(delivered_names.map(|(_, name)| home.find_log(name)));
    }
    home.deliver_logs(&logs);
    let tree = home.destroy_site(HOME_SITE);
    let expected_names = ["open-0", "open-1", "open-2", "checked-3", "done-4", "done-5", "done-6", "done-7"];
    let expected_paths = BTreeSet::from(expected_names.map(|name| format!("{name}/data")));
    assert_eq!(BTreeSet::from_iter(tree.files.into_keys()), expected_paths);
}

#[test]
fn directories_that_contain_each_other_get_a_path() {
    // With the tombstone of `outer`, no path leads to the cycle.
    for has_tombstone in [false, true] {
        let home = RecoveryDrive::start();
        home.save_files(&[("outer/plan", "plan", SHORT_LENGTH)]);
        home.save_files(&[("outer/inner/scan", "scan", SHORT_LENGTH)]);
        home.isolate_site();
        home.move_entry("outer/inner", "inner");
        home.move_entry("outer", "inner/outer");
        home.deliver_logs(&["inner/outer", "outer"].map(|name| home.find_log(name))[..1 + has_tombstone as usize]);
        let tree = home.destroy_site(HOME_SITE);
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(tree.files.values())), ["plan", "scan"], "{tree:#?}");
        assert!(has_tombstone || tree.files.contains_key("outer/inner/scan"), "{tree:#?}");
    }
}

#[test]
fn new_directory_does_not_get_the_id_of_one_whose_creation_is_lost() {
    let home = RecoveryDrive::start();
    home.isolate_site();
    home.save_files(&[("new/data", "data", SHORT_LENGTH)]);
    home.move_entry("new", "job");
    home.deliver_logs(&[home.find_log("job")]);
    home.destroy_site(HOME_SITE);
    let admin = home.drive.get_services(SERVER);
    home.drive
        .simulation
        .block_on(admin.namespace.create_directory(&parse_path("camp/new"), Default::default()))
        .unwrap();
    assert_eq!(Vec::from_iter(home.read_tree().directories.keys()), ["job", "new"]);
}

#[test]
fn file_sets_go_back_whole_although_their_parts_are_on_different_pages() {
    const SET_COUNT: usize = 12;
    let home = RecoveryDrive::start();
    (0..900).for_each(|index| home.save_files(&[(&format!("other-{index}"), "other", 0)]));
    let names = Vec::from_iter((0..SET_COUNT).map(|index| [format!("scan-{index}"), format!("index-{index}")]));
    names
        .iter()
        .for_each(|[scan, index]| home.save_files(&[(scan, "first", SHORT_LENGTH), (index, "first", SHORT_LENGTH)]));
    home.block_long_content();
    for [scan, index] in &names {
        home.save_files(&[(scan, "second", LONG_LENGTH), (index, "second", SHORT_LENGTH)]);
        // The head of the scan no longer names the index.
        home.save_files(&[(scan, "third", LONG_LENGTH)]);
    }
    let tree = home.destroy_site(HOME_SITE);
    assert_eq!(Vec::from_iter(names.iter().flatten().map(|name| &tree.files[name])), ["first"; SET_COUNT * 2]);
}

#[test]
fn version_that_was_saved_at_another_site_counts_although_its_history_was_unreadable() {
    let mut home = RecoveryDrive::start();
    home.save_files(&[("scan", "first", SHORT_LENGTH), ("index", "first", SHORT_LENGTH)]);
    home.drive.simulation.run_for(REPAIR_DELAY);
    deliver_only(&home.drive.simulation, |message| {
        !leaves_home(message) || message.method != Method::READ_VERSIONS && !has_content(message)
    });
    // The writer's site gets the off-site copies, and cannot read the parts that precede them.
    home.site = OTHER_SITE;
    home.save_files(&[("scan", "second", SHORT_LENGTH), ("index", "second", SHORT_LENGTH)]);
    home.site = HOME_SITE;
    ["scan", "index"].into_iter().for_each(|name| home.save_files(&[(name, "third", LONG_LENGTH)]));
    home.drive.simulation.run_for(REPAIR_DELAY * 2);
    home.block_long_content();
    home.drive.simulation.run_for(REPAIR_DELAY * 3);
    assert_files(&home.destroy_site(HOME_SITE), &[("index", "second"), ("scan", "second")]);
}

fn is_copy(path: &str) -> bool {
    path.contains(" (version ")
}

/// One file, under all of its names.
#[derive(Debug, Default)]
struct ModelFile {
    /// The number of its last save.
    version: usize,
    /// The recovery must continue it from this version or a later one, unless it `may_be_removed`.
    min_version: Option<usize>,
    /// Whether its newest version includes a save whose content may not have left.
    is_at_risk: bool,
    may_be_removed: bool,
    /// Whether every server knows its deletion.
    is_deleted: bool,
    /// Its moves while the site was isolated. Without the record between two of them, it can have both names.
    isolated_move_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Uplink {
    Open,
    ShortContentOnly,
    Closed,
}

/// The generated operations since the last recovery.
#[derive(Debug, Default)]
struct Model {
    files: Vec<ModelFile>,
    /// The index in `files` of each path.
    paths: BTreeMap<String, usize>,
    directories: BTreeSet<String>,
    /// The index and the version of both parts of each file set.
    file_sets: Vec<[(usize, usize); 2]>,
}

impl Model {
    fn choose<'a>(home: &RecoveryDrive, items: impl IntoIterator<Item = &'a String>) -> Option<String> {
        let items = Vec::from_iter(items);
        (!items.is_empty()).then(|| items[home.drive.simulation.generate_range(0..items.len())].clone())
    }

    fn generate_path(&self, home: &RecoveryDrive, prefix: &str) -> String {
        let simulation = &home.drive.simulation;
        let parent = Self::choose(home, &self.directories).filter(|_| simulation.generate_bool(0.6));
        let name = format!("{prefix}{}", simulation.generate_range(0..3));
        parent.map_or(name.clone(), |parent| format!("{parent}/{name}"))
    }

    fn save_files(&mut self, home: &RecoveryDrive, paths: &[String], uplink: Uplink) {
        let (mut parts, mut saves, mut is_at_risk) = (Vec::new(), Vec::new(), uplink == Uplink::Closed);
        for path in paths {
            let index = *self.paths.entry(path.clone()).or_insert(self.files.len());
            self.files.resize_with(self.files.len().max(index + 1), ModelFile::default);
            let length = if home.drive.simulation.generate_bool(0.4) { LONG_LENGTH } else { SHORT_LENGTH };
            // A short version that replaces a lost one counts, but the model does not rely on that.
            is_at_risk |= self.files[index].is_at_risk || length == LONG_LENGTH && uplink != Uplink::Open;
            self.files[index].version += 1;
            parts.push((index, self.files[index].version));
            saves.push((path, format!("{index} {}", self.files[index].version), length));
        }
        for &(index, version) in &parts {
            let file = &mut self.files[index];
            (file.is_at_risk, file.min_version) =
                (is_at_risk, if is_at_risk { file.min_version } else { Some(version) });
        }
        self.file_sets.extend(<[_; 2]>::try_from(parts));
        println!("save {saves:?}");
        home.save_files(&Vec::from_iter(saves.iter().map(|(path, label, length)| (&***path, &**label, *length))));
        // The copy of a short file may wait behind that of a long one.
        for path in paths.iter().filter(|_| !is_at_risk) {
            let tree = home.drive.find_tree(home.get_writer().environment.peer_id, path);
            home.drive.run_until(|| home.drive.count_copies(home.site, tree)[1] > 0);
        }
    }

    fn move_directory(&mut self, home: &RecoveryDrive, source: &str, destination: &str) {
        println!("move {source} to {destination}");
        home.move_entry(source, destination);
        let rename = |path: &String| match path.strip_prefix(source).filter(|it| it.is_empty() || it.starts_with('/')) {
            Some(suffix) => format!("{destination}{suffix}"),
            None => path.clone(),
        };
        self.directories = self.directories.iter().map(rename).collect();
        self.paths = self.paths.iter().map(|(path, &index)| (rename(path), index)).collect();
    }

    fn run_operation(&mut self, home: &RecoveryDrive, uplink: Uplink) {
        let (path, directory) = (self.generate_path(home, "file"), self.generate_path(home, "directory"));
        let existing = Self::choose(home, self.paths.keys()).filter(|existing| *existing != path);
        match (home.drive.simulation.generate_range(0..10), existing) {
            (0 | 1, Some(other)) => self.save_files(home, &[path, other], uplink),
            (2 | 3, Some(source)) => {
                println!("move {source} to {path}");
                home.move_entry(&source, &path);
                let index = self.paths.remove(&source).unwrap();
                self.files[index].isolated_move_count += usize::from(uplink == Uplink::Closed);
                if let Some(replaced) = self.paths.insert(path, index) {
                    self.files[replaced].may_be_removed = true;
                    self.files[index].is_at_risk |= self.files[replaced].is_at_risk;
                }
            }
            (4, Some(deleted)) => {
                println!("delete {deleted}");
                home.delete_file(&deleted);
                let file = &mut self.files[self.paths.remove(&deleted).unwrap()];
                (file.may_be_removed, file.is_deleted) = (true, uplink != Uplink::Closed);
            }
            (5..=7, _) if !self.directories.contains(&directory) => match Self::choose(home, &self.directories) {
                Some(source) if self.directories.len() > 3 && !directory.starts_with(&format!("{source}/")) => {
                    self.move_directory(home, &source, &directory)
                }
                _ => {
                    self.save_files(home, &[format!("{directory}/file0")], uplink);
                    self.directories.insert(directory);
                }
            },
            _ => self.save_files(home, &[path], uplink),
        }
        home.wait_for_propagation();
    }

    /// Checks `tree`, and continues from it.
    fn check_recovery(&mut self, tree: &Tree) {
        let mut versions = vec![Vec::<usize>::new(); self.files.len()];
        let parse_label = |label: &str| {
            let (index, version) = label.split_once(' ')?;
            Some((index.parse::<usize>().ok()?, version.parse().ok()?))
        };
        // A server that has shown a version saves it again as a conflict copy, so only other names count as second ones.
        let mut copied_versions = versions.clone();
        for (path, (index, version)) in tree.files.iter().filter_map(|(path, it)| Some((path, parse_label(it)?))) {
            (if is_copy(path) { &mut copied_versions } else { &mut versions })[index].push(version);
        }
        println!("recovered {:?}", tree.files);
        for (index, (file, versions)) in self.files.iter().zip(&versions).enumerate() {
            assert!(!file.is_deleted || versions.is_empty(), "the deleted file {index} is back");
            assert!(versions.len() <= file.isolated_move_count.max(1), "file {index} has two names");
            let is_continued = versions.iter().chain(&copied_versions[index]).max() >= file.min_version.as_ref();
            assert!(is_continued || file.may_be_removed, "file {index} lacks {:?}", file.min_version);
        }
        for parts in self.file_sets.iter().filter(|parts| parts.iter().all(|it| !self.files[it.0].may_be_removed)) {
            let [first, second] = parts.map(|(index, version)| {
                [&versions, &copied_versions].map(|versions| versions[index].iter().any(|&it| it >= version))
            });
            let is_whole =
                [(first, second), (second, first)].iter().all(|(part, other)| !part[0] || other.contains(&true));
            assert!(is_whole, "the file set {parts:?} is split");
        }
        (self.file_sets, self.paths) = Default::default();
        self.directories = tree.directories.keys().filter(|path| !path.starts_with("lost+found")).cloned().collect();
        self.files.iter_mut().for_each(|file| *file = ModelFile { is_deleted: true, ..ModelFile::default() });
        for (path, label) in tree.files.iter().filter(|(path, _)| !is_copy(path)) {
            // A lost file, or the second name of one, becomes a new file when it is saved.
            let parsed = parse_label(label).filter(|&(index, _)| versions[index].len() == 1);
            if let Some((index, version)) = parsed {
                self.files[index] = ModelFile { version, min_version: Some(version), ..ModelFile::default() };
                self.paths.insert(path.clone(), index);
            } else if let Some((index, _)) = parse_label(label) {
                self.files[index] = ModelFile { isolated_move_count: usize::MAX, ..ModelFile::default() };
            }
        }
    }
}

fn run_generated_recoveries(seed: u64) {
    let (mut home, mut model) = (RecoveryDrive::start(), Model::default());
    // The drive always starts from the same seed.
    (0..seed).for_each(|_| _ = home.drive.simulation.generate_bool(0.5));
    home.drive.simulation.run_for(Duration::from_millis(seed * 37));
    for site in [HOME_SITE, OTHER_SITE] {
        if site != home.site {
            home.move_home(site);
        }
        (0..12).for_each(|_| model.run_operation(&home, Uplink::Open));
        home.block_long_content();
        (0..12).for_each(|_| model.run_operation(&home, Uplink::ShortContentOnly));
        home.isolate_site();
        for _ in 0..8 {
            model.run_operation(&home, Uplink::Closed);
            home.deliver_heads(home.list_heads().into_iter().filter(|_| home.drive.simulation.generate_bool(0.15)));
        }
        println!("seed {seed} destroys site {site:?}");
        model.check_recovery(&home.destroy_site(site));
    }
}

#[test]
fn two_recoveries_after_generated_operations_give_states_that_could_have_existed() {
    (0..8).for_each(run_generated_recoveries);
}

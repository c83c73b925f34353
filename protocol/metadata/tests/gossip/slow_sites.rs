//! A slow site has every record, so without its link it still shows what was saved before. Only an import's
//! records arrive later.

use meshdrive_core::ids::{DirectoryId, FileKey};
use meshdrive_core::record::LogId;

use crate::cluster::*;
use crate::writer::{create_key, create_root_key};

#[test]
fn isolated_site_lists_and_reads_a_directory_that_it_has_never_used() {
    for reader in list_readers() {
        let cluster = Cluster::start();
        let directory = cluster.create_directory(create_root_key("directory"));
        cluster.run_for(SECOND * 10);
        let file_keys = ["a", "b", "c"].map(|name| create_key(directory, name));
        file_keys.iter().for_each(|&file_key| _ = cluster.write_file(file_key));
        cluster.run_for(SECOND * 2);
        cluster.isolate_site(SLOW_SITE);
        cluster.run_for(SECOND * 10);
        assert_eq!(cluster.list_entries(reader, directory, LOCAL).unwrap().len(), file_keys.len());
        assert_eq!(cluster.read_version(reader, file_keys[0], LOCAL), Ok(1));
    }
}

/// Saves files in `directory` until their records exceed the writer's share of the slow site's link, and returns the last.
fn exhaust_share(cluster: &Cluster, directory: DirectoryId) -> FileKey {
    for round in 0..100 {
        let file_keys = Vec::from_iter((0..256).map(|index| create_key(directory, &format!("{round}-{index}"))));
        cluster.write_files(&file_keys);
        cluster.run_for(WAN_LATENCY * 3);
        let heads = &cluster.get_peer(get_server(SLOW_SITE, 0)).heads;
        if let Some(&file_key) = file_keys.iter().find(|&&file_key| heads.get_slot(LogId::File(file_key)) == 0) {
            return file_key;
        }
    }
    panic!("the slow site gets every record of an import");
}

#[test]
fn used_paths_are_current_while_records_of_import_follow() {
    let cluster = Cluster::start();
    let [import, used, unused] =
        ["import", "used", "unused"].map(|name| cluster.create_directory(create_root_key(name)));
    cluster.run_for(SECOND * 10);
    assert_eq!(cluster.list_entries(get_laptop(SLOW_SITE), used, LOCAL).unwrap().len(), 0);
    cluster.drop_repair_and(&[]);
    let imported_key = exhaust_share(&cluster, import);
    let list_keys = |directory| Vec::from_iter((0..256).map(|index| create_key(directory, &format!("late-{index}"))));
    let has_head = |file_key| cluster.get_peer(get_server(SLOW_SITE, 0)).heads.get_slot(LogId::File(file_key)) == 1;
    cluster.write_files(&[list_keys(import), list_keys(used), list_keys(unused)].concat());

    // Another writer has a share of its own.
    let other_key = create_key(unused, "other");
    cluster.write_file_from(get_laptop(1), other_key);
    cluster.run_for(VISIBILITY_LIMIT);
    assert!(has_head(other_key) && list_keys(used).into_iter().all(has_head));
    assert!(!has_head(imported_key) && !list_keys(unused).into_iter().all(has_head));

    for reader in list_readers() {
        assert_eq!(cluster.read_version(reader, imported_key, LOCAL), Ok(1));
        assert_eq!(cluster.list_entries(reader, unused, LOCAL).unwrap().len(), 257);
    }
    cluster.clear_message_filter();
    cluster.run_for(SECOND * 20);
    let [slow, fast] = [SLOW_SITE, 0].map(|site| cluster.get_peer(get_server(site, 1)).heads.get_fingerprint());
    assert_eq!(slow, fast);
}

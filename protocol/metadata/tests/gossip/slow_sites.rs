//! A slow site has every record, so without its link it still shows what was saved before.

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

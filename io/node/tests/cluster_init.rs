//! Provisions fleets and opens their data directories.
#![cfg(test)]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use meshdrive_core::ids::PeerId;
use meshdrive_core::roster::{LinkClass, Role};
use meshdrive_node::provision::{DataDirectory, generate_identity, initialize_cluster};
use tempfile::{TempDir, tempdir};

const FLEET: &str = r#"name = "furnival"
chunk_size = 4096

[[peer]]
name = "perth-1"
member = "ops"
site = "perth"
kind = "server"
listen = "0.0.0.0:7400"
advertise = "perth-1.invalid:7400"
api = "127.0.0.1:7401"
upload_limit = 50000000

[[site]]
name = "kiruna"
link = "geo"
inbound = false

[[peer]]
name = "ana-laptop"
member = "ana"
site = "kiruna"
kind = "laptop"
listen = "127.0.0.1:7402"
"#;

fn provision_fleet(directory: &TempDir, fleet: &str) -> anyhow::Result<Vec<PathBuf>> {
    let fleet_file = directory.path().join("fleet.toml");
    fs::write(&fleet_file, fleet)?;
    initialize_cluster(&fleet_file, &directory.path().join("peers"))
}

fn get_open_error(path: &Path) -> String {
    format!("{:#}", DataDirectory::open(path).err().unwrap())
}

#[test]
fn data_directories_match_the_fleet_file_in_any_spelling() {
    let respelled = FLEET.replace("50000000", "\"50 MB/s\"").replace("4096", "\"4KiB\"").replace("\"geo\"", "\"GEO\"");
    let respelled =
        format!("\u{feff}{}", respelled.replace("site = \"kiruna\"", "site = \"Kiruna\"").replace('\n', "\r\n"));
    for fleet in [FLEET, &respelled] {
        let directory = tempdir().unwrap();
        let paths = provision_fleet(&directory, fleet).unwrap();
        let [server, laptop] = [0, 1].map(|index| DataDirectory::open(&paths[index]).unwrap());
        let roster = laptop.genesis.get_roster();
        assert_eq!(roster, server.genesis.get_roster());
        assert_eq!((server.peer_id, laptop.peer_id), (PeerId(0), PeerId(1)));
        assert_eq!((roster.chunk_size, server.config.upload_limit), (4096, Some(50_000_000)));
        assert_eq!(roster.peers[0].address, "perth-1.invalid:7400");
        assert_eq!((roster.sites[1].link, roster.sites[1].inbound), (LinkClass::Geo, false));
        assert_eq!([0, 1].map(|id| roster.get_role_at(PeerId(id), 1)), [Some(Role::Admin), Some(Role::Writer)]);
        assert_ne!(server.api_token, laptop.api_token);
        for secret in ["identity", "api-token", "files-token"] {
            assert_eq!(fs::metadata(paths[0].join(secret)).unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
}

#[test]
fn invalid_fleet_names_the_cause_and_leaves_no_data_directory() {
    for (original, replacement, expected) in [
        ("4096", "100", "chunk_size must be 4096 to 1048576"),
        ("\"ana-laptop\"", "\"PERTH-1\"", "duplicate peer name"),
        ("\"ana-laptop\"", "\"a/../../b\"", "must not contain a slash"),
        ("\"ana\"", "\"\"", "the member name must have"),
        ("\"server\"", "\"laptop\"", "at least one peer with kind"),
        ("\"server\"", "\"desktop\"", "unknown variant `desktop`"),
        ("upload_limit", "upload_limt", "line 12 (`upload_limt = 50000000`): unknown field"),
        ("50000000", "\"50Mb/s\"", "bits or bytes"),
        ("50000000", "0", "above 0"),
        ("50000000", "-5", "not a byte count"),
        ("advertise", "#", "set advertise"),
        ("perth-1.invalid:7400", "perth-1.invalid", "HOST:PORT"),
        ("site = \"kiruna\"", "site = \"kirunna\"", "check both names"),
        ("api =", "public_key =", "meshdrive keygen"),
    ] {
        let directory = tempdir().unwrap();
        let error = format!("{:#}", provision_fleet(&directory, &FLEET.replace(original, replacement)).unwrap_err());
        assert!(error.contains(expected), "{replacement}: {error}");
        assert_eq!(fs::read_dir(directory.path().join("peers")).into_iter().flatten().count(), 0);
    }
}

#[test]
fn second_initialization_keeps_the_first_keys() {
    let directory = tempdir().unwrap();
    let identity_file = provision_fleet(&directory, FLEET).unwrap()[0].join("identity");
    let identity = fs::read(&identity_file).unwrap();
    assert!(provision_fleet(&directory, FLEET).unwrap_err().to_string().contains("already exists"));
    assert_eq!(fs::read(&identity_file).unwrap(), identity);
}

#[test]
fn data_directory_is_exclusive_until_dropped() {
    let directory = tempdir().unwrap();
    let paths = provision_fleet(&directory, FLEET).unwrap();
    let first = DataDirectory::open(&paths[0]).unwrap();
    assert!(get_open_error(&paths[0]).contains("in use by another meshdrive process"));
    drop(first);
    DataDirectory::open(&paths[0]).unwrap();
}

#[test]
fn damaged_files_are_refused() {
    for (file, expected) in [("roster", "corrupt"), ("identity", "corrupt"), ("config.toml", "config.toml")] {
        let directory = tempdir().unwrap();
        let paths = provision_fleet(&directory, FLEET).unwrap();
        let content = fs::read(paths[0].join(file)).unwrap();
        fs::write(paths[0].join(file), &content[..content.len() / 3]).unwrap();
        assert!(get_open_error(&paths[0]).contains(expected), "{file}");
        fs::write(paths[1].join("api-token"), "\n").unwrap();
        assert!(DataDirectory::open(&paths[1]).is_err());
    }
}

#[test]
fn any_flipped_bit_in_the_identity_or_roster_of_a_started_server_is_repaired() {
    let directory = tempdir().unwrap();
    let path = &provision_fleet(&directory, FLEET).unwrap()[0];
    DataDirectory::open(path).unwrap();
    for file in ["identity", "roster"].map(|name| path.join(name)) {
        let content = fs::read(&file).unwrap();
        for index in (0..content.len() - 1).step_by(content.len() / 20) {
            let mut damaged_content = content.clone();
            damaged_content[index] ^= 1;
            fs::write(&file, damaged_content).unwrap();
            assert_eq!(DataDirectory::open(path).unwrap().peer_id, PeerId(0));
            assert_eq!(fs::read(&file).unwrap(), content);
        }
    }
}

#[test]
fn world_readable_secrets_are_restricted() {
    let directory = tempdir().unwrap();
    let path = &provision_fleet(&directory, FLEET).unwrap()[0];
    let secrets = ["identity", "api-token"].map(|name| path.join(name));
    secrets.iter().for_each(|secret| fs::set_permissions(secret, fs::Permissions::from_mode(0o604)).unwrap());
    DataDirectory::open(path).unwrap();
    assert_eq!(secrets.map(|secret| secret.metadata().unwrap().permissions().mode() & 0o777), [0o600; 2]);
}

#[test]
fn peer_with_its_own_keys_gets_no_secret_from_the_operator() {
    let (directory, laptop_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let public_key = generate_identity(laptop_directory.path()).unwrap();
    assert_eq!(generate_identity(laptop_directory.path()).unwrap(), public_key);
    let paths = provision_fleet(&directory, &format!("{FLEET}public_key = \"{public_key}\"")).unwrap();
    assert_eq!(fs::read_dir(&paths[1]).unwrap().count(), 2);
    for file in ["config.toml", "roster"] {
        fs::copy(paths[1].join(file), laptop_directory.path().join(file)).unwrap();
    }
    assert_eq!(DataDirectory::open(laptop_directory.path()).unwrap().peer_id, PeerId(1));
}

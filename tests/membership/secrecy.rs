//! A removed member with all its keys and every peer's stored data decrypts the earlier versions and nothing else.
//! The same holds for a member that has left a volume's list. Servers, guests and unlisted members decrypt none of that volume.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use meshdrive_core::content::TreeRoot;
use meshdrive_core::content_tree::{ObjectSource, Tree, list_chunks, read_range};
use meshdrive_core::encryption::{SecretKey, TAG_LENGTH};
use meshdrive_node::provision::DataDirectory;
use meshdrive_testbed::client::{Body, sum_metric};
use meshdrive_testbed::fleet::ADMIN_MEMBER;
use meshdrive_testbed::wan::{LinkClass, Profile, WanConfig};
use meshdrive_testbed::{Fleet, FleetSpec, LaunchOptions, Peer, retry_until_ok};
use walkdir::WalkDir;

use crate::stored_data::StoredData;
use crate::support::{BINARY, TIMEOUT, add_peer, create_spec, run_meshdrive};

const CHUNK_SIZE: usize = 64 << 10;
/// Exceeds the socket's buffers, so the writer has encrypted chunks once the client has sent this much.
const UPLOAD_PART_SIZE: usize = 2 << 20;
const EARLIER_NAMES: [&str; 7] = ["appended", "patched", "overwritten", "moved", "restored", "in-flight", "renamed"];
/// Part of every name and content that is first saved after the removal.
const LATER_MARKER: &str = "confidential-after-removal";

/// Returns three and a half incompressible chunks that differ between files.
fn create_content(name: &str) -> Vec<u8> {
    let mut content = vec![0; CHUNK_SIZE * 7 / 2];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut content);
    content
}

/// Saves each of [`EARLIER_NAMES`], removes `user-0` during an upload, and returns the number of later file versions.
async fn save_around_removal(admin: &Peer, writer: &Peer) -> Result<usize> {
    let (client, mut etags) = (&writer.client, Vec::new());
    for name in EARLIER_NAMES {
        etags.push(client.create(name, create_content(name)).with_timeout(TIMEOUT).await?.etag);
    }
    let [(sender, receiver), (mut patch_sender, patch_receiver)] =
        [(); 2].map(|()| futures::channel::mpsc::channel::<io::Result<Bytes>>(0));
    let uploads = [
        client.create(LATER_MARKER, Body::wrap_stream(receiver)),
        client.overwrite("in-flight", &etags[5], Body::wrap_stream(patch_receiver)),
    ];
    let uploads = uploads.map(|upload| tokio::spawn(upload.with_timeout(TIMEOUT).into_future()));
    // This save reuses chunks of its base before the removal begins.
    patch_sender.send(Ok(create_content("in-flight").into())).await?;
    let mut senders = [sender, patch_sender];
    let part = Bytes::from_iter(LATER_MARKER.bytes().cycle().take(UPLOAD_PART_SIZE));
    for _ in 0..3 {
        for sender in &mut senders {
            sender.send(Ok(part.clone())).await?;
        }
    }

    admin.client.remove_member("user-0").with_timeout(TIMEOUT).await?;

    for (mut sender, upload) in senders.into_iter().zip(uploads) {
        sender.send(Ok(part.clone())).await?;
        drop(sender);
        assert_eq!(upload.await??.key_version, 2);
    }
    let saves = [
        client.append("appended", LATER_MARKER),
        client.append("appended", LATER_MARKER),
        client.patch("patched", &etags[1], CHUNK_SIZE as u64, LATER_MARKER),
        client.overwrite("overwritten", &etags[2], [create_content("overwritten"), LATER_MARKER.into()].concat()),
        client.move_path("moved", &etags[3], &format!("{LATER_MARKER}-directory/{LATER_MARKER}"), None),
        client.create("renamed.tmp", [create_content("renamed"), LATER_MARKER.into()].concat()),
        client.overwrite("restored", &etags[4], LATER_MARKER),
    ];
    let version_count = saves.len() + ["upload", "in-flight", "restore"].len();
    for save in saves {
        assert_eq!(save.with_timeout(TIMEOUT).await?.key_version, 2);
    }
    run_meshdrive(&writer.data_directory, "restore restored 1").await?;
    Ok(version_count)
}

/// What the removed member's keys open.
#[derive(Default)]
struct DecryptedData {
    files: BTreeSet<(String, Vec<u8>)>,
    chunk_keys: Vec<SecretKey>,
    /// The objects of each file version whose manifest no key opens.
    sealed_versions: Vec<BTreeSet<TreeRoot>>,
}

async fn read_tree(tree: Tree, stored: &Arc<StoredData>) -> Result<Vec<u8>> {
    let size = tree.size;
    Ok(read_range(tree, 0..size, stored.clone()).try_collect::<Vec<_>>().await?.concat())
}

async fn decrypt_entries(stored: &Arc<StoredData>, removed: &DataDirectory) -> Result<DecryptedData> {
    let (keys, mut decrypted) = (stored.unwrap_keys(removed)?, DecryptedData::default());
    for (file_key, entry) in stored.list_entries(removed) {
        let Some(manifest) = keys.iter().find_map(|key| entry.manifest.open(key, (file_key, entry.version)).ok())
        else {
            decrypted
                .sealed_versions
                .extend(Some(stored.list_objects(&entry).await?).filter(|objects| !objects.is_empty()));
            continue;
        };
        let mut bytes = Vec::new();
        if let Some((content, key)) = entry.content.zip(manifest.content_key) {
            let tree = Tree::new(content.root, key, manifest.size);
            decrypted
                .chunk_keys
                .extend(list_chunks(&tree, 0..tree.size, &**stored).await?.into_iter().map(|(_, chunk)| chunk.key));
            bytes = read_tree(tree, stored).await?;
        }
        decrypted.files.insert((manifest.name, bytes));
    }
    Ok(decrypted)
}

#[tokio::test]
async fn removed_member_decrypts_only_the_versions_saved_before_its_removal() -> Result<()> {
    let fleet = Fleet::launch(BINARY, create_spec(6, 2).with_chunk_size(CHUNK_SIZE as u32)).await?;
    let later_version_count = save_around_removal(&fleet.peers[0], &fleet.peers[7]).await?;
    check_secrecy(&fleet, &fleet.peers[6], later_version_count).await
}

async fn count_fast_proposals(peer: &Peer) -> Result<f64> {
    Ok(sum_metric(&peer.client.get_metrics().await?, "meshdrive_consensus_fast_proposals").unwrap_or(0.0))
}

/// The writer's site has no acceptor, and is cut off from before the rotation until the writer has sent its proposal.
#[tokio::test]
#[ignore = "needs root, for the WAN emulator"]
async fn fast_proposal_of_a_stale_writer_leaves_nothing_under_the_old_key() -> Result<()> {
    let links = [LinkClass::Fibre, LinkClass::Fibre, LinkClass::Fibre, LinkClass::Starlink].map(Into::into).to_vec();
    let wan = WanConfig { links, ..WanConfig::new(Profile::Field, 4) };
    let mut spec = FleetSpec { extra: create_spec(0, 0).extra, ..FleetSpec::new(4, 7, 4) };
    spec.chunk_size = Some(CHUNK_SIZE as u32);
    let fleet = Fleet::provision(BINARY, spec, LaunchOptions { wan: Some(wan), ..LaunchOptions::default() })?;
    fleet.start_all().await?;
    let (admin, writer, wan) = (&fleet.peers[0], &fleet.peers[10], fleet.wan.as_ref().unwrap());
    for name in EARLIER_NAMES {
        writer.client.create(name, create_content(name)).with_timeout(TIMEOUT).await?;
    }

    let proposal_count = count_fast_proposals(writer).await?;
    wan.isolate_site(3);
    let removal = tokio::spawn(admin.client.remove_member("user-0").with_timeout(TIMEOUT).into_future());
    let save = tokio::spawn(writer.client.create(LATER_MARKER, LATER_MARKER).with_timeout(TIMEOUT).into_future());
    retry_until_ok(TIMEOUT, || async {
        ensure!(count_fast_proposals(writer).await? > proposal_count, "the writer has sent no fast proposal");
        for server in [0, 1, 2, 4, 5, 6].map(|index| &fleet.peers[index]) {
            ensure!(server.client.get_status().await?.key_version == 2, "{} is not fenced", server.spec.name);
        }
        Ok(())
    })
    .await?;
    assert_eq!(writer.client.get_status().await?.key_version, 1);
    wan.heal_partitions();
    assert_eq!(save.await??.key_version, 2);
    removal.await??;
    check_secrecy(&fleet, &fleet.peers[7], 1).await
}

#[tokio::test]
async fn each_peer_decrypts_only_its_volumes_from_the_state_of_all() -> Result<()> {
    let mut spec = create_spec(4, 5).with_chunk_size(CHUNK_SIZE as u32);
    spec.peers[4].member = ADMIN_MEMBER.to_owned();
    let guest_spec = spec.peers.remove(8);
    let mut fleet = Fleet::launch(BINARY, spec).await?;
    let admin = &fleet.peers[4].data_directory.clone();
    run_meshdrive(admin, "volume create hr --access user-1:write --access user-2:read").await?;
    run_meshdrive(admin, "volume create north --access everyone:write").await?;
    let ticket = run_meshdrive(admin, "invite visitor --guest").await?;
    run_meshdrive(admin, "volume grant north visitor read").await?;
    fleet.peers.push(add_peer(&fleet, &format!("join {ticket}"), &guest_spec).await?);
    let [server, _, _, _, _, writer, revoked, unlisted, guest] = &fleet.peers[..] else { unreachable!() };
    retry_until_ok(TIMEOUT, || run_meshdrive(&guest.data_directory, "ls north")).await?;
    for (directory, name) in [("", "memo"), ("north/", "map"), ("hr/", "salaries")] {
        writer.client.create(&format!("{directory}{name}"), create_content(name)).with_timeout(TIMEOUT).await?;
    }

    run_meshdrive(admin, "volume revoke hr user-2").await?;

    writer.client.append("hr/salaries", LATER_MARKER).with_timeout(TIMEOUT).await?;
    writer.client.create(&format!("hr/{LATER_MARKER}/{LATER_MARKER}"), LATER_MARKER).with_timeout(TIMEOUT).await?;
    // The copy has the same bytes as an earlier version, and must not share its keys.
    run_meshdrive(&writer.data_directory, "cp memo hr/copy").await?;
    let found = run_meshdrive(&writer.data_directory, &format!("find {LATER_MARKER}")).await?;
    assert_eq!(found.lines().count(), 2, "{found}");
    let stored = open_stopped_fleet(&fleet)?;
    let cases: [(_, &[&str], _); 4] = [
        (revoked, &["hr", "north", "memo", "map", "salaries"], 3),
        (unlisted, &["hr", "north", "memo", "map"], 4),
        (server, &["hr", "north", "memo", "map"], 4),
        (guest, &["map"], 5),
    ];
    for (peer, names, sealed_count) in cases {
        let get_content = |name| if ["hr", "north"].contains(&name) { Vec::new() } else { create_content(name) };
        let expected = names.iter().map(|&name| (name.to_owned(), get_content(name))).collect();
        check_decrypted_files(&stored, peer, expected, sealed_count).await?;
    }
    Ok(())
}

/// Stops `fleet`, and checks that the keys of `removed` open [`EARLIER_NAMES`] and none of the later versions.
async fn check_secrecy(fleet: &Fleet, removed: &Peer, later_version_count: usize) -> Result<()> {
    let expected = BTreeSet::from(EARLIER_NAMES.map(|name| (name.to_owned(), create_content(name))));
    check_decrypted_files(&open_stopped_fleet(fleet)?, removed, expected, later_version_count).await
}

/// Stops `fleet`, and checks that none of its files has [`LATER_MARKER`].
fn open_stopped_fleet(fleet: &Fleet) -> Result<Arc<StoredData>> {
    fleet.kill_all()?;
    for file in WalkDir::new(&fleet.directory).into_iter().flatten().filter(|entry| entry.file_type().is_file()) {
        let has_plaintext =
            fs::read(file.path())?.windows(LATER_MARKER.len()).any(|window| window == LATER_MARKER.as_bytes());
        assert!(!has_plaintext, "{} holds plaintext", file.path().display());
    }
    Ok(Arc::new(StoredData::open(&fleet.peers)?))
}

/// Checks that the keys of `peer` open the `expected` names and contents, and no chunk of `sealed_count` other versions.
async fn check_decrypted_files(
    stored: &Arc<StoredData>,
    peer: &Peer,
    expected: BTreeSet<(String, Vec<u8>)>,
    sealed_count: usize,
) -> Result<()> {
    let decrypted = decrypt_entries(stored, &DataDirectory::open(&peer.data_directory)?).await?;
    assert!(
        decrypted.files == expected,
        "decrypted {:?}",
        Vec::from_iter(decrypted.files.iter().map(|(name, bytes)| (name, bytes.len())))
    );
    assert_eq!(decrypted.sealed_versions.len(), sealed_count);
    for &root in decrypted.sealed_versions.iter().flatten().filter(|object| object.height == 0) {
        let size = (stored.get_object(root).await?.len() - TAG_LENGTH) as u64;
        for key in decrypted.chunk_keys.iter().cloned() {
            assert!(read_tree(Tree::new(root, key, size), stored).await.is_err(), "an old key opens chunk {}", root.id);
        }
    }
    Ok(())
}

//! The content that reads and copies on the mount transfer.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use meshdrive_testbed::client::sum_metric;
use meshdrive_testbed::{Peer, retry_until_ok};

use crate::mounted_user::launch_mounted_drive;
use crate::user::{WAIT_TIMEOUT, assert_contains};

const MIB: u64 = 1 << 20;

/// Returns the MiB of content that the peer has sent and received so far.
async fn measure_traffic(peer: &Peer) -> Result<[f64; 2]> {
    let metrics = peer.client.get_metrics().await?;
    let get_bytes =
        |direction| sum_metric(&metrics, &format!("meshdrive_chunk_{direction}_bytes_total")).unwrap_or_default();
    Ok(["sent", "received"].map(|direction| get_bytes(direction) / MIB as f64))
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn reads_of_tiles_fetch_only_their_chunks() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script("head -c 48M /dev/urandom > raster; meshdrive put raster").await?;
    ana.retry_script("test -e drive/raster").await?;
    let (file, content) = (File::open(ana.get_path("drive/raster"))?, fs::read(ben.get_path("raster"))?);
    let [_, old_received] = measure_traffic(&fleet.peers[4]).await?;
    // A header, and 5 tiles of 2 chunks each.
    let tiles = [4, 12, 20, 28, 36].map(|index| (index * MIB + MIB / 2, MIB * 3 / 4));
    for (offset, length) in [(0, 16_384)].into_iter().chain(tiles) {
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        assert!(content[offset as usize..].starts_with(&bytes));
    }
    let received = measure_traffic(&fleet.peers[4]).await?[1] - old_received;
    assert!((11.0..16.5).contains(&received), "11 chunks took {received} MiB");
    assert!(fs::read(ana.get_path("drive/raster"))? == content);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_within_the_drive_transfers_no_content() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script("head -c 16M /dev/urandom > scan; chmod 640 scan; touch -d @1000 scan; meshdrive put scan").await?;
    ana.retry_script("test -e drive/scan").await?;
    let [old_sent, old_received] = measure_traffic(&fleet.peers[4]).await?;
    ana.run_script("cd drive; mkdir job; echo 1 > old; cp scan old; cp scan job/new; cp -p scan preserved").await?;
    let [sent, received] = measure_traffic(&fleet.peers[4]).await?;
    assert!(sent - old_sent < 4.0 && received - old_received < 4.0, "{old_sent}..{sent}, {old_received}..{received}");
    for path in ["old", "job/new", "preserved"] {
        ben.run_script(&format!("meshdrive get --consistency latest {path} - | cmp scan")).await?;
    }
    ben.retry_script("test \"$(stat -c '%a %Y' drive/preserved)\" = '640 1000'").await?;
    ana.run_script("test drive/job/new -nt drive/scan; meshdrive lock job/new -- true").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_is_a_draft_like_any_other_until_it_is_saved() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 3M /dev/urandom > scan; mkdir drive/job; cp scan drive/scan").await?;
    let content = fs::read(ana.get_path("scan"))?;
    let begin_copy = |path: &str| -> Result<File> {
        let mut file = File::options().read(true).write(true).create_new(true).open(ana.get_path(path))?;
        std::io::copy(&mut File::open(ana.get_path("drive/scan"))?, &mut file)?;
        Ok(file)
    };

    let (mut file, mut expected) = (begin_copy("drive/edited")?, content.clone());
    file.write_all(b"end")?;
    file.write_all_at(b"middle", MIB)?;
    expected.extend(b"end");
    expected[MIB as usize..][..6].copy_from_slice(b"middle");
    assert!(fs::read(ana.get_path("drive/edited"))? == expected);
    file.sync_all()?;
    ben.run_script("meshdrive get --consistency latest edited").await?;
    assert!(fs::read(ben.get_path("edited"))? == expected);

    let file = begin_copy("drive/truncated")?;
    file.set_len(MIB)?;
    file.sync_all()?;
    assert_eq!(ben.run_script("meshdrive get --consistency latest truncated - | wc -c").await?, format!("{MIB}\n"));

    let file = begin_copy("drive/job/moved")?;
    ben.run_script("meshdrive mv job done").await?;
    file.sync_all()?;
    ana.run_script("meshdrive get done/moved - | cmp scan; test -z \"$(meshdrive ls | grep job)\"").await?;

    let file = begin_copy("drive/done/kept")?;
    fleet.peers[4].kill()?;
    assert!(file.sync_all().is_err());
    drop(file);
    fleet.peers[4].start()?;
    assert_contains(&ana.retry_script("meshdrive unsaved").await?, &["done/kept"]);
    ana.retry_script("meshdrive unsaved retry; meshdrive get done/kept - | cmp scan").await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_is_saved_after_the_directory_of_its_source_was_moved() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ana.run_script("head -c 3M /dev/urandom > scan; mkdir drive/job; cp scan drive/job").await?;
    let mut files = Vec::new();
    for (path, suffix) in [("drive/same", &b""[..]), ("drive/longer", b"end")] {
        let mut file = File::create_new(ana.get_path(path))?;
        std::io::copy(&mut File::open(ana.get_path("drive/job/scan"))?, &mut file)?;
        file.write_all(suffix)?;
        files.push(file);
    }
    ben.run_script("meshdrive mv job done").await?;
    ana.run_script("meshdrive ls --consistency latest").await?;
    files.iter().try_for_each(File::sync_all)?;
    ana.run_script("meshdrive cat same | cmp scan; printf end >> scan; meshdrive cat longer | cmp scan").await.map(drop)
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_counts_as_a_read_of_its_source() -> Result<()> {
    let (_fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script("head -c 1M /dev/urandom | meshdrive put - plan").await?;
    ana.retry_script("cp drive/plan drive/backup").await?;
    ben.run_script("head -c 2M /dev/urandom | meshdrive put -f - plan").await?;
    ana.run_script("meshdrive ls --consistency latest plan").await?;
    assert_contains(&ana.run_failing_script("cp drive/backup drive/plan", 1).await?, &["Stale file handle"]);
    Ok(())
}

/// Saves 3 directories with 6 files of 1/16 MiB each.
const PUT_TREE: &str = "for day in 1 2 3; do mkdir -p job/$day; for name in a b c d e f; do
    head -c 64K /dev/urandom > job/$day/$name; done; done; meshdrive put -r job";

async fn wait_for_files(peer: &Peer, file_count: u32) -> Result<()> {
    retry_until_ok(WAIT_TIMEOUT, async || {
        let [_, received] = measure_traffic(peer).await?;
        ensure!(received * 16.0 >= f64::from(file_count), "the peer has received {received} MiB");
        Ok(())
    })
    .await
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn reader_of_a_tree_gets_the_files_of_its_next_directory_ahead() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script(PUT_TREE).await?;
    ana.run_script("meshdrive ls -r --consistency latest job").await?;
    let script = r#"cd drive/job; perl -e '@days = <*>; @names = <1/*>; for (@names[0..2]) { open F, $_; () = <F> }'"#;
    ana.run_script(script).await?;
    // 3 files that were read allow 9 more.
    wait_for_files(&fleet.peers[4], 12).await?;
    ana.run_script("cp -r drive/job .").await?;
    ben.run_script(&format!("diff -r job {}", ana.get_path("job").display())).await?;
    assert!(measure_traffic(&fleet.peers[4]).await?[1] * 16.0 < 19.0);
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn prefetched_file_is_neither_stale_nor_counted_as_read() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    ben.run_script(PUT_TREE).await?;
    ana.run_script("meshdrive ls -r --consistency latest job; ls drive/job/1; cat drive/job/1/[abc] > bytes").await?;
    wait_for_files(&fleet.peers[4], 6).await?;
    ben.run_script("for name in d e f; do echo ben | meshdrive put -f - job/1/$name; done").await?;
    assert_eq!(ana.run_script("meshdrive ls --consistency latest job/1 > names; cat drive/job/1/d").await?, "ben\n");
    // After a read of the first version, the mount would refuse its save, and WebDAV would leave a conflict copy.
    let (token, address) = (fleet.peers[4].read_token()?, &fleet.peers[4].spec.listen);
    ana.run_script(&format!("echo ana > drive/job/1/e; curl -fsu ana:{token} -T names http://{address}/dav/job/1/f"))
        .await?;
    assert_eq!(ana.run_script("meshdrive conflicts --consistency latest job").await?, "");
    Ok(())
}

#[tokio::test]
#[ignore = "needs FUSE"]
async fn copy_saves_no_other_content_after_a_restore_reuses_the_version_number_of_its_source() -> Result<()> {
    let (fleet, ana, ben) = launch_mounted_drive().await?;
    let (servers, laptop) = (&fleet.peers[..4], &fleet.peers[4]);
    let restart_servers = async |change_disk: fn(&Peer) -> Result<()>| {
        servers.iter().try_for_each(Peer::terminate)?;
        servers.iter().try_for_each(change_disk)?;
        servers.iter().try_for_each(Peer::start)?;
        futures::future::try_join_all(servers.iter().map(Peer::wait_until_ready)).await
    };
    ben.run_script("echo first | meshdrive put - scan").await?;
    fleet.peers[5].terminate()?;
    restart_servers(Peer::snapshot_disk).await?;
    ana.run_script("head -c 1M /dev/urandom > scan").await?;
    ana.retry_script("meshdrive put --base 1 scan").await?;
    ana.retry_script("cmp scan drive/scan").await?;
    let mut source = File::open(ana.get_path("drive/scan"))?;
    laptop.pause()?;
    restart_servers(Peer::restore_disk).await?;
    fleet.peers[5].start()?;
    ben.retry_script("head -c 1M /dev/zero | meshdrive put --base 1 - scan").await?;
    laptop.resume()?;
    ana.retry_script("meshdrive cat --version 2 scan | cmp -n 1M /dev/zero && mkdir drive/copies").await?;
    let mut copy = File::create_new(ana.get_path("drive/copies/scan"))?;
    // The copy fails if the peer no longer returns the undone version.
    let is_saved = std::io::copy(&mut source, &mut copy).and_then(|_| copy.sync_all()).is_ok();
    drop(copy);
    let script = match is_saved {
        true => "meshdrive cat --consistency latest copies/scan | cmp scan",
        false => "test -z \"$(meshdrive ls --consistency latest copies)\"",
    };
    ana.run_script(script).await.map(drop)
}

//! The routes and client methods that no command uses.

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_client::HttpDrive;
use meshdrive_client::trees::{Baseline, TreeMarks, TreePlan, plan_restore};
use meshdrive_core::interface::{
    Attributes, Body, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, FileReader, ReadOptions, VersionInfo, WriteMode,
    WriteOptions,
};

use crate::user::{WAIT_TIMEOUT, launch_drive};

async fn read_all(reader: &dyn FileReader) -> DriveResult<Vec<u8>> {
    Ok(reader.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?.try_collect::<Vec<_>>().await?.concat())
}

fn create_options(base: &VersionInfo) -> WriteOptions {
    WriteOptions { base_etag: Some(base.etag), ..WriteOptions::default() }
}

#[tokio::test]
async fn open_file_stays_on_its_version_through_edits_and_replacement() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let (drive, path) = (HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?, "site/file".parse()?);
    ana.run_script("printf 0123456789 | meshdrive put - site/file").await?;
    let first = drive.open_file(&path, ReadOptions::default()).await?;

    let edit = WriteMode::Edit { ranges: vec![1..2, 4..6], size: 8 };
    let edited = drive.write_file(&path, edit, Bytes::from("abc").into(), create_options(first.get_info())).await?;
    let attributes = Attributes { modified_ns: Some(-5), mode: Some(0o600), symlink: None, ..Attributes::default() };
    drive.set_attributes(&path, WriteOptions { attributes, ..create_options(&edited) }).await?;
    let third = drive.open_file(&path, ReadOptions::default()).await?;
    assert_eq!((third.get_info().version, third.get_info().modified_ns, third.get_info().mode), (3, -5, 0o600));
    assert_eq!(read_all(&*third).await?, b"0a23bc67");
    assert_eq!(read_all(&*first).await?, b"0123456789");

    ana.run_script("meshdrive mv site moved; printf other-file | meshdrive put - site/file").await?;
    assert!(matches!(read_all(&*first).await, Err(DriveError::NotFound { .. })));
    Ok(())
}

#[tokio::test]
async fn body_that_fails_after_its_last_byte_saves_nothing() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let (drive, path) = (HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?, "file".parse()?);
    let error = DriveError::InvalidRequest("the local disk failed".into());
    for length in [None, Some(3)] {
        let stream = stream::iter([Ok(Bytes::from("abc")), Err(error.clone())]).boxed();
        let result =
            drive.write_file(&path, WriteMode::Replace, Body { stream, length }, WriteOptions::default()).await;
        assert_eq!(result, Err(error.clone()));
    }
    ana.run_failing_script("meshdrive cat --consistency latest file", 4).await?;
    Ok(())
}

#[tokio::test]
async fn lease_holder_is_reported_until_the_release() -> Result<()> {
    let (fleet, _, _) = launch_drive().await?;
    let (drive, path) = (HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?, "file".parse()?);
    let grant = drive.acquire_lease(&path, WAIT_TIMEOUT, WriteOptions::default()).await?;
    assert_eq!(
        drive.get_lease_holder(&path, DEFAULT_TIMEOUT).await?.map(|holder| holder.peer),
        Some("laptop-0".into())
    );
    drive.release_lease(&path, grant.lease_epoch, DEFAULT_TIMEOUT).await?;
    assert_eq!(drive.get_lease_holder(&path, DEFAULT_TIMEOUT).await?, None);
    Ok(())
}

#[tokio::test]
async fn downloads_that_no_one_reads_do_not_stall_the_peer() -> Result<()> {
    const WINDOW_BYTES: u64 = 8 << 20;
    const WINDOW_COUNT: u64 = 12;
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script(&format!("truncate -s {} scan; meshdrive put scan", WINDOW_BYTES * WINDOW_COUNT)).await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    let reader = drive.open_file(&"scan".parse()?, ReadOptions::default()).await?;
    let windows = (0..WINDOW_COUNT).map(|index| reader.read_range(index * WINDOW_BYTES..u64::MAX, DEFAULT_TIMEOUT));
    let _unread_downloads = futures::future::try_join_all(windows).await?;
    ana.run_script("meshdrive get scan copy; cmp scan copy; echo text | meshdrive put - other").await?;
    Ok(())
}

#[test]
fn route_that_a_released_peer_lacks_is_no_missing_file() -> Result<()> {
    let reply = r#"{"title": "Not Found", "status": 404, "code": "not_found",
        "detail": "the API has no route /v1/drive; /v1/openapi.json lists the routes"}"#;
    let error = serde_json::from_str::<meshdrive_client::wire::ProblemDetails>(reply)?.into_error();
    assert!(matches!(&error, Some(DriveError::InvalidRequest(detail)) if detail.contains("restart")), "{error:?}");
    Ok(())
}

#[tokio::test]
async fn reply_that_stops_in_its_body_is_an_error() -> Result<()> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let drive = HttpDrive::from_address(&listener.local_addr()?.to_string(), "token")?;
    let answer_partly = async {
        let mut stream = listener.accept().await?.0;
        stream.read_exact(&mut [0]).await?;
        stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{").await?;
        anyhow::Ok(stream)
    };
    let (result, _stream) = tokio::join!(tokio::time::timeout(WAIT_TIMEOUT, drive.get_space()), answer_partly);
    assert!(matches!(result?, Err(DriveError::Unavailable(_))));
    Ok(())
}

#[tokio::test]
async fn restore_refuses_a_file_that_is_saved_before_its_directory_is_listed() -> Result<()> {
    let (fleet, ana, ben) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - job/plan").await?;
    let (drive, root) = (HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?, "job".parse()?);
    let time_ns = jiff::Timestamp::now().as_nanosecond() as i64;
    ana.run_script("echo 1 | meshdrive put - other/levels").await?;
    let baseline = Baseline::Marks(TreeMarks::create(&drive, std::slice::from_ref(&root), WAIT_TIMEOUT).await?);
    ben.run_script("echo 2 | meshdrive put --force - job/plan; echo 2 | meshdrive put - job/new").await?;
    ben.run_script("meshdrive mv other job/moved").await?;
    let plan = plan_restore(&drive, &root, time_ns, &baseline, WAIT_TIMEOUT).await?;
    assert_eq!(plan.get_steps().len(), 4);
    for step in plan.get_steps() {
        let result = step.apply_to(&drive, WriteOptions::default(), &|_| None).await;
        assert!(matches!(result, Err(DriveError::PreconditionRequired(_) | DriveError::PathConflict(_))), "{result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn plan_fails_if_another_directory_replaces_its_root_before_the_listing() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    ana.run_script("echo 1 | meshdrive put - current/plan; echo 2 | meshdrive put - next/plan").await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    let root = drive.get_info(&"current".parse()?, ReadOptions::default()).await?;
    ana.run_script("meshdrive mv current previous; meshdrive mv next current").await?;
    let result = TreePlan::for_copy(&drive, None, &root, WAIT_TIMEOUT).await;
    assert!(matches!(result, Err(DriveError::PathConflict(_))), "the plan deletes the files of another directory");
    Ok(())
}

#[tokio::test]
async fn restore_fails_instead_of_creating_a_directory_that_is_moved_away_meanwhile() -> Result<()> {
    let (fleet, ana, _) = launch_drive().await?;
    let drive = HttpDrive::from_data_directory(&fleet.peers[4].data_directory)?;
    // The plan either lists the directory, or restores it in its first step.
    for (root, deletion, first_count) in [("kept", "kept/plan kept/raw", 0), ("removed", "removed", 1)] {
        ana.run_script(&format!("for name in plan raw/points; do echo 1 | meshdrive put - {root}/$name; done")).await?;
        let (path, time_ns) = (root.parse()?, jiff::Timestamp::now().as_nanosecond() as i64);
        ana.run_script(&format!("meshdrive rm -r {deletion}")).await?;
        let plan = plan_restore(&drive, &path, time_ns, &Baseline::Listing, WAIT_TIMEOUT).await?;
        let (first_steps, later_steps) = plan.get_steps().split_at(first_count);
        for step in first_steps {
            step.apply_to(&drive, WriteOptions::default(), &|_| None).await?;
        }
        ana.run_script(&format!("meshdrive mv {root} done-{root}")).await?;
        for step in later_steps {
            let result = step.apply_to(&drive, WriteOptions::default(), &|_| None).await;
            assert!(
                matches!(result, Err(DriveError::NotFound { .. } | DriveError::PathConflict(_))),
                "{root}: {result:?}"
            );
        }
    }
    Ok(())
}

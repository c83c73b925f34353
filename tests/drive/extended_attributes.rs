//! The extended attributes of versions.

use anyhow::Result;
use bytes::Bytes;
use meshdrive_core::entry::{ExtendedAttributes, MAX_EXTENDED_ATTRIBUTE_BYTES};
use meshdrive_core::interface::{Attributes, Consistency, Drive, DriveError, MoveRequest, WriteMode, WriteOptions};
use meshdrive_core::path::DrivePath;
use meshdrive_testbed::FleetSpec;

use crate::support::{build_content, build_read_options, launch_drives, parse_path, save_file};

fn build_options(extended_attributes: &ExtendedAttributes, idempotency_key: &str) -> WriteOptions {
    let attributes = Attributes { extended_attributes: Some(extended_attributes.clone()), ..Attributes::default() };
    WriteOptions { attributes, idempotency_key: Some(idempotency_key.to_owned()), ..WriteOptions::default() }
}

#[tokio::test]
async fn saves_moves_and_copies_keep_them_until_a_write_replaces_them() -> Result<()> {
    let (_fleet, drives) = launch_drives(FleetSpec::new(2, 4, 1)).await?;
    let (writer, path) = (&drives[4], parse_path("draft"));
    let value = build_content(1, MAX_EXTENDED_ATTRIBUTE_BYTES - "user.a".len());
    let expected = ExtendedAttributes::default().with_value("user.a", Some(value.into()))?;
    let created =
        writer.write_file(&path, WriteMode::Replace, Bytes::from("1").into(), build_options(&expected, "1")).await?;
    let saved = save_file(writer, "draft", Some(&created), b"2").await?;
    let request =
        MoveRequest { from: path, to: parse_path("final"), from_etag: Some(saved.etag), ..Default::default() };
    let moved = writer.move_entry(request, WriteOptions::default()).await?;
    let copy =
        writer.copy_version(&parse_path("copy"), moved.file_id.0, moved.version, WriteOptions::default()).await?;
    let page =
        drives[0].list_directory(&DrivePath::ROOT, Default::default(), build_read_options(Consistency::Latest)).await?;
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| &entry.extended_attributes)), [&expected; 2]);

    let change_attributes = |attributes| {
        writer
            .set_attributes(&moved.path, WriteOptions { base_etag: Some(moved.etag), ..build_options(attributes, "2") })
    };
    let no_attributes = ExtendedAttributes::default();
    assert_eq!(change_attributes(&no_attributes).await?.extended_attributes, no_attributes);
    assert!(matches!(change_attributes(&expected).await, Err(DriveError::IdempotencyKeyReused(_))));
    writer.delete_file(&copy.path, WriteOptions { base_etag: Some(copy.etag), ..WriteOptions::default() }).await?;
    assert_eq!(save_file(writer, "copy", None, b"3").await?.extended_attributes, no_attributes);
    Ok(())
}

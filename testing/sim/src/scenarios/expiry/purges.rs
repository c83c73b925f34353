//! What remains of a purged version's bytes in later versions and in other files.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use meshdrive_core::content_tree::{Tree, list_chunks};
use meshdrive_core::environment::Priority;
use meshdrive_core::ids::{ObjectId, Version};
use meshdrive_core::interface::{PurgeReport, ReadOptions};
use meshdrive_drive::Services;

use super::*;
use crate::random::Distributions;

const FILE_BYTES: usize = 6 * CHUNK_SIZE as usize;

async fn read_bytes(services: &Services, path: &str, version: Option<Version>) -> DriveResult<Vec<u8>> {
    let reader = services.open_file(&parse_path(path), ReadOptions { version, ..ReadOptions::default() }).await?;
    Ok(reader.read_range(0..u64::MAX, DEFAULT_TIMEOUT).await?.try_collect::<Vec<_>>().await?.concat())
}

async fn read_chunks(services: &Services, path: &str, version: Option<Version>) -> DriveResult<Vec<Tree>> {
    let policy = ReadPolicy::new(Consistency::Latest, DEFAULT_TIMEOUT);
    let (version, _) = services.namespace.find_version(&parse_path(path), version, policy).await?;
    let (content, manifest) = (version.entry.content.unwrap(), version.manifest);
    let tree = Tree::new(content.root, manifest.content_key.unwrap(), manifest.size);
    let download = services.block_service.begin_download(version.file_key, content, Priority::Bulk, DEFAULT_TIMEOUT);
    Ok(list_chunks(&tree, 0..tree.size, &download).await.unwrap().into_iter().map(|(_, chunk)| chunk).collect())
}

fn collect_ids<'a>(chunks: impl IntoIterator<Item = &'a Tree>) -> BTreeSet<ObjectId> {
    chunks.into_iter().flat_map(Tree::iterate_objects).map(|(id, _)| id).collect()
}

/// Saves `count` versions of `a`, each a random patch or a whole file with a small change. Returns the last.
async fn save_versions(world: &World, services: &Services, count: usize) -> DriveResult<VersionInfo> {
    let generate_bytes = |length| Vec::from_iter((0..length).map(|_| world.generate_range(0..=u8::MAX)));
    let (path, mut content) = (parse_path("a"), generate_bytes(FILE_BYTES));
    let save = |mode, body: &[u8], base_etag| {
        let options = WriteOptions { base_etag, ..WriteOptions::default() };
        services.saver.save_file(&path, mode, Bytes::copy_from_slice(body).into(), options)
    };
    let mut saved = save(WriteMode::Replace, &content, None).await?;
    for _ in 1..count {
        let change = generate_bytes(world.generate_choice(&[10, 500, 2 * CHUNK_SIZE as usize]));
        let offset = world.generate_range(0..(FILE_BYTES - change.len()) as u64);
        content[offset as usize..][..change.len()].copy_from_slice(&change);
        saved = match world.generate_bool(0.5) {
            true => save(WriteMode::Patch { offset }, &change, Some(saved.etag)).await?,
            false => save(WriteMode::Replace, &content, Some(saved.etag)).await?,
        };
    }
    Ok(saved)
}

fn is_named(report: &PurgeReport, path: &str, version: Version) -> bool {
    report.references.iter().any(|reference| reference.path.as_str() == path && reference.versions.contains(&version))
}

#[test]
fn purge_leaves_overwritten_bytes_only_in_the_versions_that_it_names() -> DriveResult<()> {
    let mut rewrite_count = 0;
    for seed in 0..24 {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let (admin, world) = (&*cluster.get_services(SERVER).unwrap(), &cluster.world);
        simulation.block_on(async {
            let newest = save_versions(world, admin, 5).await?;
            let (purged_version, copied_version) = (world.generate_range(1..5), world.generate_range(1..=5));
            admin
                .namespace
                .save_copy(&parse_path("other/b"), newest.file_id.0, copied_version, Default::default())
                .await?;
            let content = read_bytes(admin, "a", None).await?;
            let mut hidden_ids = collect_ids(&read_chunks(admin, "a", Some(purged_version)).await?);
            let report = admin.purge_content(&parse_path("a"), Some(purged_version), DEFAULT_TIMEOUT.into()).await?;
            assert_eq!((read_bytes(admin, "a", None).await?, report.incomplete), (content, false), "seed {seed}");
            let chunks = read_chunks(admin, "a", None).await?;
            hidden_ids = &hidden_ids - &collect_ids(chunks.iter().filter(|chunk| chunk.is_one_object()));
            assert!(
                hidden_ids.is_disjoint(&collect_ids(&chunks)),
                "seed {seed}: the newest version hides purged bytes"
            );
            for (path, version) in (1..=5).map(|version| ("a", version)).chain([("other/b", 1)]) {
                let has_bytes = read_bytes(admin, path, Some(version)).await.is_ok()
                    && !hidden_ids.is_disjoint(&collect_ids(&read_chunks(admin, path, Some(version)).await?));
                assert_eq!(is_named(&report, path, version), has_bytes, "seed {seed}: version {version} of {path}");
            }
            let expected = BTreeSet::from_iter([purged_version].into_iter().chain(report.saved.as_ref().map(|_| 5)));
            assert_eq!(report.purged_versions, expected, "seed {seed}");
            assert!(report.saved.iter().all(|saved| saved.modified_ns == newest.modified_ns), "seed {seed}");
            rewrite_count += usize::from(report.saved.is_some());
            DriveResult::Ok(())
        })?;
    }
    assert!(rewrite_count >= 12, "only {rewrite_count} purges met overwritten bytes");
    Ok(())
}

#[test]
fn purge_of_a_collected_version_removes_all_overwritten_bytes() -> DriveResult<()> {
    let simulation = Simulation::new(1);
    let cluster = start_topology(&simulation, Topology { retention_seconds: 5, ..build_topology(5, 2) });
    let admin = &*cluster.get_services(SERVER).unwrap();
    simulation.block_on(async {
        save_versions(&cluster.world, admin, 8).await?;
        assert!(!read_chunks(admin, "a", None).await?.iter().all(Tree::is_one_object));
        simulation.sleep(DEFAULT_TIMEOUT * 6).await;
        admin.purge_content(&parse_path("a"), Some(1), DEFAULT_TIMEOUT.into()).await?;
        assert!(read_chunks(admin, "a", None).await?.iter().all(Tree::is_one_object));
        Ok(())
    })
}

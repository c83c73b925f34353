//! Clients that edit a few files, one call at a time.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{
    Attributes, Consistency, DEFAULT_TIMEOUT, Drive, DriveError, DriveResult, FileSetPart, MoveRequest, PartChange,
    ReadOptions, VersionInfo, WriteMode, WriteOptions,
};
use meshdrive_core::path::DrivePath;
use meshdrive_simenv::World;

use super::Schedule;
use crate::Services;
use crate::plan::ADMIN_PEER;
use crate::random::Distributions;

/// The files of each unit are always saved together, with equal content.
const UNITS: [&[&str]; 4] = [&["a"], &["d/b"], &["d/e/c"], &["d/s.shp", "d/s.dbf"]];
/// Only [`Schedule::purge_version`] saves it.
const PURGED_PATH: &str = "secret";

pub fn parse_path(path: &str) -> DrivePath {
    path.parse().expect("the paths are valid")
}

/// Returns the version of `path` that `options` selects with its content, unless the file does not exist.
pub async fn read_file(
    services: &Services,
    path: &DrivePath,
    options: ReadOptions,
) -> DriveResult<Option<(VersionInfo, String)>> {
    let reader = match services.open_file(path, options).await {
        Err(DriveError::NotFound { .. }) => return Ok(None),
        result => result?,
    };
    let chunks: Vec<Bytes> = reader.read_range(0..u64::MAX, options.timeout).await?.try_collect().await?;
    Ok(Some((reader.get_info().clone(), String::from_utf8_lossy(&chunks.concat()).into_owned())))
}

async fn replace_file(
    services: &Services,
    path: &DrivePath,
    base: Option<&VersionInfo>,
    content: &str,
) -> DriveResult<VersionInfo> {
    let options = WriteOptions { base_etag: base.map(|base| base.etag), ..WriteOptions::default() };
    services.write_file(path, WriteMode::Replace, Bytes::from(content.to_owned()).into(), options).await
}

/// Saves `content` over `bases`: as a file set, directly, or under `temporary_name` and by a rename.
async fn save_unit(
    services: &Services,
    bases: Vec<(DrivePath, Option<VersionInfo>)>,
    content: &str,
    temporary_name: Option<DrivePath>,
) -> DriveResult<()> {
    match (&bases[..], temporary_name) {
        ([(path, base)], None) => replace_file(services, path, base.as_ref(), content).await.map(drop),
        ([(path, base)], Some(from)) => {
            let from_etag = Some(replace_file(services, &from, None, content).await?.etag);
            let (to, to_etag) = (path.clone(), base.as_ref().map(|base| base.etag));
            let request = MoveRequest { from, to, from_etag, to_etag, ..MoveRequest::default() };
            services.move_entry(request, WriteOptions::default()).await.map(drop)
        }
        _ => {
            let parts = bases.into_iter().map(|(path, base)| {
                let (base_etag, body) = (base.map(|base| base.etag), Bytes::from(content.to_owned()).into());
                let (attributes, change) = (Attributes::default(), PartChange::Replace);
                Ok(FileSetPart { path, base_etag, lease_epoch: None, attributes, change, body })
            });
            services
                .write_file_set(stream::iter(Vec::from_iter(parts)).boxed(), WriteOptions::default())
                .await
                .map(drop)
        }
    }
}

impl Schedule {
    /// Runs up to `max_count` reads and saves, on the laptops and on one server.
    pub(super) async fn run_operations(&self, max_count: u32) {
        let world = &self.cluster.world;
        for _ in 0..world.generate_range(0..=max_count) {
            let peer = world.generate_choice(&[self.laptops[0], self.laptops[0], self.laptops[1], PeerId(1)]);
            self.edit_unit(peer, world.generate_choice(&UNITS), world.generate_bool(0.75)).await;
            self.cluster.sleep_paces(0.3).await;
        }
    }

    /// Reads `unit` on `peer`, and with `is_save` appends a line to it.
    async fn edit_unit(&self, peer: PeerId, unit: &'static [&'static str], is_save: bool) -> Option<()> {
        let paths = Vec::from_iter(unit.iter().map(|path| parse_path(path)));
        let mut files = Vec::new();
        for path in paths.clone() {
            let options = ReadOptions { consistency: Consistency::Latest, ..ReadOptions::default() };
            let read = async move |services: Arc<Services>| read_file(&services, &path, options).await;
            files.push(self.cluster.run_on_peer(peer, read).await?.ok()?.unzip());
        }
        let (bases, contents): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        let mut content = contents[0].clone().unwrap_or_default();
        if !is_save || contents.iter().any(|other| *other != contents[0]) {
            paths.into_iter().zip(contents).for_each(|(path, content)| self.record_content(peer, path, content));
            return Some(());
        }
        paths.iter().for_each(|path| self.record_content(peer, path.clone(), contents[0].clone()));
        let line = self.generate_line();
        let temporary_name = self.cluster.world.generate_bool(0.25).then(|| parse_path(&format!("d/{line}.tmp")));
        content += &format!("{line}\n");
        let (bases, saved_content) = (paths.iter().cloned().zip(bases).collect(), content.clone());
        let save =
            async move |services: Arc<Services>| save_unit(&services, bases, &saved_content, temporary_name).await;
        let result = self.cluster.run_on_peer(peer, save).await;
        tracing::info!(%peer, ?unit, ?content, ?result, "save");
        result?.ok()?;
        paths.into_iter().for_each(|path| self.record_content(peer, path, Some(content.clone())));
        Some(())
    }

    fn generate_line(&self) -> String {
        let model = &mut *self.model.lock();
        model.line_count += 1;
        let line = format!("line {}", model.line_count);
        model.secret_lines.extend(model.is_removal_in_effect.then(|| line.clone()));
        line
    }

    fn record_content(&self, peer: PeerId, path: DrivePath, content: Option<String>) {
        if let Some(content) = content.filter(|_| self.laptops.contains(&peer)) {
            self.model.lock().held_contents.insert((peer, path), content);
            self.cluster.get_packs(peer).write_back();
        }
    }

    /// The second laptop saves a secret and leaves. The admin then deletes and purges it, which only the first one sees.
    pub(super) async fn purge_version(&self) -> Option<()> {
        let (cluster, content) = (&self.cluster, self.generate_line());
        let (path, secret) = (parse_path(&format!("{PURGED_PATH} {content}")), content.clone());
        let save = async move |services: Arc<Services>| replace_file(&services, &path, None, &secret).await;
        let saved = cluster.run_on_peer(self.laptops[1], save).await?.ok()?;
        cluster.get_packs(self.laptops[1]).write_back();
        cluster.stop_peer(self.laptops[1], World::stop_peer);
        let purge = async move |services: Arc<Services>| {
            let options = WriteOptions { base_etag: Some(saved.etag), ..WriteOptions::default() };
            services.delete_file(&saved.path, options).await?;
            services.purge_content(&saved.path, Some(saved.version), DEFAULT_TIMEOUT.into()).await
        };
        cluster.run_on_peer(ADMIN_PEER, purge).await?.ok()?;
        self.model.lock().purged_contents.push(content);
        Some(())
    }
}

//! Executes the steps of a trace one after another, and compares the laptop's replies with the model.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use meshdrive_core::interface::{DirectoryEntry, Drive, FileKind, FileSetPart, PageRequest, PartChange, ReadOptions};
use parking_lot::Mutex;

use super::model::{Model, get_parent, is_within};
use crate::Services;
use crate::scenarios::*;

/// A connected laptop shows a change within this time.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers a reconnection, the retry of a download, and the time for which a pin keeps a deleted file.
const PIN_TIMEOUT: Duration = Duration::from_secs(60);
/// A pin keeps a file that has left its name for 20 s and two rechecks, and may show it offline until then.
const RELEASE_DELAY: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub type StepResult = Result<(), String>;
/// Maps each path in a directory to its version. That is `None` for a directory, and 0 for an unavailable entry.
type Listing = BTreeMap<String, Option<u64>>;

/// Caches each listing until a hint names a path in it, as `sync` and the mount do.
struct Consumer {
    options: ReadOptions,
    /// It is `None` after the stream has ended. A listing is `None` while it is requested.
    listings: Mutex<Option<BTreeMap<String, Option<Listing>>>>,
}

pub struct Runner {
    simulation: Simulation,
    cluster: Arc<Cluster>,
    /// The peer that reads: the laptop, unless a step has selected a server.
    reader: PeerId,
    pub model: Model,
    save_count: usize,
    is_connected: bool,
    is_stalled: bool,
    consumers: Vec<Arc<Consumer>>,
    /// The files that a complete pin has had, and that have existed since. No client has used the laptop meanwhile.
    pinned_paths: BTreeSet<String>,
}

fn build_options(consistency: &str) -> ReadOptions {
    let consistency = match consistency {
        "latest" => Consistency::Latest,
        "offline" => Consistency::Offline,
        _ => Consistency::Local,
    };
    ReadOptions { consistency, ..ReadOptions::default() }
}

fn compare_values<T: PartialEq + std::fmt::Debug>(subject: &str, actual: T, expected: T) -> StepResult {
    (actual == expected).then_some(()).ok_or_else(|| format!("{subject}: {actual:?}, expected {expected:?}"))
}

fn describe_entries(entries: Vec<(String, DirectoryEntry)>) -> Listing {
    let describe_entry = |(path, entry): (String, DirectoryEntry)| {
        (path, (entry.kind == FileKind::File || !entry.available).then_some(entry.version.unwrap_or(0)))
    };
    entries.into_iter().map(describe_entry).collect()
}

impl Runner {
    pub fn start(seed: u64, start_cluster: fn(&Simulation) -> Arc<Cluster>) -> Self {
        let simulation = Simulation::new(seed);
        let cluster = start_cluster(&simulation);
        let reader = PeerId(cluster.plan.topology.server_count);
        let (model, consumers, pinned_paths) = Default::default();
        Self {
            simulation,
            cluster,
            reader,
            model,
            save_count: 0,
            is_connected: true,
            is_stalled: false,
            consumers,
            pinned_paths,
        }
    }

    fn get_drive(&self, peer: PeerId) -> Arc<Services> {
        self.cluster.get_services(peer).unwrap()
    }

    pub fn run_step(&mut self, step: &str) -> StepResult {
        let words = Vec::from_iter(step.split_whitespace());
        if matches!(words[0], "read" | "list" | "list_pinned" | "list_deleted" | "watch" | "open" | "refresh") {
            self.pinned_paths.clear();
        }
        match words[..] {
            ["save" | "delete" | "move" | "set", ..] => self.run_write(&words).map_err(|error| error.to_string())?,
            ["read", path, consistency] => self.check_read(path, build_options(consistency))?,
            ["list", path, consistency] => self.check_listing(path, build_options(consistency))?,
            ["list_deleted", path, consistency] => {
                self.check_listing(path, ReadOptions { deleted: true, ..build_options(consistency) })?
            }
            // It may show the state that an incomplete pin has.
            ["list_pinned", path] => {
                _ = self.list_directory(path, ReadOptions { prefer_pinned: true, ..ReadOptions::default() })
            }
            ["pin", path] => _ = self.simulation.block_on(self.get_drive(self.reader).add_pin(&parse_path(path))),
            ["open", path] => _ = self.read_content(path, "local"),
            ["expect_offline", path, version] => {
                compare_values(path, self.read_content(path, "offline").unwrap_or(0).to_string().as_str(), version)?
            }
            ["expect_read_watermark", path] => {
                let (file, reader) = (&self.model.files[path], &self.get_drive(self.reader).metadata_reader);
                compare_values(path, reader.get_watermark_version(file.file_id.0), file.version)?
            }
            ["watch", mode] => self.start_consumer(mode == "pinned"),
            ["refresh"] => self.consumers.iter().for_each(|consumer| self.refresh_listings(consumer)),
            ["use_server"] => self.reader = PeerId(self.cluster.plan.topology.server_count - 1),
            ["lose_quorum"] => self.restart_minority(),
            ["pin_and_cut_power", path] => self.pin_and_cut_power(path)?,
            ["sleep", milliseconds] => self.simulation.run_for(Duration::from_millis(milliseconds.parse().unwrap())),
            ["restart"] => self.restart_laptop(),
            ["disconnect" | "reconnect"] => self.set_connection(step == "reconnect"),
            ["stall_downloads" | "resume_downloads"] => self.set_download_stall(step == "stall_downloads"),
            ["complete_pins"] => self.complete_pins()?,
            ["read_pins_offline"] => self.read_pins_offline()?,
            ["compare", consistency] => self.compare_drive(build_options(consistency))?,
            _ => panic!("unknown step {step:?}"),
        }
        self.pinned_paths.retain(|path| self.model.files.contains_key(path));
        self.cluster.checker.take_results().0.map_or(Ok(()), |violation| Err(format!("{violation:?}")))
    }

    /// Returns content that no other version has.
    fn generate_body(&mut self) -> Body {
        self.save_count += 1;
        Bytes::from(format!("{:05}", self.save_count).repeat(1000 + self.save_count)).into()
    }

    /// Skips a write that the state of the drive does not permit.
    fn run_write(&mut self, words: &[&str]) -> DriveResult<()> {
        let (writer, body) = (self.get_drive(SERVER), self.generate_body());
        let get_etag = |path: &str| self.model.files.get(path).map(|file| file.etag);
        let options = WriteOptions { base_etag: get_etag(words[1]), ..WriteOptions::default() };
        let is_directory = self.model.directories.contains(words[1]);
        match *words {
            ["save", path] if self.model.accepts_file(path) => {
                let path = parse_path(path);
                self.model.add_version(self.simulation.block_on(writer.write_file(
                    &path,
                    WriteMode::Replace,
                    body,
                    options,
                ))?);
            }
            ["delete", path] if options.base_etag.is_some() => {
                self.model.add_version(self.simulation.block_on(writer.delete_file(&parse_path(path), options))?);
            }
            ["delete", path] if is_directory && self.model.list_directory(path).is_empty() => {
                self.simulation.block_on(writer.remove_directory(&parse_path(path), options))?;
                self.model.remove_path(path);
            }
            ["move", source, destination]
                if self.model.accepts_file(destination) && !is_within(destination, source) =>
            {
                let (from, to, to_etag) = (parse_path(source), parse_path(destination), get_etag(destination));
                if !is_directory && options.base_etag.is_none() || is_directory && to_etag.is_some() {
                    return Ok(());
                }
                let from_etag = Some(self.simulation.block_on(writer.get_info(&from, build_options("latest")))?.etag);
                let request = MoveRequest { from, to, from_etag, to_etag, ..MoveRequest::default() };
                let moved = self.simulation.block_on(writer.move_entry(request, WriteOptions::default()))?;
                if is_directory {
                    self.model.move_directory(source, destination);
                } else {
                    self.model.remove_path(source);
                    self.model.add_version(moved);
                }
            }
            ["set", ref parts @ ..] => self.save_file_set(parts)?,
            _ => {}
        }
        Ok(())
    }

    /// Deletes each of `words` that starts with `-`, and saves the others.
    fn save_file_set(&mut self, words: &[&str]) -> DriveResult<()> {
        let mut parts = BTreeMap::new();
        for word in words {
            let (path, is_deleted) = (word.trim_start_matches('-'), word.starts_with('-'));
            let base_etag = self.model.files.get(path).map(|file| file.etag);
            let (change, body) = match is_deleted {
                true if base_etag.is_some() => (PartChange::Delete, Bytes::new().into()),
                false if self.model.accepts_file(path) => (PartChange::Replace, self.generate_body()),
                _ => continue,
            };
            let (lease_epoch, attributes) = Default::default();
            parts
                .insert(path, FileSetPart { path: parse_path(path), base_etag, lease_epoch, attributes, change, body });
        }
        if parts.len() > 1 {
            let (writer, parts) = (self.get_drive(SERVER), Vec::from_iter(parts.into_values().map(Ok)));
            let write = writer.write_file_set(stream::iter(parts).boxed(), WriteOptions::default());
            self.simulation.block_on(write)?.into_iter().for_each(|version| self.model.add_version(version));
        }
        Ok(())
    }

    fn set_connection(&mut self, is_connected: bool) {
        match (std::mem::replace(&mut self.is_connected, is_connected), is_connected) {
            (true, false) => self.simulation.isolate_peer(self.reader),
            (false, true) => {
                self.simulation.heal_network();
                self.simulation.run_for(DEFAULT_TIMEOUT);
            }
            _ => {}
        }
    }

    fn set_download_stall(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled;
        let reader = self.reader;
        deliver_only(&self.simulation, move |message| {
            let is_fetch = [Method::FETCH_OBJECTS, Method::FETCH_RECENT_TREE].contains(&message.method);
            let is_push =
                [Method::STORE_OBJECT, Method::PUSH_OBJECTS, Method::REQUEST_RECEIPT].contains(&message.method);
            !is_stalled || !(is_fetch && message.source == reader || is_push && message.destination == reader)
        });
    }

    fn restart_laptop(&mut self) {
        self.cluster.shut_down_peer(self.reader);
        self.cluster.start_peer(self.reader);
        self.consumers.clear();
        self.simulation.run_for(Duration::from_secs(1));
    }

    fn wait_until(&self, timeout: Duration, check: impl Fn() -> StepResult) -> StepResult {
        let deadline = self.simulation.get_time() + timeout;
        while let Err(difference) = check() {
            if self.simulation.get_time() >= deadline {
                return Err(difference);
            }
            self.simulation.run_for(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Requires `check` of a connected laptop: at once for a `latest` read, and otherwise within [`VISIBILITY_TIMEOUT`].
    fn check_reply(&self, options: ReadOptions, check: impl Fn() -> StepResult) -> StepResult {
        match options.consistency {
            _ if !self.is_connected => check().or(Ok(())),
            Consistency::Latest => check(),
            _ => self.wait_until(VISIBILITY_TIMEOUT, check),
        }
    }

    fn check_read(&self, path: &str, options: ReadOptions) -> StepResult {
        self.check_reply(options, || {
            let version =
                match self.simulation.block_on(self.get_drive(self.reader).get_info(&parse_path(path), options)) {
                    Ok(info) => (info.kind == FileKind::File).then_some(info.version),
                    Err(DriveError::NotFound { .. } | DriveError::PathConflict(_)) => None,
                    Err(error) => return Err(format!("read of {path}: {error}")),
                };
            compare_values(&format!("version of {path}"), version, self.model.files.get(path).map(|file| file.version))
        })
    }

    fn list_directory(&self, path: &str, options: ReadOptions) -> Result<Vec<(String, DirectoryEntry)>, String> {
        let (laptop, directory) = (self.get_drive(self.reader), parse_path(path));
        let (mut entries, mut page) = (Vec::new(), PageRequest::default());
        loop {
            let result = self.simulation.block_on(laptop.list_directory(&directory, page, options));
            let listing = result.map_err(|error| format!("listing of {path}: {error}"))?;
            entries.extend(listing.entries.into_iter().map(|it| (directory.join(&it.name).unwrap().to_string(), it)));
            page = PageRequest { cursor: listing.next_cursor, limit: None };
            if page.cursor.is_none() {
                return Ok(entries);
            }
        }
    }

    fn compare_listing(&self, path: &str, options: ReadOptions) -> StepResult {
        let (deleted, existing): (Vec<_>, Vec<_>) =
            self.list_directory(path, options)?.into_iter().partition(|(_, entry)| entry.deleted);
        compare_values(&format!("listing of {path}"), describe_entries(existing), self.model.list_directory(path))?;
        let mut expected = self.model.deleted_paths.iter().filter(|it| options.deleted && get_parent(it) == path);
        let omitted = expected.find(|expected| deleted.iter().all(|(path, _)| path != *expected));
        compare_values("omitted deleted path", omitted, None)
    }

    fn check_listing(&self, path: &str, options: ReadOptions) -> StepResult {
        match self.model.directories.contains(path) || path.is_empty() {
            true => self.check_reply(options, || self.compare_listing(path, options)),
            false => Ok(()),
        }
    }

    fn start_consumer(&mut self, prefer_pinned: bool) {
        let Ok(mut hints) = self.simulation.block_on(self.get_drive(self.reader).subscribe_hints("")) else { return };
        let options = ReadOptions { prefer_pinned, ..ReadOptions::default() };
        let consumer = Arc::new(Consumer { options, listings: Mutex::new(Some(BTreeMap::new())) });
        let task_consumer = consumer.clone();
        drop(self.cluster.world.spawn_on(self.reader, async move {
            while let Ok(Some(hint)) = hints.try_next().await {
                let is_outdated = |it: &str| it == get_parent(hint.path.as_str()) || is_within(it, hint.path.as_str());
                task_consumer.listings.lock().iter_mut().for_each(|it| it.retain(|path, _| !is_outdated(path)));
            }
            task_consumer.listings.lock().take();
        }));
        self.refresh_listings(&consumer);
        self.consumers.push(consumer);
    }

    fn refresh_listings(&self, consumer: &Consumer) {
        for path in &self.model.directories {
            match &mut *consumer.listings.lock() {
                Some(listings) if listings.get(path).is_none_or(Option::is_none) => listings.insert(path.clone(), None),
                _ => continue,
            };
            let result = self.list_directory(path, consumer.options);
            if let Some(listing) = consumer.listings.lock().as_mut().and_then(|listings| listings.get_mut(path)) {
                *listing = result.ok().map(describe_entries);
            }
        }
    }

    fn check_consumer(&self, consumer: &Consumer) -> StepResult {
        let listings = consumer.listings.lock().clone().unwrap_or_default();
        listings.into_iter().try_for_each(|(path, listing)| {
            let expected = self.model.list_directory(&path);
            listing.map_or(Ok(()), |listing| compare_values(&format!("cached listing of {path}"), listing, expected))
        })
    }

    /// Crashes all peers, and starts the reader and too few servers for a quorum.
    fn restart_minority(&mut self) {
        let servers = self.cluster.plan.topology.list_servers();
        servers.iter().chain([&self.reader]).for_each(|&peer| self.cluster.stop_peer(peer, World::crash_peer));
        servers[..2].iter().chain([&self.reader]).for_each(|&peer| self.cluster.start_peer(peer));
        self.simulation.run_for(Duration::from_secs(2));
    }

    /// Checks that a new pin is durable as soon as it is complete.
    fn pin_and_cut_power(&mut self, path: &str) -> StepResult {
        self.complete_pins()?;
        let pins = self.get_drive(self.reader).pins.clone();
        self.simulation.block_on(pins.add_pin(&parse_path(path))).map_err(|error| error.to_string())?;
        let is_complete = self.simulation.run_until(PIN_TIMEOUT, || pins.list_pins().iter().all(|pin| pin.complete));
        compare_values("completion of the pins", is_complete, true)?;
        self.set_connection(false);
        self.cluster.stop_peer(self.reader, World::cut_power);
        self.cluster.start_peer(self.reader);
        self.consumers.clear();
        self.pinned_paths = self.model.iterate_files(path).map(|(path, _)| path.clone()).collect();
        self.read_pins_offline()
    }

    fn list_pinned_paths(&self) -> Vec<String> {
        let pins = self.get_drive(self.reader).pins.list_pins();
        let files = pins.iter().flat_map(|pin| self.model.iterate_files(pin.path.as_str()));
        files.map(|(path, _)| path.clone()).collect()
    }

    /// Waits until each pin has exactly the files below its path.
    fn complete_pins(&mut self) -> StepResult {
        self.set_connection(true);
        self.set_download_stall(false);
        self.simulation.run_for(VISIBILITY_TIMEOUT);
        self.wait_until(PIN_TIMEOUT, || {
            self.get_drive(self.reader).pins.list_pins().into_iter().try_for_each(|pin| {
                let size = self.model.iterate_files(pin.path.as_str()).map(|(_, file)| file.size).sum();
                compare_values(&format!("pin of {}", pin.path), (pin.complete, pin.total_bytes), (true, size))
            })
        })?;
        self.pinned_paths = self.list_pinned_paths().into_iter().filter(|_| self.consumers.is_empty()).collect();
        Ok(())
    }

    /// Returns the version of `path` whose bytes a read gets.
    fn read_content(&self, path: &str, consistency: &str) -> Result<u64, String> {
        let laptop = self.get_drive(self.reader);
        let result = self.simulation.block_on(async {
            let reader = Drive::open_file(&**laptop, &parse_path(path), build_options(consistency)).await?;
            let _: Vec<_> = reader.read_range(0..reader.get_info().size, DEFAULT_TIMEOUT).await?.try_collect().await?;
            DriveResult::Ok(reader.get_info().version)
        });
        result.map_err(|error| format!("{consistency} read of {path}: {error}"))
    }

    /// Checks that each of `pinned_paths` is readable in some version, if it is still pinned.
    fn read_pins_offline(&mut self) -> StepResult {
        self.set_connection(false);
        self.simulation.run_for(DEFAULT_TIMEOUT);
        let paths = std::mem::take(&mut self.pinned_paths);
        let mut paths = self.list_pinned_paths().into_iter().filter(|path| paths.contains(path));
        paths.try_for_each(|path| self.read_content(&path, "offline").map(drop))
    }

    /// Checks that no version is withheld from any stream, pin or listing. It reads no file by name before that, since
    /// such a read publishes the file's newest version.
    fn compare_drive(&mut self, options: ReadOptions) -> StepResult {
        self.complete_pins()?;
        for consumer in &self.consumers {
            let timeout = if consumer.options.prefer_pinned { RELEASE_DELAY } else { VISIBILITY_TIMEOUT };
            self.wait_until(timeout, || self.check_consumer(consumer))?;
        }
        let pins = self.get_drive(self.reader).pins.list_pins();
        let is_pinned = |directory: &&String| pins.iter().any(|pin| is_within(directory, pin.path.as_str()));
        let pinned_options = ReadOptions { prefer_pinned: true, ..ReadOptions::default() };
        for directory in self.model.directories.iter().filter(|_| !pins.is_empty()) {
            self.wait_until(RELEASE_DELAY, || self.compare_listing(directory, pinned_options))?;
        }
        if !pins.is_empty() {
            self.simulation.run_for(RELEASE_DELAY);
            self.set_connection(false);
        }
        for directory in self.model.directories.iter().filter(is_pinned) {
            self.compare_listing(directory, build_options("offline")).map_err(|error| format!("offline {error}"))?;
        }
        for path in self.list_pinned_paths() {
            compare_values(
                &format!("offline {path}"),
                self.read_content(&path, "offline")?,
                self.model.files[&path].version,
            )?;
        }
        self.set_connection(true);
        for deleted in [false, true] {
            let options = ReadOptions { deleted, ..options };
            self.model.directories.iter().try_for_each(|directory| self.check_listing(directory, options))?;
        }
        self.model.files.keys().try_for_each(|path| self.check_read(path, options))
    }
}

//! `settings.toml`: the peer and the synchronized directories that run in the background.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use meshdrive_node::provision::parse_toml;
use serde::{Deserialize, Serialize};

use crate::arguments::parse_drive_path;
use crate::peer_selection::PeerLocation;
use crate::sync::registry::check_disjoint_roots;
use crate::sync::root_arguments::create_roots;
use crate::sync::roots::Roots;
use crate::text_input::read_text;
use crate::transfer::exclusions::parse_exclusion;

pub const SETTINGS_FILE: &str = "settings.toml";
const MAX_SETTINGS_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub data_directory: PathBuf,
    #[serde(default, rename = "directory")]
    pub directories: Vec<DirectorySettings>,
}

/// The arguments of one `sync`, as the user has typed them.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectorySettings {
    pub local: PathBuf,
    pub path: String,
    #[serde(default)]
    pub exclude: Vec<String>,
}

impl DirectorySettings {
    /// Returns `local`, with the home directory in place of a leading `~`.
    pub fn expand_local_path(&self) -> Result<PathBuf> {
        let path = match self.local.strip_prefix("~") {
            Ok(relative_path) => dirs::home_dir().context("the home directory is unknown")?.join(relative_path),
            Err(_) => self.local.clone(),
        };
        ensure!(path.is_absolute(), "local = {path:?} must be an absolute path, or begin with ~/");
        Ok(path)
    }

    /// Fails if `sync` would refuse these arguments with the peer in `data_directory`.
    pub fn resolve_roots(&self, data_directory: &Path) -> Result<Roots> {
        let path = parse_drive_path(&self.path).with_context(|| format!("invalid path = {:?}", self.path))?;
        let parse_entry = |text: &String| parse_exclusion(text).with_context(|| format!("invalid exclude = {text:?}"));
        let exclusions = self.exclude.iter().map(parse_entry).collect::<Result<Vec<_>>>()?;
        let location = PeerLocation::DataDirectory(data_directory.to_owned());
        create_roots(&location, &self.expand_local_path()?, path, &exclusions)
    }
}

impl Settings {
    /// Returns `None` before the first `setup`.
    pub fn read_file(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(SETTINGS_FILE);
        let read_settings = || parse_toml(&read_text(File::open(&path)?, MAX_SETTINGS_BYTES, "the file")?);
        path.try_exists()?.then(read_settings).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(toml::to_string(self)?.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(directory.join(SETTINGS_FILE))?;
        Ok(())
    }

    /// Returns each directory, with the reason if it cannot be synchronized. Of two that overlap, the first can.
    pub fn validate_directories(&self) -> Vec<(&DirectorySettings, Result<()>)> {
        let mut valid_roots = Vec::new();
        let mut validate_directory = |directory: &DirectorySettings| {
            let roots = directory.resolve_roots(&self.data_directory)?;
            valid_roots.iter().try_for_each(|other| check_disjoint_roots(&roots, other))?;
            valid_roots.push(roots);
            Ok(())
        };
        self.directories.iter().map(|directory| (directory, validate_directory(directory))).collect()
    }
}

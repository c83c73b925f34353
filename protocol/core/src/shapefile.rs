//! The names of the parts of a shapefile.

use crate::path::DrivePath;

/// The parts, by index.
const EXTENSIONS: [&str; PART_COUNT] = ["shp", "shx", "dbf", "prj", "cpg", "qix", "sbn", "sbx"];
/// The number of extensions that a part can have.
pub const PART_COUNT: usize = 8;
/// The index of the `.shp`, whose lease and etag stand for all parts.
pub const MAIN_PART: usize = 0;
/// The parts below this index have one record for each feature.
pub const RECORD_PART_COUNT: usize = 3;
/// The parts from this index on are spatial indexes, which programs rebuild.
pub const FIRST_INDEX_PART: usize = 5;

/// A path with the extension of a part. It belongs to a shapefile if the `.shp` exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartName {
    /// The folded path of the `.shp`.
    pub key: String,
    /// The index of the extension.
    pub index: usize,
    stem: String,
}

impl PartName {
    /// Returns `None` unless `path` has the extension of a part.
    pub fn parse(path: &DrivePath) -> Option<Self> {
        let (stem, extension) = path.as_str().rsplit_once('.')?;
        let index = EXTENSIONS.iter().position(|known| known.eq_ignore_ascii_case(extension))?;
        let mut name = Self { key: String::new(), index, stem: stem.to_owned() };
        name.key = name.create_path(MAIN_PART).fold();
        Some(name)
    }

    /// Returns the path of the part with `index` of the same shapefile.
    pub fn create_path(&self, index: usize) -> DrivePath {
        format!("{}.{}", self.stem, EXTENSIONS[index]).parse().expect("all extensions have the same length")
    }
}

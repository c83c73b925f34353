//! The states of a shapefile, in the order of its `.shp` log.
//!
//! A peer adds a version of the `.shp` to each change of another part, and all versions of a transaction have one
//! `saved_ns`, which identifies it. A change without such a version is placed by its time. It was saved while there was
//! no `.shp`, or by a release before 0.3.0.

use std::collections::{BTreeMap, HashMap};

use futures::TryStreamExt;
use futures::future::try_join_all;
use meshdrive_core::interface::{Drive, DriveError, DriveResult, FileKind, ReadOptions, VersionInfo};

use super::{FIRST_INDEX_PART, MAIN_PART, PART_COUNT, PartName, RECORD_PART_COUNT};
use crate::history::stream_history;

/// The file that each part is, by its index.
pub type ShapefileState = [Option<VersionInfo>; PART_COUNT];

/// One commit.
struct Step {
    /// The new version of each part that it has, with the part's index.
    versions: Vec<(usize, VersionInfo)>,
    /// The parts that it creates.
    added_parts: Vec<usize>,
    /// The parts that it deletes, or gives other content.
    replaced_parts: Vec<usize>,
}

impl Step {
    fn is_addition(&self) -> bool {
        self.replaced_parts.is_empty()
    }

    /// Returns whether it saves several parts together, so that its result is a state that its writer had.
    fn is_whole(&self) -> bool {
        self.added_parts.len() + self.replaced_parts.len() > 1 && !self.deletes_part_below(RECORD_PART_COUNT)
    }

    /// Returns the part to which it gives other content, if it changes nothing else. An upload of one file at a time
    /// consists of such steps.
    fn get_single_replacement(&self) -> Option<usize> {
        let [index] = self.replaced_parts[..] else { return None };
        (self.added_parts.is_empty() && !self.deletes_part_below(PART_COUNT)).then_some(index)
    }

    fn deletes_part_below(&self, end: usize) -> bool {
        self.versions.iter().any(|(index, info)| *index < end && !is_file(info))
    }

    fn has_main_part(&self) -> bool {
        self.versions.iter().any(|(index, _)| *index == MAIN_PART)
    }

    fn apply_to(&self, state: &mut ShapefileState) {
        for (index, info) in &self.versions {
            state[*index] = Some(info.clone()).filter(is_file);
        }
    }
}

/// How sure it is that the parts of a state belong together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certainty {
    /// Nothing suggests otherwise.
    Whole,
    /// A part was replaced alone, and another one next. A later version of the `.shp` names the state after that.
    PossiblyMixed,
    /// The same, but no version names the state after the replacement of the part with this index.
    Ambiguous(usize),
}

/// All commits to the parts of one shapefile, oldest first.
pub struct ShapefileHistory(Vec<Step>);

impl ShapefileHistory {
    /// Reads the history of the shapefile `name`, of which `source` is a version of one part.
    pub async fn read(
        drive: &dyn Drive,
        name: &PartName,
        source: &VersionInfo,
        options: ReadOptions,
    ) -> DriveResult<Self> {
        let read_part = async |index, at| {
            let versions = stream_history(drive, name.create_path(index), ReadOptions { at, ..options });
            match versions.try_collect::<Vec<_>>().await {
                Err(DriveError::NotFound { .. }) => Ok(Vec::new()),
                result => result,
            }
        };
        let is_sibling = |info: &VersionInfo| info.file_id.get_directory() == source.file_id.get_directory();
        let mut parts = try_join_all((0..PART_COUNT).map(|index| read_part(index, None))).await?;
        // Another directory may have taken the path since, and then has other histories.
        if !parts.iter().flatten().all(is_sibling) || !parts.iter().flatten().any(|info| info.etag == source.etag) {
            parts = try_join_all((0..PART_COUNT).map(|index| read_part(index, Some(source.saved_ns)))).await?;
            parts.iter_mut().for_each(|versions| versions.retain(is_sibling));
        }
        Ok(Self::from_parts(parts))
    }

    /// `parts` has all versions of each part, oldest first.
    fn from_parts(parts: Vec<Vec<VersionInfo>>) -> Self {
        let main_times = Vec::from_iter(parts[MAIN_PART].iter().map(|info| info.saved_ns));
        // Each key is a number of `.shp` versions and, for a later step without one, its time.
        let mut groups = BTreeMap::<(usize, Option<i64>), Vec<(usize, VersionInfo)>>::new();
        for (index, versions) in parts.into_iter().enumerate() {
            for (key, info) in locate_versions(&versions, &main_times).into_iter().zip(versions) {
                groups.entry(key).or_default().push((index, info));
            }
        }
        let mut state = ShapefileState::default();
        let build_step = |versions: Vec<(usize, VersionInfo)>| {
            let mut step = Step { versions, added_parts: Vec::new(), replaced_parts: Vec::new() };
            for (index, info) in &step.versions {
                match &state[*index] {
                    None => step.added_parts.extend(is_file(info).then_some(*index)),
                    Some(previous) => step.replaced_parts.extend((!is_unchanged(previous, info)).then_some(*index)),
                }
            }
            step.apply_to(&mut state);
            step
        };
        Self(groups.into_values().map(build_step).collect())
    }

    fn build_state(&self, step_count: usize) -> ShapefileState {
        let mut state = ShapefileState::default();
        self.0[..step_count].iter().for_each(|step| step.apply_to(&mut state));
        state
    }

    /// Returns the state after the last commit that was saved by `time_ns`.
    pub fn find_state_at(&self, time_ns: i64) -> ShapefileState {
        let last_index = self.0.iter().rposition(|step| step.versions[0].1.saved_ns <= time_ns);
        self.build_state(last_index.map_or(0, |index| index + 1))
    }

    /// Returns whether the part with `index` has ever been a file.
    pub fn has_had_part(&self, index: usize) -> bool {
        self.0.iter().any(|step| step.added_parts.contains(&index))
    }

    /// Returns the state that `source` names, or `None` if that is no version of a part.
    ///
    /// That is the state in which it was saved, with the parts that were added next. A version of another part than the
    /// `.shp` also lasts through each save of several parts that keeps it.
    pub fn find_state(&self, source: &VersionInfo) -> Option<(ShapefileState, Certainty)> {
        let find_part =
            |step: &Step| step.versions.iter().find(|(_, info)| info.etag == source.etag).map(|(index, _)| *index);
        let (first_index, part) =
            self.0.iter().enumerate().find_map(|(index, step)| Some((index, find_part(step)?)))?;
        let keeps_source = |step: &&Step| {
            step.is_addition() || part != MAIN_PART && step.is_whole() && !step.replaced_parts.contains(&part)
        };
        let end = first_index + 1 + self.0[first_index + 1..].iter().take_while(keeps_source).count();
        let last_index = (first_index + 1..end).rfind(|&index| !self.0[index].is_addition()).unwrap_or(first_index);
        let (last_step, next_step) = (&self.0[last_index], self.0.get(end));
        let next_replacement = next_step.and_then(Step::get_single_replacement);
        // An optional part that follows a whole state, and precedes a single replacement, may begin the next upload. An
        // index may always belong to the next state, and programs work without one.
        let kept_part_count =
            if last_step.is_whole() && next_replacement.is_some() { RECORD_PART_COUNT } else { FIRST_INDEX_PART };
        let mut state = self.build_state(last_index + 1);
        for (index, info) in self.0[last_index + 1..end].iter().flat_map(|step| &step.versions) {
            if state[*index].is_none() && *index < kept_part_count {
                state[*index] = Some(info.clone()).filter(is_file);
            }
        }
        state[part] = Some(source.clone());
        let certainty = match (last_step.get_single_replacement(), next_replacement.zip(next_step)) {
            (Some(index), Some((next_index, next_step))) if index != next_index => match next_step.has_main_part() {
                true => Certainty::PossiblyMixed,
                false => Certainty::Ambiguous(next_index),
            },
            _ => Certainty::Whole,
        };
        Some((state, certainty))
    }
}

/// Returns the key of the step of each of `versions`, which are those of one part. The keys ascend.
fn locate_versions(versions: &[VersionInfo], main_times: &[i64]) -> Vec<(usize, Option<i64>)> {
    let positions: HashMap<i64, usize> = main_times.iter().zip(1..).map(|(&time_ns, count)| (time_ns, count)).collect();
    let mut keys = vec![(0, None); versions.len()];
    let mut max_count = main_times.len();
    for (key, info) in keys.iter_mut().zip(versions).rev() {
        *key = match positions.get(&info.saved_ns) {
            Some(&count) => (count, None),
            None => (main_times[..max_count].partition_point(|&time_ns| time_ns < info.saved_ns), Some(info.saved_ns)),
        };
        max_count = max_count.min(if key.1.is_none() { key.0 - 1 } else { key.0 });
    }
    // Whatever the clocks say, a version follows its predecessor.
    for index in 1..keys.len() {
        if keys[index] <= keys[index - 1] {
            let (count, time_ns) = keys[index - 1];
            keys[index] = (count, Some(time_ns.map_or(i64::MIN, |time_ns| time_ns.saturating_add(1))));
        }
    }
    keys
}

pub(crate) fn is_file(info: &VersionInfo) -> bool {
    !info.deleted && info.kind == FileKind::File
}

/// Returns whether `info` has the content of its predecessor, if perhaps under a newer drive key.
fn is_unchanged(previous: &VersionInfo, info: &VersionInfo) -> bool {
    let is_encrypted_again = previous.key_version != info.key_version
        && (previous.size, previous.modified_ns) == (info.size, info.modified_ns);
    is_file(info) && (previous.content_id == info.content_id || is_encrypted_again)
}

#[cfg(test)]
mod tests;

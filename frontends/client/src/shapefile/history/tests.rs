use meshdrive_core::interface::Etag;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SHP: usize = 0;
const SHX: usize = 1;
const DBF: usize = 2;
const PRJ: usize = 3;

/// The logs of a shapefile. The content of a part is the number of the commit that saved it.
struct Logs {
    parts: Vec<Vec<VersionInfo>>,
    commit_count: u8,
    /// Whether the peer repeats the `.shp`, as releases before 0.3.0 did not.
    is_ordered: bool,
}

type Contents = [Option<String>; PART_COUNT];

fn get_contents(state: &ShapefileState) -> Contents {
    std::array::from_fn(|index| state[index].as_ref().and_then(|info| info.content_id.clone()))
}

impl Logs {
    fn new(is_ordered: bool) -> Self {
        Self { parts: vec![Vec::new(); PART_COUNT], commit_count: 0, is_ordered }
    }

    fn get_state(&self) -> ShapefileState {
        std::array::from_fn(|index| self.parts[index].last().filter(|info| is_file(info)).cloned())
    }

    fn commit_at(&mut self, saved_ns: i64, saved_parts: &[usize], deleted_parts: &[usize]) {
        self.commit_count += 1;
        let new_content = Some(self.commit_count.to_string());
        let mut changes = BTreeMap::new();
        changes.extend(self.get_state()[SHP].take().filter(|_| self.is_ordered).map(|main| (SHP, main.content_id)));
        changes.extend(saved_parts.iter().map(|&index| (index, new_content.clone())));
        changes.extend(deleted_parts.iter().map(|&index| (index, None)));
        for (index, content_id) in changes {
            let version = self.parts[index].len() as u64 + 1;
            let (etag, deleted) = (Etag::new(version, [index as u8; 8]), content_id.is_none());
            self.parts[index].push(VersionInfo { version, etag, deleted, content_id, saved_ns, ..Default::default() });
        }
    }

    fn save_parts(&mut self, parts: &[usize]) {
        self.commit_at(self.commit_count.into(), parts, &[]);
    }

    fn find_state(&self, index: usize, version: usize) -> (Contents, Certainty) {
        let history = ShapefileHistory::from_parts(self.parts.clone());
        let (state, certainty) = history.find_state(&self.parts[index][version - 1]).unwrap();
        (get_contents(&state), certainty)
    }
}

#[test]
fn each_version_of_the_main_part_names_its_exact_state_whatever_the_clocks_say() {
    for seed in 0..500 {
        let (mut logs, mut random, mut states) = (Logs::new(true), SmallRng::seed_from_u64(seed), Vec::new());
        for count in 0..12 {
            let parts =
                Vec::from_iter((0..PART_COUNT).filter(|&index| count == 0 && index <= DBF || random.random_bool(0.2)));
            let index = random.random_range(1..PART_COUNT);
            match parts.is_empty() && logs.get_state()[index].is_some() {
                true => logs.commit_at(random.random(), &[], &[index]),
                false => logs.commit_at(random.random(), if parts.is_empty() { &[SHP] } else { &parts }, &[]),
            }
            states.push(get_contents(&logs.get_state()));
        }
        for (index, expected) in states.iter().enumerate() {
            let (contents, certainty) = logs.find_state(SHP, index + 1);
            let is_extension = |state: &&Contents| {
                (0..PART_COUNT).all(|part| expected[part].is_none() || expected[part] == state[part])
            };
            let extensions = Vec::from_iter(states[index..].iter().take_while(is_extension));
            for part in 0..PART_COUNT {
                // Only a part that the state lacked may come from the additions that followed it.
                let is_added = expected[part].is_none() && extensions.iter().any(|state| state[part] == contents[part]);
                assert!(
                    contents[part] == expected[part] || is_added,
                    "seed {seed}, version {}, part {part}",
                    index + 1
                );
            }
            assert!(!matches!(certainty, Certainty::Ambiguous(_)), "seed {seed}");
        }
    }
}

#[test]
fn upload_of_single_parts_gets_its_own_projection_and_not_that_of_the_next() {
    for (is_ordered, has_projection) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut logs = Logs::new(is_ordered);
        [DBF, SHP, SHX].into_iter().chain(has_projection.then_some(PRJ)).for_each(|index| logs.save_parts(&[index]));
        let expected = get_contents(&logs.get_state());
        [DBF, PRJ, SHP, SHX].into_iter().for_each(|index| logs.save_parts(&[index]));
        assert_eq!(logs.find_state(SHP, 1), (expected, Certainty::Whole), "{is_ordered}, {has_projection}");
    }
}

#[test]
fn version_from_the_middle_of_an_upload_is_ambiguous_if_an_earlier_release_saved_it() {
    for (is_ordered, expected) in [(false, Certainty::Ambiguous(SHX)), (true, Certainty::PossiblyMixed)] {
        let mut logs = Logs::new(is_ordered);
        [&[SHP, SHX, DBF][..], &[DBF], &[SHP]].into_iter().for_each(|parts| logs.save_parts(parts));
        let version = logs.parts[SHP].len();
        logs.save_parts(&[SHX]);
        assert_eq!(logs.find_state(SHP, version).1, expected);
    }
}

//! Generates the contents of files, and remembers which edits each includes.

use std::collections::{BTreeSet, HashMap};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The index of an edit in [`Contents::authors`].
pub type EditId = usize;

const FIRST_LINE_COUNT: usize = 6;
const OPAQUE_BYTES: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// An edit inserts a line or changes one.
    Text,
    /// Each edit changes all bytes, as in a compressed format. No comparison proves anything.
    Opaque,
}

#[derive(Default)]
pub struct Contents {
    /// The index of the user who made each edit.
    authors: Vec<usize>,
    edits: HashMap<Vec<u8>, BTreeSet<EditId>>,
    appended_lines: Vec<(Vec<u8>, EditId)>,
}

impl Contents {
    pub fn get_author(&self, edit: EditId) -> usize {
        self.authors[edit]
    }

    fn add_edit(&mut self, author: usize) -> (EditId, String) {
        self.authors.push(author);
        let edit = self.authors.len() - 1;
        (edit, format!("station s{edit} height {}\n", 1000 + edit))
    }

    /// Returns the edits that `content` includes, or `None` if no user has written it.
    pub fn find_edits(&self, content: &[u8]) -> Option<BTreeSet<EditId>> {
        let find_appended_edits = |(line, edit): &(Vec<u8>, EditId)| {
            let mut edits = self.find_edits(content.strip_suffix(&line[..])?)?;
            edits.insert(*edit);
            Some(edits)
        };
        self.edits.get(content).cloned().or_else(|| self.appended_lines.iter().find_map(find_appended_edits))
    }

    /// Returns a new line that `author` may append to any text.
    pub fn generate_line(&mut self, author: usize) -> (EditId, Vec<u8>) {
        let (edit, line) = self.add_edit(author);
        self.appended_lines.push((line.clone().into(), edit));
        (edit, line.into())
    }

    /// Returns a new edit of `base`, or without one new content.
    pub fn generate_content(
        &mut self,
        author: usize,
        format: Format,
        base: Option<&[u8]>,
        random: &mut StdRng,
    ) -> (EditId, Vec<u8>) {
        let (edit, line) = self.add_edit(author);
        let content = match (format, base) {
            (Format::Opaque, _) => {
                let mut bytes = vec![0; OPAQUE_BYTES];
                StdRng::seed_from_u64(edit as u64).fill(&mut bytes[1..]);
                bytes
            }
            (Format::Text, None) => {
                let format_line = |index| format!("station s{edit}x{index} height {}\n", random.random_range(0..1000));
                String::from_iter((0..FIRST_LINE_COUNT).map(format_line)).into()
            }
            (Format::Text, Some(base)) => {
                let mut lines = Vec::from_iter(base.split_inclusive(|byte| *byte == b'\n'));
                let index = random.random_range(0..lines.len());
                let name = String::from_utf8_lossy(lines[index]).split(' ').nth(1).unwrap_or_default().to_owned();
                let changed_line = format!("station {name} height {}\n", 1000 + edit);
                match random.random() {
                    true => lines.insert(index, line.as_bytes()),
                    false => lines[index] = changed_line.as_bytes(),
                }
                lines.concat()
            }
        };
        let mut edits = base.and_then(|base| self.find_edits(base)).unwrap_or_default();
        edits.insert(edit);
        self.edits.insert(content.clone(), edits);
        (edit, content)
    }
}

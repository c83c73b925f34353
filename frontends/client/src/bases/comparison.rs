//! Infers from three contents whether an edit started from the older or from the newest one.
//!
//! Being closer to the newest content is no proof: two people who each add a similar line to the older one produce
//! contents that are closer to each other than to it. So each of the colleague's changes is looked up in the edit.

use std::ops::Range;

use imara_diff::{Algorithm, Diff, Hunk, InternedInput};

use super::tokens::{is_element, is_word, split_tokens};

/// The bound on the tokens between the first and the last difference, which bounds the time of a diff.
const MAX_DIFFED_TOKENS: usize = 1 << 19;
/// A change is searched for only in a range that is at most this many tokens longer.
const MAX_SEARCHED_OFFSETS: usize = 1 << 12;

/// An edit that undoes this many tokens of the changes for each one that it does not rests on the older content.
const MIN_UNDONE_RATIO: usize = 8;
/// A few words, such as two numbers, can occur in order in an unrelated text.
const MIN_WORDS_PER_INSERTION: usize = 4;

/// The content from which an edit started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ancestry {
    /// The edit has every change from the older to the newest content.
    Newest,
    /// The edit has none of them, apart from times and counters.
    Older,
    /// The edit has none of them, but other content at the position of each. It may have rewritten them.
    Either,
}

/// Returns `None` if `edited` has only some of the changes from `older` to `newest`, or if they are too large to compare.
pub(super) fn infer_ancestry(older: &[u8], newest: &[u8], edited: &[u8]) -> Option<Ancestry> {
    if edited == newest || newest.starts_with(older) && edited.starts_with(newest) {
        return Some(Ancestry::Newest);
    }
    let contents = [split_tokens(older)?, split_tokens(newest)?, split_tokens(edited)?];
    let [older, newest, edited] = trim_common_ends(contents.each_ref().map(Vec::as_slice));
    if [older, newest, edited].iter().any(|tokens| tokens.len() > MAX_DIFFED_TOKENS) {
        return None;
    }
    let (changes, edits) = (compute_hunks(older, newest), compute_hunks(newest, edited));
    if changes.is_empty() {
        return None;
    }
    let (mut is_all_kept, mut is_all_undone) = (true, true);
    for change in &changes {
        let (removed, added) = (slice_tokens(older, &change.before), slice_tokens(newest, &change.after));
        let region = slice_tokens(edited, &map_range(&edits, &change.after));
        let has_added = match added {
            [] => region.is_empty(),
            _ => contains_tokens(region, added) || is_only_extended(&edits, &change.after, added),
        };
        is_all_kept &= has_added;
        is_all_undone &= !has_added && contains_tokens(region, removed);
    }
    // Repeated lines can be aligned in several ways, which the distances do not depend on.
    let older_edits = compute_hunks(older, edited);
    let [change_distance, newest_distance, older_distance] =
        [&changes, &edits, &older_edits].map(|hunks| count_tokens(hunks));
    let removed_count = count_removed_tokens(&changes);
    let is_rewrite = 2 * removed_count.max(count_removed_tokens(&older_edits)) > contents[0].len();
    let is_removal_kept = removed_count == 0 || older_distance >= change_distance + newest_distance;
    // Twice the tokens that only the older, or only the newest, content has. A time or a counter adds to both.
    let older_excess = (change_distance + older_distance).saturating_sub(newest_distance);
    let newest_excess = (change_distance + newest_distance).saturating_sub(older_distance);
    // A correction of one of the colleague's words is no evidence for the older content.
    let has_colleagues_words = count_words(&edits, newest, edited) < count_words(&older_edits, older, edited);
    if is_all_kept && is_removal_kept && newest_distance < older_distance {
        Some(Ancestry::Newest)
    } else if !is_rewrite
        && (is_all_undone && !has_colleagues_words || newest_excess >= MIN_UNDONE_RATIO * older_excess)
    {
        let is_rewritten = |change: &Hunk| {
            // An added element, such as a layer, is not rewritten by another one beside it.
            if slice_tokens(newest, &change.after).iter().any(|token| is_element(*token)) {
                return false;
            }
            let index = older_edits.partition_point(|edit| edit.before.end < change.before.start);
            older_edits.get(index).is_some_and(|edit| edit.before.start <= change.before.end)
        };
        Some(if changes.iter().all(is_rewritten) { Ancestry::Either } else { Ancestry::Older })
    } else {
        None
    }
}

fn trim_common_ends(mut contents: [&[u64]; 3]) -> [&[u64]; 3] {
    let is_common = |[first, second, third]: [Option<&u64>; 3]| first.is_some() && first == second && first == third;
    while is_common(contents.map(<[u64]>::first)) {
        contents = contents.map(|tokens| &tokens[1..]);
    }
    while is_common(contents.map(<[u64]>::last)) {
        contents = contents.map(|tokens| &tokens[..tokens.len() - 1]);
    }
    contents
}

fn compute_hunks(before: &[u64], after: &[u64]) -> Vec<Hunk> {
    let mut input = InternedInput::default();
    input.update_before(before.iter().copied());
    input.update_after(after.iter().copied());
    Diff::compute(Algorithm::Myers, &input).hunks().collect()
}

fn count_tokens(hunks: &[Hunk]) -> usize {
    hunks.iter().map(|hunk| hunk.before.len() + hunk.after.len()).sum()
}

fn count_words(hunks: &[Hunk], before: &[u64], after: &[u64]) -> usize {
    let slices = hunks.iter().flat_map(|hunk| [slice_tokens(before, &hunk.before), slice_tokens(after, &hunk.after)]);
    slices.flatten().filter(|token| is_word(**token)).count()
}

fn count_removed_tokens(hunks: &[Hunk]) -> usize {
    hunks.iter().map(|hunk| hunk.before.len()).sum()
}

fn slice_tokens<'a>(tokens: &'a [u64], range: &Range<u32>) -> &'a [u64] {
    &tokens[range.start as usize..range.end as usize]
}

fn contains_tokens(region: &[u64], tokens: &[u64]) -> bool {
    tokens.is_empty() || region.windows(tokens.len()).take(MAX_SEARCHED_OFFSETS).any(|window| window == tokens)
}

/// Returns whether `edits` only insert into the tokens `added` at `range`, and so rarely that this is no coincidence.
fn is_only_extended(edits: &[Hunk], range: &Range<u32>, added: &[u64]) -> bool {
    let later_edits = &edits[edits.partition_point(|edit| edit.before.end <= range.start)..];
    let inner_edits = &later_edits[..later_edits.partition_point(|edit| edit.before.start < range.end)];
    inner_edits.iter().all(|edit| edit.before.is_empty())
        && inner_edits.len() * MIN_WORDS_PER_INSERTION <= added.iter().filter(|token| is_word(**token)).count()
}

/// Returns what `hunks` turn `range` into, including all of each hunk that overlaps or adjoins it.
fn map_range(hunks: &[Hunk], range: &Range<u32>) -> Range<u32> {
    let first_index = hunks.partition_point(|hunk| hunk.before.end < range.start);
    let end_index = hunks.partition_point(|hunk| hunk.before.start <= range.end);
    let map_offset = |earlier_hunks: &[Hunk], offset: u32| {
        earlier_hunks.last().map_or(offset, |hunk| hunk.after.end + offset.saturating_sub(hunk.before.end))
    };
    let start = hunks.get(first_index).map_or(range.start, |hunk| hunk.before.start.min(range.start));
    map_offset(&hunks[..first_index], start)..map_offset(&hunks[..end_index], range.end)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::Ancestry::{Either, Newest, Older};
    use super::*;

    #[test]
    fn only_an_edit_with_every_change_rests_on_the_newest_content() {
        for (older, newest, edited, expected) in [
            ("1", "12", "123", Some(Newest)),
            ("a\nz\n", "a\nrow ben\nz\n", "a\nrow ana\nrow ben\nz\n", Some(Newest)),
            ("a\nb\nc\n", "a\nc\n", "a\nc\nd\n", Some(Newest)),
            ("base\n", "base\nben\n", "base\nana\n", Some(Either)),
            ("base\n", "base\nmeasured by ben today\n", "base\nmeasured by ana today\n", None),
            ("base\n", "base\nmeasured by ben today\n", "base\nmeasured twice by ben today\n", Some(Newest)),
            ("a,0\nb,0\n", "a,1\nb,0\n", "a,0\nb,1\n", Some(Older)),
            ("r a\nr b\nr c\n", "r a\nr c\n", "r a\nr b\nr c\nr d\n", Some(Older)),
            ("1,2\n", "1,2\n3,4\n", "1,2\n3,1\n2,4\n", None),
            ("saves 1; x = 5", "saves 2; x = 6", "saves 2; x = 7", None),
            ("by ana in turn 1", "by ben in turn 2", "by ana in turn 3", None),
            ("base\n", "base\nben\n", "", None),
            ("ana", "ben", "ana again", None),
            (
                "<p t='1'><a x='1' y='2'/></p>",
                "<p t='2'><a y='3' x='1'/></p>",
                "<p t='3'><a x='2' y='3'/></p>",
                Some(Newest),
            ),
        ] {
            let actual = infer_ancestry(older.as_bytes(), newest.as_bytes(), edited.as_bytes());
            assert_eq!(actual, expected, "{older:?} {newest:?} {edited:?}");
        }
    }

    /// LibreOffice 7.4 and QGIS 3.22 saved `older`, a colleague's edit of it as `newest`, and an edit of each.
    #[test]
    fn documents_of_real_programs_are_told_apart() {
        // Both users made their additions at the same position.
        for (extension, expected) in [("odt", Either), ("docx", Either), ("qgz", Older)] {
            let [older, newest, current, stale] = ["older", "newest", "current", "stale"].map(|name| {
                std::fs::read(format!("{}/tests/documents/{name}.{extension}", env!("CARGO_MANIFEST_DIR"))).unwrap()
            });
            assert_eq!(infer_ancestry(&older, &newest, &current), Some(Newest), "{extension}");
            assert_eq!(infer_ancestry(&older, &newest, &stale), Some(expected), "{extension}");
        }
    }

    #[test]
    fn stale_edit_of_binary_content_is_recognized_despite_a_time_in_its_header() {
        let mut random = StdRng::seed_from_u64(1);
        let mut older = vec![0; 8192];
        random.fill(&mut older[16..]);
        let mut edit_range = |base: &[u8], range: Range<usize>| {
            let mut content = base.to_vec();
            [1..8, range].into_iter().for_each(|range| random.fill(&mut content[range]));
            content
        };
        let newest = edit_range(&older, 1000..1400);
        assert_eq!(infer_ancestry(&older, &newest, &edit_range(&older, 5000..5100)), Some(Older));
        assert_ne!(infer_ancestry(&older, &newest, &edit_range(&newest, 5000..5100)), Some(Older));
    }

    /// A diff that is quadratic in a run of equal tokens took 47 s, and a linear one takes 0.1 s.
    #[test]
    fn comparison_of_a_long_run_of_zeros_ends() {
        let mut older = vec![0; 1 << 16];
        StdRng::seed_from_u64(1).fill(&mut older[..]);
        let newest = [&older[..], &[0; 1 << 16], &older[..64]].concat();
        let edited = [b"x", &newest[1..], &vec![0; 7 << 20], b"x"].concat();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(infer_ancestry(&older, &newest, &edited)));
        assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(20)), Ok(Some(Newest)));
    }

    /// Inserts or replaces one line, whose last word is `author`, or deletes one.
    fn edit_lines(lines: &[String], author: &str, random: &mut StdRng) -> Vec<String> {
        let (mut lines, index) = (lines.to_vec(), random.random_range(0..lines.len()));
        let line = format!("point,{},{author}\n", random.random_range(0..3));
        match random.random_range(0..3) {
            0 => lines.insert(index, line),
            1 => lines[index] = line,
            _ => drop(lines.remove(index)),
        }
        lines
    }

    #[test]
    fn random_stale_edit_never_passes_as_current() {
        let mut random = StdRng::seed_from_u64(1);
        let mut recognized_count = 0;
        for _ in 0..2000 {
            let older: Vec<_> = (0..20).map(|id| format!("point,{},{id}\n", random.random_range(0..3))).collect();
            let newest = edit_lines(&older, "ben", &mut random);
            let [stale, current] = [&older, &newest].map(|base| edit_lines(base, "ana", &mut random));
            let infer = |edited: &[String]| {
                infer_ancestry(older.concat().as_bytes(), newest.concat().as_bytes(), edited.concat().as_bytes())
            };
            let has_ben = |lines: &[String]| lines.iter().any(|line| line.contains("ben"));
            let restores_line = older.iter().any(|line| !newest.contains(line) && stale.contains(line));
            if has_ben(&newest) || restores_line {
                assert_ne!(infer(&stale), Some(Newest), "{older:?} {newest:?} {stale:?}");
            }
            recognized_count += usize::from(infer(&current) == Some(Newest));
        }
        assert!(recognized_count > 1700, "only {recognized_count} of 2000 current edits were recognized");
    }
}

//! Comparison of names with frozen Unicode tables.
//!
//! File keys and the roster's state depend on these functions, so their results must be the same in every build.

mod tables;

use icu_normalizer::ComposingNormalizer;

use self::tables::{CASE_FOLDING, LOWERCASE, UNASSIGNED_BOUNDARIES};

/// `(first, last, step, target)` maps every `step`th code point from `first` to `last` by adding `target - first`.
type CaseRun = (u32, u32, u32, u32);

/// Applies NFC and simple case folding, as of Unicode 18.
pub fn fold_name(name: &str) -> String {
    if name.is_ascii() {
        return name.to_ascii_lowercase();
    }
    let folded: String = normalize_text(name).chars().map(|letter| map_case(CASE_FOLDING, letter)).collect();
    // Some letters have a precomposed form only in lower case, so folding can leave NFC.
    normalize_text(&folded)
}

/// Returns the lower case of each character of `text`, as of Unicode 17.
pub fn iterate_lowercase(text: &str) -> impl Iterator<Item = char> {
    let map_letter = |letter| match letter {
        '\u{130}' => [Some('i'), Some('\u{307}')],
        _ => [Some(map_case(LOWERCASE, letter)), None],
    };
    text.chars().flat_map(map_letter).flatten()
}

fn map_case(runs: &[CaseRun], letter: char) -> char {
    if letter.is_ascii() {
        return letter.to_ascii_lowercase();
    }
    let code_point = u32::from(letter);
    let run = runs.get(runs.partition_point(|&(_, last, ..)| last < code_point));
    let target = run.and_then(|&(first, _, step, target)| {
        code_point.checked_sub(first).filter(|offset| offset % step == 0).map(|offset| target + offset)
    });
    target.and_then(char::from_u32).unwrap_or(letter)
}

fn is_unassigned(letter: char) -> bool {
    UNASSIGNED_BOUNDARIES.partition_point(|&boundary| boundary <= u32::from(letter)) % 2 == 1
}

/// Unicode guarantees that the NFC of assigned characters never changes. The library does not see the others.
pub fn normalize_text(text: &str) -> String {
    let mut normalized = String::with_capacity(text.len());
    for segment in text.split_inclusive(is_unassigned) {
        let (assigned, unassigned) = segment.split_at(segment.trim_end_matches(is_unassigned).len());
        normalized += &ComposingNormalizer::new_nfc().normalize(assigned);
        normalized += unassigned;
    }
    normalized
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_mapping(describe_letter: impl Fn(char) -> String) -> String {
        blake3::hash(('\0'..=char::MAX).map(describe_letter).collect::<String>().as_bytes()).to_string()
    }

    /// The expected hash comes from the implementation of release 0.1.0. Another one changes the keys of stored files.
    #[test]
    fn folding_of_every_code_point_is_frozen() {
        let actual = hash_mapping(|letter| fold_name(&format!("{letter}/A{letter}\u{323}\u{301}/")));
        assert_eq!(actual, "d6edaea02fda53ffa84d8e4353f21fa1b1e5f758f78a7b7ffda2cab70dbf170c");
    }

    /// The expected hash comes from the compiler of release 0.1.0. The rules for roster names use all three properties.
    #[test]
    fn roster_properties_of_every_code_point_are_frozen() {
        let actual = hash_mapping(|letter| {
            let lowercase: String = iterate_lowercase(&letter.to_string()).collect();
            format!("{lowercase}{}{}", letter.is_whitespace(), letter.is_control())
        });
        assert_eq!(actual, "3065b81f3d735e3ddd8133e39a7ffcf4f37e8551dde2f0c8ed4f4a2859d4a51b");
    }
}

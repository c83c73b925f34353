//! Tells a mistyped site from a new one.

use meshdrive_core::interface::{DriveError, DriveResult};
use meshdrive_core::path::fold_name;
use meshdrive_core::roster::Roster;
use meshdrive_roster::{SiteSettings, find_site};

/// Shorter names, such as airport codes, differ by one letter on purpose.
const MIN_COMPARED_LENGTH: usize = 5;

/// Refuses to create a site whose `name` resembles that of another, unless `settings` declare its link.
pub(crate) fn check_site_name(roster: &Roster, name: &str, settings: SiteSettings) -> DriveResult<()> {
    if settings.link.is_some() || find_site(roster, name).is_some() {
        return Ok(());
    }
    roster.sites.iter().find(|site| is_misspelling(&fold_name(name), &fold_name(&site.name))).map_or(Ok(()), |site| {
        Err(DriveError::InvalidRequest(format!(
            "the drive has no site {name:?}; did you mean {:?}? To create the site, add its link, such as --link fibre",
            site.name
        )))
    })
}

/// Names of a series, which differ in a number, a single-letter word or the last letter, are no misspellings.
fn is_misspelling(left: &str, right: &str) -> bool {
    fn iterate_words(name: &str) -> impl Iterator<Item = &str> {
        name.split(|character: char| !character.is_alphabetic()).filter(|word| word.chars().count() > 1)
    }
    let [mut left_characters, mut right_characters] =
        [left, right].map(|name| String::from_iter(name.chars().filter(|character| character.is_alphanumeric())));
    let differs_in_separators = left_characters == right_characters;
    (_, _) = (left_characters.pop(), right_characters.pop());
    let is_series = left_characters == right_characters || iterate_words(left).eq(iterate_words(right));
    right.chars().count() >= MIN_COMPARED_LENGTH
        && left.len().abs_diff(right.len()) <= char::MAX_LEN_UTF8
        && strsim::osa_distance(left, right) == 1
        && (differs_in_separators || !is_series)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_single_error_in_a_word_is_a_misspelling() {
        for (name, site) in
            [("perht", "perth"), ("pert", "perth"), ("kirunna", "kiruna"), ("calana", "calama"), ("site_1", "site-1")]
        {
            assert!(is_misspelling(name, site), "{name}");
        }
        for (name, site) in [
            ("site-10", "site-1"),
            ("site-b", "site-a"),
            ("siteb", "sitea"),
            ("b-camp", "a-camp"),
            ("perth2", "perth"),
            ("south", "north"),
            ("lax", "las"),
        ] {
            assert!(!is_misspelling(name, site), "{name}");
        }
    }
}

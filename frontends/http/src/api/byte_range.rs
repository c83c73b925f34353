//! The `Range` request header (RFC 9110, section 14).

use std::num::IntErrorKind;
use std::ops::Range;

use meshdrive_core::interface::{DriveError, DriveResult};

/// The part of a file that a request selects.
#[derive(Debug, PartialEq, Eq)]
pub enum RangeSelection {
    /// The header is ignored, as the RFC allows for another unit or for several ranges.
    Whole,
    /// A non-empty range within the file.
    Partial(Range<u64>),
    /// The range begins past the end of the file.
    Unsatisfiable,
}

/// Applies the value of a `Range` header to a file of `size` bytes.
pub fn select_range(header: &str, size: u64) -> DriveResult<RangeSelection> {
    let create_error = || DriveError::InvalidRequest(format!("invalid Range {header:?}: expected bytes=FIRST-LAST"));
    let parse_offset = |text: &str| match text.parse::<u64>() {
        Err(error) if *error.kind() == IntErrorKind::PosOverflow => Ok(u64::MAX),
        result => result.map_err(|_| create_error()),
    };
    let (unit, ranges) = header.split_once('=').ok_or_else(create_error)?;
    if !unit.eq_ignore_ascii_case("bytes") || ranges.contains(',') {
        return Ok(RangeSelection::Whole);
    }
    let range = match ranges.trim().split_once('-').ok_or_else(create_error)? {
        ("", suffix_length) => size.saturating_sub(parse_offset(suffix_length)?)..size,
        (first, "") => parse_offset(first)?..size,
        (first, last) => {
            let (first, last) = (parse_offset(first)?, parse_offset(last)?);
            if last < first {
                return Err(create_error());
            }
            first..size.min(last.saturating_add(1))
        }
    };
    Ok(if range.is_empty() { RangeSelection::Unsatisfiable } else { RangeSelection::Partial(range) })
}

#[cfg(test)]
mod tests {
    use super::RangeSelection::{Partial, Unsatisfiable, Whole};
    use super::*;

    #[test]
    fn ranges_are_clipped_to_the_file() {
        for (header, expected) in [
            ("bytes=0-0", Partial(0..1)),
            ("bytes=4-", Partial(4..10)),
            ("bytes=4-18446744073709551615", Partial(4..10)),
            ("bytes=-3", Partial(7..10)),
            ("Bytes=-30", Partial(0..10)),
            ("bytes=10-", Unsatisfiable),
            ("bytes=20-30", Unsatisfiable),
            ("bytes=-0", Unsatisfiable),
            ("bytes=0-1,4-5", Whole),
            ("lines=0-1", Whole),
        ] {
            assert_eq!(select_range(header, 10), Ok(expected), "{header}");
        }
    }

    #[test]
    fn malformed_ranges_are_rejected() {
        for header in ["0-1", "bytes=", "bytes=-", "bytes=5-4", "bytes=a-b"] {
            assert!(select_range(header, 10).is_err(), "{header}");
        }
    }
}

//! The `[[schedule]]` tables of `config.toml`: rate limits for parts of the week.

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use serde::{Deserialize, Deserializer};

use crate::provision::values::{deserialize_text, parse_byte_count};

const DAY_NAMES: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
const MINUTES_PER_DAY: u16 = 24 * 60;

/// Rate limits that replace the peer's own during a weekly period.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScheduleEntry {
    /// The days on which the period begins, Monday first.
    #[serde(deserialize_with = "deserialize_days")]
    days: [bool; 7],
    /// The start and the end, in minutes after midnight. An end before the start is on the next day.
    #[serde(deserialize_with = "deserialize_hours")]
    hours: (u16, u16),
    /// `Some(None)` lifts the limit.
    #[serde(deserialize_with = "deserialize_limit")]
    pub(crate) upload_limit: Option<Option<u64>>,
    #[serde(deserialize_with = "deserialize_limit")]
    pub(crate) download_limit: Option<Option<u64>>,
}

impl Default for ScheduleEntry {
    fn default() -> Self {
        Self { days: [true; 7], hours: (0, MINUTES_PER_DAY), upload_limit: None, download_limit: None }
    }
}

impl ScheduleEntry {
    pub(crate) fn contains_time(&self, time: DateTime) -> bool {
        let (day, (start, end)) = (time.weekday().to_monday_zero_offset() as usize, self.hours);
        let minute = time.hour() as u16 * 60 + time.minute() as u16;
        if start < end {
            self.days[day] && (start..end).contains(&minute)
        } else {
            self.days[day] && minute >= start || self.days[(day + 6) % 7] && minute < end
        }
    }
}

fn parse_days(text: &str) -> Result<[bool; 7]> {
    let parse_day = |name: &str| {
        let name = name.trim().to_lowercase();
        let index = DAY_NAMES.iter().position(|day| name.len() >= 3 && day.starts_with(&name));
        index.with_context(|| format!("{text:?} is not a list of days such as \"mon-fri\" or \"sat, sun\""))
    };
    let mut days = [false; 7];
    for range in text.split(',') {
        let (first, last) = range.split_once(['-', '–']).unwrap_or((range, range));
        let (first, last) = (parse_day(first)?, parse_day(last)?);
        (0..=(last + 7 - first) % 7).for_each(|offset| days[(first + offset) % 7] = true);
    }
    Ok(days)
}

fn parse_hours(text: &str) -> Result<(u16, u16)> {
    let parse_minute = |time: &str| {
        let (hour, minute) = time.trim().split_once(':')?;
        let (hour, minute) = (hour.parse::<u8>().ok()?, minute.parse::<u16>().ok().filter(|&minute| minute < 60)?);
        Some(u16::from(hour) * 60 + minute).filter(|&total| total <= MINUTES_PER_DAY)
    };
    let range = text.split_once(['-', '–']).and_then(|(start, end)| parse_minute(start).zip(parse_minute(end)));
    let (start, end) = range.with_context(|| format!("{text:?} is not a time range such as \"08:00-18:00\""))?;
    ensure!(start != end, "{text:?} is an empty time range; omit hours for the whole day");
    Ok((start, end))
}

fn parse_limit(text: &str) -> Result<Option<u64>> {
    let limit = (!text.eq_ignore_ascii_case("none")).then(|| parse_byte_count(text)).transpose()?;
    ensure!(limit != Some(0), "a rate limit must be above 0; write \"none\" for no limit");
    Ok(limit)
}

fn deserialize_days<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[bool; 7], D::Error> {
    deserialize_text(deserializer, parse_days)
}

fn deserialize_hours<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(u16, u16), D::Error> {
    deserialize_text(deserializer, parse_hours)
}

fn deserialize_limit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<u64>>, D::Error> {
    deserialize_text(deserializer, parse_limit).map(Some)
}

#[cfg(test)]
mod tests {
    use crate::provision::Config;

    fn parse_config(schedule: &str) -> Result<Config, toml::de::Error> {
        let peer = "name = 'a'\nkind = 'server'\nlisten = '127.0.0.1:1'\nupload_limit = 9\ndownload_limit = 8";
        toml::from_str(&format!("{peer}\nschedule = [{schedule}]"))
    }

    #[test]
    fn first_matching_entry_decides_each_limit() {
        let config = parse_config(
            "{ days = 'Mon-FRIDAY', hours = '8:00 - 18:00', upload_limit = '1kB/s' },
            { days = 'sun', hours = '22:00-06:00', upload_limit = 'None' },
            { days = 'wed, sat-mon', upload_limit = 3, download_limit = 4 }",
        );
        // 2027-01-04 is a Monday.
        for (time, expected) in [
            ("04 05:59", [None, Some(4)]),
            ("04 06:00", [Some(3), Some(4)]),
            ("04 08:00", [Some(1000), Some(4)]),
            ("05 05:00", [Some(9), Some(8)]),
            ("06 00:00", [Some(3), Some(4)]),
            ("08 17:59", [Some(1000), Some(8)]),
            ("08 18:00", [Some(9), Some(8)]),
            ("10 05:00", [Some(3), Some(4)]),
            ("10 22:00", [None, Some(4)]),
        ] {
            let limits = config.as_ref().unwrap().get_limits_at(format!("2027-01-{time}").parse().unwrap());
            assert_eq!(limits, expected, "{time}");
        }
    }

    #[test]
    fn invalid_entry_is_refused_with_its_cause() {
        for (entry, expected) in [
            ("days = 'm'", "not a list of days"),
            ("days = 'mon,'", "not a list of days"),
            ("hours = '8-18'", "not a time range"),
            ("hours = '08:00-24:01'", "not a time range"),
            ("hours = '08:60-10:00'", "not a time range"),
            ("hours = '08:00-08:00'", "empty time range"),
            ("upload_limit = 0", "must be above 0"),
            ("limit = 5", "unknown field"),
        ] {
            let error = parse_config(&format!("{{ {entry} }}")).unwrap_err();
            assert!(error.message().contains(expected), "{entry}: {error}");
        }
    }
}

//! Output for people and for scripts. Names come from other members, so they never reach a terminal unescaped.

use std::io::{self, IsTerminal, Write};

use serde::Serialize;
use tracing_subscriber::EnvFilter;
use unicode_width::UnicodeWidthStr;

/// Whether a character could move the cursor, change colours or reorder the text around it.
fn is_unsafe_character(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{061c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Replaces control and text-direction characters with `\uXXXX`, which is also their escape in a JSON string.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe_character(character) {
            escaped.push_str(&format!("\\u{:04x}", u32::from(character)));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Logs to standard error with the filter in `RUST_LOG`, or else with `default_filter`.
pub fn initialize_logging(default_filter: &str) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(std::env::var(EnvFilter::DEFAULT_ENV).as_deref().unwrap_or(default_filter))?;
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // A failed write would be reported on standard error again, by a macro that panics.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal())
        .init();
    Ok(())
}

/// Prints one escaped line on standard output.
pub fn print_line(line: impl AsRef<str>) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape_text(line.as_ref()))
}

/// Prints one escaped line on standard error. A failure is ignored, because it cannot be reported anywhere.
pub fn print_diagnostic(line: impl AsRef<str>) {
    let _ = writeln!(io::stderr(), "{}", escape_text(line.as_ref()));
}

/// Prints a value as one line of JSON on standard output.
pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints rows in aligned columns below a heading.
pub fn print_table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> io::Result<()> {
    let escaped_rows = rows.into_iter().map(|row| row.map(|cell| escape_text(&cell)));
    let rows: Vec<_> = std::iter::once(heading.map(str::to_owned)).chain(escaped_rows).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].width()).max().unwrap_or(0));
    for row in &rows {
        let padded_cells = row.iter().zip(widths).map(|(cell, width)| cell.clone() + &" ".repeat(width - cell.width()));
        print_line(padded_cells.collect::<Vec<_>>().join("  ").trim_end())?;
    }
    Ok(())
}

/// The form in which a command prints its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputFormat {
    /// Sentences and tables.
    Text,
    /// One JSON object on each line.
    Json,
}

impl OutputFormat {
    /// Prints `value` as JSON, or else `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl AsRef<str>) -> io::Result<()> {
        match self {
            Self::Text => print_line(text),
            Self::Json => print_json(value),
        }
    }

    /// Prints each item as JSON, or else as a row of a table.
    pub fn print_list<T: Serialize, const COLUMNS: usize>(
        self,
        items: &[T],
        heading: [&str; COLUMNS],
        format_row: impl Fn(&T) -> [String; COLUMNS],
    ) -> io::Result<()> {
        match self {
            Self::Text => print_table(heading, items.iter().map(format_row)),
            Self::Json => items.iter().try_for_each(print_json),
        }
    }
}

/// Formats a byte count with a binary unit, such as `1.5 MiB`.
pub fn format_size(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).to_string()
}

/// Formats nanoseconds since 1970 in the local time zone.
pub fn format_time(nanoseconds: i64) -> String {
    let timestamp = jiff::Timestamp::from_nanosecond(nanoseconds.into()).expect("every i64 is in range");
    timestamp.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %T").to_string()
}

/// Formats a variant of an enum with its name in the API.
pub fn format_variant(variant: impl Serialize) -> String {
    serde_plain::to_string(&variant).expect("the variant has no fields")
}

/// Formats a count with its noun, such as `1 file` or `2 files`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Quotes a word of a suggested command, so that pasting the command into a shell keeps the word literal.
pub fn quote_argument(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| escape_text(word), Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_terminal_controls_and_keeps_other_text() {
        assert_eq!(escape_text("a\u{1b}[2J\n\u{9b}\u{202e}b"), r"a\u001b[2J\u000a\u009b\u202eb");
        assert_eq!(escape_text("Kiruna gruvå 測量.las"), "Kiruna gruvå 測量.las");
    }

    #[test]
    fn escaped_json_decodes_to_the_same_value() {
        let name = "a\u{1b}\u{7f}\u{9b}\u{202e}\\b";
        let line = escape_text(&serde_json::to_string(name).unwrap());
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), name);
    }
}

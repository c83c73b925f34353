//! Reads TOML files and the values that people type into them.

use std::fs::File;
use std::io::Read;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use serde::de::{DeserializeOwned, Error, IntoDeserializer};
use serde::{Deserialize, Deserializer};

/// Several times the fleet file of the largest drive.
const MAX_FILE_BYTES: u64 = 32 << 20;

/// Parses the TOML file at `path`.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read_value = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file is larger than {MAX_FILE_BYTES} bytes");
        parse_toml(str::from_utf8(&bytes).context("the file must be saved as UTF-8")?)
    };
    read_value().with_context(|| format!("cannot read {}", path.display()))
}

/// Parses `text`. An error is one line, which quotes the line at fault.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| anyhow!("{}{}", describe_location(text, &error), error.message()))
}

/// Names the line of `error` on one line, unlike the parser's own report.
fn describe_location(text: &str, error: &toml::de::Error) -> String {
    let Some(span) = error.span().filter(|span| span.end > 0) else { return String::new() };
    let index = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
    format!("line {} (`{:.60}`): ", index + 1, text.lines().nth(index).unwrap_or_default().trim())
}

/// Parses a size or a rate, such as `50000000`, `1.5 GiB` or `50MB/s`.
pub fn parse_byte_count(text: &str) -> Result<u64> {
    let size = text.trim();
    let size = size.strip_suffix("/s").or(size.strip_suffix("/S")).unwrap_or(size).trim_end();
    let may_be_bits = ["Kb", "Mb", "Gb", "Tb"].iter().any(|unit| size.ends_with(unit));
    ensure!(!may_be_bits, "{text:?} could mean bits or bytes; write bytes with a capital B, as in \"50MB\"");
    size.parse()
        .map(|ByteSize(count)| count)
        .map_err(|_| anyhow!("{text:?} is not a byte count such as 50000000 or \"50MB\""))
}

fn parse_duration(text: &str) -> Result<Duration> {
    let duration = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text));
    duration.map_err(|_| anyhow!("{text:?} is not a number of seconds or a duration such as \"30d\" or \"15min\""))
}

pub(crate) fn resolve_address(text: &str) -> Result<SocketAddr> {
    // The minimum prefers IPv4, and does not depend on the resolver's order.
    let address = text.to_socket_addrs().ok().and_then(Iterator::min);
    address.with_context(|| format!("{text:?} is not a local address such as \"0.0.0.0:7400\""))
}

/// Applies `parse` to a string, or to the text of any other value.
pub(crate) fn deserialize_text<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse: impl Fn(&str) -> Result<T>,
) -> Result<T, D::Error> {
    let text = match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => text,
        value => value.to_string(),
    };
    parse(text.trim()).map_err(D::Error::custom)
}

pub(crate) fn deserialize_byte_count<'de, D: Deserializer<'de>, T: From<u64>>(deserializer: D) -> Result<T, D::Error> {
    deserialize_text(deserializer, parse_byte_count).map(T::from)
}

pub(crate) fn deserialize_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match deserialize_byte_count(deserializer)? {
        0 => Err(D::Error::custom("a rate limit must be above 0; omit the key for no limit")),
        rate => Ok(Some(rate)),
    }
}

pub(crate) fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    deserialize_text(deserializer, parse_duration).map(Some)
}

pub(crate) fn deserialize_address<'de, D: Deserializer<'de>, T: From<SocketAddr>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_text(deserializer, resolve_address).map(T::from)
}

/// Reads a variant of an enum in any letter case.
pub(crate) fn deserialize_keyword<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    T::deserialize(String::deserialize(deserializer)?.trim().to_lowercase().into_deserializer())
}

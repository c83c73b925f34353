//! Tests of moves, pins and repair on real peer processes, through the `Drive` interface of the HTTP client.

mod appends;
mod moves;
mod pinned_versions;
mod pins;
mod repair;
mod slow_links;
mod stored_format;
mod support;
mod uploads;

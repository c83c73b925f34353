//! Tests of moves, pins and repair on real peer processes, through the `Drive` interface of the HTTP client.

mod appends;
mod deltas;
mod extended_attributes;
mod idempotency;
mod large_transfers;
mod moves;
mod offline_reads;
mod past_trees;
mod pinned_versions;
mod pins;
mod repair;
mod replica_accounting;
mod slow_links;
mod stored_format;
mod support;
mod uploads;

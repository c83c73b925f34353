//! Tests of content trees in memory.
#![cfg(test)]

mod deltas;
mod support;
mod trees;

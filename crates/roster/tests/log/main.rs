//! Tests of the roster log on simulated peers. Certificates are signed directly, without the commit protocol.
#![cfg(test)]

mod acceptors;
mod exchange;
mod fixture;
mod rules;

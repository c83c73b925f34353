//! Tests of the roster log on simulated peers. Certificates are signed directly, without the commit protocol.
#![cfg(test)]

mod abridgement;
mod acceptors;
mod access;
mod admission;
mod exchange;
mod fixture;
mod recovery;
mod rules;
mod tickets;

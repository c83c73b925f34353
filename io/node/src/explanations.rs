//! Restates errors of availability for users: what happened to their work, and what to do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{DriveError, DriveResult, DriveStream, FileReader, NOT_SAVED, VersionInfo};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::PeerKind;
use meshdrive_net::Network;
use meshdrive_roster::RosterStore;

use crate::Node;

/// A read may be a step of a client's write, so only the client can name the outcome.
pub(crate) const READ_OUTCOME: Option<&str> = None;
pub(crate) const WRITE_OUTCOME: Option<&str> = Some(NOT_SAVED);
/// Claims nothing about the change, because a removal has several steps.
pub(crate) const REQUEST_OUTCOME: Option<&str> = Some("the request did not complete");
pub(crate) const LOCK_OUTCOME: Option<&str> = Some("the file was not locked");
/// A cause with one of these terms is about the protocol, and goes only to the log.
const PROTOCOL_TERMS: [&str; 9] =
    ["shard", "the log", "acceptor", "quorum", "slot", "ballot", "holder", "receipt", "object"];
/// A laptop is online while a server has acknowledged a packet within this time. It exceeds the interval of its polls.
const CONTACT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct ErrorExplainer {
    peer_id: PeerId,
    roster: Arc<RosterStore>,
    liveness: Arc<dyn Liveness>,
    network: Arc<Network>,
}

impl ErrorExplainer {
    /// Begins the detail of an `unavailable` or `catching_up` error with `outcome`.
    fn explain_error(&self, mut error: DriveError, outcome: Option<&str>) -> DriveError {
        let is_catching_up = matches!(error, DriveError::CatchingUp(_));
        let (DriveError::Unavailable(cause) | DriveError::CatchingUp(cause)) = &mut error else { return error };
        tracing::debug!(%cause, outcome, "the drive is unavailable");
        let roster = self.roster.get_roster();
        let is_laptop = roster.get_peer(self.peer_id).is_some_and(|peer| peer.kind == PeerKind::Laptop);
        let is_offline = is_laptop
            && !roster.iterate_servers().any(|server| self.liveness.is_live(server.id))
            && !self.network.has_server_contact(CONTACT_LIFETIME);
        let shortage = describe_shortage(cause).map_or(String::new(), |shortage| format!(": {shortage}"));
        let timeout_cause = format!("too few servers answered in time{shortage}. Try again, or see `meshdrive status`");
        let explanation = if is_offline {
            "you are offline. Reconnect, and try again"
        } else if !is_protocol_cause(cause) {
            cause.as_str()
        } else if is_catching_up {
            "this peer is still catching up. Try again in a moment"
        } else {
            timeout_cause.as_str()
        };
        *cause = outcome.map_or_else(|| explanation.to_owned(), |outcome| format!("{outcome}: {explanation}"));
        error
    }
}

/// Returns the part of `cause` that says how many servers are missing, without its protocol terms.
fn describe_shortage(cause: &str) -> Option<String> {
    let parse_count = |text: &str| text.split(' ').next()?.parse::<usize>().ok();
    if let Some((_, rest)) = cause.split_once(" needs answers from ") {
        let (quorum_size, server_count) = (parse_count(rest)?, parse_count(rest.split_once(" of its ")?.1)?);
        let silent_count = rest.matches("; peer ").count();
        return Some(format!(
            "the request needs answers from {quorum_size} of {server_count} servers, and {silent_count} of them gave none"
        ));
    }
    let count = parse_count(cause.split_once(" more server")?.0.rsplit(' ').next()?)?;
    Some(if count == 1 { "1 more server is needed".to_owned() } else { format!("{count} more servers are needed") })
}

/// Returns whether `cause` has a protocol term or a peer's number, outside the paths that it quotes.
fn is_protocol_cause(cause: &str) -> bool {
    cause.split('"').step_by(2).any(|text| {
        PROTOCOL_TERMS.iter().any(|term| text.contains(term))
            || text.split("peer ").skip(1).any(|rest| rest.starts_with(|first: char| first.is_ascii_digit()))
    })
}

impl Node {
    fn build_explainer(&self) -> ErrorExplainer {
        let (peer_id, roster) = (self.environment.peer_id, self.roster.clone());
        ErrorExplainer { peer_id, roster, liveness: self.liveness.clone(), network: self.network.clone() }
    }

    pub(crate) fn explain_result<T>(&self, result: DriveResult<T>, outcome: Option<&str>) -> DriveResult<T> {
        result.map_err(|error| self.build_explainer().explain_error(error, outcome))
    }

    pub(crate) fn explain_read_errors(&self, reader: Arc<dyn FileReader>) -> Arc<dyn FileReader> {
        Arc::new(ExplainingReader { reader, explainer: self.build_explainer() })
    }
}

struct ExplainingReader {
    reader: Arc<dyn FileReader>,
    explainer: ErrorExplainer,
}

impl ExplainingReader {
    fn explain_stream(&self, result: DriveResult<DriveStream<Bytes>>) -> DriveResult<DriveStream<Bytes>> {
        let explainer = self.explainer.clone();
        let explain_error = move |error| explainer.explain_error(error, READ_OUTCOME);
        Ok(result.map_err(&explain_error)?.map_err(explain_error).boxed())
    }
}

#[async_trait]
impl FileReader for ExplainingReader {
    fn get_info(&self) -> &VersionInfo {
        self.reader.get_info()
    }

    async fn read_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.explain_stream(self.reader.read_range(range, timeout).await)
    }

    async fn stream_range(&self, range: Range<u64>, timeout: Duration) -> DriveResult<DriveStream<Bytes>> {
        self.explain_stream(self.reader.stream_range(range, timeout).await)
    }

    fn open_fallback(&self) -> Option<Arc<dyn FileReader>> {
        Some(Arc::new(Self { reader: self.reader.open_fallback()?, explainer: self.explainer.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::{describe_shortage, is_protocol_cause};

    #[test]
    fn shortage_keeps_its_counts() {
        let cause =
            "shard 7 needs answers from 3 of its 5 acceptors; peer 0: no reply; peer 1: no reply; peer 4: no reply";
        let expected = "the request needs answers from 3 of 5 servers, and 3 of them gave none";
        assert_eq!(describe_shortage(cause).unwrap(), expected);
        let cause = "cannot store the content: 2 more servers are needed; last failure: peer 0 is unreachable";
        assert_eq!(describe_shortage(cause).unwrap(), "2 more servers are needed");
        assert_eq!(describe_shortage("no acceptor returned version 2"), None);
    }

    #[test]
    fn only_terms_outside_quoted_paths_make_a_protocol_cause() {
        assert!(is_protocol_cause("no quorum confirmed the directory \"plans\""));
        assert!(is_protocol_cause("3 more servers are needed; last failure: peer 0 is unreachable"));
        assert!(!is_protocol_cause("a directory above \"shareholders/peer 1\" was moved"));
        assert!(!is_protocol_cause("this peer is stopping"));
    }
}

//! Builds records in which each call ends before the next begins.

use std::time::Duration;

use crate::check::{Requirements, Rule, check_record};
use crate::client::{DirectoryEntry, Lease, Version};
use crate::content::{CELL_BYTES, Content, WriteId};
use crate::record::{Base, Call, Change, Entry, ReadMode, ReadPart, Reply, Request, Timestamp, Write, WritePart};

pub const PATH: &str = "d/a";

/// Returns the concatenation of one-cell writes.
pub fn build_content(writes: &[WriteId]) -> Content {
    writes.iter().fold(Content::default(), |content, &write| content.apply_append(&Content::new(write, 0)))
}

pub fn build_version(version: u64, cell_count: u64) -> Version {
    Version {
        path: PATH.to_owned(),
        version,
        etag: format!("etag-{version}"),
        size: cell_count * CELL_BYTES,
        deleted: cell_count == 0,
        lease_epoch: version * 10,
        key_version: 1,
        replicas: ["s1", "s2", "s3"].map(String::from).to_vec(),
        ..Version::default()
    }
}

pub fn build_write(id: WriteId, base_version: Option<u64>, change: Change) -> Write {
    let base = base_version.map(|version| Base { version, etag: format!("etag-{version}") });
    Write { id, parts: vec![WritePart { path: PATH.to_owned(), base, change }], lease_epoch: None }
}

pub fn build_append(id: WriteId) -> Write {
    build_write(id, None, Change::Append(build_content(&[id])))
}

pub fn build_put(id: WriteId, base_version: Option<u64>) -> Write {
    build_write(id, base_version, Change::Put(build_content(&[id])))
}

pub fn build_file(version: u64, writes: &[WriteId]) -> Reply {
    Reply::File { version, etag: format!("etag-{version}"), key_version: 1, content: build_content(writes) }
}

pub fn build_problem(status: u16, code: &str) -> Reply {
    Reply::Problem { status, code: code.to_owned(), version: None, detail: String::new() }
}

pub struct RecordBuilder {
    pub entries: Vec<Entry>,
    pub now: Timestamp,
}

impl RecordBuilder {
    /// Returns a valid record: `writer` created [`PATH`] with write 1 and appended write 2, and `reader` read that.
    pub fn new() -> Self {
        let mut record = Self { entries: Vec::new(), now: Timestamp(0) };
        record.add_save(build_put(1, None), build_version(1, 1)).add_save(build_append(2), build_version(2, 2));
        record.add_read("reader", ReadMode::Local, build_file(2, &[1, 2]));
        record
    }

    pub fn advance_time(&mut self, duration: Duration) -> &mut Self {
        self.now = self.now + duration;
        self
    }

    pub fn add_call(&mut self, peer: &str, request: Request, reply: Reply) -> &mut Self {
        let (start, end) = (self.now, self.now + Duration::from_millis(1));
        self.entries.push(Entry::Call(Call { start, end, peer: peer.to_owned(), request, reply }));
        self.advance_time(Duration::from_millis(2))
    }

    pub fn add_write(&mut self, write: Write, reply: Reply) -> &mut Self {
        self.add_call("writer", Request::Write(write), reply)
    }

    pub fn add_save(&mut self, write: Write, version: Version) -> &mut Self {
        self.add_write(write, Reply::Versions(vec![version]))
    }

    pub fn add_read(&mut self, peer: &str, mode: ReadMode, reply: Reply) -> &mut Self {
        self.add_call(peer, Request::Read { path: PATH.to_owned(), mode, part: ReadPart::Whole }, reply)
    }

    pub fn add_listing(&mut self, peer: &str, version: Option<u64>) -> &mut Self {
        let entry = DirectoryEntry { name: "a".to_owned(), kind: "file".to_owned(), version, ..Default::default() };
        let entries = version.map(|_| entry).into_iter().collect();
        self.add_call(peer, Request::List { directory: "d".to_owned() }, Reply::Listing(entries))
    }

    /// Adds the grant of a lease of one second.
    pub fn add_grant(&mut self, lease_epoch: u64, version: u64) -> &mut Self {
        let lease = Lease { lease_epoch, ttl_ms: 1000, version: Some(version), etag: None };
        self.add_call("writer", Request::AcquireLease { path: PATH.to_owned(), ttl_ms: 1000 }, Reply::Lease(lease))
    }

    /// Adds the removal of `reader`'s member, which introduces key 2.
    pub fn add_removal(&mut self) -> &mut Self {
        let request = Request::Remove { member: Some("removed".to_owned()), peers: vec!["reader".to_owned()] };
        self.add_call("admin", request, Reply::Rotation { key_version: 2 })
    }

    /// Starts the audit, with a history of `version_count` versions of rising size.
    pub fn add_audit_history(&mut self, version_count: u64) -> &mut Self {
        self.entries.push(Entry::AuditStart(self.now));
        let versions = (1..=version_count).map(|version| build_version(version, version)).collect();
        self.add_call("auditor", Request::History { path: PATH.to_owned(), is_latest: true }, Reply::Versions(versions))
    }

    /// Adds a complete audit of the two initial versions.
    pub fn add_audit(&mut self) -> &mut Self {
        self.add_audit_history(2).add_read("auditor", ReadMode::Version(1), build_file(1, &[1]));
        self.add_read("auditor", ReadMode::Version(2), build_file(2, &[1, 2]))
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[Rule]) {
        let report = check_record(&self.entries, Requirements { needs_audit: false });
        assert_eq!(report.violations.0.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    }
}

//! The rules on versions for a record in which a path does not identify a file. An etag does, by the audit's histories.

use std::collections::HashMap;

use super::durability::check_replicas;
use super::index::{Index, WriteLog};
use super::{Rule, Violations};
use crate::client::Version;
use crate::content::Content;
use crate::record::{Call, Change, ReadPart, Reply, Request, WritePart};

/// What the audit has found.
#[derive(Default)]
struct AuditedVersions<'a> {
    by_etag: HashMap<&'a str, &'a Version>,
    /// By file ID and version number.
    etags: HashMap<(&'a str, u64), &'a str>,
    /// By etag.
    contents: HashMap<&'a str, &'a Content>,
}

impl<'a> AuditedVersions<'a> {
    fn new(index: &Index<'a>) -> Self {
        let mut audited = Self::default();
        for &call in index.calls.iter().filter(|call| index.is_audit(call)) {
            match &call.reply {
                Reply::Versions(versions) => {
                    for version in versions {
                        audited.by_etag.insert(&version.etag, version);
                        audited.etags.insert((&version.file_id, version.version), &version.etag);
                    }
                }
                Reply::File { etag, content, .. } => drop(audited.contents.insert(etag, content)),
                _ => {}
            }
        }
        audited
    }

    /// Returns the etag of version `number` of the file that has the version `sibling`.
    fn find_etag(&self, sibling: &Version, number: u64) -> Option<&'a str> {
        self.etags.get(&(sibling.file_id.as_str(), number)).copied()
    }

    /// Returns the content that `part` must have saved as `version`, or `None` for a deletion.
    fn replay_part(&self, part: &WritePart, version: &Version) -> Option<Content> {
        let find_content = |number| self.contents.get(self.find_etag(version, number)?).map(|&content| content.clone());
        let previous = find_content(version.version - 1).unwrap_or_default();
        match &part.change {
            Change::Put(content) | Change::Move(content) | Change::WebDavSave(_, content) => Some(content.clone()),
            Change::Append(content) => Some(previous.apply_append(content)),
            Change::Patch(offset, content) => Some(previous.apply_patch(*offset, content)),
            Change::Restore(number, _) => find_content(*number),
            Change::Delete => None,
        }
    }
}

pub(super) fn check_versions(index: &Index<'_>, logs: &[&WriteLog<'_>], violations: &mut Violations) {
    let audited = AuditedVersions::new(index);
    for log in logs {
        check_replicas(index, log, violations);
        let Some(success @ Call { reply: Reply::Versions(versions), .. }) = log.find_success() else { continue };
        // The reply to a move has the version of its last part only.
        for (part, version) in log.write.parts.iter().rev().zip(versions.iter().rev()) {
            // Reachability reports a version that is in no history.
            let Some(&version) = audited.by_etag.get(version.etag.as_str()) else { continue };
            let previous_etag = audited.find_etag(version, version.version - 1);
            let follows_base = match &part.base {
                Some(base) => previous_etag == Some(&base.etag),
                None => {
                    matches!(part.change, Change::Append(_))
                        || previous_etag.is_none_or(|etag| audited.by_etag[etag].deleted)
                }
            };
            let has_expected_content =
                audited.replay_part(part, version).as_ref() == audited.contents.get(version.etag.as_str()).copied();
            let has_expected_epoch = log.write.lease_epoch.is_none_or(|epoch| epoch == version.lease_epoch);
            let checks = [
                (follows_base, Rule::Succession, "does not follow its base"),
                (has_expected_content, Rule::Integrity, "has other content than the write gives"),
                (has_expected_epoch, Rule::Fencing, "has another lease epoch than the write named"),
            ];
            for (_, rule, problem) in checks.into_iter().filter(|(is_met, ..)| !is_met) {
                violations.add(rule, format!("{}: the version {} {problem}", part.path, version.etag), [success]);
            }
        }
    }
    for &call in &index.calls {
        if let (Request::Read { path, part: ReadPart::Whole, .. }, Reply::File { etag, content, .. }) =
            (&call.request, &call.reply)
            && audited.contents.get(etag.as_str()) != Some(&content)
        {
            violations.add(Rule::Integrity, format!("{path}: the audit has other content for {etag}"), [call]);
        }
    }
}

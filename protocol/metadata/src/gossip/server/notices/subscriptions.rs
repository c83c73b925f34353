//! The directories that a follower uses, as it and its upstream server remember them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshdrive_core::environment::MonotonicTime;
use meshdrive_core::ids::DirectoryId;
use serde::{Deserialize, Serialize};

/// How long a scope lasts after its last renewal. It outlasts the laptops' subscriptions to files in it.
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(600);
/// A scope in use is renewed this often, which also repairs a lost message.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A follower that uses more scopes than this uses the whole drive.
pub(super) const MAX_SCOPES: usize = 8192;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Scope {
    /// The files in a directory, which were read.
    Directory(DirectoryId),
    /// The files at any depth below a directory, which are watched.
    Tree(DirectoryId),
    Drive,
}

/// The time of each scope's last renewal.
#[derive(Default)]
pub(super) struct ScopeSubscriptions(BTreeMap<Scope, MonotonicTime>);

impl ScopeSubscriptions {
    /// Records a use of `scope`. Returns the scope that it has added or renewed, if any.
    pub fn use_scope(&mut self, scope: Scope, now: MonotonicTime) -> Option<Scope> {
        let scope = self.limit_scope(scope);
        self.0.get(&scope).is_none_or(|&time| time + RENEWAL_INTERVAL <= now).then(|| self.renew_scope(scope, now))
    }

    /// Returns `scope`, or the wider one that it has renewed instead.
    pub fn renew_scope(&mut self, scope: Scope, now: MonotonicTime) -> Scope {
        let scope = self.limit_scope(scope);
        self.0.insert(scope, now);
        scope
    }

    fn limit_scope(&self, scope: Scope) -> Scope {
        if self.0.len() < MAX_SCOPES || self.0.contains_key(&scope) { scope } else { Scope::Drive }
    }

    pub fn expire_scopes(&mut self, now: MonotonicTime) {
        self.0.retain(|_, time| *time + SUBSCRIPTION_LIFETIME > now);
    }

    pub fn list_scopes(&self) -> Vec<Scope> {
        self.0.keys().copied().collect()
    }

    pub fn has_directory(&self, directory: DirectoryId) -> bool {
        self.0.contains_key(&Scope::Directory(directory))
    }

    /// Returns whether a scope has the files of `directory`. Unknown ancestors match every tree.
    pub fn matches_directory<'a>(
        &self,
        directory: DirectoryId,
        get_ancestors: impl FnOnce() -> &'a Option<BTreeSet<DirectoryId>>,
    ) -> bool {
        let has_scope = |scope| self.0.contains_key(&scope);
        let has_trees = matches!(self.0.last_key_value(), Some((Scope::Tree(_), _)));
        let has_tree = |ancestors: &BTreeSet<_>| ancestors.iter().copied().map(Scope::Tree).any(has_scope);
        has_scope(Scope::Drive)
            || has_scope(Scope::Directory(directory))
            || (has_trees && get_ancestors().as_ref().is_none_or(has_tree))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scopes_beyond_the_limit_match_every_directory_until_they_expire() {
        let create_directory = |index: usize| DirectoryId((index as u128).to_be_bytes());
        let (mut subscriptions, start_time) = (ScopeSubscriptions::default(), MonotonicTime::ZERO);
        let is_matched = |subscriptions: &ScopeSubscriptions, index| {
            subscriptions.matches_directory(create_directory(index), || &None)
        };
        for index in 0..=MAX_SCOPES {
            assert!(!is_matched(&subscriptions, index));
            assert!(subscriptions.use_scope(Scope::Directory(create_directory(index)), start_time).is_some());
        }
        assert!(is_matched(&subscriptions, MAX_SCOPES + 1));
        subscriptions.expire_scopes(start_time + SUBSCRIPTION_LIFETIME);
        assert!(!is_matched(&subscriptions, 0));
    }
}

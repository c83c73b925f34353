//! Reads the rows of one scope.

use serde::de::DeserializeOwned;

use super::{Database, Table};
use crate::ids::DirectoryId;
use crate::roster::Roster;
use crate::volumes::Scope;

impl dyn Database {
    /// Returns the first `limit` rows of `scope` whose keys follow `after`. Each key of `table` begins with a directory ID.
    pub fn scan_scope<T: DeserializeOwned>(
        &self,
        table: Table,
        (roster, scope): (&Roster, Scope),
        after: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        if let Scope::Home(shard) = scope {
            let prefix = roster.get_shard_volume(shard).map(|volume| volume.id.get_key_prefix());
            return prefix.map_or(Vec::new(), |prefix| self.scan_prefix(table, &prefix, after, limit));
        }
        let find_home =
            |key: &[u8]| roster.get_directory_volume(DirectoryId(*key.first_chunk()?)).filter(|it| it.home.is_some());
        let (mut rows, mut after) = (Vec::new(), after.map(<[u8]>::to_vec));
        loop {
            let page = self.scan_prefix::<T>(table, &[], after.as_deref(), limit - rows.len());
            let is_last_page = page.len() < limit - rows.len();
            // The rest of a home is skipped unread.
            after = page.last().map(|(key, _)| match find_home(key) {
                Some(volume) => [&volume.id.get_key_prefix()[..], &vec![u8::MAX; key.len()]].concat(),
                None => key.clone(),
            });
            rows.extend(page.into_iter().filter(|(key, _)| find_home(key).is_none()));
            if is_last_page || rows.len() == limit {
                return rows;
            }
        }
    }
}

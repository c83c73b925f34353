//! Keeps a client's reads from going backward when it changes peers.

use meshdrive_core::interface::{Consistency, DriveError, DriveResult, ReadOptions};

/// Calls `read`, and again with a quorum if the peer answers with a version, or an absence, older than `min_version`.
///
/// Unlike [`ReadOptions::min_version`], this accepts a lower number from a quorum: the path's versions start again when
/// a directory above it is replaced. A read of an explicit version is not checked.
pub async fn read_at_least<T, F>(
    min_version: u64,
    options: ReadOptions,
    read: impl Fn(ReadOptions) -> F,
    get_version: impl FnOnce(&T) -> u64,
) -> DriveResult<T>
where
    F: Future<Output = DriveResult<T>>,
{
    let result = read(options).await;
    let version = match &result {
        Ok(value) => get_version(value),
        Err(DriveError::NotFound { version, .. }) => version.unwrap_or(0),
        Err(_) => return result,
    };
    if version >= min_version || options.version.is_some() || options.consistency == Consistency::Latest {
        return result;
    }
    read(ReadOptions { consistency: Consistency::Latest, ..options }).await.map_err(|error| match error {
        DriveError::Unavailable(cause) | DriveError::CatchingUp(cause) => DriveError::Unavailable(format!(
            "this peer has not received version {min_version}, which this client has already seen: {cause}"
        )),
        error => error,
    })
}

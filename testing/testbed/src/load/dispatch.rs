//! Sends a recorded form of a request over HTTP, and converts the response to its recorded form.

use std::time::Duration;

use serde_json::{Value, json};

use super::webdav;
use crate::client::{Call, Client, ClientError, Consistency, FileContent, Method, Version};
use crate::content::{CELL_BYTES, Content};
use crate::record::{
    AccessChange, AccessLevel, Change, ConflictCopy, ReadMode, ReadPart, Reply, Request, Write, WritePart,
};

/// Generating or verifying more bytes than this would delay the other tasks of a runtime thread.
const MAX_INLINE_BYTES: u64 = 256 * 1024;

/// Sends `request` with `timeout_ms` set to `timeout`. `run_name` makes idempotency keys unique among runs.
pub(super) async fn send_request(client: &Client, request: &Request, run_name: &str, timeout: Duration) -> Reply {
    let result = match request {
        Request::Write(write) => match &write.parts[..] {
            [WritePart { path, change: Change::WebDavSave(save, content), .. }] => {
                webdav::save_file(client, path, save, generate_body(content)).await
            }
            _ => send_write(client, write, run_name, timeout).await.map(Reply::Versions),
        },
        Request::Read { path, mode: ReadMode::WebDav(client_id), .. } => {
            webdav::read_file(client, path, *client_id).await.and_then(verify_file)
        }
        Request::Read { path, mode, part } => {
            build_read(client, path, *mode, part).with_timeout(timeout).await.and_then(verify_file)
        }
        Request::List { directory } => {
            client.list_directory(directory).with_timeout(timeout).collect_pages().await.map(|mut entries| {
                entries.retain(|entry| ConflictCopy::from_name(&entry.name, 0).is_none());
                Reply::Listing(entries)
            })
        }
        Request::History { path, is_latest } => {
            let consistency = if *is_latest { Consistency::Latest } else { Consistency::Local };
            let call = client.get_history(path).with_consistency(consistency).with_timeout(timeout);
            call.collect_pages().await.map(Reply::Versions)
        }
        Request::AcquireLease { path, ttl_ms } => {
            client.acquire_lease(path, Duration::from_millis(*ttl_ms)).with_timeout(timeout).await.map(Reply::Lease)
        }
        Request::RenewLease { path, lease_epoch } => {
            client.renew_lease(path, *lease_epoch).with_timeout(timeout).await.map(|_| Reply::Done)
        }
        Request::ReleaseLease { path, lease_epoch } => {
            client.release_lease(path, *lease_epoch).with_timeout(timeout).await.map(|_| Reply::Done)
        }
        Request::Remove { member, peers } => {
            let call =
                member.as_ref().map_or_else(|| client.remove_peers(peers), |member| client.remove_member(member));
            let rotation = call.with_timeout(timeout).await;
            rotation.map(|rotation| Reply::Rotation { key_version: rotation.key_version })
        }
        Request::RemoveDirectory { directory } => {
            client.remove_directory(directory).with_timeout(timeout).await.map(|_| Reply::Done)
        }
        Request::AddPin { directory } => {
            client.add_pin(directory).await.map(|pin| Reply::Pin { complete: pin["complete"] == true })
        }
        Request::Lock { path, client_id } => webdav::lock_file(client, path, *client_id).await,
        Request::Unlock { path, lock_token } => webdav::unlock_file(client, path, lock_token).await,
        Request::SetAccess { id, volume, change, level, .. } => {
            let call =
                build_access_change(client, volume, change, *level).with_idempotency_key(format!("{run_name}-{id}"));
            call.with_timeout(timeout).await.map(|_| Reply::Done)
        }
        Request::ReceiveEvent => unreachable!("events are pushed by the peer"),
    };
    result.unwrap_or_else(Reply::from)
}

fn build_access_change(client: &Client, volume: &str, change: &AccessChange, level: AccessLevel) -> Call<Value> {
    match change {
        AccessChange::Entry { principal } => {
            let route = format!("/v1/volumes/{volume}/access/{principal}");
            match level {
                AccessLevel::None => client.build_call(Method::DELETE, &route),
                _ => client.build_call(Method::PUT, &route).with_json(&json!({"level": level})),
            }
        }
        AccessChange::GroupMember { group, member, is_member } => {
            let method = if *is_member { Method::PUT } else { Method::DELETE };
            client.build_call(method, &format!("/v1/groups/{group}/members/{member}"))
        }
        AccessChange::ReadOnly => {
            let call = client.build_call(Method::PATCH, &format!("/v1/volumes/{volume}"));
            call.with_json(&json!({"read_only": level < AccessLevel::Write}))
        }
    }
}

async fn send_write(
    client: &Client,
    write: &Write,
    run_name: &str,
    timeout: Duration,
) -> Result<Vec<Version>, ClientError> {
    let idempotency_key = format!("{run_name}-{}", write.id);
    let call = match &write.parts[..] {
        [part] => write.lease_epoch.into_iter().fold(build_single_write(client, part), Call::with_lease),
        [source, target @ WritePart { change: Change::Move(_), .. }] => {
            client.move_path(&source.path, get_etag(source).unwrap_or_default(), &target.path, get_etag(target))
        }
        parts => {
            let call = client.save_file_set(parts.iter().map(|part| match &part.change {
                Change::Put(content) => (part.path.as_str(), get_etag(part), generate_body(content)),
                _ => unreachable!("a file set only creates and overwrites"),
            }));
            return Ok(call.with_idempotency_key(idempotency_key).with_timeout(timeout).await?.items);
        }
    };
    Ok(vec![call.with_idempotency_key(idempotency_key).with_timeout(timeout).await?])
}

fn get_etag(part: &WritePart) -> Option<&str> {
    part.base.as_ref().map(|base| base.etag.as_str())
}

fn build_single_write(client: &Client, part: &WritePart) -> Call<Version> {
    let (path, etag) = (&part.path, get_etag(part).unwrap_or_default());
    match &part.change {
        Change::Put(content) if part.base.is_none() => client.create(path, generate_body(content)),
        Change::Put(content) => client.overwrite(path, etag, generate_body(content)),
        Change::Append(content) if part.base.is_none() => client.append(path, generate_body(content)),
        Change::Append(content) => client.append(path, generate_body(content)).with_base(etag),
        Change::Patch(offset, content) => {
            client.patch(path, etag, u64::from(*offset) * CELL_BYTES, generate_body(content))
        }
        Change::Delete => client.delete(path, etag),
        Change::Restore(version, _) => {
            client.build_call(Method::POST, &format!("/v1/restores/{path}")).with_version(*version).with_base(etag)
        }
        Change::Move(_) | Change::WebDavSave(..) => unreachable!("a move or WebDAV save is not a single API write"),
    }
}

fn build_read(client: &Client, path: &str, mode: ReadMode, part: &ReadPart) -> Call<FileContent> {
    let call = match part {
        ReadPart::Metadata => client.read_metadata(path),
        ReadPart::Whole => client.read(path),
        ReadPart::Cells(range) => {
            client.read(path).with_range(u64::from(range.start) * CELL_BYTES..u64::from(range.end) * CELL_BYTES)
        }
    };
    match mode {
        ReadMode::Local => call,
        ReadMode::Latest => call.with_consistency(Consistency::Latest),
        ReadMode::MinVersion(version) => call.with_min_version(version),
        ReadMode::Version(version) => call.with_version(version),
        ReadMode::Pinned => call.with_consistency(Consistency::Offline).with_query("prefer_pinned", true),
        ReadMode::WebDav(_) => unreachable!("a WebDAV read is not an API call"),
    }
}

fn run_cpu_work<T>(byte_count: u64, work: impl FnOnce() -> T) -> T {
    if byte_count > MAX_INLINE_BYTES { tokio::task::block_in_place(work) } else { work() }
}

fn generate_body(content: &Content) -> Vec<u8> {
    run_cpu_work(content.count_bytes(), || content.to_bytes())
}

fn verify_file(FileContent { version, key_version, etag, bytes }: FileContent) -> Result<Reply, ClientError> {
    let content = run_cpu_work(bytes.len() as u64, || Content::from_bytes(&bytes))
        .map_err(|error| ClientError::Malformed(format!("version {version}: {error}")))?;
    Ok(Reply::File { version, etag, key_version, content })
}

impl From<ClientError> for Reply {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Problem(problem) => {
                let detail = problem.body["detail"].as_str().map_or_else(|| problem.body.to_string(), str::to_owned);
                Self::Problem { status: problem.status, code: problem.code, version: problem.version, detail }
            }
            ClientError::NotSent(detail) => Self::NotSent(detail),
            ClientError::Interrupted(detail) => Self::Interrupted(detail),
            ClientError::Malformed(detail) => Self::Malformed(detail),
        }
    }
}

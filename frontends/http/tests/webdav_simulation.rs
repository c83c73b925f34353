//! Runs WebDAV in the client simulator.
#![cfg(test)]

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use meshdrive_clientsim::{Call, Client, Failure, ProgramId, Reply, UserPeer, WithApiReads, check_schedules};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::interface::{Drive, DriveError, WriteMode, WriteOptions};

/// With `HAS_ONE_AGENT`, all programs of a user send one `User-Agent`, as they do through a system's WebDAV file system.
struct DavClient<const HAS_ONE_AGENT: bool> {
    peer: UserPeer,
    router: TowerToHyperService<Router>,
}

impl<const HAS_ONE_AGENT: bool> DavClient<HAS_ONE_AGENT> {
    /// WebDAV has no append, so the user runs `meshdrive append`.
    async fn append_bytes(&self, call: &Call, bytes: &[u8]) -> Result<Reply, Failure> {
        let options =
            WriteOptions { idempotency_key: Some(blake3::hash(bytes).to_string()), ..WriteOptions::default() };
        let body = bytes::Bytes::copy_from_slice(bytes).into();
        match self.peer.services.write_file(call.get_path(), WriteMode::Append, body, options).await {
            Ok(_) => Ok(Reply::Done),
            Err(DriveError::Unavailable(_) | DriveError::CatchingUp(_) | DriveError::OutcomeUnknown) => {
                Err(Failure::Unavailable)
            }
            Err(error) => Err(Failure::Unexpected(error.to_string())),
        }
    }
}

impl<const HAS_ONE_AGENT: bool> Client for DavClient<HAS_ONE_AGENT> {
    async fn start(peer: UserPeer) -> Self {
        let (database, key) = (peer.services.environment.database.clone(), SecretKey::from_bytes([1; 32]));
        let router = meshdrive_http::webdav::create_router(
            peer.services.clone(),
            database,
            peer.possessions.clone(),
            key,
            &peer.directory,
        );
        Self { peer, router: TowerToHyperService::new(router) }
    }

    async fn execute_call(&mut self, program: ProgramId, call: &Call) -> Result<Reply, Failure> {
        let format_url = |path: &str| format!("/dav/{}", path.replace(' ', "%20"));
        let user_agent = format!("program-{}", if HAS_ONE_AGENT { 0 } else { program });
        let request = Request::builder().uri(format_url(call.get_path().as_str())).header("user-agent", user_agent);
        let request = match call {
            Call::Read(_) => request.body(Body::empty()),
            Call::List(_) => request.method("PROPFIND").header("depth", "1").body(Body::empty()),
            Call::Write(_, bytes) | Call::Overwrite(_, bytes) => request.method("PUT").body(bytes.clone().into()),
            Call::Append(_, bytes) => return self.append_bytes(call, bytes).await,
            Call::Remove(_) | Call::RemoveDirectory(_) => request.method("DELETE").body(Body::empty()),
            Call::Rename(_, to) => {
                request.method("MOVE").header("destination", format_url(to.as_str())).body(Body::empty())
            }
            Call::CreateDirectory(_) => request.method("MKCOL").body(Body::empty()),
        };
        let Ok(response) = self.router.call(request.unwrap()).await;
        let status = response.status();
        let bytes = to_bytes(response.into_body(), usize::MAX).await.map_err(|_| Failure::Unavailable)?;
        let text = String::from_utf8_lossy(&bytes);
        match (status, call) {
            (StatusCode::OK, Call::Read(_)) => Ok(Reply::Content(bytes.into())),
            (StatusCode::MULTI_STATUS, Call::List(_)) => Ok(Reply::Names(parse_member_names(&text))),
            (StatusCode::CREATED | StatusCode::NO_CONTENT, _) => Ok(Reply::Done),
            (StatusCode::PRECONDITION_FAILED, _) => Err(Failure::Refused),
            (StatusCode::NOT_FOUND, _) => Err(Failure::NotFound),
            // RFC 4918 answers a missing parent directory with 409.
            (StatusCode::CONFLICT, _) if text.contains("does not exist") => Err(Failure::NotFound),
            (StatusCode::METHOD_NOT_ALLOWED, Call::CreateDirectory(_)) => Err(Failure::Exists),
            (StatusCode::SERVICE_UNAVAILABLE | StatusCode::GATEWAY_TIMEOUT, _) => Err(Failure::Unavailable),
            _ => Err(Failure::Unexpected(format!("{status}: {text}"))),
        }
    }
}

fn parse_member_names(multistatus: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(multistatus).unwrap();
    let urls = document.descendants().filter(|node| node.has_tag_name("href")).filter_map(|node| node.text());
    let paths = urls.skip(1).map(|url| meshdrive_client::wire::decode_path(url.trim_matches('/')).unwrap());
    paths.map(|path| path.iterate_names().next_back().unwrap().to_owned()).collect()
}

#[test]
fn programs_with_their_own_user_agents_lose_no_edit() {
    check_schedules::<DavClient<false>>(0..100);
}

#[test]
fn programs_with_one_user_agent_lose_no_edit() {
    check_schedules::<DavClient<true>>(0..100);
}

#[test]
fn files_that_were_read_through_the_api_lose_no_edit() {
    check_schedules::<WithApiReads<DavClient<false>>>(0..60);
}

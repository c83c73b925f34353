//! The requests of a WebDAV client that sends no etags. Errors get the API's code for their status.

use reqwest::Response;

use crate::client::{Call, Client, ClientError, FileContent, Method};
use crate::record::{Reply, WebDavSave};

const LOCK_BODY: &str =
    r#"<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>"#;
/// Outlasts the lock's first lease. A lock whose `UNLOCK` is lost ends before the audit gives up.
const LOCK_TIMEOUT: &str = "Second-15";

fn build_call<T>(client: &Client, method: &str, path: &str, client_id: u32) -> Call<T> {
    let method = Method::from_bytes(method.as_bytes()).expect("a WebDAV method is a token");
    client.build_call(method, &format!("/dav/{path}")).with_header("user-agent", format!("editor-{client_id}/1.0"))
}

async fn send_call(call: Call<()>) -> Result<Response, ClientError> {
    call.open_stream().await.map_err(set_error_code)
}

fn set_error_code(error: ClientError) -> ClientError {
    let ClientError::Problem(mut problem) = error else { return error };
    let code = match problem.status {
        403 => "forbidden",
        404 => "not_found",
        409 => "stale_lease",
        // A restart or the lock's timeout has ended the lock.
        412 if problem.body.to_string().contains("stale lock token") => {
            problem.status = 409;
            "stale_lease"
        }
        412 => "stale_version",
        423 => "lease_held",
        429 => "overloaded",
        503 => "unavailable",
        504 => "outcome_unknown",
        _ => "",
    };
    code.clone_into(&mut problem.code);
    ClientError::Problem(problem)
}

pub(super) async fn read_file(client: &Client, path: &str, client_id: u32) -> Result<FileContent, ClientError> {
    build_call(client, "GET", path, client_id).await.map_err(set_error_code)
}

pub(super) async fn save_file(
    client: &Client,
    path: &str,
    save: &WebDavSave,
    body: Vec<u8>,
) -> Result<Reply, ClientError> {
    let build_put = |path| build_call(client, "PUT", path, save.client_id).with_body(body);
    let call = match &save.temporary_path {
        None => build_put(path),
        Some(temporary_path) => {
            let result = send_call(build_put(temporary_path)).await;
            result.map_err(|error| ClientError::NotSent(format!("cannot write {temporary_path}: {error}")))?;
            build_call(client, "MOVE", temporary_path, save.client_id)
                .with_header("destination", format!("/dav/{path}"))
        }
    };
    let call =
        save.lock_token.iter().fold(call, |call, token| call.with_header("if", format!("</dav/{path}> ({token})")));
    send_call(call).await.map(|_| Reply::Done)
}

pub(super) async fn lock_file(client: &Client, path: &str, client_id: u32) -> Result<Reply, ClientError> {
    let call = build_call(client, "LOCK", path, client_id).with_header("timeout", LOCK_TIMEOUT).with_body(LOCK_BODY);
    let response = send_call(call).await?;
    let token = response.headers().get("lock-token").and_then(|token| token.to_str().ok());
    Ok(Reply::Lock(token.ok_or_else(|| ClientError::Malformed("the reply has no Lock-Token".to_owned()))?.to_owned()))
}

pub(super) async fn unlock_file(client: &Client, path: &str, lock_token: &str) -> Result<Reply, ClientError> {
    send_call(build_call(client, "UNLOCK", path, 0).with_header("lock-token", lock_token)).await.map(|_| Reply::Done)
}

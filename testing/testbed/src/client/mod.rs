//! A typed client for one peer's HTTP API.

mod call;
mod types;

use std::path::Path;
use std::time::Duration;

pub use call::{Call, FromReply};
use eventsource_stream::Eventsource;
use futures::StreamExt;
use futures::stream::BoxStream;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
pub use reqwest::{Body, Method};
use serde_json::{Value, json};
pub use types::{
    ClientError, Consistency, DirectoryEntry, FileContent, Lease, Page, Problem, Rotation, Status, Version,
};

/// Everything but the separator and RFC 3986's unreserved characters.
const PATH_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');
/// A machine that lost power sends no TCP reset.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the file descriptors that the clients of a large fleet hold.
const MAX_IDLE_CONNECTIONS: usize = 4;

/// A connection pool to one peer. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    base_url: String,
    token: Option<String>,
}

impl Client {
    /// Creates a client for the Unix socket at `socket_path`. It connects at the first call.
    pub fn from_socket(socket_path: &Path) -> Result<Self, ClientError> {
        Self::from_builder(reqwest::Client::builder().unix_socket(socket_path), "localhost", None)
    }

    /// Creates a client for the TCP listener at `address` (`host:port`).
    pub fn from_address(address: &str, token: Option<&str>) -> Result<Self, ClientError> {
        Self::from_builder(reqwest::Client::builder(), address, token)
    }

    fn from_builder(builder: reqwest::ClientBuilder, address: &str, token: Option<&str>) -> Result<Self, ClientError> {
        let builder = builder.no_proxy().connect_timeout(CONNECT_TIMEOUT).pool_max_idle_per_host(MAX_IDLE_CONNECTIONS);
        Ok(Self { http: builder.build()?, base_url: format!("http://{address}"), token: token.map(str::to_owned) })
    }

    /// Builds a call to any `route`, such as `/v1/pins`. The route is not percent-encoded again.
    pub fn build_call<T>(&self, method: Method, route: &str) -> Call<T> {
        let request = self.http.request(method, format!("{}{route}", self.base_url));
        Call::new(match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        })
    }

    fn build_path_call<T>(&self, method: Method, collection: &str, path: &str) -> Call<T> {
        self.build_call(method, &format!("/v1/{collection}/{}", utf8_percent_encode(path, PATH_ESCAPES)))
    }

    /// Creates a file.
    pub fn create(&self, path: &str, body: impl Into<Body>) -> Call<Version> {
        self.build_path_call(Method::PUT, "files", path).with_body(body)
    }

    /// Replaces the version `base_etag`.
    pub fn overwrite(&self, path: &str, base_etag: &str, body: impl Into<Body>) -> Call<Version> {
        self.create(path, body).with_base(base_etag)
    }

    /// Appends to a file, creating it if needed.
    pub fn append(&self, path: &str, body: impl Into<Body>) -> Call<Version> {
        self.build_path_call(Method::POST, "files", path).with_body(body)
    }

    /// Overwrites the bytes from `offset` of the version `base_etag`.
    pub fn patch(&self, path: &str, base_etag: &str, offset: u64, body: impl Into<Body>) -> Call<Version> {
        let call = self.build_path_call(Method::PATCH, "files", path);
        call.with_base(base_etag).with_query("offset", offset).with_body(body)
    }

    /// Deletes the version `base_etag`.
    pub fn delete(&self, path: &str, base_etag: &str) -> Call<Version> {
        self.build_path_call(Method::DELETE, "files", path).with_base(base_etag)
    }

    /// Reads a file into memory. For a large file, call [`Call::open_stream`] instead of awaiting.
    pub fn read(&self, path: &str) -> Call<FileContent> {
        self.build_path_call(Method::GET, "files", path)
    }

    /// Reads only a file's headers, with `HEAD`.
    pub fn read_metadata(&self, path: &str) -> Call<FileContent> {
        self.build_path_call(Method::HEAD, "files", path)
    }

    /// Gets the first page of a directory, or all pages with [`Call::collect_pages`].
    pub fn list_directory(&self, path: &str) -> Call<Page<DirectoryEntry>> {
        self.build_path_call(Method::GET, "dirs", path)
    }

    /// Creates a directory.
    pub fn create_directory(&self, path: &str) -> Call<Value> {
        self.build_path_call(Method::PUT, "dirs", path)
    }

    /// Removes an empty directory.
    pub fn remove_directory(&self, path: &str) -> Call<Value> {
        self.build_path_call(Method::DELETE, "dirs", path)
    }

    /// Gets the first page of a file's history, or all pages with [`Call::collect_pages`].
    pub fn get_history(&self, path: &str) -> Call<Page<Version>> {
        self.build_path_call(Method::GET, "history", path)
    }

    /// Acquires a file's lease for `ttl`.
    pub fn acquire_lease(&self, path: &str, ttl: Duration) -> Call<Lease> {
        self.build_path_call(Method::POST, "leases", path).with_query("ttl_ms", ttl.as_millis())
    }

    /// Renews a lease.
    pub fn renew_lease(&self, path: &str, lease_epoch: u64) -> Call<Value> {
        self.build_path_call(Method::PUT, "leases", path).with_lease(lease_epoch)
    }

    /// Releases a lease.
    pub fn release_lease(&self, path: &str, lease_epoch: u64) -> Call<Value> {
        self.build_path_call(Method::DELETE, "leases", path).with_lease(lease_epoch)
    }

    /// Ends a lease, whoever holds it.
    pub fn break_lease(&self, path: &str) -> Call<Value> {
        self.build_path_call(Method::DELETE, "leases", path).with_query("force", true)
    }

    /// Pins a file or a directory tree.
    pub fn add_pin(&self, path: &str) -> Call<Value> {
        self.build_path_call(Method::PUT, "pins", path)
    }

    /// Removes a pin.
    pub fn remove_pin(&self, path: &str) -> Call<Value> {
        self.build_path_call(Method::DELETE, "pins", path)
    }

    /// Moves a file or directory. `to_etag` is needed to replace a file.
    pub fn move_path(&self, from: &str, from_etag: &str, to: &str, to_etag: Option<&str>) -> Call<Version> {
        let body = json!({"from": from, "from_etag": from_etag, "to": to, "to_etag": to_etag});
        self.build_call(Method::POST, "/v1/moves").with_json(&body)
    }

    /// Saves several files as one. Each is a path, the etag of its base if it exists, and its content.
    pub fn save_file_set<'a>(
        &self,
        files: impl IntoIterator<Item = (&'a str, Option<&'a str>, Vec<u8>)>,
    ) -> Call<Page<Version>> {
        let parts = files.into_iter().flat_map(|(path, base_etag, content)| {
            let header = json!({"path": path, "base_etag": base_etag, "size": content.len()});
            [format!("{header}\n").into_bytes(), content]
        });
        self.build_call(Method::POST, "/v1/file-sets").with_body(parts.collect::<Vec<_>>().concat())
    }

    /// Issues a single-use `ticket` with which a server of `member` can join.
    pub fn invite_server(&self, member: &str) -> Call<Value> {
        let terms = json!({"member": member, "kind": "server", "max_uses": 1, "ttl_seconds": 3600});
        self.build_call(Method::POST, "/v1/invitations").with_json(&terms)
    }

    /// Removes single peers, after draining the servers among them, and rotates the drive key.
    pub fn remove_peers(&self, names: &[String]) -> Call<Rotation> {
        self.build_call(Method::POST, "/v1/removals").with_json(&json!({"peers": names}))
    }

    /// Starts or cancels the draining of a server.
    pub fn set_draining(&self, name: &str, is_draining: bool) -> Call<Value> {
        let method = if is_draining { Method::PUT } else { Method::DELETE };
        self.build_path_call(method, "peers", &format!("{name}/drain"))
    }

    /// Removes a member and rotates the drive key.
    pub fn remove_member(&self, name: &str) -> Call<Rotation> {
        self.build_path_call(Method::DELETE, "members", name)
    }

    /// Gets the peer's status.
    pub fn get_status(&self) -> Call<Status> {
        self.build_call(Method::GET, "/v1/status")
    }

    /// Gets the Prometheus text. See [`sum_metric`].
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        Ok(self.build_call::<()>(Method::GET, "/metrics").open_stream().await?.text().await?)
    }

    /// Subscribes to the versions that the peer exposes under `prefix`.
    pub async fn watch_events(
        &self,
        prefix: &str,
    ) -> Result<BoxStream<'static, Result<Version, ClientError>>, ClientError> {
        let call = self.build_call::<()>(Method::GET, "/v1/events").with_query("prefix", prefix);
        let events = call.open_stream().await?.bytes_stream().eventsource().map(|event| match event {
            Ok(event) => call::parse_json(event.data.as_bytes()),
            Err(error) => Err(ClientError::Interrupted(error.to_string())),
        });
        Ok(events.boxed())
    }
}

/// Sums the samples of Prometheus text `metrics` whose name and labels start with `prefix`; `None` if none does.
pub fn sum_metric(metrics: &str, prefix: &str) -> Option<f64> {
    let samples = metrics.lines().filter(|line| line.starts_with(prefix));
    samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_metric_adds_the_matching_samples() {
        let metrics = "# HELP sent 9\nsent{scope=\"lan\"} 3\nsent{scope=\"wan\"} 4.5\n";
        assert_eq!(sum_metric(metrics, "sent"), Some(7.5));
        assert_eq!(sum_metric(metrics, "sent{scope=\"lan\""), Some(3.0));
        assert_eq!(sum_metric(metrics, "received"), None);
    }

    #[tokio::test]
    async fn a_missing_socket_is_reported_as_not_sent() {
        let directory = tempfile::tempdir().unwrap();
        let client = Client::from_socket(&directory.path().join("api.sock")).unwrap();
        assert!(matches!(client.create("a", "b").await, Err(ClientError::NotSent(_))));
    }
}

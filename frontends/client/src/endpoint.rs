//! The connection pool to one peer.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshdrive_core::interface::{DEFAULT_TIMEOUT, DriveError, DriveResult};
use meshdrive_platform::SocketPath;
use reqwest::header::{HeaderMap, USER_AGENT};
use reqwest::{ClientBuilder, Method, RequestBuilder, StatusCode, Url, redirect};

use crate::Interface;

/// A peer, called over HTTP. Clones share their connections, which are opened on demand.
#[derive(Clone)]
pub struct HttpDrive(Arc<Endpoint>, Interface);

struct Endpoint {
    http: reqwest::Client,
    origin: String,
    token: Option<String>,
    /// Names the peer in errors.
    location: String,
    _socket_path: Option<SocketPath>,
}

impl HttpDrive {
    /// Calls the peer that serves `data_directory`, through its Unix socket or named pipe.
    pub fn from_data_directory(data_directory: &Path) -> DriveResult<Self> {
        let location = data_directory.display().to_string();
        let socket_path = SocketPath::resolve(data_directory)
            .map_err(|error| DriveError::Unavailable(format!("cannot open the data directory {location}: {error}")))?;
        let http = build_client(socket_path.configure_client(ClientBuilder::new()))?;
        let origin = "http://localhost".to_owned();
        Ok(Self(
            Arc::new(Endpoint { http, origin, token: None, location, _socket_path: Some(socket_path) }),
            Interface::Api,
        ))
    }

    /// Calls the peer whose TCP listener is `address`, given as `HOST:PORT` or `http://HOST:PORT`.
    pub fn from_address(address: &str, token: &str) -> DriveResult<Self> {
        let url = Url::parse(&format!("http://{}", address.strip_prefix("http://").unwrap_or(address)));
        let url = url.ok().filter(|url| url.path() == "/").ok_or_else(|| {
            DriveError::InvalidRequest(format!(
                "invalid API address {address:?}: expected HOST:PORT or http://HOST:PORT"
            ))
        })?;
        let origin = url.origin().ascii_serialization();
        let http = build_client(ClientBuilder::new())?;
        let token = Some(token.trim().to_owned());
        Ok(Self(
            Arc::new(Endpoint { http, location: origin.clone(), origin, token, _socket_path: None }),
            Interface::Api,
        ))
    }

    /// Returns a clone whose reads and saves the peer attributes to `interface`.
    pub fn with_interface(&self, interface: Interface) -> Self {
        Self(self.0.clone(), interface)
    }

    pub(crate) fn get_location(&self) -> &str {
        &self.0.location
    }

    pub(crate) fn build_request(&self, method: Method, route: &str) -> RequestBuilder {
        let mut request = self.0.http.request(method, format!("{}{route}", self.0.origin));
        if let Some(user_agent) = self.1.get_user_agent() {
            request = request.header(USER_AGENT, user_agent);
        }
        match &self.0.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    /// Sends a write without a body to `route`, and returns the status and the body of the reply, whatever they are.
    pub async fn forward_request(
        &self,
        method: Method,
        route: &str,
        headers: HeaderMap,
    ) -> DriveResult<(StatusCode, Bytes)> {
        let receive_reply = async {
            let response = self.build_request(method, route).headers(headers).send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        tokio::select! {
        result = receive_reply => result.map_err(|_| DriveError::OutcomeUnknown),
        () = self.wait_until_unresponsive(DEFAULT_TIMEOUT) => Err(DriveError::OutcomeUnknown),
        }
    }

    /// Returns when the peer no longer answers, such as when its process is paused.
    ///
    /// A call has no deadline of its own, since a large read is silent until all its bytes are on the peer.
    pub(crate) async fn wait_until_unresponsive(&self, timeout: Duration) {
        let interval = timeout.max(DEFAULT_TIMEOUT);
        loop {
            tokio::time::sleep(interval).await;
            // In its own task, the probe does not time out merely because the caller has stopped polling the call.
            let probe = tokio::spawn(self.build_request(Method::HEAD, "/v1/drive").timeout(interval).send());
            if !matches!(probe.await, Ok(Ok(_))) {
                return;
            }
        }
    }
}

/// Plaintext and the token go only to the peer: never to a proxy from the environment, or to a redirect's target.
fn build_client(builder: ClientBuilder) -> DriveResult<reqwest::Client> {
    let client = builder.no_proxy().redirect(redirect::Policy::none()).connect_timeout(DEFAULT_TIMEOUT).build();
    client.map_err(|error| DriveError::Unavailable(format!("cannot create an HTTP client: {error}")))
}

//! A drive of four servers and one laptop, whose WebDAV the tests use.

use std::time::Duration;

use meshdrive_testbed::{Client, Consistency, Fleet, FleetSpec, Peer};

pub const LOCK_BODY: &str =
    "<lockinfo xmlns='DAV:'><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>";
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestDrive {
    pub fleet: Fleet,
}

#[derive(Debug)]
pub struct DavReply {
    pub status: u16,
    pub lock_token: String,
    pub text: String,
}

/// One program that uses the laptop's WebDAV.
pub struct DavClient {
    client: Client,
    user_agent: &'static str,
}

impl TestDrive {
    pub async fn start_fleet() -> Self {
        Self { fleet: Fleet::launch(env!("CARGO_BIN_EXE_meshdrive"), FleetSpec::new(2, 4, 1)).await.unwrap() }
    }

    pub fn get_laptop(&self) -> &Peer {
        &self.fleet.peers[4]
    }

    pub fn get_address(&self) -> &str {
        self.get_laptop().spec.api.as_ref().unwrap()
    }

    /// Returns the API of a peer at the other site.
    pub fn get_colleague(&self) -> &Client {
        &self.fleet.peers[1].client
    }

    pub fn create_client(&self, user_agent: &'static str) -> DavClient {
        let token = std::fs::read_to_string(self.get_laptop().data_directory.join("files-token")).unwrap();
        DavClient { client: Client::from_address(self.get_address(), Some(&token)).unwrap(), user_agent }
    }

    /// Appends `text` as the colleague, and waits until the laptop shows it. Returns the new etag.
    pub async fn append_as_colleague(&self, path: &str, text: &'static str) -> String {
        let saved = self.get_colleague().append(path, text).await.unwrap();
        self.get_laptop().client.read_metadata(path).with_min_version(saved.version).await.unwrap();
        saved.etag
    }

    /// Returns the newest version number and text of `path`, or `None` if it does not exist.
    pub async fn read_latest(&self, path: &str) -> Option<(u64, String)> {
        match self.get_colleague().read(path).with_consistency(Consistency::Latest).await {
            Err(error) if error.get_code() == Some("not_found") => None,
            result => {
                result.map(|file| Some((file.version, String::from_utf8_lossy(&file.bytes).into_owned()))).unwrap()
            }
        }
    }
}

impl DavClient {
    /// Sends `request_line`, such as `PUT a/b.txt`.
    pub async fn send_request(&self, request_line: &str, headers: &[(&str, &str)], body: &str) -> DavReply {
        let (method, path) = request_line.split_once(' ').unwrap();
        let call = self.client.build_call::<()>(method.parse().unwrap(), &format!("/dav/{path}"));
        let call = headers.iter().fold(call, |call, (name, value)| call.with_header(name, value));
        let response =
            call.with_header("user-agent", self.user_agent).with_body(body.to_owned()).send_raw().await.unwrap();
        let lock_token = response.headers().get("lock-token").map_or("", |token| token.to_str().unwrap()).to_owned();
        DavReply { status: response.status().as_u16(), lock_token, text: response.text().await.unwrap() }
    }

    pub async fn expect_status(
        &self,
        status: u16,
        request_line: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> DavReply {
        let reply = self.send_request(request_line, headers, body).await;
        assert_eq!(reply.status, status, "{request_line} {headers:?}: {}", reply.text);
        reply
    }
}

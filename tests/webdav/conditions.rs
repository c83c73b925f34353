//! Conditional requests, on WebDAV and on `/v1`.

use crate::drive::TestDrive;

const OLD_DATE: &str = "Sat, 01 Jan 2000 00:00:00 GMT";

#[tokio::test]
async fn reads_evaluate_their_conditions() {
    let drive = TestDrive::start_fleet().await;
    let old_etag = drive.append_as_colleague("plan", "1").await;
    let etag = drive.append_as_colleague("plan", "2").await;
    let (weak_etag, etag_list) = (format!("W/{etag}"), format!("{old_etag}, {etag}"));
    for (headers, expected_status) in [
        (&[("if-match", "*")][..], 200),
        (&[("if-match", &etag_list)], 200),
        (&[("if-match", &old_etag), ("if-match", &etag)], 200),
        (&[("if-match", etag.trim_matches('"'))], 200),
        (&[("if-match", &old_etag)], 412),
        (&[("if-match", &weak_etag)], 412),
        (&[("if-none-match", &weak_etag)], 304),
        (&[("if-none-match", &etag_list)], 304),
        (&[("if-none-match", "*")], 304),
        (&[("if-none-match", &old_etag)], 200),
        (&[("if-none-match", &etag), ("if-match", &old_etag)], 412),
        (&[("if-unmodified-since", OLD_DATE)], 412),
        (&[("if-unmodified-since", OLD_DATE), ("if-match", &etag)], 200),
        (&[("if-unmodified-since", "yesterday")], 200),
    ] {
        for (method, url) in
            ["GET", "HEAD"].into_iter().flat_map(|method| [(method, "/dav/plan"), (method, "/v1/files/plan")])
        {
            let call = drive.get_laptop().client.build_call::<()>(method.parse().unwrap(), url);
            let response = headers
                .iter()
                .fold(call, |call, (name, value)| call.with_header(name, value))
                .send_raw()
                .await
                .unwrap();
            assert_eq!(response.status(), expected_status, "{method} {url} {headers:?}");
            assert!(expected_status == 412 || response.headers()["etag"] == etag);
        }
    }
    let client = drive.create_client("editor");
    for request_line in ["GET plan", "HEAD plan"] {
        client.expect_status(412, request_line, &[("if", &format!("([{old_etag}])"))], "").await;
        client.expect_status(200, request_line, &[("if", &format!("([{etag}])"))], "").await;
    }
    assert_eq!(
        client.expect_status(206, "GET plan", &[("range", "bytes=1-99999999999999999999999")], "").await.text,
        "2"
    );
}

#[tokio::test]
async fn writes_evaluate_their_conditions_and_destination() {
    let drive = TestDrive::start_fleet().await;
    let client = drive.create_client("editor");
    let etag = drive.append_as_colleague("plan", "1").await;
    drive.append_as_colleague("source", "2").await;
    client.expect_status(412, "PUT plan", &[("if-none-match", &format!("W/{etag}"))], "").await;
    client.expect_status(412, "PUT plan", &[("if-unmodified-since", OLD_DATE)], "").await;
    for request_line in ["MOVE source", "COPY source"] {
        for url in ["http://other.invalid/dav/plan", "http://127.0.0.1:1/dav/plan"] {
            client.expect_status(502, request_line, &[("destination", url)], "").await;
        }
    }
    assert_eq!(drive.read_latest("plan").await, Some((1, "1".into())));

    client.expect_status(204, "PUT plan", &[("if-unmodified-since", "yesterday")], "3").await;
    client
        .expect_status(204, "COPY source", &[("destination", &format!("http://{}/dav/plan", drive.get_address()))], "")
        .await;
    let through_proxy = [("destination", "https://Drive.invalid/dav/plan"), ("x-forwarded-host", "drive.invalid")];
    client.expect_status(204, "MOVE source", &through_proxy, "").await;
}

#[tokio::test]
async fn peer_that_is_behind_the_clients_etag_returns_no_older_version() {
    let drive = TestDrive::start_fleet().await;
    drive.append_as_colleague("plan", "1").await;
    drive.get_laptop().client.read("plan").await.unwrap();
    drive.fleet.peers[..4].iter().for_each(|server| server.pause().unwrap());
    let client = drive.create_client("cache");
    client.expect_status(200, "GET plan", &[], "").await;
    let reply = client.expect_status(503, "GET plan", &[("if-none-match", "\"2-0123456789abcdef\"")], "").await;
    assert!(reply.text.contains("has not received version 2"), "{reply:?}");
}

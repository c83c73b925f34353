//! Calls each method of a running server as each kind of sender.

use std::net::UdpSocket;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use meshdrive_core::encryption::SecretKey;
use meshdrive_core::environment::{METHODS, Method, MethodDeclaration, Priority, Senders, Transport};
use meshdrive_core::ids::PeerId;
use meshdrive_core::interface::{Administration, DriveError, RemovalRequest, Role};
use meshdrive_core::liveness::Liveness;
use meshdrive_core::roster::Peer;

use super::*;
use crate::Node;
use crate::provision::initialize_cluster;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Each peer belongs to the member of the same name. The first one is the admin's, and receives the calls.
const PEERS: [&str; 6] =
    ["admin-server", "writer-server", "reader-server", "writer-laptop", "reader-laptop", "removed-laptop"];
/// The methods by which a reader's laptop could block saves, fill disks, drop data or falsify `status`.
const RESTRICTED_METHODS: [Method; 9] = [
    Method::PREPARE,
    Method::ACCEPT,
    Method::ABANDON,
    Method::STORE_OBJECT,
    Method::REQUEST_RECEIPT,
    Method::PUSH_OBJECTS,
    Method::COPY_REPLICA,
    Method::REPORT_SUSPECT,
    Method::FORWARD_APPEND,
];

fn list_allowed_peers(senders: Senders) -> &'static [&'static str] {
    match senders {
        Senders::Guests | Senders::Members => &["writer-server", "reader-server", "writer-laptop", "reader-laptop"],
        Senders::WritersAndServers => &["writer-server", "reader-server", "writer-laptop"],
        Senders::Writers => &["writer-server", "writer-laptop"],
        Senders::Servers => &["writer-server", "reader-server"],
    }
}

async fn start_peers(directory: &std::path::Path) -> anyhow::Result<Vec<Arc<Node>>> {
    let mut fleet = "name = 'test'\n".to_owned();
    for (index, name) in PEERS.iter().enumerate() {
        // No other test binds these addresses, so the port stays free.
        let address = UdpSocket::bind(format!("127.0.254.{}:0", index + 1))?.local_addr()?;
        let kind = &name[name.len() - "server".len()..];
        fleet += &format!(
            "[[peer]]\nname = '{name}'\nmember = '{name}'\nsite = 'a'\nkind = '{kind}'\nlisten = '{address}'\n"
        );
    }
    std::fs::write(directory.join("fleet.toml"), fleet)?;
    initialize_cluster(&directory.join("fleet.toml"), directory)?;
    let nodes =
        try_join_all(PEERS.map(async |name| Node::start(DataDirectory::open(&directory.join(name))?).await)).await?;
    for member in ["reader-server", "reader-laptop"] {
        nodes[0].set_role(member, Role::Reader, TIMEOUT.into()).await?;
    }
    let removal = RemovalRequest { members: vec!["removed-laptop".to_owned()], ..RemovalRequest::default() };
    nodes[0].remove_access(removal, TIMEOUT.into()).await?;
    Ok(nodes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_method_admits_exactly_its_declared_senders() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let nodes = start_peers(directory.path()).await?;
    let (roster, outsider) = (nodes[0].roster.get_roster(), Identity::from_seed(SecretKey::generate()));
    let check_method = async |&MethodDeclaration { method, name, senders }: &MethodDeclaration| {
        let Peer { address, public_key, .. } = &roster.peers[0];
        let reply = call_as_guest(&outsider, roster.drive_id, address, &[], *public_key, method, Bytes::new()).await;
        match reply {
            Ok(_) => assert_eq!(senders, Senders::Guests, "an outsider can call {name}"),
            Err(error) => {
                assert!(senders != Senders::Guests && error.to_string().contains("not open"), "{name}: {error}")
            }
        }
        for (node, peer) in nodes.iter().zip(PEERS).skip(1) {
            // The sender is checked first, so an allowed one gets a reply or a decoding error.
            let reply = node.network.call(PeerId(0), method, Priority::Control, Bytes::new()).await;
            let error = reply.err().map(|error| error.to_string());
            let expected = match peer {
                "removed-laptop" => Some("removed from the drive"),
                _ if !list_allowed_peers(senders).contains(&peer) => Some("may not call"),
                _ if senders == Senders::Guests => continue,
                _ => error.as_ref().map(|_| "cannot decode"),
            };
            let is_expected =
                expected.is_none_or(|expected| error.as_ref().is_some_and(|error| error.contains(expected)));
            assert!(is_expected, "{peer} calls {name}: expected {expected:?}, got {error:?}");
        }
    };
    join_all(METHODS.iter().map(check_method)).await;
    for method in RESTRICTED_METHODS {
        assert!(!list_allowed_peers(method.get_declaration().senders).contains(&"reader-laptop"), "{method:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn laptop_whose_servers_answer_no_poll_is_not_told_that_it_is_offline() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let nodes = start_peers(directory.path()).await?;
    let (servers, laptop) = (&nodes[..3], &nodes[3]);
    for server in servers {
        server.network.register_handler(Method::POLL, Arc::new(|_, _| Box::pin(std::future::pending())));
    }
    let is_explained_as_slow = || {
        let result = laptop.explain_result::<()>(Err(DriveError::Unavailable("no quorum".to_owned())), None);
        result.is_err_and(|error| error.to_string().contains("too few servers answered in time"))
    };
    let has_live_server = || servers.iter().any(|server| laptop.liveness.is_live(server.environment.peer_id));
    let wait_for_explanation = async {
        while has_live_server() || !is_explained_as_slow() || has_live_server() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    Ok(tokio::time::timeout(TIMEOUT, wait_for_explanation).await?)
}

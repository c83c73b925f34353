//! Sends change notifications to Samba's `notifyd`, as `smbd` does for its own changes. It passes them to the clients.
//!
//! Samba defines the message in `source3/smbd/notifyd/notifyd.h`, its header in `source3/lib/messages_util.c`, and the
//! datagrams in `lib/messaging/messages_dgm.c`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use meshdrive_core::interface::FileKind;
use meshdrive_mount::ChangeNotification;
use tokio::net::UnixDatagram;
use tokio::sync::mpsc;

use super::samba::Samba;

/// `MSG_SMB_NOTIFY_TRIGGER`.
const MESSAGE_TYPE: u32 = 0x031b;
/// Samba's datagrams have at most 1,024 bytes, of which up to 24 are the header of a fragment.
const FRAGMENT_BYTES: usize = 1000;
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

// The actions and the completion filters of SMB.
const ACTION_ADDED: u32 = 1;
const ACTION_REMOVED: u32 = 2;
const ACTION_MODIFIED: u32 = 3;
const FILTER_FILE_NAME: u32 = 0x1;
const FILTER_DIRECTORY_NAME: u32 = 0x2;
/// Attributes, size, time of the last write, and creation time.
const FILTER_CONTENT: u32 = 0x4 | 0x8 | 0x10 | 0x40;

/// Samba tells a client to list the directory again if it cannot encode the name of a change.
const INVALID_NAME: &[u8] = b"/\xff";

/// Returns the action, the filter and the absolute path of each event that describes `notification`.
fn list_events(notification: &ChangeNotification, mount_point: &Path) -> Vec<(u32, u32, Vec<u8>)> {
    let encode_path = |path: &str| {
        let separator: &[u8] = if path.is_empty() { b"" } else { b"/" };
        [mount_point.as_os_str().as_encoded_bytes(), separator, path.as_bytes()].concat()
    };
    let name_filters = FILTER_FILE_NAME | FILTER_DIRECTORY_NAME;
    match notification {
        ChangeNotification::Saved(path, kind) => {
            let name_filter = if *kind == FileKind::File { FILTER_FILE_NAME } else { FILTER_DIRECTORY_NAME };
            let path = encode_path(path.as_str());
            vec![(ACTION_ADDED, name_filter, path.clone()), (ACTION_MODIFIED, FILTER_CONTENT, path)]
        }
        ChangeNotification::Removed(path) => vec![(ACTION_REMOVED, name_filters, encode_path(path.as_str()))],
        ChangeNotification::Unknown(path) => {
            vec![(ACTION_MODIFIED, name_filters | FILTER_CONTENT, [&encode_path(path.as_str()), INVALID_NAME].concat())]
        }
    }
}

/// Encodes a `server_id`: the process, task 0, no cluster node, and a unique ID that is not verified.
fn encode_server_id(process_id: u32) -> Vec<u8> {
    [&u64::from(process_id).to_le_bytes()[..], &[0; 4], &[0xff; 12]].concat()
}

/// Returns the datagrams of one event for the process with `daemon_id`. `cookie` tells consecutive messages apart.
fn encode_datagrams(daemon_id: u32, cookie: u64, (action, filter, path): (u32, u32, Vec<u8>)) -> Vec<Vec<u8>> {
    let (own_id, now) = (std::process::id(), jiff::Timestamp::now());
    // Samba sorts a client's pending changes by this `timespec`.
    let time = [now.as_second(), now.subsec_nanosecond().into()].map(i64::to_ne_bytes).concat();
    let header = [encode_server_id(daemon_id), encode_server_id(own_id), MESSAGE_TYPE.to_le_bytes().into()].concat();
    let message = [&header[..], &time, &action.to_ne_bytes(), &filter.to_ne_bytes(), &path, &[0]].concat();
    let fragment_header =
        [&cookie.to_ne_bytes()[..], &message.len().to_ne_bytes(), &own_id.to_ne_bytes(), &[0; 4]].concat();
    message.chunks(FRAGMENT_BYTES).map(|fragment| [&fragment_header, fragment].concat()).collect()
}

struct Connection {
    socket: UnixDatagram,
    daemon_id: u32,
}

impl Connection {
    fn open(samba: &Samba) -> Result<Self> {
        // Each process of this instance has a socket there, whose name is its ID. A killed one leaves it behind.
        let directory = samba.directory.join("msg.sock");
        let connect = |entry: std::fs::DirEntry| {
            let daemon_id = entry.file_name().to_str()?.parse().ok()?;
            std::fs::read_to_string(format!("/proc/{daemon_id}/comm")).ok().filter(|name| name == "smbd-notifyd\n")?;
            let socket = UnixDatagram::unbound().ok()?;
            socket.connect(entry.path()).ok().map(|()| Self { socket, daemon_id })
        };
        let connection = directory.read_dir()?.flatten().find_map(connect);
        connection.with_context(|| format!("no notifyd has a socket in {}", directory.display()))
    }

    async fn send_notification(&self, notification: &ChangeNotification, mount_point: &Path) -> Result<()> {
        for event in list_events(notification, mount_point) {
            // The cookie 0 marks a message without fragments.
            for datagram in encode_datagrams(self.daemon_id, rand::random::<u64>() | 1, event) {
                tokio::time::timeout(SEND_TIMEOUT, self.socket.send(&datagram)).await??;
            }
        }
        Ok(())
    }
}

/// Sends each of `notifications`, whose paths are below `mount_point`, until their sender is dropped.
pub async fn forward_notifications(
    samba: Samba,
    mount_point: &Path,
    mut notifications: mpsc::Receiver<ChangeNotification>,
) {
    let mut connection: Option<Connection> = None;
    while let Some(notification) = notifications.recv().await {
        if let Some(connection) = &connection
            && connection.send_notification(&notification, mount_point).await.is_ok()
        {
            continue;
        }
        // Samba may have started another daemon.
        let reconnect =
            async { connection.insert(Connection::open(&samba)?).send_notification(&notification, mount_point).await };
        if let Err(error) = reconnect.await {
            tracing::warn!("cannot send a change notification to Samba: {error:#}");
        }
    }
}

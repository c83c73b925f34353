//! The UDP socket of QUIC, without segmentation offload or ECN.
//!
//! Quinn's own socket needs options that Wine lacks, so no test could run it. See journal/windows-port.md.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use windows_sys::Win32::Networking::WinSock::{WSAECONNRESET, WSAEMSGSIZE, WSAENETRESET};

/// Registers `socket` with the current Tokio runtime.
pub fn wrap_udp_socket(socket: std::net::UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    socket.set_nonblocking(true)?;
    Ok(Arc::new(PlainSocket(UdpSocket::from_std(socket)?)))
}

#[derive(Debug)]
struct PlainSocket(UdpSocket);

impl AsyncUdpSocket for PlainSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(WritePoller { socket: self, readiness: None })
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        match self.0.try_send_to(transmit.contents, transmit.destination) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
            // Any other error, such as a missing route, is a lost packet to QUIC.
            _ => Ok(()),
        }
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut buffer = ReadBuf::new(&mut buffers[0]);
            match ready!(self.0.poll_recv_from(context, &mut buffer)) {
                // An oversized datagram or an ICMP error, which anyone can send, must not close the endpoint.
                Err(error) if matches!(error.raw_os_error(), Some(WSAEMSGSIZE | WSAECONNRESET | WSAENETRESET)) => {}
                source => {
                    let length = buffer.filled().len();
                    metadata[0] = RecvMeta { addr: source?, len: length, stride: length, ecn: None, dst_ip: None };
                    return Poll::Ready(Ok(1));
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

/// Each connection has one, because [`UdpSocket::poll_send_ready`] would wake only the last that called it.
struct WritePoller {
    socket: Arc<PlainSocket>,
    readiness: Option<Pin<Box<dyn Future<Output = io::Result<()>> + Send + Sync>>>,
}

impl UdpPoller for WritePoller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let socket = self.socket.clone();
        let readiness = self.readiness.get_or_insert_with(|| Box::pin(async move { socket.0.writable().await }));
        let result = ready!(readiness.as_mut().poll(context));
        self.readiness = None;
        Poll::Ready(result)
    }
}

impl std::fmt::Debug for WritePoller {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.socket.fmt(formatter)
    }
}

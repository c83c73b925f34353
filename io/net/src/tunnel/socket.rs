//! A datagram socket for QUIC on top of one byte stream. Each packet follows its length, a big-endian `u16`.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio_util::sync::PollSender;

use crate::endpoint::MAX_UDP_PAYLOAD_BYTES;

/// The packets that wait in each direction. QUIC holds back further ones, where priorities still apply.
const QUEUE_LENGTH: usize = 16;

#[derive(Debug)]
pub(super) struct StreamSocket {
    local_address: SocketAddr,
    remote_address: SocketAddr,
    /// Packets with their length prefix.
    outbound: Sender<Vec<u8>>,
    inbound: Mutex<Receiver<Vec<u8>>>,
}

impl StreamSocket {
    /// Returns the socket, and the future that transfers its packets until `stream` ends.
    pub(super) fn new(
        stream: impl AsyncRead + AsyncWrite,
        local_address: SocketAddr,
        remote_address: SocketAddr,
    ) -> (Arc<Self>, impl Future<Output = io::Result<()>>) {
        let ((outbound, unsent_frames), (received_packets, inbound)) = (channel(QUEUE_LENGTH), channel(QUEUE_LENGTH));
        let transfer = async move {
            let (reader, writer) = tokio::io::split(stream);
            tokio::select! {
                result = read_packets(reader, received_packets) => result,
                result = write_frames(writer, unsent_frames) => result,
            }
        };
        (Arc::new(Self { local_address, remote_address, outbound, inbound: inbound.into() }), transfer)
    }
}

async fn read_packets(mut reader: impl AsyncRead + Unpin, packets: Sender<Vec<u8>>) -> io::Result<()> {
    loop {
        let length = reader.read_u16().await?;
        if !(1..=MAX_UDP_PAYLOAD_BYTES).contains(&length) {
            return Err(io::Error::other(format!(
                "a packet has {length} bytes, expected 1 to {MAX_UDP_PAYLOAD_BYTES}"
            )));
        }
        let mut packet = vec![0; length.into()];
        reader.read_exact(&mut packet).await?;
        packets.send(packet).await.map_err(io::Error::other)?;
    }
}

async fn write_frames(mut writer: impl AsyncWrite + Unpin, mut frames: Receiver<Vec<u8>>) -> io::Result<()> {
    let mut batch = Vec::new();
    while frames.recv_many(&mut batch, QUEUE_LENGTH).await > 0 {
        writer.write_all(&std::mem::take(&mut batch).concat()).await?;
        writer.flush().await?;
    }
    Ok(())
}

impl AsyncUdpSocket for StreamSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(QueuePoller(PollSender::new(self.outbound.clone())))
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let length = u16::try_from(transmit.contents.len()).map_err(io::Error::other)?;
        match self.outbound.try_send([&length.to_be_bytes(), transmit.contents].concat()) {
            Err(TrySendError::Full(_)) => Err(io::ErrorKind::WouldBlock.into()),
            // The end of the stream closes the connection.
            Ok(()) | Err(TrySendError::Closed(_)) => Ok(()),
        }
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let Some(packet) = ready!(self.inbound.lock().poll_recv(context)) else { return Poll::Pending };
        let length = packet.len();
        buffers[0][..length].copy_from_slice(&packet);
        metadata[0] = RecvMeta { addr: self.remote_address, len: length, stride: length, ..RecvMeta::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local_address)
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

#[derive(Debug)]
struct QueuePoller(PollSender<Vec<u8>>);

impl UdpPoller for QueuePoller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // `try_send` handles a closed queue, and needs the slot that this reserves.
        _ = ready!(self.0.poll_reserve(context));
        self.0.abort_send();
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn packet_with_an_invalid_length_ends_the_stream() {
        for length in [0, MAX_UDP_PAYLOAD_BYTES + 1] {
            let (sender, mut receiver) = channel(QUEUE_LENGTH);
            let bytes = [&[0, 2, 7, 8][..], &length.to_be_bytes()].concat();
            let error = read_packets(&bytes[..], sender).await.unwrap_err();
            assert_eq!(error.to_string(), format!("a packet has {length} bytes, expected 1 to 6500"));
            assert_eq!((receiver.recv().await, receiver.recv().await), (Some(vec![7, 8]), None));
        }
    }
}

//! The memory of a connection over QUIC. TCP's buffers are the kernel's, but QUIC's are ours and so are charged.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_transport::{QuicStream, StreamHandshake};

use super::connections::{Charge, Connection};
use crate::limits::{CHUNK_OVERHEAD_BYTES, QUIC_OVERHEAD_BYTES};

/// Written, and kept in case it must be sent again.
struct Unacknowledged {
    data: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for Unacknowledged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

pub async fn finish(handshake: StreamHandshake, connection: Arc<Connection>) -> io::Result<QuicStream> {
    let overhead = connection.charge(QUIC_OVERHEAD_BYTES);
    let owned = connection.clone();
    let handshake = handshake.in_group(move || owned.account().quic_turns.clone());
    let (payer, mut records) = (connection.clone(), None);
    let meter = move |bytes| {
        // Drop the old charge first, or for a moment both would count.
        drop(records.take());
        records = Some(payer.charge(bytes));
    };
    let hold = move |data: Vec<u8>| {
        // The stream keeps this closure, and with it the charge.
        let _ = &overhead;
        let _charge = connection.charge(data.len() + CHUNK_OVERHEAD_BYTES);
        Bytes::from_owner(Unacknowledged { data, _charge })
    };
    handshake.finish(hold, meter).await
}

#[cfg(test)]
mod tests {
    use quorumline_transport::StreamListener;
    use tokio::io::AsyncWriteExt;

    use super::super::connections::Connections;
    use super::*;

    #[tokio::test]
    async fn what_a_caller_leaves_unacknowledged_counts_against_it() {
        let (handshakes, mut arrived) = tokio::sync::mpsc::unbounded_channel();
        let accept = move |_, handshake| drop(handshakes.send(handshake));
        let listener = StreamListener::start(([127, 0, 0, 1], 0).into(), |_| None::<()>, accept).unwrap();
        // The caller says hello, and then its runtime stands still.
        let (address, caller) =
            (listener.address(), tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
        let (accepted, was_accepted) = tokio::sync::oneshot::channel::<()>();
        let (ended, has_ended) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || {
            caller.block_on(async {
                let mut stream = QuicStream::connect(address).await.unwrap();
                stream.write_all(b"hello").await.unwrap();
                let _ = was_accepted.await;
                let _ = has_ended.recv();
            })
        });
        let connection = Connections::new(1, QUIC_OVERHEAD_BYTES + 10_000, 1).open(address.ip());
        let mut stream = finish(arrived.recv().await.unwrap(), connection.clone()).await.unwrap();
        drop(accepted);
        let writing = async { while stream.write_all(&[0; 1000]).await.is_ok() {} };
        assert!(connection.run(writing).await.is_none(), "it is closed to make room");
        drop(ended);
    }
}

//! What an HTTP/2 stream has sent that its handler has yet to read.
//!
//! It is taken from the protocol at once, since there it could not be charged, and one byte of it can keep a whole read buffer
//! alive. But the stream gets its window back only as the handler reads. So a slow handler holds up its own stream, and no other.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::Stream;
use h2::{FlowControl, RecvStream};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::connections::{Charge, Connection};
use crate::limits::{CHUNK_OVERHEAD_BYTES, UNREAD_CHUNK_BYTES};

struct Queue {
    chunks: VecDeque<(Vec<u8>, Charge)>,
    end: Option<Result<(), h2::Error>>,
    window: FlowControl,
    /// The bytes in all of the connection's queues.
    backlog: Arc<AtomicUsize>,
}

/// Returns a future that the connection must poll, and the body for the handler.
pub fn read_ahead(
    mut stream: RecvStream,
    connection: Arc<Connection>,
    backlog: Arc<AtomicUsize>,
) -> (impl Future<Output = ()>, impl Stream<Item = Result<Bytes, axum::Error>>) {
    let window = stream.flow_control().clone();
    let queue = Arc::new(Mutex::new(Queue { chunks: VecDeque::new(), end: None, window, backlog }));
    let (filled, (bell, rung)) = (queue.clone(), mpsc::channel(1));
    let reader = async move {
        let queue_all = async {
            while let Some(data) = stream.data().await {
                filled.lock().push(&data?, &connection);
                _ = bell.try_send(());
            }
            Ok(())
        };
        tokio::select!(end = queue_all => filled.lock().end = Some(end), () = bell.closed() => ());
    };
    let body = futures::stream::try_unfold((queue, rung), async |(queue, mut rung)| {
        loop {
            let (is_complete, next) = (rung.is_closed(), queue.lock().pop());
            if let Some(data) = next {
                return Ok(Some((data, (queue, rung))));
            }
            if is_complete {
                // A handler can outlive its connection, and what it has read is then not the whole body.
                let broken = || axum::Error::new("the connection broke before the body's end");
                return queue.lock().end.take().ok_or_else(broken)?.map(|()| None).map_err(axum::Error::new);
            }
            rung.recv().await;
        }
    });
    (reader, body)
}

impl Queue {
    /// Joins small frames, or a window of them would cost many times its size.
    fn push(&mut self, data: &[u8], connection: &Arc<Connection>) {
        self.backlog.fetch_add(data.len(), Relaxed);
        match self.chunks.back_mut() {
            Some((last, charge)) if last.len() + data.len() <= UNREAD_CHUNK_BYTES => {
                last.extend_from_slice(data);
                charge.raise_to(last.capacity() + CHUNK_OVERHEAD_BYTES);
            }
            _ => self.chunks.push_back((data.into(), connection.charge(data.len() + CHUNK_OVERHEAD_BYTES))),
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (data, _) = self.chunks.pop_front()?;
        self.backlog.fetch_sub(data.len(), Relaxed);
        // A stream that has been closed needs no window.
        _ = self.window.release_capacity(data.len());
        Some(data.into())
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        while self.pop().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;
    use futures::{FutureExt, TryStreamExt};

    use super::super::connections::Connections;
    use super::*;

    #[tokio::test]
    async fn a_body_whose_connection_ends_first_is_an_error_and_not_a_shorter_body() {
        for has_ended in [false, true] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let (mut client, protocol) = h2::client::handshake(near).await.unwrap();
            let (_response, mut sent) =
                client.send_request(Request::put("http://host/").body(()).unwrap(), false).unwrap();
            sent.send_data("half".into(), has_ended).unwrap();
            tokio::spawn(protocol);
            let mut server = h2::server::handshake(far).await.unwrap();
            let (request, _reply) = server.accept().await.unwrap().unwrap();

            let connection = Connections::new(1, 1 << 20, 1).open([127, 0, 0, 1].into());
            let backlog = Arc::<AtomicUsize>::default();
            let (reader, body) = read_ahead(request.into_body(), connection, backlog.clone());
            assert_eq!((reader.now_or_never().is_some(), backlog.load(Relaxed)), (has_ended, 4));
            assert_eq!(body.try_collect::<Vec<_>>().await.ok(), has_ended.then(|| vec!["half".into()]));
            assert_eq!(backlog.load(Relaxed), 0);
        }
    }
}

//! The tasks that move live messages between a link and QUIC.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use quinn::{Connection, ConnectionError};
use tokio::time::{Sleep, sleep, timeout};

use super::{Link, Path};
use crate::limits::DATAGRAM_BYTES_MIN;
use crate::live::Receiver;
use crate::node::{Node, hang_up};

/// A connection that takes no datagram for this long loses the rest of its turn.
const STUCK_AFTER: Duration = Duration::from_millis(100);
/// Datagrams decoded before their messages are delivered and other tasks get a turn.
const BURST_DATAGRAMS_MAX: usize = 256;

/// Empties the link's outbox into its current connection, and sends repairs when they are due.
pub async fn write(link: Arc<Link>) {
    let mut alarm = pin!(sleep(Duration::ZERO));
    let mut next_send = None;

    loop {
        if link.outbox.lock().is_empty() {
            tokio::select! {
                biased;
                () = link.has_mail.notified() => {}
                () = ring(alarm.as_mut(), next_send) => {}
            }
        } else {
            tokio::task::yield_now().await;
        }
        let mut messages = link.outbox.lock().take_turn();
        let offered = messages.len() as u64;
        next_send = None;
        if let Some(path) = link.current()
            && let Some(size) = path.connection.max_datagram_size().filter(|size| *size >= DATAGRAM_BYTES_MIN)
        {
            let datagrams = path.sender.lock().send(Instant::now(), &mut messages, size);
            next_send = path.sender.lock().next_send();
            transmit(&path.connection, datagrams).await;
        } else {
            messages.clear();
        }
        let totals = &mut link.tally.lock().totals;
        totals.messages_sent += messages.len() as u64;
        totals.message_bytes_sent += messages.iter().map(Bytes::len).sum::<usize>() as u64;
        totals.messages_shed += offered - messages.len() as u64;
    }
}

/// Delivers a connection's messages and reports on them, until it closes.
pub async fn read(node: &Node, link: &Link, path: &Path) -> ConnectionError {
    let mut alarm = pin!(sleep(Duration::ZERO));
    let mut receiver = Receiver::new(Instant::now());
    loop {
        tokio::select! {
            biased;
            datagram = path.connection.read_datagram() => match datagram {
                Ok(first) => handle_burst(node, link, path, &mut receiver, first),
                Err(reason) => return reason,
            },
            () = ring(alarm.as_mut(), receiver.next_report()) => {}
        }
        transmit(&path.connection, receiver.poll_report(Instant::now())).await;
        tokio::task::consume_budget().await;
    }
}

fn handle_burst(node: &Node, link: &Link, path: &Path, receiver: &mut Receiver, first: Bytes) {
    let now = Instant::now();
    *path.heard.lock() = now;
    let rest = std::iter::from_fn(|| path.connection.read_datagram().now_or_never()?.ok());
    let mut messages = Vec::new();
    for datagram in std::iter::once(first).chain(rest).take(BURST_DATAGRAMS_MAX) {
        match receiver.handle_datagram(now, datagram, &mut messages) {
            Ok(Some(report)) => {
                let mut sender = path.sender.lock();
                sender.handle_report(now, report);
                if sender.next_send().is_some_and(|due| due <= now) {
                    link.has_mail.notify_one();
                }
            }
            Ok(None) => {}
            Err(error) => {
                node.warn(path.connection.remote_address(), &format!("member {} sent a {error}", link.peer));
                return hang_up(&path.connection, &error.to_string());
            }
        }
    }
    {
        let totals = &mut link.tally.lock().totals;
        totals.messages_received += messages.len() as u64;
        totals.packets_recovered += receiver.take_recovered();
    }
    if !messages.is_empty() {
        (node.deliver)(link.peer, messages);
    }
}

/// Waits only for the socket. A datagram that QUIC refuses is one more lost datagram.
async fn transmit(connection: &Connection, datagrams: impl IntoIterator<Item = Bytes>) {
    for datagram in datagrams {
        let mut queued = pin!(connection.send_datagram_wait(datagram));
        if queued.as_mut().now_or_never().is_none() && timeout(STUCK_AFTER, queued).await.is_err() {
            return;
        }
    }
}

/// Waits until `due`, on a timer that is kept because most waits are cut short.
async fn ring(mut alarm: Pin<&mut Sleep>, due: Option<Instant>) {
    let Some(due) = due else { return std::future::pending().await };
    if alarm.deadline() != due.into() {
        alarm.as_mut().reset(due.into());
    }
    alarm.await;
}

//! Failover for etcd's clients, better than its own library gives them, so that the comparison is between
//! the servers. The clients of a site share one connection to each member, and time a linearizable read
//! at each ten times a second. That shows a member that is dead, cut off, behind or far from the leader.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::proto::{Connection, Range, Rpc};

const CHECK_PERIOD: Duration = Duration::from_millis(100);
/// A nearer member is passed over only if it is this much slower than the quickest.
const SLOWER_MAX: Duration = Duration::from_millis(300);
/// etcd silently drops what it had forwarded to a leader that then failed, so a request is sent again
/// whenever the leader changes. It follows the favourite only this often: resends deepen an overload.
const MOVES_MAX: u32 = 1;
/// For a request that was lost in some other way. It doubles each time.
const RESEND_AFTER: Duration = Duration::from_secs(4);

pub struct Endpoints {
    connections: Vec<Connection>,
    view: watch::Receiver<View>,
    _checks: JoinSet<()>,
}

/// Those who watch it are woken only when `favourite` or `term` changes.
struct View {
    /// How long each member's last check took, or its current one has so far.
    waits: Vec<Duration>,
    favourite: usize,
    term: u64,
}

impl Endpoints {
    /// Takes the members' addresses, nearest first.
    pub fn new(addresses: &[String]) -> Arc<Endpoints> {
        let connections: Vec<_> = addresses.iter().map(|address| Connection::to(address)).collect();
        let (sender, view) =
            watch::channel(View { waits: vec![Duration::ZERO; addresses.len()], favourite: 0, term: 0 });
        let checks =
            connections.iter().cloned().enumerate().map(|(index, to)| check(to, index, sender.clone()));
        Arc::new(Endpoints { _checks: checks.collect(), connections, view })
    }

    pub fn favourite(&self) -> &Connection {
        self.connection(self.view.borrow().favourite)
    }

    pub fn connection(&self, index: usize) -> &Connection {
        &self.connections[index]
    }

    /// Sends the request until some attempt is answered.
    pub async fn call<R: Rpc>(&self, request: R) -> R::Response {
        let (mut view, mut attempts) = (self.view.clone(), FuturesUnordered::new());
        let (mut resend_after, mut moves) = (RESEND_AFTER, 0);
        let mut pause_after_error = CHECK_PERIOD / 2;
        loop {
            let (favourite, term) = view.borrow_and_update().choice();
            attempts.push(self.connection(favourite).call::<R>(request.clone()));
            let is_news =
                move |now: &View| now.term != term || (now.favourite != favourite && moves < MOVES_MAX);
            let news = async { view.wait_for(is_news).await.is_ok_and(|now| now.term == term) };
            tokio::select! {
                answer = first_answer(&mut attempts) => match answer {
                    Some(response) => return response,
                    None => {
                        let _ = timeout(pause_after_error, view.changed()).await;
                        pause_after_error = RESEND_AFTER.min(2 * pause_after_error);
                    }
                },
                moved = news => moves += u32::from(moved),
                () = sleep(resend_after) => resend_after *= 2,
            }
        }
    }
}

/// `None` once every attempt has failed.
async fn first_answer<T>(
    attempts: &mut FuturesUnordered<impl Future<Output = Result<T, Status>>>,
) -> Option<T> {
    loop {
        if let Ok(response) = attempts.next().await? {
            return Some(response);
        }
    }
}

async fn check(connection: Connection, index: usize, view: watch::Sender<View>) {
    let mut wait = Duration::ZERO;
    loop {
        let began = Instant::now();
        let mut read = pin!(connection.call(Range { key: "?".into(), ..Range::default() }));
        let answer = loop {
            match timeout(CHECK_PERIOD, &mut read).await {
                Ok(answer) => break answer,
                Err(_) => view.send_if_modified(|view| view.learn(index, wait.max(began.elapsed()), 0)),
            };
        };
        wait = if answer.is_ok() { began.elapsed() } else { Duration::MAX };
        let term = answer.map_or(0, |ranged| ranged.header.raft_term);
        view.send_if_modified(|view| view.learn(index, wait, term));
        sleep(CHECK_PERIOD).await;
    }
}

impl View {
    fn choice(&self) -> (usize, u64) {
        (self.favourite, self.term)
    }

    /// Says whether the favourite or the term has changed.
    fn learn(&mut self, index: usize, wait: Duration, term: u64) -> bool {
        let before = self.choice();
        self.waits[index] = wait;
        self.term = self.term.max(term);
        let quickest = self.waits.iter().copied().min().unwrap_or_default();
        // The margin grows while nobody answers: there is probably no leader, and moving would not help.
        let nearest = self.waits.iter().position(|&wait| wait - quickest <= SLOWER_MAX.max(quickest));
        self.favourite = nearest.unwrap_or(0);
        before != self.choice()
    }
}

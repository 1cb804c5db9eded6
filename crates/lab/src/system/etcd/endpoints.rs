//! Failover for etcd's clients, better than its own library gives them, so that the comparison is between
//! the servers. The clients of a site share one connection to each member, and a watch on its health.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Request, Status};

use super::proto::{Connection, Range, Rpc};

const CHECK_PERIOD: Duration = Duration::from_millis(100);
/// A member is passed over if a check takes this much longer than its usual round trip.
const CHECK_SLACK: Duration = Duration::from_millis(300);
/// etcd silently drops what it had forwarded to a leader that then failed, so an unanswered request is
/// sent again: after this, and then at doubling intervals, which keeps resends from feeding an overload.
const FIRST_RESEND: Duration = Duration::from_secs(1);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Endpoints {
    connections: Vec<Connection>,
    healthy: watch::Receiver<Vec<bool>>,
    _checks: JoinSet<()>,
}

impl Endpoints {
    /// Takes each member's address and usual round trip, nearest first.
    pub fn new(members: impl IntoIterator<Item = (String, Duration)>) -> Arc<Endpoints> {
        let members: Vec<_> =
            members.into_iter().map(|(address, rtt)| (Connection::to(&address), rtt)).collect();
        let (health, healthy) = watch::channel(vec![true; members.len()]);
        let mut checks = JoinSet::new();
        for (index, (connection, round_trip)) in members.iter().cloned().enumerate() {
            let health = health.clone();
            checks.spawn(async move {
                loop {
                    let request =
                        needing_leader(Range { key: "-".into(), serializable: true, ..Range::default() });
                    let is_well = matches!(
                        timeout(round_trip + CHECK_SLACK, connection.call::<Range>(request)).await,
                        Ok(Ok(_))
                    );
                    health.send_if_modified(|healthy| {
                        std::mem::replace(&mut healthy[index], is_well) != is_well
                    });
                    sleep(CHECK_PERIOD).await;
                }
            });
        }
        let connections = members.into_iter().map(|(connection, _)| connection).collect();
        Arc::new(Endpoints { connections, healthy, _checks: checks })
    }

    /// The nearest healthy member, and a future that ends once there is a better choice.
    pub fn favourite(&self) -> (&Connection, impl Future<Output = ()> + use<>) {
        let mut healthy = self.healthy.clone();
        let nearest = |healthy: &Vec<bool>| healthy.iter().position(|&is_well| is_well);
        let index = nearest(&healthy.borrow()).unwrap_or(0);
        let displaced = async move {
            let _ = healthy.wait_for(|healthy| nearest(healthy).is_some_and(|best| best != index)).await;
        };
        (&self.connections[index], displaced)
    }

    pub fn connection(&self, index: usize) -> &Connection {
        &self.connections[index]
    }

    /// Sends the request until some attempt is answered.
    pub async fn call<R: Rpc>(&self, request: R) -> R::Response {
        let mut attempts = FuturesUnordered::new();
        let (mut resend_after, mut moves_left) = (FIRST_RESEND, 1);
        loop {
            let (connection, displaced) = self.favourite();
            attempts.push(connection.call::<R>(request.clone()));
            let resend_at = Instant::now() + resend_after;
            tokio::select! {
                answer = first_answer(&mut attempts) => match answer {
                    Some(response) => return response,
                    None => sleep(PAUSE_AFTER_ERROR).await,
                },
                () = displaced, if moves_left > 0 => moves_left -= 1,
                () = sleep_until(resend_at) => resend_after *= 2,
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

/// Has a member that knows no leader refuse the request.
fn needing_leader<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("hasleader", tonic::metadata::MetadataValue::from_static("true"));
    request
}

//! The `Cluster` service of one replica or of whichever answers, with the command line's timeout on each answer.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{MembersRequest, MembersResponse, StatusRequest, StatusResponse};
use quorumline_client::{Client, Error};
use tokio::time::{Instant, sleep_until};
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

use crate::client::{InDoubt, Target};

/// The longest wait for one endpoint before the next is asked too.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
const NO_ANSWER: &str = "no answer in time; it is safe to repeat the command";

pub struct Remote {
    channel: Channel,
    timeout: Duration,
}

impl Remote {
    /// The status of the quickest endpoint or, if that is a follower, of any replica among the others.
    pub async fn status_of_any(target: &Target) -> Result<StatusResponse> {
        let status_of = async |client: Client| {
            let remote = Self::new(&client, target).await?;
            anyhow::Ok(remote.answer(remote.cluster().status(StatusRequest {})).await?.into_inner())
        };
        match status_of(target.connect().await?).await {
            Err(error) if error.is::<NoReplica>() => {
                let any = select_ok(target.each()?.into_iter().map(|client| Box::pin(status_of(client))));
                any.await.map(|(status, _)| status).map_err(|_| error)
            }
            status => status,
        }
    }

    pub async fn new(client: &Client, target: &Target) -> Result<Remote> {
        Ok(Remote { channel: client.channel().await?, timeout: target.timeout })
    }

    pub fn over(channel: Channel, timeout: Duration) -> Remote {
        Remote { channel, timeout }
    }

    pub fn cluster(&self) -> ClusterClient<Channel> {
        ClusterClient::new(self.channel.clone())
    }

    pub async fn answer<T>(&self, call: impl Future<Output = Result<T, Status>>) -> Result<T> {
        let answer = tokio::time::timeout(self.timeout, call).await.ok();
        let answer = answer.context(NO_ANSWER)?;
        answer.map_err(explain)
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this command needs a replica, and the endpoint seems to be a follower. Give --endpoints a replica's address; \
     a follower shows its own state at /status.json"
)]
struct NoReplica;

pub fn explain(status: Status) -> anyhow::Error {
    match status.code() {
        Code::Unimplemented => NoReplica.into(),
        Code::PermissionDenied | Code::Unauthenticated => {
            Error::from(quorumline_api::Error::from(status)).into()
        }
        _ => anyhow!(quorumline_api::Error::from(status).message),
    }
}

pub fn is_denial(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Denied(_)))
}

/// The endpoints, for calls that need a majority and are safe to repeat.
pub struct Remotes {
    clients: Vec<Client>,
    timeout: Duration,
    /// The calls of the last [`Self::ask`] that nobody has turned down.
    open_calls: Cell<usize>,
}

impl Remotes {
    /// Fails unless some endpoint can commit.
    pub async fn serving(target: &Target) -> Result<Self> {
        let clients = target.each()?;
        target.connect().await?.ready().await?;
        Ok(Self { clients, timeout: target.timeout, open_calls: Cell::new(0) })
    }

    /// The members, and with them the guards that a command which changes the cluster sends along.
    pub async fn members(&self) -> Result<MembersResponse> {
        self.ask(async |mut cluster| cluster.members(MembersRequest {}).await).await?.map_err(explain)
    }

    /// The result of the last [`Self::ask`], for a call that changes the cluster. One endpoint's refusal, or the want of a majority,
    /// says nothing of what another has proposed. `advice` says what to do then.
    pub fn of_change<T>(&self, answer: Result<Result<T, Status>>, advice: &str) -> Result<T> {
        answer.and_then(|answer| answer.map_err(explain)).map_err(|error| match self.open_calls.get() {
            0 => error,
            _ => InDoubt(format!("the change may have been made, or may yet be: {advice}. {error:#}")).into(),
        })
    }

    /// Asks the first endpoint that can commit, and one more whenever those have failed or are slow. The first success counts.
    /// A refusal counts only once the calls under way have ended, since one of them may still succeed.
    pub async fn ask<T, Call: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(ClusterClient<Channel>) -> Call,
    ) -> Result<Result<T, Status>> {
        let when_ready = async |client: &Client| {
            client.ready().await?;
            client.channel().await
        };
        let mut unasked: FuturesUnordered<_> = self.clients.iter().map(when_ready).collect();
        let (mut calls, mut failure) = (FuturesUnordered::new(), None);
        let (deadline, hedge_after) = (Instant::now() + self.timeout, HEDGE_AFTER.min(self.timeout / 8));
        let mut next_at = Instant::now();
        self.open_calls.set(0);
        loop {
            let is_refused = failure.as_ref().is_some_and(is_refusal);
            let is_sent_away =
                calls.is_empty() && failure.as_ref().is_some_and(|it| it.code() == Code::Unavailable);
            let next = async {
                sleep_until(next_at).await;
                unasked.next().await
            };
            tokio::select! {
                biased;
                Some(answer) = calls.next() => match answer {
                    Ok::<Response<T>, _>(answer) => return Ok(Ok(answer.into_inner())),
                    Err(status) => {
                        let is_turned_down = is_refusal(&status) || status.code() == Code::Unimplemented;
                        self.open_calls.update(|count| count - usize::from(is_turned_down));
                        failure = failure.filter(is_refusal).or(Some(status));
                        next_at = Instant::now();
                    }
                },
                Some(channel) = next, if !is_refused => if let Ok(channel) = channel {
                    calls.push(call(ClusterClient::new(channel)));
                    self.open_calls.update(|count| count + 1);
                    next_at = Instant::now() + hedge_after;
                },
                () = sleep_until(deadline) => break,
                // The other endpoints may be down for good, and the caller may know more.
                () = sleep_until(next_at + hedge_after), if is_sent_away => break,
            }
            if calls.is_empty() && failure.as_ref().is_some_and(|it| is_refusal(it) || unasked.is_empty()) {
                break;
            }
        }
        match failure {
            Some(status) if calls.is_empty() => Ok(Err(status)),
            Some(status) => bail!("{NO_ANSWER}. Another endpoint said: {}", explain(status)),
            None => bail!(NO_ANSWER),
        }
    }
}

/// Whether a replica has judged the call. Otherwise it was lost, or has reached a follower.
fn is_refusal(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated)
}

//! The replicas to take a backup from, best first: those that serve and keep the whole retained log and history, in the
//! order in which they answer, and then the rest, longest log first.

use anyhow::{Context, Result};
use quorumline_api::{StatusRequest, StatusResponse};
use quorumline_client::Client;
use tokio::task::JoinSet;

use super::remote::Remote;
use crate::client::Target;

/// A replica that has answered a request for its status.
pub struct Source {
    pub address: String,
    pub remote: Remote,
    pub status: StatusResponse,
}

/// The endpoints that have not been tried yet.
pub struct Sources {
    asked: JoinSet<Result<Source>>,
    second_choices: Vec<Source>,
    /// One for each endpoint that is of no use.
    pub failures: Vec<anyhow::Error>,
}

impl Sources {
    pub fn ask(client: &Client, target: &Target) -> Self {
        let ask = |(index, address): (usize, &String)| {
            let (client, target, address) = (client.via(index), target.clone(), address.clone());
            async move {
                let remote = Remote::new(&client, &target).await.context(address.clone())?;
                let status = remote.answer(remote.cluster().status(StatusRequest {})).await;
                let status =
                    status.with_context(|| format!("{address} gave no replica's status"))?.into_inner();
                Ok(Source { address, remote, status })
            }
        };
        let asked = target.endpoints.iter().enumerate().map(ask).collect();
        Self { asked, second_choices: Vec::new(), failures: Vec::new() }
    }

    pub async fn next(&mut self) -> Option<Source> {
        let is_first_choice = |status: &StatusResponse| {
            status.obstacle.is_empty()
                && status.catch_up.is_none()
                && !status.short_log
                && !status.short_history
        };
        while let Some(answer) = self.asked.join_next().await {
            match answer.expect("asking does not panic") {
                Ok(source) if is_first_choice(&source.status) => return Some(source),
                Ok(source) => self.second_choices.push(source),
                Err(error) => self.failures.push(error),
            }
        }
        self.second_choices.sort_by_key(|Source { status, .. }| {
            let entries = (status.position + 1).saturating_sub(status.first_position);
            (
                status.catch_up.is_none(),
                status.obstacle.is_empty(),
                !status.short_log,
                !status.short_history,
                entries,
            )
        });
        self.second_choices.pop()
    }
}

//! Asks every member, for what each knows only of its own clients and followers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use quorumline_api::StatusRequest;
use quorumline_client::Client;
use tonic::{Response, Status};

use super::remote::{Remote, is_denial};
use crate::client::Target;
use crate::text;

/// The wait for each member, so that one that hangs does not hold up the rest.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Everyone {
    /// Their names.
    members: Vec<String>,
    /// One for each address. Several may lead to one member, and some to none.
    pub clients: Vec<Client>,
    target: Target,
}

impl Everyone {
    pub async fn find(target: &Target) -> Result<Self> {
        let status = Remote::status_of_any(target).await?;
        let members = status.replicas.into_iter().filter_map(|replica| replica.member);
        let (members, mut addresses): (Vec<_>, BTreeSet<_>) =
            members.map(|it| (it.name, it.client_address)).unzip();
        // The endpoints may be the only way to the members, as from outside a NAT.
        addresses.extend(target.endpoints.iter().cloned());
        let mut target = target.clone();
        target.endpoints = addresses.into_iter().filter(|address| !address.is_empty()).collect();
        target.timeout = target.timeout.min(PATIENCE);
        Ok(Self { members, clients: target.each()?, target })
    }

    /// Returns the member's name too.
    pub async fn ask_one<T>(
        &self,
        client: &Client,
        call: impl AsyncFn(&Remote) -> Result<Response<T>, Status>,
    ) -> Result<(String, T)> {
        let remote = Remote::new(client, &self.target).await?;
        let mut cluster = remote.cluster();
        let (status, answer) =
            tokio::try_join!(remote.answer(cluster.status(StatusRequest {})), remote.answer(call(&remote)))?;
        Ok((status.into_inner().name, answer.into_inner()))
    }

    /// The answers by the members' names. It fails if there is none, and otherwise warns that each silent member has a `consequence`.
    pub async fn ask<T>(
        &self,
        call: impl AsyncFn(&Remote) -> Result<Response<T>, Status>,
        consequence: &str,
    ) -> Result<BTreeMap<String, T>> {
        let mut answers = join_all(self.clients.iter().map(|client| self.ask_one(client, &call))).await;
        if answers.iter().all(Result::is_err) {
            let denied = answers.iter().position(|answer| answer.as_ref().is_err_and(is_denial));
            answers.swap_remove(denied.unwrap_or(0))?;
        }
        let answers = answers.into_iter().flatten().collect();
        for member in self.unheard(&answers) {
            eprintln!("warning: {} did not answer, so {consequence}", text::field(member));
        }
        Ok(answers)
    }

    pub fn unheard<T>(&self, answers: &BTreeMap<String, T>) -> Vec<&str> {
        self.members.iter().filter(|name| !answers.contains_key(*name)).map(String::as_str).collect()
    }
}

//! The `Cluster` service of one replica, with the command line's timeout on each answer.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_client::Client;
use tonic::Status;
use tonic::transport::Channel;

use crate::client::Target;

pub struct Remote {
    channel: Channel,
    timeout: Duration,
}

impl Remote {
    /// Any replica that answers.
    pub async fn any(target: &Target) -> Result<Remote> {
        Self::new(&target.connect().await?, target).await
    }

    /// A replica that can commit.
    pub async fn serving(target: &Target) -> Result<Remote> {
        let client = target.connect().await?;
        client.ready().await?;
        Self::new(&client, target).await
    }

    pub async fn new(client: &Client, target: &Target) -> Result<Remote> {
        Ok(Remote { channel: client.channel().await?, timeout: target.timeout })
    }

    pub fn cluster(&self) -> ClusterClient<Channel> {
        ClusterClient::new(self.channel.clone())
    }

    pub async fn answer<T>(&self, call: impl Future<Output = Result<T, Status>>) -> Result<T> {
        let answer = tokio::time::timeout(self.timeout, call).await.ok();
        let answer = answer.context("no answer in time; it is safe to repeat the command")?;
        answer.map_err(|status| anyhow!(quorumline_api::Error::from(status).message))
    }
}

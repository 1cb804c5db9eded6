//! The replicas of the old cluster that still run when it is succeeded.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Read, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_client::LogClient;
use quorumline_api::{
    BackupRequest, RemainsRequest, RemainsResponse, SUCCESSION_HEADER, StatusRequest, StatusResponse,
};
use quorumline_client::{Client, Config, Credentials};
use quorumline_state::{Command, Machine};
use quorumline_transport::{Lineage, Succession};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};
use tonic::metadata::MetadataValue;

use super::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(20);
/// How long a replica may take to miss its majority.
const NOTICE_TIME_MAX: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Survivors {
    /// The one whose store reaches furthest comes first.
    all: Vec<Survivor>,
    unverified: bool,
    runtime: Runtime,
}

struct Survivor {
    address: String,
    client: Client,
    status: StatusResponse,
    remains: Vec<RemainsResponse>,
}

impl Survivors {
    /// Fails unless each is a replica of `cluster` that cannot commit.
    pub fn ask(
        addresses: &[String],
        cluster: &str,
        credentials: Option<Credentials>,
        unverified: bool,
    ) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let ask = async |address: &String| {
            let config = Config {
                credentials: credentials.clone(),
                patience: Some(PATIENCE),
                ..Config::new([address])
            };
            Survivor::ask(config, cluster, unverified)
                .await
                .with_context(|| format!("cannot use the survivor {address}"))
        };
        let mut all = runtime.block_on(try_join_all(addresses.iter().map(ask)))?;
        all.sort_by_key(|Survivor { status, .. }| {
            (
                std::cmp::Reverse(status.position),
                status.catch_up.is_some(),
                status.short_log,
                status.short_history,
            )
        });
        Ok(Self { all, unverified, runtime })
    }

    pub fn furthest(&self) -> Option<&StatusResponse> {
        self.all.first().map(|it| &it.status)
    }

    /// Gives `take` a backup of the furthest.
    pub fn read_backup<T>(&self, take: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
        let (Survivor { address, client, .. }, (reader, mut writer)) = (&self.all[0], io::pipe()?);
        let request = BackupRequest { stale: true, partial: false, unverified: self.unverified };
        let download = async move {
            let remote = Remote::over(client.channel().await?, PATIENCE);
            let mut chunks = remote.answer(remote.cluster().backup(request)).await?.into_inner();
            // If the reader has left, its own error says why.
            while remote.answer(chunks.message()).await?.is_some_and(|it| writer.write_all(&it.chunk).is_ok())
            {
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let downloading = scope.spawn(|| self.runtime.block_on(download));
            let taken = take(&mut BufReader::with_capacity(1 << 16, reader));
            downloading.join().expect("it does not panic").and(taken)
        })
        .with_context(|| {
            format!("cannot take the data of {address}. For other options, save it with `backup --stale`, and restore that file")
        })
    }

    /// The commands of the requests that any of them holds beyond its store and the machine lacks, in the likeliest order.
    pub fn undecided(&self, machine: &Machine) -> Result<Vec<Bytes>> {
        undecided(self.all.iter().flat_map(|it| &it.remains), machine)
    }

    /// Shows each the succession, at which it stops for good. Returns the addresses of those that still run.
    pub fn stop(&self, succession: &Succession) -> Vec<&str> {
        let stop = async |survivor: &Survivor| timeout(PATIENCE, survivor.stop(succession)).await.is_ok();
        let have_stopped = self.runtime.block_on(async { join_all(self.all.iter().map(stop)).await });
        self.all.iter().zip(have_stopped).filter(|(_, has)| !has).map(|(it, _)| it.address.as_str()).collect()
    }
}

impl Survivor {
    async fn ask(config: Config, cluster: &str, unverified: bool) -> Result<Self> {
        let (address, client) = (config.addresses[0].clone(), Client::new(config)?);
        let remote = Remote::over(client.channel().await?, PATIENCE);
        let status =
            async || anyhow::Ok(remote.answer(remote.cluster().status(StatusRequest {})).await?.into_inner());
        let theirs = status().await?.cluster;
        ensure!(
            Lineage::of(&theirs).founder == Lineage::of(cluster).founder,
            "it belongs to {theirs}, and --keep-authority to {cluster}"
        );
        let began = Instant::now();
        while status().await?.obstacle.is_empty() {
            sleep(POLL_INTERVAL).await;
            ensure!(
                began.elapsed() < NOTICE_TIME_MAX,
                "it reaches a majority, so the old cluster has not stopped. If a majority of its disks is left, it needs no \
             restore. To go back in time all the same, stop a majority first"
            );
        }
        // The status comes afterwards, so that a slot which is decided meanwhile is in one of the two.
        let mut cluster = remote.cluster().max_decoding_message_size(2 * MESSAGE_BYTES_MAX);
        let call = async {
            match cluster.remains(RemainsRequest { unverified }).await {
                Err(status) if status.code() == tonic::Code::Unimplemented => {
                    Err(tonic::Status::unavailable("it runs an earlier release: restart it with this one"))
                }
                answer => answer,
            }
        };
        let advice = "it gave no data. If it has restarted since the majority was lost, nobody can confirm its disk: add \
            --unverified once you know that this is neither old nor from a clone";
        let (mut stream, mut remains) = (remote.answer(call).await.context(advice)?.into_inner(), Vec::new());
        while let Some(response) = remote.answer(stream.message()).await? {
            remains.push(response);
        }
        Ok(Self { address, client, status: status().await?, remains })
    }

    /// Returns once its port is closed.
    async fn stop(&self, succession: &Succession) {
        while let Ok(channel) = self.client.channel().await {
            let mut request = tonic::Request::new(futures::stream::empty());
            request
                .metadata_mut()
                .insert_bin(SUCCESSION_HEADER, MetadataValue::from_bytes(&succession.encode()));
            _ = LogClient::new(channel).pipeline(request).await;
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// What may be the end of a long value counts only if it has an identity that its service has used. The author of that value knows
/// no other service's.
fn undecided<'a>(
    remains: impl Iterator<Item = &'a RemainsResponse>,
    machine: &Machine,
) -> Result<Vec<Bytes>> {
    let (mut seen, mut commands) = (BTreeSet::new(), Vec::new());
    for RemainsResponse { command, is_whole } in remains {
        let decoded = if *is_whole { Some(Command::decode(command)?) } else { Command::decode(command).ok() };
        if let Some(Command::Request(request)) = decoded
            && (*is_whole || request.validate().is_ok())
            && let (key, _) = request.encode()
            && (*is_whole || machine.knows_client(&key))
            && machine.recall(&key).is_none()
            && seen.insert(key)
        {
            commands.push(command.clone());
        }
    }
    Ok(commands)
}

#[cfg(test)]
mod tests {
    use quorumline_state::{ClientId, MemoryLedger, Request, RequestId};

    use super::*;

    #[test]
    fn a_request_is_taken_once_if_it_is_new_and_is_whole_or_of_a_known_client() {
        let put = |nonce, sequence| {
            let id = RequestId { client: ClientId { issued_at: 0, nonce }, sequence };
            Request::append(id, vec![quorumline_state::Write::put(None, "value".into())]).encode().1
        };
        let mut machine = Machine::default();
        machine.apply(&put(7, 1), &mut MemoryLedger::default()).unwrap();
        let remains = [
            (put(7, 1), true),
            (put(7, 2), false),
            (put(8, 1), false),
            ("\u{ff}".into(), false),
            (put(9, 1), true),
            (put(9, 1), true),
        ];
        let remains = remains.map(|(command, is_whole)| RemainsResponse { command, is_whole });
        assert_eq!(undecided(remains.iter(), &machine).unwrap(), [put(7, 2), put(9, 1)]);
    }
}

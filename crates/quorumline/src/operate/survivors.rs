//! The replicas of the old cluster that still run when it is succeeded.

use std::cmp::Reverse;
use std::io::{self, BufReader, Read, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_client::LogClient;
use quorumline_api::{
    BackupRequest, RemainsRequest, RemainsResponse, SUCCESSION_HEADER, StatusRequest, StatusResponse,
    StoreEnd,
};
use quorumline_client::{Client, Config, Credentials};
use quorumline_replica::consensus::{Checkpoint, Remains};
use quorumline_setup::undecided;
use quorumline_state::{Machine, RequestKey};
use quorumline_transport::{Lineage, Succession};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};
use tonic::metadata::MetadataValue;

use super::kinship::{End, check_name};
use super::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(20);
/// How long a replica may take to miss its majority.
const NOTICE_TIME_MAX: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Survivors {
    /// The one whose store reaches furthest comes first.
    all: Vec<Survivor>,
    /// What all of them hold beyond their stores.
    remains: Remains,
    /// For the furthest's store.
    request: BackupRequest,
    runtime: Runtime,
}

pub struct Survivor {
    address: String,
    client: Client,
    pub status: StatusResponse,
    pub end: End,
    pub stored: Checkpoint,
}

impl Survivors {
    /// Fails unless each is a replica of `cluster` that cannot commit.
    pub fn ask(
        addresses: &[String],
        cluster: &str,
        credentials: Option<Credentials>,
        unverified: bool,
        partial: bool,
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
        let (mut all, mut remains) = (Vec::new(), Remains::default());
        for (survivor, its_remains) in runtime.block_on(try_join_all(addresses.iter().map(ask)))? {
            all.push(survivor);
            remains.merge(its_remains);
        }
        let names = || all.iter().map(|it| it.status.cluster.as_str()).chain([cluster]);
        for Survivor { address, status, .. } in &all {
            if let Some(later) = names().find(|it| Lineage::of(it).succeeds(Lineage::of(&status.cluster))) {
                bail!(
                    "cannot use the survivor {address}: it belongs to {}, which {later} has succeeded",
                    status.cluster
                );
            }
        }
        all.sort_by_key(|Survivor { status, end, stored, .. }| {
            let lacks = (status.catch_up.is_some(), status.short_log, status.short_history);
            (Reverse(end.position), lacks, Reverse(stored.slot()))
        });
        // All survivors' guesses must be put in order together.
        let request =
            BackupRequest { stale: true, partial, unverified, without_guesses: true, ..Default::default() };
        Ok(Self { all, remains, request, runtime })
    }

    pub fn furthest(&self) -> Option<&Survivor> {
        self.all.first()
    }

    pub fn ends(&self) -> impl Iterator<Item = &End> {
        self.all.iter().map(|it| &it.end)
    }

    /// Gives `take` a backup of the furthest.
    pub fn read_backup<T>(&self, take: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
        let (Survivor { address, client, .. }, (reader, mut writer)) = (&self.all[0], io::pipe()?);
        let download = async move {
            let remote = Remote::over(client.channel().await?, PATIENCE);
            let mut chunks = remote.answer(remote.cluster().backup(self.request)).await?.into_inner();
            // If the reader has left, its own error says why.
            while remote.answer(chunks.message()).await?.is_some_and(|it| writer.write_all(&it.chunk).is_ok())
            {
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let downloading = scope.spawn(|| self.runtime.block_on(download));
            let taken = take(&mut BufReader::with_capacity(1 << 16, reader));
            let advice = || format!("cannot take the data of {address}");
            downloading.join().expect("it does not panic").with_context(advice).and(taken)
        })
    }

    /// The attempts of the requests that any of them holds and the machine lacks, in the likeliest order.
    pub fn undecided(&self, machine: &Machine) -> Result<Vec<(RequestKey, Bytes)>> {
        undecided(self.furthest().map_or(Vec::new(), |it| self.remains.commands(&it.stored)), machine)
    }

    /// Shows each the succession, at which it stops for good. Returns the addresses of those that still run.
    pub fn stop(&self, succession: &Succession) -> Vec<&str> {
        let stop = async |survivor: &Survivor| timeout(PATIENCE, survivor.stop(succession)).await.is_ok();
        let have_stopped = self.runtime.block_on(async { join_all(self.all.iter().map(stop)).await });
        self.all.iter().zip(have_stopped).filter(|(_, has)| !has).map(|(it, _)| it.address.as_str()).collect()
    }
}

impl Survivor {
    async fn ask(config: Config, cluster: &str, unverified: bool) -> Result<(Self, Remains)> {
        let (address, client) = (config.addresses[0].clone(), Client::new(config)?);
        let remote = Remote::over(client.channel().await?, PATIENCE);
        let status =
            async || anyhow::Ok(remote.answer(remote.cluster().status(StatusRequest {})).await?.into_inner());
        check_name(&status().await?.cluster, cluster)?;
        let began = Instant::now();
        while status().await?.obstacle.is_empty() {
            sleep(POLL_INTERVAL).await;
            ensure!(
                began.elapsed() < NOTICE_TIME_MAX,
                "it reaches a majority, so the old cluster has not stopped. If a majority of its disks is left, it needs no \
             restore. To go back in time all the same, stop a majority first"
            );
        }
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
        let (mut stream, mut remains) =
            (remote.answer(call).await.context(advice)?.into_inner(), Remains::default());
        let StoreEnd { position, epoch, history, checkpoint } = loop {
            match remote.answer(stream.message()).await?.context("its answer was cut short")? {
                RemainsResponse { end: Some(end), .. } => break end,
                RemainsResponse { record, .. } => remains.add(&record)?,
            }
        };
        let end = End { whose: format!("the survivor {address}"), position, epoch, history };
        let (status, stored) = (status().await?, Checkpoint::decode(&checkpoint)?);
        Ok((Self { address, client, status, end, stored }, remains))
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

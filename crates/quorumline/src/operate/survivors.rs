//! The replicas of the old cluster that still run when it is succeeded.

use std::cmp::Reverse;
use std::io::{self, BufReader, Read, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_client::LogClient;
use quorumline_api::{
    BackupRequest, RemainsRequest, RemainsResponse, SUCCESSION_HEADER, StatusRequest, StatusResponse,
    StoreEnd,
};
use quorumline_client::{Client, Config, Credentials};
use quorumline_replica::consensus::{Checkpoint, Remains, Salvage};
use quorumline_store::BackupContents;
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

    /// What they hold beyond the furthest's store, or beyond a backup that has reached this slot.
    pub fn salvage(&self, slot: Option<u64>) -> Salvage {
        let salvage = |it: &Survivor| self.remains.salvage(&it.stored, slot.unwrap_or(it.stored.slot()));
        self.furthest().map(salvage).unwrap_or_default()
    }

    /// A replica on a small disk keeps less of the log, or of the keys' history. Fails if the furthest does, and another has more.
    pub fn check_furthest_lacks_nothing(&self) -> Result<()> {
        let ours = &self.all[0].status;
        for Survivor { status: theirs, end, .. } in &self.all[1..] {
            let has_log = ours.short_log && theirs.first_position < ours.first_position;
            let has_history = ours.short_history && !theirs.short_history;
            self.check_furthest_lacks_nothing_of(&end.whose, end.position > 0 && (has_log || has_history))?;
        }
        if ours.short_log || ours.short_history {
            eprintln!(
                "Warning: {} keeps less of the log than the retention asks for, as a replica on a small disk does.",
                ours.name
            );
        }
        Ok(())
    }

    pub fn check_furthest_lacks_nothing_of(&self, other: &str, has_more: bool) -> Result<()> {
        let StatusResponse { name, short_log, short_history, .. } = &self.all[0].status;
        ensure!(
            self.request.partial || !(has_more && (*short_log || *short_history)),
            "{name} reaches furthest, but keeps less of the log than {other}, as a replica on a small disk does. A survivor that can \
             reach it will catch up, and is then taken instead. To do without the older log, add --partial"
        );
        Ok(())
    }

    /// Likewise for a backup that reaches beyond all of them.
    pub fn check_backup_lacks_nothing(&self, contents: BackupContents) -> Result<()> {
        let has_more = |it: &&Survivor| it.status.first_position < contents.first && it.end.position > 0;
        match self.all.iter().find(has_more).filter(|_| contents.is_partial() && !self.request.partial) {
            Some(it) => bail!(
                "it is partial, and {} has more of the older log. To do without that, add --partial",
                it.end.whose
            ),
            None => Ok(()),
        }
    }

    /// Shows each the succession, at which it stops for good. Returns the addresses of those that are not known to have.
    pub fn stop(&self, succession: &Succession) -> Vec<&str> {
        let stop = async |survivor: &Survivor| timeout(PATIENCE, survivor.stop(succession)).await == Ok(true);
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
        let own =
            status.replicas.iter().find(|it| it.member.as_ref().is_some_and(|it| it.name == status.name));
        remains.add_lag(&stored, own.map_or(0, |it| it.lag_slots));
        Ok((Self { address, client, status, end, stored }, remains))
    }

    /// Returns once its port is closed, and says whether it had answered the succession. A crash closes the port too.
    async fn stop(&self, succession: &Succession) -> bool {
        let mut has_answered = false;
        while let Ok(channel) = self.client.channel().await {
            let mut request = tonic::Request::new(futures::stream::empty());
            request
                .metadata_mut()
                .insert_bin(SUCCESSION_HEADER, MetadataValue::from_bytes(&succession.encode()));
            has_answered |= LogClient::new(channel).pipeline(request).await.is_ok();
            sleep(POLL_INTERVAL).await;
        }
        has_answered
    }
}

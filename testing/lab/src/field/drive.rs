//! One site's share of the load, and the read-back of that site's replica.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use quorumline_client::{Config, Credentials};
use tokio::time::{sleep, sleep_until, timeout};

use crate::history::{self, Clock, End, Event, Field, ReadBack, System, Writer};
use crate::limits::{PATIENCE, PATIENCE_SLACK, SETTLE_TIME_MAX, START_TIME_MAX};
use crate::load::{Clients, Load, Subscribers};
use crate::scenario::{Changes, Scenario, Site};
use crate::system::{Client, Consistency, Query, etcd};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Drive {
    /// Gives the sites, their round trips and the load. Its faults are not played
    scenario: PathBuf,
    /// The site that this machine is at
    #[arg(long)]
    site: String,
    /// Every replica's client address, in the order of the scenario's sites
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDRESSES")]
    replicas: Vec<String>,
    /// Second 0 as a Unix time, the same at every site. The warm-up takes up to 10 s before it
    #[arg(long, value_name = "SECONDS")]
    start: u64,
    /// Where this site's history goes
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// A client's certificate folder, unless the cluster is open
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// The replicas' `retained_bytes`. Without it, any trimming counts as a loss
    #[arg(long, value_name = "BYTES")]
    retained_bytes: Option<u64>,
    /// The cluster version, on which an entry's size depends. Without it, a trimmed log may get no verdict
    #[arg(long, value_name = "NUMBER")]
    cluster_version: Option<u32>,
    #[arg(long, default_value_t = System::Quorumline)]
    system: System,
    #[command(flatten)]
    changes: Changes,
}

impl Drive {
    pub async fn run(&self) -> Result<()> {
        let scenario = self.changes.apply(Scenario::read(&self.scenario)?)?;
        let network = &scenario.network;
        let names = network.sites.join(", ");
        let site = network.site(&self.site).with_context(|| format!("--site must be one of {names}"))?;
        ensure!(
            self.replicas.len() == network.sites.len(),
            "--replicas needs an address for each of {names}"
        );
        let nearest: Vec<_> = network.nearest(site).iter().map(|&to| self.replicas[to].clone()).collect();
        match self.system {
            System::Quorumline => {
                let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
                let connect = |addresses: &[String]| {
                    let credentials = credentials.clone();
                    quorumline_client::Client::new(Config { credentials, ..Config::new(addresses) })
                };
                drop(connect(&nearest)?);
                let client = |addresses| connect(addresses).expect("these addresses were accepted before");
                self.drive(&scenario, site, || client(&nearest), || client(&nearest[..1])).await
            }
            System::Etcd => {
                ensure!(self.credentials.is_none(), "etcd is driven without TLS: leave out --credentials");
                self.drive(&scenario, site, etcd::sessions(&nearest), || etcd::sessions(&nearest[..1])())
                    .await
            }
        }
    }

    /// `client` makes a session that knows every replica, and `probe` one that knows only this site's.
    async fn drive<C: Client>(
        &self,
        scenario: &Scenario,
        site: Site,
        client: impl Fn() -> C,
        probe: impl Fn() -> C,
    ) -> Result<()> {
        let connecting = Clients::connect(|home| (home == site).then(&client), scenario);
        let clients = timeout(START_TIME_MAX, connecting).await.context("the cluster does not answer")??;
        let first = timeout(PATIENCE, client().read(Query::Key(0), Consistency::Linearizable)).await;
        let position = first.ok().flatten().context("the cluster answers no read")?.position;
        let clock = self.clock(scenario.warm_up())?;
        ensure!(
            position == 0,
            "the log is at {position}, and only a new cluster's can be checked: found one"
        );

        let writer = Writer::create(&self.out, self.header(scenario, site))?;
        let recorder = writer.recorder();
        let load = Load::new(scenario, clients, clock, recorder.clone());
        let subscribers = Subscribers::start(&load);
        // Rivals for leases write at once, and until now another site may be checking that the log is empty.
        sleep_until((clock.zero - scenario.warm_up()).into()).await;
        load.play().await;
        // Only by then is every other site known to be done.
        let quiet = Duration::from_secs_f64(scenario.duration_s) + PATIENCE + PATIENCE_SLACK;
        sleep_until((clock.zero + quiet).into()).await;
        subscribers.finish(load.head()).await;

        let mut end = End::default();
        match read_back(site, probe).await {
            Ok(read_back) => recorder.record(Event::ReadBack(read_back)),
            Err(failure) => end.notes.push(format!("{} could not be read back: {failure}.", self.site)),
        }
        recorder.record(Event::End(end));
        writer.finish()
    }

    /// The wall clock is read once, so a later step of it changes nothing.
    fn clock(&self, warm_up: Duration) -> Result<Clock> {
        let now = SystemTime::UNIX_EPOCH.elapsed().context("this machine's clock is before 1970")?;
        let ahead = Duration::from_secs(self.start).saturating_sub(now);
        ensure!(ahead > warm_up, "the warm-up should already have begun: give every site a later --start");
        let zero = Instant::now().checked_add(ahead).context("--start is too far away")?;
        Ok(Clock { zero })
    }

    fn header(&self, scenario: &Scenario, site: Site) -> history::Run {
        history::Run {
            version: history::VERSION,
            system: self.system,
            system_detail: "on its operator's machines".into(),
            scenario: Scenario { faults: Vec::new(), ..scenario.clone() },
            retained_bytes: self.retained_bytes,
            cluster_versions: self.cluster_version.map_or_else(history::any_version, |it| it..=it),
            field: Some(Field { start_unix_s: self.start, site: Some(site), clock_tolerance: 0 }),
        }
    }
}

/// Keeps trying, since the replica may still be catching up.
async fn read_back<C: Client>(site: Site, probe: impl Fn() -> C) -> Result<ReadBack, String> {
    let mut failure = "it took too long".to_owned();
    let trying = async {
        loop {
            match probe().read_back(site).await {
                Ok(read_back) => return read_back,
                Err(error) => failure = format!("{error:#}"),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let read_back = timeout(2 * SETTLE_TIME_MAX, trying).await;
    read_back.map_err(|_| failure)
}

//! One run, from founding the cluster to the last line of its history.

mod faults;
mod upgrade;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures::future::join_all;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::history::{
    self, Clock, Crash, End, Event, ProcessorTime, Recorder, Replication, WireBytes, Writer,
};
use crate::host;
use crate::limits::{SETTLE_TIME_MAX, SPARE_FILES_MIN};
use crate::load::{Clients, Load, Subscribers, Watchers};
use crate::network::Network;
use crate::report::{self, HISTORY_FILE};
use crate::scenario::{Scenario, Site};
use crate::system::{Client, System};

const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
/// What a replica gets when another has used up the time for settling.
const LAST_CHANCE: Duration = Duration::from_secs(10);
const READ_BACK_ATTEMPTS: usize = 2;
const MIB: f64 = (1 << 20) as f64;

struct Run<S: System> {
    cluster: Cluster<S>,
    load: Arc<Load<S::Client>>,
    clock: Clock,
    recorder: Recorder,
    peak_disk_bytes: AtomicU64,
    peak_open_files: AtomicU64,
    progress: ProgressBar,
}

/// Plays the scenario, and leaves `history.jsonl` and the replicas' `logs/` in `out`.
pub async fn run<S: System>(
    scenario: &Scenario,
    options: &S::Options,
    disks: Option<&Path>,
    out: &Path,
    ends_gracefully: bool,
) -> Result<()> {
    report::forget(out);
    let cluster = Cluster::<S>::start(scenario.clone(), options, disks, &out.join("logs")).await?;
    let clients = Clients::connect(|home| Some(cluster.system.client(home)), scenario).await?;
    let header = history::Run {
        version: history::VERSION,
        system: S::NAME,
        system_detail: cluster.system.detail(),
        scenario: scenario.clone(),
        retained_bytes: cluster.system.retained_bytes(),
        cluster_versions: cluster.system.cluster_versions().await,
        field: None,
    };
    let writer = Writer::create(&out.join(HISTORY_FILE), header)?;

    let warm_up = scenario.warm_up();
    let (clock, recorder) = (Clock { zero: Instant::now() + warm_up }, writer.recorder());
    let load = Load::new(scenario, clients, clock, recorder.clone());
    let style =
        ProgressStyle::with_template("{prefix} [{bar:30}] {pos}/{len} s {wide_msg}")?.progress_chars("=> ");
    let progress = ProgressBar::new(scenario.duration_s.ceil() as u64).with_style(style);
    let progress = progress.with_prefix(scenario.name.clone()).with_finish(ProgressFinish::AndClear);
    let (peak_disk_bytes, peak_open_files) = Default::default();
    let run = Run { cluster, load, clock, recorder, peak_disk_bytes, peak_open_files, progress };
    let end = tokio::select! {
        end = run.play() => end?,
        never = run.record_crashes() => never,
        never = run.sample() => never,
        error = run.watch_open_files(host::raise_open_files()?) => return Err(error),
    };
    run.recorder.record(Event::End(end));
    writer.finish()?;
    if ends_gracefully { run.cluster.stop_all().await } else { Ok(()) }
}

impl<S: System> Run<S> {
    async fn play(&self) -> Result<End> {
        let setting = &self.cluster.setting;
        let subscribers = Subscribers::start(&self.load);
        let watchers = Watchers::start(&self.load, setting);
        let end = self.clock.instant((setting.scenario.duration_s * 1e6) as i64);
        let (_, _, _, _, upgrade_note, competing_flow_bytes, processor_time, wire_bytes) = tokio::try_join!(
            async {
                self.load.play().await;
                tokio::join!(subscribers.finish(self.load.head()), watchers.finish());
                Ok(())
            },
            self.play_faults(),
            self.call_the_roll(),
            self.cluster.kill_followers(end.into()),
            self.upgrade(),
            setting.network.compete(&setting.scenario, self.clock.zero),
            async { Ok(self.timed_processor_time().await) },
            async { Ok(self.timed_wire_bytes().await) },
        )?;

        // Reading back is no part of the scenario, so the figures are taken first.
        let mut notes = [self.cluster.system.notes(), vec![setting.disks.note.clone()]].concat();
        notes.extend(upgrade_note);
        notes.extend(network_notes(&setting.network));
        notes.extend(self.cluster.followers_note().await);
        notes.push(format!("The lab had up to {} files open.", self.peak_open_files.load(Ordering::Relaxed)));
        let tally = setting.network.tally();
        let usage = self.cluster.usage().await;
        let peak_disk_mib = self.peak_disk_bytes.load(Ordering::Relaxed) as f64 / MIB;

        let failures = join_all(setting.sites().map(|site| self.read_back(site))).await;
        notes.extend(failures.into_iter().flatten());
        let read_back_s = end.elapsed().as_secs_f64();
        self.progress
            .suspend(|| println!("The replicas were read back {read_back_s:.1} s after the scenario's end."));
        Ok(End {
            peak_rss_mib: usage.iter().map(|usage| usage.peak_rss_mib).fold(0.0, f64::max),
            peak_disk_mib,
            cpu_s: processor_time.replicas_s.iter().sum(),
            processor_time: Some(processor_time),
            peer_bytes: tally.peer_bytes,
            wire_bytes: Some(wire_bytes),
            p99_packet_lateness_ms: tally.lateness.quantile_ms(0.99),
            competing_flow_bytes,
            cores: Some(host::parallelism()),
            notes,
        })
    }

    /// What the replicas and the lab use from second 0 to the scenario's end.
    async fn timed_processor_time(&self) -> ProcessorTime {
        self.sleep_until(0.0).await;
        let before = self.cluster.processor_time().await;
        self.sleep_until(self.cluster.setting.scenario.duration_s).await;
        self.cluster.processor_time().await.since(&before)
    }

    /// What crosses the network from second 0 to the scenario's end. A replica's counters die with it, so they are read
    /// every second.
    async fn timed_wire_bytes(&self) -> WireBytes {
        let setting = &self.cluster.setting;
        let read = || join_all(setting.sites().map(|site| self.cluster.system.replication(site)));
        self.sleep_until(0.0).await;
        let first = setting.network.tally();
        let (mut readings, mut bytes) = (read().await, WireBytes::default());
        for second in 1..=setting.scenario.duration_s.ceil() as u32 {
            self.sleep_until(setting.scenario.duration_s.min(second.into())).await;
            let tally = setting.network.tally();
            (bytes.sent, bytes.dropped) =
                (tally.bytes - first.bytes, tally.dropped_bytes - first.dropped_bytes);
            for (before, after) in readings.iter_mut().zip(read().await) {
                if let Some(after) = after {
                    let sum: &mut Replication = bytes.replication.get_or_insert_default();
                    sum.add_growth(before.replace(after).unwrap_or(after), after);
                }
            }
        }
        bytes
    }

    /// Records what the replica holds. If that fails the checker misses it, and the note says why.
    async fn read_back(&self, site: Site) -> Option<String> {
        let mut failure = "it answered no linearizable read".to_owned();
        if self.settle(site, self.cluster.until_current(site)).await {
            // A replica that never becomes whole may still show what was lost.
            self.settle(site, self.cluster.until_whole(site)).await;
            for _ in 0..READ_BACK_ATTEMPTS {
                failure =
                    match timeout(SETTLE_TIME_MAX, self.cluster.system.probe(site).read_back(site)).await {
                        Ok(Ok(read_back)) => {
                            self.recorder.record(Event::ReadBack(read_back));
                            return None;
                        }
                        Ok(Err(error)) => format!("{error:#}"),
                        Err(_) => "it took too long".into(),
                    };
            }
        }
        Some(format!("{} could not be read back: {failure}.", self.cluster.setting.name(site)))
    }

    /// Waits for a replica to get somewhere, and says whether it did. Hope ends some time after the
    /// scenario, or as soon as the replica has stopped with no fault left to restart it.
    async fn settle(&self, site: Site, arrival: impl Future<Output = ()>) -> bool {
        let duration_s = self.cluster.setting.scenario.duration_s;
        let too_late = async {
            tokio::join!(self.sleep_until(duration_s + SETTLE_TIME_MAX.as_secs_f64()), sleep(LAST_CHANCE));
        };
        let stopped = async {
            self.sleep_until(duration_s).await;
            while !self.cluster.has_crashed(site).await {
                sleep(SAMPLE_PERIOD).await;
            }
        };
        tokio::select! {
            () = arrival => true,
            () = too_late => false,
            () = stopped => false,
        }
    }

    async fn record_crashes(&self) -> ! {
        loop {
            let (site, detail) = self.cluster.next_crash().await;
            self.progress.suspend(|| eprintln!("{} has stopped: {detail}", self.cluster.setting.name(site)));
            self.recorder.record(Event::Crash(Crash { site, at: self.clock.now(), detail }));
        }
    }

    /// Without files to spare, the lab would fail a replica's disk or a client's connection, and blame the system.
    async fn watch_open_files(&self, allowed: u64) -> anyhow::Error {
        loop {
            let open = tokio::task::spawn_blocking(host::open_files).await.ok().flatten().unwrap_or(allowed);
            self.peak_open_files.fetch_max(open, Ordering::Relaxed);
            if open + SPARE_FILES_MIN > allowed {
                return anyhow!(
                    "the lab has {open} files open, so it gives no verdict: raise `ulimit -Hn` from {allowed}"
                );
            }
            sleep(SAMPLE_PERIOD).await;
        }
    }

    async fn sample(&self) -> ! {
        loop {
            let setting = self.cluster.setting.clone();
            let fullest = move || setting.sites().map(|site| setting.disks.used_bytes(site)).max();
            let used = tokio::task::spawn_blocking(fullest).await.ok().flatten();
            self.peak_disk_bytes.fetch_max(used.unwrap_or(0), Ordering::Relaxed);

            let second = self.clock.now() as f64 / 1e6;
            self.progress.set_position(second.min(self.cluster.setting.scenario.duration_s).ceil() as u64);
            self.progress.set_message(match second {
                ..0.0 => "warming up".to_owned(),
                _ if second > self.cluster.setting.scenario.duration_s => {
                    "settling and reading back".to_owned()
                }
                _ => format!("{} entries", self.load.head()),
            });
            sleep(SAMPLE_PERIOD).await;
        }
    }

    async fn sleep_until(&self, second: f64) {
        tokio::time::sleep_until(self.clock.instant((second * 1e6) as i64).into()).await;
    }
}

fn network_notes(network: &Network) -> Vec<String> {
    let (tally, echoes) = (network.tally(), network.echoes());
    let mut notes = Vec::new();
    if echoes.count() > 0 {
        notes.push(format!(
            "Calibration: {} echoes measured the links' round trips to within {:.2} ms at p50 and {:.2} ms at p99.",
            echoes.count(),
            echoes.quantile_ms(0.5),
            echoes.quantile_ms(0.99),
        ));
    }
    if tally.packets + tally.overrun > 0 {
        notes.push(format!(
            "Of {} packets, {} were lost or cut off, {} met a full queue, {} were policed and {} were too large; \
             the lab itself dropped {} for want of speed.",
            tally.packets, tally.lost, tally.queue_full, tally.policed, tally.too_large, tally.overrun,
        ));
    }
    notes
}

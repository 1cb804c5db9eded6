//! This replica's measurements of itself, which peers use to rank it in the hedging order, and to admit appends.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lanes::Supplies;
use crate::message::{LinkMeasurement, Measurements, Strain};
use crate::peers::Peers;

const INTERVAL: Duration = Duration::from_millis(100);
/// So many commands may be missing from one interval by chance.
const CHANCE_COMMANDS: usize = 5;

/// The process is starved once it has stood still for this share of about the time below. One stall counts for at most a fifth
/// of that time, so that a single pause is not starvation.
const STARVED_SHARE: f64 = 0.3;
const STALL_MEMORY: Duration = Duration::from_millis(750);

/// What even a saturated disk is taken to write.
const DISK_BYTES_PER_S_MIN: f64 = 8e6;
/// A sync that takes longer has hung, or its process was paused. A WAL that is idle for the second time counts as quick again.
const LATENCY_MAX: Duration = Duration::from_secs(3);
const LATENCY_MEMORY: Duration = Duration::from_secs(1);

/// A rate, averaged over about a second.
#[derive(Debug, Default)]
struct Rate {
    count: usize,
    per_s: f64,
}

impl Rate {
    fn settle(&mut self, elapsed: Duration) {
        self.per_s = (self.per_s + std::mem::take(&mut self.count) as f64) / (1.0 + elapsed.as_secs_f64());
    }
}

#[derive(Debug, Default)]
pub(crate) struct Meters {
    commands: Rate,
    /// The bytes of the other lanes' undecided batches.
    inflow: Rate,
    /// The bytes that the WAL is given.
    written: Rate,
    /// The end, the start time and the size of each write to the WAL that is not yet synced.
    syncing: VecDeque<(u64, Duration, usize)>,
    sync_time: Duration,
    /// When the group that is being synced began, and its size.
    group: Option<(Duration, usize)>,
    /// See [`Strain::sync_latency_ms`].
    sync_latency: Duration,
    synced_at: Duration,
    pub unstored_bytes: Option<usize>,
    settled_at: Duration,
    /// The share of the time for which the process stood still, and when the last stall ended.
    stalled: (f64, Duration),
}

impl Meters {
    pub fn count_commands(&mut self, count: usize) {
        self.commands.count += count;
    }

    pub fn handle_own_stall(&mut self, now: Duration, stall: Duration) {
        let share = stall.min(STALL_MEMORY / 5).div_duration_f64(STALL_MEMORY);
        self.stalled = (self.stalled_share(now) + share, now);
    }

    fn stalled_share(&self, now: Duration) -> f64 {
        self.stalled.0 * (-now.saturating_sub(self.stalled.1).div_duration_f64(STALL_MEMORY)).exp()
    }

    pub fn is_starved(&self, now: Duration) -> bool {
        self.stalled_share(now) > STARVED_SHARE
    }

    pub fn count_inflow(&mut self, bytes: usize) {
        self.inflow.count += bytes;
    }

    pub fn inflow_bytes_per_s(&self) -> f64 {
        self.inflow.per_s
    }

    pub fn wal_bytes_per_s(&self) -> f64 {
        self.written.per_s
    }

    pub fn handle_write(&mut self, now: Duration, end: u64, bytes: usize) {
        self.written.count += bytes;
        self.syncing.push_back((end, now, bytes));
        if self.group.is_none() {
            (self.sync_latency, self.group) = (self.sync_latency(now), Some((now, bytes)));
        }
    }

    pub fn handle_synced(&mut self, now: Duration, synced_end: u64) {
        let mut synced_bytes = 0;
        while let Some((_, began, bytes)) = self.syncing.pop_front_if(|(end, ..)| *end <= synced_end) {
            self.sync_time = (self.sync_time * 7 + now.saturating_sub(began)) / 8;
            synced_bytes += bytes;
        }
        if let Some((began, _)) = self.group {
            self.group = Some((began, synced_bytes));
            (self.sync_latency, self.synced_at) =
                (self.sync_latency(now).min(now.saturating_sub(began)), now);
        }
        self.group =
            self.syncing.iter().map(|(.., bytes)| *bytes).reduce(usize::strict_add).map(|it| (now, it));
    }

    /// A large group may be slow because the disk is saturated, and more load would then only make it slower. So a group raises the
    /// estimate only by the time that its bytes cannot explain. Any quicker group lowers it.
    fn sync_latency(&self, now: Duration) -> Duration {
        let Some((began, bytes)) = self.group else {
            return if now < self.synced_at + LATENCY_MEMORY { self.sync_latency } else { Duration::ZERO };
        };
        let writing = Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S_MIN);
        self.sync_latency.max(now.saturating_sub(began + writing)).min(LATENCY_MAX)
    }

    pub fn strain(&self, now: Duration) -> Strain {
        Strain {
            sync_latency_ms: self.sync_latency(now).as_millis().try_into().unwrap_or(u16::MAX),
            unstored_mib: self.unstored_bytes.map(|bytes| (bytes >> 20).try_into().unwrap_or(u16::MAX)),
        }
    }

    /// Ends the present interval if it is time to, and returns whether it was.
    pub fn settle(&mut self, now: Duration) -> bool {
        let elapsed = now - self.settled_at;
        if elapsed < INTERVAL {
            return false;
        }
        // A burst is forgotten as soon as it is over. The backlog of a site that returns would otherwise
        // draw the first proposer towards that site for seconds.
        let latest_per_s = (self.commands.count + CHANCE_COMMANDS) as f64 / elapsed.as_secs_f64();
        self.inflow.settle(elapsed);
        self.written.settle(elapsed);
        self.commands.settle(elapsed);
        self.commands.per_s = self.commands.per_s.min(2.0 * latest_per_s);

        self.settled_at = now;
        true
    }

    pub fn measurements(&self, now: Duration, peers: &Peers, supplies: &Supplies) -> Measurements {
        let micros = |duration: Duration| u32::try_from(duration.as_micros()).unwrap_or(u32::MAX);
        let members = peers.responsive().filter(|(_, peer)| peer.is_member);
        let links = members.filter_map(|(to, peer)| {
            Some(LinkMeasurement {
                to,
                round_trip: peer.reported_round_trips()?[1],
                wait: supplies.wait(to),
                headroom: supplies.headroom(to),
            })
        });
        // A sync that is still running counts with its time so far, so that a hung disk shows.
        let hanging = self.syncing.front().map_or(Duration::ZERO, |(_, began, _)| now.saturating_sub(*began));
        Measurements {
            links: links.collect(),
            sync_us: micros(self.sync_time.max(hanging)),
            commands_per_s: self.commands.per_s as u32,
            strain: self.strain(now).into(),
        }
    }
}

//! The lines of a history. A request is one line, written when it is answered or given up.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Digest, Key, Micros, PATIENCE, Position};
use crate::scenario::{Scenario, Site, Strike};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Run(Box<Run>),
    Fault(Fault),
    Append(Append),
    Read(Read),
    Subscription(Subscription),
    Delivery(Delivery),
    Watch(Watch),
    Sighting(Delivery),
    Staleness(Staleness),
    CatchUp(CatchUp),
    RollCall(RollCall),
    Crash(Crash),
    ReadBack(ReadBack),
    End(End),
}

/// What was played, against what. Always the first line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub version: u32,
    pub system: System,
    /// The system's version and any settings that a reader of the report should know.
    pub system_detail: String,
    pub scenario: Scenario,
    /// How much log the replicas were told to keep; `None` if they never trim.
    pub retained_bytes: Option<u64>,
    /// The cluster versions that may have been in force. An entry's size depends on that.
    #[serde(default = "any_version")]
    pub cluster_versions: RangeInclusive<u32>,
    /// Present if the cluster was not the lab's, and each site's load ran by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<Field>,
}

pub fn any_version() -> RangeInclusive<u32> {
    0..=u32::MAX
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// Second 0, by each load machine's own clock.
    pub start_unix_s: u64,
    /// The one site whose clients this history covers; `None` once all are merged.
    pub site: Option<Site>,
    /// How far any two of those clocks may have differed.
    pub clock_tolerance: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum System {
    Quorumline,
    Etcd,
}

impl std::fmt::Display for System {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            System::Quorumline => "quorumline",
            System::Etcd => "etcd",
        })
    }
}

/// A fault as it was played.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub from: Micros,
    /// When it was lifted, or the replica was started again.
    pub to: Micros,
    pub strike: Strike,
}

/// Who made a request, and when.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The client's home site.
    pub site: Site,
    /// When the open loop wanted it sent. Waits count from here.
    pub due: Micros,
    /// Taken just before it was handed to the client library.
    pub sent: Micros,
    /// Taken just after the answer came, or the client gave up.
    pub done: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub call: Call,
    /// Stands for the request ID: unique in the run, except that a copy shares its original's.
    pub request: u64,
    /// This is the second sending of `request`, to another replica. It is checked, not timed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub copy: bool,
    /// It comes from a writer that is there to get in the others' way. It too is checked, not timed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hog: bool,
    /// More than one is an atomic batch.
    pub entries: Vec<Entry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub condition: Option<Condition>,
    /// It comes from a rival for a lease, and has one entry. It too is checked, not timed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<LeaseUse>,
    /// The writer's session, if it also reads stale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<u64>,
    pub outcome: Outcome,
}

impl Append {
    pub fn is_timed(&self) -> bool {
        !self.copy && !self.hog && self.lease.is_none()
    }

    pub fn is_answered_in_time(&self) -> bool {
        self.outcome.is_answer() && self.call.done - self.call.due <= PATIENCE
    }

    /// The highest position that its answer showed to the writer.
    pub fn position_shown(&self) -> Option<Position> {
        match self.outcome {
            Outcome::Written(first) => Some(first + (self.entries.len() as u64).saturating_sub(1)),
            Outcome::Mismatch(position) => Some(position),
            Outcome::Refused(_) | Outcome::Unknown(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub key: Option<Key>,
    pub digest: Digest,
    /// The size of the value.
    pub bytes: u32,
}

/// Write only if the latest entry of `key` is at `position`, or, for 0, if there is none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub key: Key,
    pub position: Position,
}

/// Leases are numbered from 0. An append that finds its lease taken, or gone, is refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaseUse {
    /// The position of its entry is the token.
    Acquire {
        lease: usize,
    },
    Holding {
        lease: usize,
        token: Position,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Acknowledged, with the position of its first entry.
    Written(Position),
    /// The condition failed; this is where the key stood. It counts as an answer.
    Mismatch(Position),
    /// The system said that this sending is not written and never will be. A copy still may be.
    Refused(String),
    /// The client gave up, or got an error that leaves the outcome open.
    Unknown(String),
}

impl Outcome {
    pub fn is_answer(&self) -> bool {
        matches!(self, Outcome::Written(_) | Outcome::Mismatch(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub call: Call,
    /// `None` is a linearizable read. A stale read names its session, and must see at least as
    /// much as every read and append of that session that was done before it was sent.
    pub session: Option<u64>,
    /// `None` if it was not answered.
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The last position of the log in the state that was read, as the replica reported it.
    pub position: Position,
    pub seen: Seen,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Seen {
    Key {
        key: Key,
        latest: Option<(Position, Digest)>,
    },
    /// Asked for the entries from `from` on. An answer may stop short, but is not empty if any exist.
    Range {
        from: Position,
        entries: Excerpt,
    },
    /// Told that the log no longer holds the range.
    Trimmed,
}

/// Entries as a replica gave them, with the positions that it gave them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// Runs of consecutive positions, each with its first. A correct answer is one run, or none.
    pub runs: Vec<(Position, Vec<Digest>)>,
}

impl Excerpt {
    pub fn push(&mut self, position: Position, digest: Digest) {
        match self.runs.last_mut() {
            Some((first, digests)) if *first + digests.len() as u64 == position => digests.push(digest),
            _ => self.runs.push((position, vec![digest])),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Position, Digest)> {
        self.runs.iter().flat_map(|(first, digests)| (*first..).zip(digests.iter().copied()))
    }

    pub fn first(&self) -> Option<Position> {
        self.iter().next().map(|(position, _)| position)
    }

    pub fn last(&self) -> Option<Position> {
        self.runs.last().map(|(first, digests)| (first + digests.len() as u64).saturating_sub(1))
    }
}

impl FromIterator<(Position, Digest)> for Excerpt {
    fn from_iter<I: IntoIterator<Item = (Position, Digest)>>(entries: I) -> Excerpt {
        let mut excerpt = Excerpt::default();
        entries.into_iter().for_each(|(position, digest)| excerpt.push(position, digest));
        excerpt
    }
}

/// A subscriber starts at `from`: once at first, and again only if it is told that the log was
/// trimmed past it. Failing over to another replica is the client library's affair, and no event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub subscriber: usize,
    pub site: Site,
    pub at: Micros,
    pub from: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub subscriber: usize,
    pub at: Micros,
    pub entries: Excerpt,
}

/// A subscriber to a prefix at a follower, from the log's first position. They are numbered from 0 in the order
/// of these events, apart from the whole log's subscribers, and their deliveries are called sightings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub site: Site,
    pub tier: String,
    pub prefix: String,
}

/// What a follower said of itself in answer to a stale read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Staleness {
    pub site: Site,
    pub sent: Micros,
    pub position: Position,
    pub staleness_ms: u64,
}

/// How a replica came back after a fault that took it out. `None` is "not before the run ended".
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatchUp {
    pub site: Site,
    /// When the fault ended.
    pub from: Micros,
    pub behind_entries: u64,
    /// When it first answered a linearizable read from its own state.
    pub current: Option<Micros>,
    /// When it held the whole retained log.
    pub whole: Option<Micros>,
    /// What it received of its peers' stores until then, if it keeps such an account.
    #[serde(default)]
    pub copied_bytes: Option<u64>,
}

/// Late in the load, and long after the last fault, a replica was asked for a linearizable read from its own state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RollCall {
    pub site: Site,
    pub at: Micros,
    /// Whether it answered before the load ended.
    pub is_current: bool,
}

/// A replica stopped, and no fault had told it to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub site: Site,
    pub at: Micros,
    pub detail: String,
}

/// All that one replica holds once the faults have ended and every request is done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBack {
    pub site: Site,
    /// Its log, from the first position that it retains to the last.
    pub log: Excerpt,
    /// The position at which `keys` was read.
    pub position: Position,
    /// The latest entry of every key.
    pub keys: Vec<(Key, Position, Digest)>,
}

/// What the lab measured from outside the replicas. A history without it was cut short.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct End {
    /// Of the worst replica.
    pub peak_rss_mib: f64,
    /// Of the worst replica.
    pub peak_disk_mib: f64,
    /// Of all replicas.
    pub cpu_s: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processor_time: Option<ProcessorTime>,
    /// Sent between replicas during the whole run, warm-up included.
    pub peer_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wire_bytes: Option<WireBytes>,
    /// How late the network delivered packets.
    pub p99_packet_lateness_ms: f64,
    /// What each of the scenario's competing flows delivered, in the scenario's order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub competing_flow_bytes: Vec<u64>,
    /// The cores that the lab and all the replicas shared, if they ran on one real machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<usize>,
    /// Caveats for the report, such as where the replicas' data was kept.
    pub notes: Vec<String>,
}

/// What ran on the lab's machine from second 0 to the scenario's end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessorTime {
    /// By site.
    pub replicas_s: Vec<f64>,
    /// Of all replicas together.
    pub replica_threads: ThreadTimes,
    pub lab_s: f64,
    pub lab_threads: ThreadTimes,
    /// Steal time: the cores had work, and a hypervisor ran something else.
    pub withheld_s: f64,
}

/// By the threads' name.
pub type ThreadTimes = BTreeMap<String, ThreadTime>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTime {
    pub cpu_s: f64,
    /// How often it was given a processor.
    pub runs: u64,
    /// How many threads have had that name.
    #[serde(default)]
    pub count: u64,
}

impl ProcessorTime {
    /// Turns totals into what was used since an earlier reading.
    pub fn since(mut self, before: &ProcessorTime) -> ProcessorTime {
        self.replicas_s.iter_mut().zip(&before.replicas_s).for_each(|(now, before)| *now -= before);
        for (now, before) in [
            (&mut self.replica_threads, &before.replica_threads),
            (&mut self.lab_threads, &before.lab_threads),
        ] {
            for (name, now) in now {
                let before = before.get(name).copied().unwrap_or_default();
                *now = ThreadTime {
                    cpu_s: now.cpu_s - before.cpu_s,
                    runs: now.runs.saturating_sub(before.runs),
                    ..*now
                };
            }
        }
        ProcessorTime {
            lab_s: self.lab_s - before.lab_s,
            withheld_s: self.withheld_s - before.withheld_s,
            ..self
        }
    }
}

/// What crossed between the sites from second 0 to the scenario's end, with the packets' headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WireBytes {
    /// By replicas and clients, and how much of that the network dropped.
    pub sent: u64,
    pub dropped: u64,
    /// The replicas' own account of what they received, if the system keeps one.
    pub replication: Option<Replication>,
}

/// The bytes of the packets that replicas received from each other, and of the batches in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replication {
    pub total: u64,
    pub first_copies: u64,
    pub second_copies: u64,
}

impl Replication {
    /// Adds what a replica has received between two readings of its counters, which start from zero at a restart.
    pub fn add_growth(&mut self, before: Replication, after: Replication) {
        let before = if after.total < before.total { Replication::default() } else { before };
        self.total += after.total - before.total;
        self.first_copies += after.first_copies.saturating_sub(before.first_copies);
        self.second_copies += after.second_copies.saturating_sub(before.second_copies);
    }
}

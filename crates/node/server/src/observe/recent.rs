//! What the last two seconds were like, and what is usual. The status has only the present and the totals.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_engine::{Handle, ReplicaStatus};
use quorumline_port::traffic::Traffic;
use quorumline_replica::Bottleneck;
use quorumline_replica::consensus::MemberId;

use super::slowness::{Facts, Link};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLES: usize = 5;
/// A usual round trip is the least of this period and of the one before.
const USUAL_PERIOD: Duration = Duration::from_secs(1800);

/// By the link's two ends.
type RoundTrips = BTreeMap<[MemberId; 2], Duration>;

#[derive(Default)]
pub struct Recent(Mutex<History>);

#[derive(Default)]
struct History {
    samples: VecDeque<Sample>,
    least: [RoundTrips; 2],
}

struct Sample {
    at: Instant,
    applying_seconds: f64,
    waits: (u64, Duration),
    append_bytes: BTreeMap<Arc<str>, u64>,
    longest_disk_call: Duration,
    timer_delay: Duration,
    bottleneck: Option<Bottleneck>,
}

impl Recent {
    /// Never returns.
    pub async fn run(self: Arc<Self>, engine: Handle, traffic: Arc<Traffic>) {
        let mut period_began = Instant::now();
        loop {
            let due = Instant::now() + SAMPLE_INTERVAL;
            tokio::time::sleep_until(due.into()).await;
            let sample = Sample {
                at: Instant::now(),
                applying_seconds: engine.metrics().applying_seconds.get(),
                timer_delay: due.elapsed(),
                waits: engine.metrics().waits(),
                append_bytes: traffic
                    .counts()
                    .0
                    .into_iter()
                    .map(|(name, it)| (name, it.append_bytes))
                    .collect(),
                longest_disk_call: engine.disk_calls().take_longest(),
                bottleneck: engine.status().bottleneck,
            };
            let History { samples, least } = &mut *self.0.lock();
            if samples.len() == SAMPLES {
                samples.pop_front();
            }
            samples.push_back(sample);
            if period_began.elapsed() > USUAL_PERIOD {
                (period_began, least[1]) = (due, std::mem::take(&mut least[0]));
            }
            for (ends, time) in round_trips(&engine.status()) {
                least[0].entry(ends).and_modify(|least| *least = time.min(*least)).or_insert(time);
            }
        }
    }

    pub fn facts(&self, status: &ReplicaStatus) -> Facts {
        let History { samples, least } = &*self.0.lock();
        let (consensus, me) = (&status.consensus, status.me);
        let usual = |ends| least.iter().filter_map(|least| least.get(&ends).copied()).min();
        let first = consensus.order.first().copied().unwrap_or(me);
        let is_voter = |id| status.members.voters().any(|(voter, _)| voter == id);
        let (heard, silent): (Vec<_>, Vec<_>) =
            consensus.peers.iter().filter(|peer| is_voter(peer.id)).partition(|peer| peer.is_heard());
        let links = round_trips(status).filter(|&([from, to], _)| to != me && (from == me || from == first));
        let links = links.map(|(ends, round_trip)| Link {
            ends: ends.map(|id| status.name_of(id)),
            round_trip,
            usual: usual(ends).unwrap_or(round_trip),
            loss: status.link(ends[1]).filter(|_| ends[0] == me).map_or(0.0, |link| link.loss),
        });
        let longest = |read: fn(&Sample) -> Duration| samples.iter().map(read).max().unwrap_or_default();
        let disks =
            heard.iter().map(|peer| (peer.id, peer.sync)).chain([(me, longest(|it| it.longest_disk_call))]);
        // Compute this from the usual round trips, rather than keep the lowest floor ever seen: just after a start, the
        // floor counts peers that are not yet measured.
        let voters = || {
            status
                .members
                .voters()
                .map(|(id, _)| if id == me { Some(Duration::ZERO) } else { usual([me, id]) })
        };
        let mut usual_times = Vec::from_iter(voters().flatten());
        usual_times.sort();
        let usual_floor = usual_times.get(voters().count() / 2).copied();
        let span = samples.front().zip(samples.back());
        // Take the lower of the two means, so that neither one spike nor a fault that has just ended counts.
        let mean_since = |old| mean_wait(old, samples.back()?);
        let mean_wait =
            [samples.front(), samples.iter().nth_back(1)].into_iter().flatten().filter_map(mean_since).min();
        let capacities =
            heard.iter().filter_map(|peer| Some(status.link(peer.id)?.capacity_bytes_per_s as u64));
        Facts {
            wait: mean_wait.max(consensus.expected_wait).unwrap_or_default().max(status.commit_stall()),
            floor: consensus.floor.unwrap_or_default(),
            usual_floor: usual_floor.or(consensus.floor).unwrap_or_default(),
            has_majority: consensus.connected,
            missed_votes: missed_votes(status),
            are_disks_full: status.space.are_disks_full,
            bottleneck: samples.iter().rev().find_map(|sample| sample.bottleneck),
            capacities: capacities.clone().min().zip(capacities.max()),
            commit_stall: status.commit_stall(),
            silent: silent.iter().map(|peer| status.name_of(peer.id)).collect(),
            links: links.collect(),
            disks: disks.map(|(id, time)| (status.name_of(id), time)).collect(),
            timer_delay: longest(|sample| sample.timer_delay),
            applying_share: span.filter(|(old, new)| old.at < new.at).map_or(0.0, |(old, new)| {
                (new.applying_seconds - old.applying_seconds) / (new.at - old.at).as_secs_f64()
            }),
            first_proposer: usual([me, first])
                .filter(|_| first != me)
                .map(|time| (status.name_of(first), time)),
            top_writer: span.and_then(|(old, new)| top_writer(old, new)),
        }
    }
}

fn missed_votes(status: &ReplicaStatus) -> Vec<String> {
    let consensus = &status.consensus;
    let has_no_vote = |id| match id == status.me {
        true => !consensus.voting,
        false => consensus.peers.iter().any(|peer| peer.id == id && !peer.late && !peer.voting),
    };
    let voters = status.members.voters().filter(|(id, _)| !consensus.has_quorum && has_no_vote(*id));
    voters.map(|(id, _)| status.name_of(id)).collect()
}

fn round_trips(status: &ReplicaStatus) -> impl Iterator<Item = ([MemberId; 2], Duration)> {
    let of_peers = status.consensus.peers.iter().filter(|peer| !peer.late).flat_map(|peer| {
        let theirs = peer.round_trips.iter().map(|&(to, time)| ([peer.id, to], time));
        peer.round_trip.map(|time| ([status.me, peer.id], time)).into_iter().chain(theirs)
    });
    of_peers.filter(|(_, time)| !time.is_zero())
}

fn mean_wait(old: &Sample, new: &Sample) -> Option<Duration> {
    (new.waits.1 - old.waits.1).checked_div((new.waits.0 - old.waits.0).try_into().ok()?)
}

fn top_writer(old: &Sample, new: &Sample) -> Option<(String, f64)> {
    let sent = new
        .append_bytes
        .iter()
        .map(|(name, bytes)| (bytes.saturating_sub(old.append_bytes.get(name).copied().unwrap_or(0)), name));
    let total: u64 = sent.clone().map(|(bytes, _)| bytes).sum();
    sent.max().filter(|_| total > 0).map(|(bytes, name)| (name.to_string(), bytes as f64 / total as f64))
}

//! Says in words why appends through this replica are slow.
//!
//! In a calm cluster an append takes up to twice the round trip to a majority, since it goes by way of the first proposer.
//! So appends are slow if `wait > 2 × the usual round trip + 25 ms`, or if the round trip itself is over `1.5 × the usual + 25 ms`.
//! A delay is named as a cause if it is at least a quarter of what the wait exceeds the usual round trip by.

use std::time::Duration;

use quorumline_replica::Bottleneck;

const SLACK: Duration = Duration::from_millis(25);
const LOSS_NOTABLE: f64 = 0.02;
const APPLYING_SHARE_NOTABLE: f64 = 0.75;
const SLOW_LINKS_MAX: usize = 3;
const STALL_NOTABLE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Facts {
    /// The recent mean, or more if the appends that are still open show that.
    pub wait: Duration,
    /// The round trip to a majority.
    pub floor: Duration,
    pub usual_floor: Duration,
    pub has_majority: bool,
    /// The voters that have no vote at present, if the rest of those that are heard are no majority.
    pub missed_votes: Vec<String>,
    pub are_disks_full: bool,
    /// What appends have lately queued for.
    pub bottleneck: Option<Bottleneck>,
    /// The least and the most that one of this replica's links carries, in bytes a second.
    pub capacities: Option<(u64, u64)>,
    pub commit_stall: Duration,
    pub silent: Vec<String>,
    /// This replica's, and the first proposer's.
    pub links: Vec<Link>,
    /// How long each voter's disk takes.
    pub disks: Vec<(String, Duration)>,
    /// How late this process's timers have fired.
    pub timer_delay: Duration,
    /// The share of the time for which the applying thread was busy.
    pub applying_share: f64,
    /// With the usual round trip to it, unless it is this replica.
    pub first_proposer: Option<(String, Duration)>,
    /// The service that has sent this replica the most bytes, and its share.
    pub top_writer: Option<(String, f64)>,
}

pub struct Link {
    pub ends: [String; 2],
    pub round_trip: Duration,
    pub usual: Duration,
    pub loss: f64,
}

impl Facts {
    /// Empty while appends are neither slow nor refused.
    pub fn reasons(&self) -> Vec<String> {
        if !self.has_majority {
            let silent = list("Silent voters", self.silent.iter().cloned());
            return ["No majority is heard, so appends wait.".into()].into_iter().chain(silent).collect();
        }
        if let Some(voteless) = list("Voters that have lost their votes", self.missed_votes.iter().cloned()) {
            let first = "No majority with votes is heard, so appends wait. Start the silent voters, or take the step \
                         that their status names.";
            let silent = list("Silent voters", self.silent.iter().cloned());
            return [first.into(), voteless].into_iter().chain(silent).collect();
        }
        let mut reasons = Vec::new();
        if self.are_disks_full {
            reasons.push("The disks are nearly full, so appends that store a value are refused.".into());
        }
        reasons.extend(self.bottleneck.map(|bottleneck| {
            let limit = match bottleneck {
                Bottleneck::Links => "the links carry",
                Bottleneck::Processors => "this replica has processor time for",
                Bottleneck::Stores => "a majority's stores can apply, write and trim",
                Bottleneck::Syncs => "can wait for a majority's slow syncs",
                Bottleneck::Commits => "the replicas commit",
            };
            format!("More is appended than {limit}, so appends queue, and the excess is refused.")
        }));
        if let Some((least, most)) = self.capacities.filter(|_| self.bottleneck == Some(Bottleneck::Links)) {
            let [least, most] = [least, most].map(|rate| rate as f64 * 8e-6);
            reasons.push(format!("This replica's links carry {least:.1} to {most:.1} Mbit/s."));
        }
        let is_slow =
            self.wait > 2 * self.usual_floor + SLACK || self.floor > self.usual_floor * 3 / 2 + SLACK;
        let causes = if is_slow {
            self.causes((self.wait.max(self.floor) - self.usual_floor) / 4)
        } else {
            Vec::new()
        };
        let is_unexplained = is_slow && causes.is_empty() && reasons.is_empty();
        if is_unexplained {
            reasons.push(match self.commit_stall > STALL_NOTABLE {
                true => format!(
                    "Nothing has committed for {}, although a majority is heard. Look for disks that hang.",
                    ms(self.commit_stall)
                ),
                false => format!(
                    "Appends take {}, and no link or disk that this replica sees explains it.",
                    ms(self.wait)
                ),
            });
            reasons.extend(list("Silent voters", self.silent.iter().cloned()));
        }
        if let Some((service, share)) = self.top_writer.as_ref().filter(|_| {
            self.bottleneck.is_some()
                || is_unexplained
                || is_slow && self.applying_share >= APPLYING_SHARE_NOTABLE
        }) {
            reasons.push(format!(
                "The service {service} sends {:.0}% of the bytes appended here.",
                share * 100.0
            ));
        }
        [reasons, causes].concat()
    }

    fn causes(&self, notable: Duration) -> Vec<String> {
        let is_further = self.floor >= self.usual_floor + notable;
        let mut slow_links =
            Vec::from_iter(self.links.iter().filter(|link| link.round_trip >= link.usual + notable));
        slow_links.sort_by_key(|link| std::cmp::Reverse(link.round_trip - link.usual));
        let slow_links = slow_links.into_iter().take(SLOW_LINKS_MAX);
        let lossy_links = self.links.iter().filter(|link| link.loss >= LOSS_NOTABLE);
        let slow_disks = self.disks.iter().filter(|(_, time)| *time >= notable);
        let far_proposer =
            self.first_proposer.as_ref().filter(|(_, time)| *time >= self.usual_floor + notable);
        let causes = [
            is_further.then(|| {
                format!(
                    "A round trip to a majority takes {}, and usually {}.",
                    ms(self.floor),
                    ms(self.usual_floor)
                )
            }),
            list("Silent voters", self.silent.iter().filter(|_| is_further).cloned()),
            list(
                "Slow links",
                slow_links.map(|it| {
                    format!("{} {} (usually {})", it.ends.join(" to "), ms(it.round_trip), ms(it.usual))
                }),
            ),
            list(
                "Packet loss",
                lossy_links.map(|it| format!("{} {:.0}%", it.ends.join(" to "), it.loss * 100.0)),
            ),
            list("Slow disks", slow_disks.map(|(name, time)| format!("{name} {}", ms(*time)))),
            (self.timer_delay >= notable).then(|| {
                format!(
                    "This replica is short of processor time, or was paused: its timers ran {} late.",
                    ms(self.timer_delay)
                )
            }),
            (self.applying_share >= APPLYING_SHARE_NOTABLE).then(|| {
                format!(
                    "Applying the log keeps its one thread {:.0}% busy.",
                    self.applying_share.min(1.0) * 100.0
                )
            }),
            far_proposer.map(|(name, time)| format!("The first proposer, {name}, is {} away.", ms(*time))),
        ];
        causes.into_iter().flatten().collect()
    }
}

fn list(title: &str, items: impl Iterator<Item = String>) -> Option<String> {
    let items = Vec::from_iter(items);
    (!items.is_empty()).then(|| format!("{title}: {}.", items.join(", ")))
}

fn ms(time: Duration) -> String {
    format!("{} ms", time.as_micros().div_ceil(1000))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn reasons(wait_ms: u32, change: impl FnOnce(&mut Facts)) -> String {
        let link = Link { ends: ["a".into(), "b".into()], round_trip: 100 * MS, usual: 90 * MS, loss: 0.001 };
        let mut facts = Facts {
            wait: wait_ms * MS,
            floor: 100 * MS,
            usual_floor: 90 * MS,
            has_majority: true,
            links: vec![link],
            disks: vec![("a".into(), 2 * MS), ("b".into(), 3 * MS)],
            first_proposer: Some(("b".into(), 90 * MS)),
            top_writer: Some(("billing".into(), 0.9)),
            ..Facts::default()
        };
        change(&mut facts);
        facts.reasons().join(" ")
    }

    #[test]
    fn a_fault_that_costs_no_time_is_no_reason() {
        assert_eq!(reasons(150, |it| (it.silent, it.disks[1].1) = (vec!["c".into()], 900 * MS)), "");
    }

    #[test]
    fn only_the_delays_that_matter_are_named() {
        assert_eq!(reasons(500, |it| it.disks[1].1 = 300 * MS), "Slow disks: b 300 ms.");
        assert_eq!(
            reasons(500, |it| it.links[0].round_trip = 400 * MS),
            "Slow links: a to b 400 ms (usually 90 ms)."
        );
        assert_eq!(reasons(500, |it| it.links[0].loss = 0.2), "Packet loss: a to b 20%.");
        assert_eq!(
            reasons(190, |it| (it.floor, it.silent) = (180 * MS, vec!["c".into()])),
            "A round trip to a majority takes 180 ms, and usually 90 ms. Silent voters: c."
        );
        assert!(reasons(500, |it| it.timer_delay = 200 * MS).contains("short of processor time"));
        assert_eq!(
            reasons(500, |it| it.applying_share = 0.98),
            "The service billing sends 90% of the bytes appended here. Applying the log keeps its one thread 98% busy."
        );
        assert!(reasons(500, |_| ()).starts_with("Appends take 500 ms, and no link or disk"));
        assert!(reasons(5000, |it| it.commit_stall = 5000 * MS).starts_with("Nothing has committed"));
    }

    #[test]
    fn a_stall_for_lack_of_votes_is_not_blamed_on_disks() {
        let reasons = reasons(5000, |it| {
            (it.commit_stall, it.missed_votes, it.silent) = (5000 * MS, vec!["a".into()], vec!["b".into()])
        });
        assert!(
            reasons.starts_with("No majority with votes") && reasons.ends_with("votes: a. Silent voters: b.")
        );
    }

    #[test]
    fn refusals_are_explained_however_short_the_wait() {
        assert!(reasons(100, |it| it.bottleneck = Some(Bottleneck::Links)).contains("billing sends 90%"));
        let stores =
            reasons(100, |it| (it.bottleneck, it.capacities) = (Some(Bottleneck::Stores), Some((1, 2))));
        assert!(stores.contains("a majority's stores") && !stores.contains("links"), "{stores}");
        assert!(reasons(100, |it| it.are_disks_full = true).contains("nearly full"));
        assert!(reasons(0, |it| it.has_majority = false).starts_with("No majority"));
    }
}

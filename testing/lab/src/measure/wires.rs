//! What the sites' wires were spent on.

use serde::{Deserialize, Serialize};

use super::Figure;
use crate::history::{Replication, WireBytes};
use crate::scenario::Scenario;

/// The traffic towards the mean site, from second 0 to the scenario's end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wires {
    /// Batches that the replica lacked.
    pub first_copies_mbit_s: Figure,
    /// Batches and resent packets that it already had.
    pub second_copies_mbit_s: Figure,
    /// Votes, statuses, error correction and headers.
    pub overhead_mbit_s: Figure,
    /// All else that arrived: clients' calls, subscriptions and transfers of state. For a system that keeps no account of
    /// its own traffic, that is here too.
    pub other_mbit_s: Figure,
    /// Lost, or dropped by a full queue.
    pub dropped_mbit_s: Figure,
    /// How much of the site's uplink or downlink, whichever is narrower, delivered nothing.
    pub idle_percent: Figure,
}

impl Wires {
    pub(super) fn of(scenario: &Scenario, WireBytes { sent, dropped, replication }: WireBytes) -> Wires {
        let network = &scenario.network;
        let mbit_s = |bytes: u64| bytes as f64 / 125e3 / scenario.duration_s / network.sites.len() as f64;
        let accounted =
            |bytes: fn(Replication) -> u64| replication.map_or(Figure::NONE, |it| Figure(mbit_s(bytes(it))));
        let arrived = sent.saturating_sub(dropped);
        let capacity = network.uplink_mbit_s.into_iter().chain(network.downlink_mbit_s).reduce(f64::min);
        Wires {
            first_copies_mbit_s: accounted(|it| it.first_copies),
            second_copies_mbit_s: accounted(|it| it.second_copies),
            overhead_mbit_s: accounted(|it| it.total.saturating_sub(it.first_copies + it.second_copies)),
            other_mbit_s: Figure(mbit_s(arrived.saturating_sub(replication.map_or(0, |it| it.total)))),
            dropped_mbit_s: Figure(mbit_s(dropped)),
            idle_percent: capacity.map_or(Figure::NONE, |capacity| {
                Figure((100.0 - 100.0 * mbit_s(arrived) / capacity).max(0.0))
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_add_up_to_the_mean_sites_wire_although_a_replica_has_restarted() {
        let mut scenario = Scenario::parse(include_str!("../../../../scenarios/shared-uplink.toml")).unwrap();
        (scenario.duration_s, scenario.network.uplink_mbit_s) = (1.0, Some(50.0));
        let bytes = |mbit: u64| mbit * 125_000 * 7;
        let reading = |[total, first_copies, second_copies]: [u64; 3]| Replication {
            total,
            first_copies,
            second_copies,
        };
        let readings = [[9, 5, 1], [29, 20, 2], [10, 7, 1]].map(|mbit| reading(mbit.map(bytes)));
        let mut replication = Replication::default();
        readings.windows(2).for_each(|pair| replication.add_growth(pair[0], pair[1]));
        let it = Wires::of(
            &scenario,
            WireBytes { sent: bytes(43), dropped: bytes(3), replication: Some(replication) },
        );
        let parts = [it.first_copies_mbit_s, it.second_copies_mbit_s, it.overhead_mbit_s, it.other_mbit_s];
        assert_eq!(parts.map(|part| part.0), [22.0, 2.0, 6.0, 10.0]);
        assert_eq!([it.dropped_mbit_s.0, it.idle_percent.0], [3.0, 20.0]);
    }
}

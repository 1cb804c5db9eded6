//! Refuses impossible scenarios, naming the key at fault.

use anyhow::{Context, Result, ensure};
use quorumline_network::PACKET_BYTES_MAX;

use super::fault::OTHERS;
use super::network::Network;
use super::{FIRST, Fault, FaultKind, Load, Saturation, Scenario};

const VALUE_BYTES_MAX: usize = 1 << 20;
/// Keeps every time far from overflowing when counted in nanoseconds.
const NUMBER_MAX: f64 = 1e9;
/// Every IPv4 host must take a packet of this size.
const MTU_BYTES_MIN: usize = 576;
/// A millisecond in each period, which is the least that Linux grants.
const CORES_MIN: f64 = 0.01;
/// The appends that a saturating load keeps open in all. Each is a task.
const OPEN_APPENDS_MAX: usize = 1 << 20;
const BATCH_ENTRIES_MAX: usize = 1000;

impl Scenario {
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.name.is_empty(), "`name` must not be empty");
        positive("duration_s", self.duration_s)?;
        self.upgrade_s.map_or(Ok(()), |upgrade_s| positive("upgrade_s", upgrade_s))?;
        self.network.validate()?;
        self.load.validate(&self.network)?;
        self.validate_tiers()?;
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("in `fault` number {}", index + 1))?;
        }
        Ok(())
    }
}

impl Network {
    fn validate(&self) -> Result<()> {
        let count = self.sites.len();
        ensure!(count % 2 == 1, "`network.sites` must name an odd number of sites, not {count}");
        for (site, name) in self.sites.iter().enumerate() {
            let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
            ensure!(plain && !name.is_empty(), "`network.sites`: {name:?} must be letters, digits, - or _");
            ensure!(self.site(name) == Some(site), "`network.sites` names {name:?} twice");
        }
        let square = self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count);
        ensure!(square, "`network.rtt_ms` must have {count} rows of {count}, one for each site");
        for (site, row) in self.rtt_ms.iter().enumerate() {
            row.iter().try_for_each(|&rtt| not_negative("network.rtt_ms", rtt))?;
            ensure!(row[site] == 0.0, "`network.rtt_ms` must be 0 from {} to itself", self.sites[site]);
            for (other, &rtt) in row.iter().enumerate() {
                let (here, there) = (&self.sites[site], &self.sites[other]);
                let same = rtt == self.rtt_ms[other][site];
                ensure!(same, "`network.rtt_ms` gives two round trips between {here} and {there}");
            }
        }
        not_negative("network.jitter_ms", self.jitter_ms)?;
        percentage("network.loss_percent", self.loss_percent)?;
        self.link_mbit_s.map_or(Ok(()), |cap| positive("network.link_mbit_s", cap))?;
        self.uplink_mbit_s.map_or(Ok(()), |cap| positive("network.uplink_mbit_s", cap))?;
        self.downlink_mbit_s.map_or(Ok(()), |cap| positive("network.downlink_mbit_s", cap))?;
        self.mtu_bytes.map_or(Ok(()), |bytes| mtu("network.mtu_bytes", bytes as f64))?;
        if let Some(bursts) = self.loss_bursts {
            positive("network.loss_bursts.mean_gap_ms", bursts.mean_gap_ms)?;
            positive("network.loss_bursts.mean_length_ms", bursts.mean_length_ms)?;
            percentage("network.loss_bursts.loss_percent", bursts.loss_percent)?;
        }
        if let Some(reordering) = self.reordering {
            percentage("network.reordering.percent", reordering.percent)?;
            positive("network.reordering.delay_ms", reordering.delay_ms)?;
        }
        for flow in &self.competing_flows {
            for (key, name) in [("from", &flow.from), ("to", &flow.to)] {
                let known = self.site(name).is_some();
                ensure!(
                    known,
                    "`network.competing_flow.{key}` names {name:?}, which is not in `network.sites`"
                );
            }
            ensure!(flow.from != flow.to, "`network.competing_flow` joins {:?} to itself", flow.from);
        }
        Ok(())
    }
}

impl Load {
    fn validate(&self, network: &Network) -> Result<()> {
        let count = network.sites.len();
        ensure!(self.clients > 0, "`load.clients` must be at least 1");
        ensure!(self.site_weights.len() == count, "`load.site_weights` must have {count} numbers");
        weights("load.site_weights", self.site_weights.iter().copied())?;
        not_negative("load.client_zipf", self.client_zipf)?;
        not_negative("load.key_zipf", self.key_zipf)?;
        weights("load.value_bytes", self.value_bytes.iter().map(|(_, weight)| *weight))?;
        self.value_bytes.iter().try_for_each(|(bytes, _)| value_size("load.value_bytes", *bytes))?;
        steps("load.rate", &self.rate)?;
        for extra in &self.extras {
            ensure!(network.site(&extra.site).is_some(), "`load.extra.site` is not in `network.sites`");
            value_size("load.extra.value_bytes", extra.value_bytes)?;
            steps("load.extra.rate", &extra.rate)?;
        }
        if let Some(Saturation { callers, window, entries }) = self.saturation {
            ensure!(
                (1..=OPEN_APPENDS_MAX).contains(&callers.saturating_mul(window)),
                "`load.saturation`: `callers` times `window` must be from 1 to {OPEN_APPENDS_MAX}"
            );
            ensure!(
                (1..=BATCH_ENTRIES_MAX).contains(&entries),
                "`load.saturation.entries` must be from 1 to {BATCH_ENTRIES_MAX}"
            );
        }
        percentage("load.retry_percent", self.retry_percent)?;
        percentage("load.conditional_percent", self.conditional_percent)?;
        let comparable = self.keys > 0 || self.conditional_percent == 0.0;
        ensure!(comparable, "`load.conditional_percent` needs `load.keys` to be at least 1");
        not_negative("load.linearizable_reads_per_s", self.linearizable_reads_per_s)?;
        not_negative("load.stale_reads_per_s", self.stale_reads_per_s)
    }
}

impl Fault {
    pub fn validate(&self, scenario: &Scenario) -> Result<()> {
        not_negative("at_s", self.at_s)?;
        ensure!(self.at_s < scenario.duration_s, "`at_s` must be before `duration_s`");
        not_negative("for_s", self.for_s)?;

        let takes_links = self.kind.takes_links();
        belongs("sites", !self.sites.is_empty(), !takes_links)?;
        belongs("links", !self.links.is_empty(), takes_links)?;
        ensure!(takes_links || self.one_way.is_none(), "`one_way` does not belong to this kind of fault");
        let is_rollback = self.kind == FaultKind::Rollback;
        ensure!(is_rollback || !self.copied_files, "`copied_files` does not belong to this kind of fault");
        let is_kill = self.kind == FaultKind::Kill;
        ensure!(is_kill || !self.clone_stands_in, "`clone_stands_in` does not belong to this kind of fault");
        let key = if takes_links { "links" } else { "sites" };
        for name in self.names() {
            let known = name == FIRST || name == OTHERS || scenario.network.site(name).is_some();
            ensure!(known, "`{key}` names {name:?}, which is not in `network.sites`");
        }
        for (from, to) in &self.links {
            ensure!(from != to || from == OTHERS, "`links` joins {from:?} to itself");
        }

        self.validate_numbers()
    }

    fn validate_numbers(&self) -> Result<()> {
        use FaultKind::*;
        let has_rate = self.mbit_s.or(self.packets_per_s).is_some();
        ensure!(has_rate || self.kind != Police, "this kind of fault needs `mbit_s` or `packets_per_s`");
        type Rule = fn(&str, f64) -> Result<()>;
        let numbers: [(&str, Option<f64>, FaultKind, Rule); 9] = [
            ("age_s", self.age_s, Rollback, not_negative),
            ("delay_ms", self.delay_ms, SlowDisk, not_negative),
            ("rtt_ms", self.rtt_ms, Delay, not_negative),
            ("loss_percent", self.loss_percent, Loss, percentage),
            ("mbit_s", self.mbit_s, if self.kind == Police { Police } else { Throttle }, positive),
            ("packets_per_s", self.packets_per_s, Police, positive),
            ("burst_ms", self.burst_ms, Police, not_negative),
            ("mtu_bytes", self.mtu_bytes.map(|bytes| bytes as f64), Mtu, mtu),
            ("cores", self.cores, Starve, cores),
        ];
        for (key, number, kind, rule) in numbers {
            // Each of a policer's keys may be left out.
            if (self.kind, kind) != (Police, Police) {
                belongs(key, number.is_some(), self.kind == kind)?;
            }
            number.map_or(Ok(()), |number| rule(key, number))?;
        }
        Ok(())
    }
}

fn belongs(key: &str, given: bool, taken: bool) -> Result<()> {
    ensure!(given || !taken, "this kind of fault needs `{key}`");
    ensure!(taken || !given, "`{key}` does not belong to this kind of fault");
    Ok(())
}

fn not_negative(key: &str, number: f64) -> Result<()> {
    ensure!((0.0..=NUMBER_MAX).contains(&number), "`{key}` must be from 0 to {NUMBER_MAX}, not {number}");
    Ok(())
}

fn positive(key: &str, number: f64) -> Result<()> {
    ensure!(number > 0.0, "`{key}` must be above 0, not {number}");
    not_negative(key, number)
}

fn percentage(key: &str, number: f64) -> Result<()> {
    ensure!((0.0..=100.0).contains(&number), "`{key}` must be from 0 to 100, not {number}");
    Ok(())
}

fn mtu(key: &str, bytes: f64) -> Result<()> {
    let is_possible = (MTU_BYTES_MIN as f64..=PACKET_BYTES_MAX as f64).contains(&bytes);
    ensure!(is_possible, "`{key}` must be from {MTU_BYTES_MIN} to {PACKET_BYTES_MAX}, not {bytes}");
    Ok(())
}

fn cores(key: &str, cores: f64) -> Result<()> {
    ensure!(cores >= CORES_MIN, "`{key}` must be at least {CORES_MIN}, not {cores}");
    not_negative(key, cores)
}

fn value_size(key: &str, bytes: usize) -> Result<()> {
    ensure!(bytes <= VALUE_BYTES_MAX, "`{key}`: a value has at most {VALUE_BYTES_MAX} bytes, not {bytes}");
    Ok(())
}

fn steps(key: &str, steps: &[(f64, f64)]) -> Result<()> {
    ensure!(!steps.is_empty(), "`{key}` must have a step, such as [[0, 5000]]");
    ensure!(steps.is_sorted_by(|a, b| a.0 < b.0), "`{key}` must have its steps in order of time");
    steps.iter().flat_map(|&(from, rate)| [from, rate]).try_for_each(|number| not_negative(key, number))
}

fn weights(key: &str, mut weights: impl Iterator<Item = f64> + Clone) -> Result<()> {
    weights.clone().try_for_each(|weight| not_negative(key, weight))?;
    ensure!(weights.any(|weight| weight > 0.0), "`{key}` needs a weight above 0");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_LINK: &str = include_str!("../../../../scenarios/slow-link.toml");

    #[test]
    fn every_shipped_scenario_is_valid() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap() {
            let path = file.unwrap().path();
            if path.is_file() {
                Scenario::read(&path).unwrap();
            }
        }
    }

    #[test]
    fn a_refusal_names_the_key() {
        for (good, bad, key) in [
            ("seed = 1", "sead = 1", "sead"),
            ("duration_s = 80", "duration_s = 0", "duration_s"),
            ("\"sin\", \"syd\"]", "\"sin\"]", "network.sites"),
            ("[  0,  62,", "[  0,  63,", "network.rtt_ms"),
            ("jitter_ms = 2", "jitter_ms = nan", "network.jitter_ms"),
            ("loss_percent = 0.0", "loss_percent = 101", "network.loss_percent"),
            ("jitter_ms = 2", "uplink_mbit_s = 0", "network.uplink_mbit_s"),
            ("jitter_ms = 2", "downlink_mbit_s = -1", "network.downlink_mbit_s"),
            ("jitter_ms = 2", "loss_bursts = { mean_gap_ms = 9, loss_percent = 9 }", "mean_length_ms"),
            (
                "jitter_ms = 2",
                "loss_bursts = { mean_gap_ms = 0, mean_length_ms = 9, loss_percent = 9 }",
                "gap_ms",
            ),
            ("jitter_ms = 2", "reordering = { percent = 101, delay_ms = 9 }", "network.reordering.percent"),
            ("jitter_ms = 2", "competing_flow = [{ from = 'iad', to = 'ams' }]", "network.competing_flow.to"),
            ("jitter_ms = 2", "competing_flow = [{ from = 'iad', to = 'iad' }]", "network.competing_flow"),
            ("clients = 400", "clients = -1", "clients"),
            ("[1, 1, 1, 1, 1, 1, 1]", "[1, 1]", "load.site_weights"),
            ("[256, 0.4]", "[2000000, 0.4]", "load.value_bytes"),
            ("[[0, 5000]]", "[[5, 1], [0, 1]]", "load.rate"),
            ("at_s = 10", "at_s = 80", "at_s"),
            ("kind = \"delay\"", "kind = \"flood\"", "kind"),
            ("kind = \"delay\"", "kind = \"cut\"", "rtt_ms"),
            ("kind = \"delay\"", "kind = \"pause\"", "sites"),
            ("[\"iad\", \"lhr\"]", "[\"iad\", \"ams\"]", "links"),
            ("rtt_ms = 3000", "", "rtt_ms"),
            ("jitter_ms = 2", "mtu_bytes = 9000", "network.mtu_bytes"),
            ("rtt_ms = 3000", "rtt_ms = 3000\nburst_ms = 5", "burst_ms"),
            ("clients = 400", "clients = 400\nvalues = 'xml'", "values"),
            ("clients = 400", "clients = 400\nsaturation = { callers = 7, window = 0 }", "window"),
        ] {
            let error = Scenario::parse(&SLOW_LINK.replace(good, bad)).expect_err(bad);
            assert!(format!("{error:#}").contains(key), "{bad}: {error:#}");
        }
    }

    #[test]
    fn an_mtu_a_policer_and_a_limit_on_cores_need_possible_numbers() {
        let parse = |keys| Scenario::parse(&format!("{SLOW_LINK}\n[[fault]]\nat_s = 1\nfor_s = 1\n{keys}"));
        for (keys, key) in [
            ("kind = 'mtu'\nlinks = [['*', '*']]", "mtu_bytes"),
            ("kind = 'mtu'\nlinks = [['*', '*']]\nmtu_bytes = 100", "mtu_bytes"),
            ("kind = 'police'\nsites = ['*']\nburst_ms = 5", "packets_per_s"),
            ("kind = 'police'\nsites = ['*']\npackets_per_s = 0", "packets_per_s"),
            ("kind = 'police'\nsites = ['*']\nmbit_s = 1\ncores = 1", "cores"),
            ("kind = 'starve'\nsites = ['*']\ncores = 0.001", "cores"),
        ] {
            let error = parse(keys).expect_err(keys);
            assert!(format!("{error:#}").contains(key), "{keys}: {error:#}");
        }
        parse("kind = 'police'\nsites = ['*']\nmbit_s = 1").unwrap();
    }

    #[test]
    fn first_and_others_resolve_to_directed_links() {
        let scenario = Scenario::parse(SLOW_LINK).unwrap();
        let mut fault = scenario.faults[1].clone();
        assert_eq!(fault.strike(&scenario.network, 2).links.len(), 12);
        fault.one_way = Some(true);
        assert_eq!(
            fault.strike(&scenario.network, 2).links,
            [(2, 0), (2, 1), (2, 3), (2, 4), (2, 5), (2, 6)]
        );
    }
}

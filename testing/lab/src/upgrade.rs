//! The `upgrade` command's own part: the scenario that it plays, and what it demands beyond the usual promises.

use anyhow::Result;

use crate::report::Report;
use crate::scenario::{Fault, Scenario, Tier};

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Upgrade {
    /// Play the scenario's faults this many times over, so that they last for the whole upgrade
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..100))]
    repeat: u32,
    /// Fail if the cluster acknowledges no append for longer than this
    #[arg(long, value_name = "MS", default_value_t = 500.0)]
    gap_max: f64,
}

impl Upgrade {
    /// A scenario without followers gets two at each site: a hub, and an edge that the hubs feed.
    pub fn prepare(&self, mut scenario: Scenario) -> Result<Scenario> {
        let (faults, once_s) = (scenario.faults.clone(), scenario.duration_s);
        for later_s in (1..self.repeat).map(|round| f64::from(round) * once_s) {
            scenario
                .faults
                .extend(faults.iter().map(|fault| Fault { at_s: fault.at_s + later_s, ..fault.clone() }));
        }
        scenario.duration_s *= f64::from(self.repeat);
        scenario.name += " with an upgrade";
        if scenario.tiers.is_empty() {
            let count = scenario.network.sites.len();
            let tier = |name: &str, prefix: &str, source, subscribers| Tier {
                proxy: false,
                name: name.into(),
                count,
                prefix: prefix.into(),
                source,
                subscribers,
                serves_load: false,
                all_sources: false,
                kill_every_s: None,
            };
            scenario.tiers =
                vec![tier("hub", "", None, 0), tier("edge", "key/7", Some("hub".into()), 10 * count)];
        }
        scenario.validate()?;
        Ok(scenario)
    }

    /// Why the upgrade was an outage, if it was.
    pub fn outage(&self, report: &Report) -> Option<String> {
        let appends = report.measures.during_upgrade.as_ref().unwrap_or(&report.measures.appends);
        match (appends.waits.unanswered, appends.waits.without_majority, appends.longest_gap_ms.0) {
            (0, 0, gap_ms) if gap_ms <= self.gap_max => None,
            (0, 0, gap_ms) => {
                Some(format!("a gap of {gap_ms:.0} ms is over the limit of {} ms", self.gap_max))
            }
            (0, count, _) => Some(format!("{count} appends were due while no majority was up")),
            (count, ..) => Some(format!("{count} appends went unanswered")),
        }
    }
}

//! Variations on a scenario, for experiments. The scenario's name says which were made, so that the
//! figures of a variation cannot pass for those of the scenario itself.

use anyhow::{Context, Result};

use super::{Scenario, Tier};

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Changes to the scenario")]
pub struct Changes {
    /// End at this second, leaving out the faults that would come later
    #[arg(long, value_name = "SECONDS")]
    pub duration: Option<f64>,
    #[arg(long)]
    pub seed: Option<u64>,
    /// Multiply the rates of appends and of reads
    #[arg(long, value_name = "FACTOR")]
    pub load: Option<f64>,
    /// Add so many followers of the prefix `key/7`, behind a tenth as many followers of the whole log
    #[arg(long, value_name = "COUNT")]
    pub followers: Option<usize>,
}

impl Changes {
    pub fn apply(&self, mut scenario: Scenario) -> Result<Scenario> {
        if let Some(duration_s) = self.duration {
            scenario.duration_s = duration_s;
            scenario.faults.retain(|fault| fault.at_s < duration_s);
            scenario.name += &format!(" for {duration_s} s");
        }
        if let Some(factor) = self.load {
            let load = &mut scenario.load;
            let extras = load.extras.iter_mut().flat_map(|extra| &mut extra.rate);
            load.rate.iter_mut().chain(extras).for_each(|(_, rate)| *rate *= factor);
            load.linearizable_reads_per_s *= factor;
            load.stale_reads_per_s *= factor;
            scenario.name += &format!(" at {factor} times the load");
        }
        if let Some(count) = self.followers {
            let hubs = Tier { name: "hub".into(), count: count.div_ceil(10), ..Tier::default() };
            let (prefix, source) = ("key/7".into(), Some(hubs.name.clone()));
            scenario
                .tiers
                .extend([hubs, Tier { name: "edge".into(), count, prefix, source, ..Tier::default() }]);
            scenario.name += &format!(" with {count} followers");
        }
        if let Some(seed) = self.seed {
            scenario.seed = seed;
            scenario.name += &format!(" with seed {seed}");
        }
        scenario.validate().context("the changed scenario is not valid")?;
        Ok(scenario)
    }
}

//! The load's random choices: when, by whom, which key and what size. The seed fixes them all.

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::history::Key;
use crate::scenario::{Load, Site};

/// The seconds in `from..to` at which requests are due: a Poisson process whose rate changes in steps.
/// Before second 0, the rate is that of second 0.
pub fn arrivals(
    steps: Vec<(f64, f64)>,
    from: f64,
    to: f64,
    mut rng: ChaCha8Rng,
) -> impl Iterator<Item = f64> {
    let mut now = from;
    std::iter::from_fn(move || {
        while now < to {
            let next_step = steps.partition_point(|(start, _)| *start <= now.max(0.0));
            let rate = next_step.checked_sub(1).map_or(0.0, |step| steps[step].1);
            let step_end = steps.get(next_step).map_or(to, |(start, _)| start.min(to));
            // The process has no memory, so it may start afresh where the rate changes.
            now = (now + rng.sample::<f64, _>(Exp1) / rate).min(step_end);
            if now < step_end {
                return Some(now);
            }
        }
        None
    })
}

/// The homes of so many writers. They are dealt in turn to the sites that have traffic, the busiest first.
pub fn homes(load: &Load, writers: usize) -> Vec<Site> {
    let weights = &load.site_weights;
    let mut sites: Vec<Site> = (0..weights.len()).filter(|&site| weights[site] > 0.0).collect();
    sites.sort_by(|&a, &b| weights[b].total_cmp(&weights[a]));
    sites.into_iter().cycle().take(writers).collect()
}

pub struct Draws {
    pub rng: ChaCha8Rng,
    writers: WeightedIndex<f64>,
    keys: Option<Zipf<f64>>,
    sizes: Vec<usize>,
    size_weights: WeightedIndex<f64>,
}

impl Draws {
    pub fn new(load: &Load, rng: ChaCha8Rng) -> Draws {
        let homes = homes(load, load.clients);
        let mut writers = vec![0.0; homes.len()];
        for (site, site_weight) in load.site_weights.iter().enumerate() {
            let ranked = (0..homes.len()).filter(|&writer| homes[writer] == site).zip(1..);
            let shares = ranked.map(|(writer, rank)| (writer, f64::from(rank).powf(-load.client_zipf)));
            let total: f64 = shares.clone().map(|(_, share)| share).sum();
            shares.for_each(|(writer, share)| writers[writer] = site_weight * share / total);
        }
        let (sizes, size_weights): (_, Vec<f64>) = load.value_bytes.iter().copied().unzip();
        Draws {
            rng,
            writers: WeightedIndex::new(writers).expect("some site has a weight"),
            keys: Zipf::new(load.keys as f64, load.key_zipf).ok(),
            sizes,
            size_weights: WeightedIndex::new(size_weights).expect("some size has a weight"),
        }
    }

    pub fn writer(&mut self) -> usize {
        self.rng.sample(&self.writers)
    }

    /// `None` if the scenario has no keys.
    pub fn key(&mut self) -> Option<Key> {
        self.keys.map(|keys| self.rng.sample(keys) as Key - 1)
    }

    pub fn value_bytes(&mut self) -> usize {
        self.sizes[self.rng.sample(&self.size_weights)]
    }

    pub fn percent(&mut self, percent: f64) -> bool {
        self.rng.random_bool(percent / 100.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::scenario::Scenario;

    fn rng() -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(1)
    }

    #[test]
    fn arrivals_follow_their_steps() {
        let times: Vec<f64> =
            arrivals(vec![(0.0, 1000.0), (10.0, 0.0), (20.0, 100.0)], -5.0, 30.0, rng()).collect();
        let count = |from, to| times.iter().filter(|time| (from..to).contains(*time)).count();
        assert!(times.is_sorted());
        assert!((14_500..15_500).contains(&count(-5.0, 10.0)));
        assert_eq!(count(10.0, 20.0), 0);
        assert!((900..1100).contains(&count(20.0, f64::MAX)));
    }

    #[test]
    fn each_site_gets_its_share_whatever_the_skew_among_its_writers() {
        let mut load = Scenario::parse(include_str!("../../../../scenarios/steady.toml")).unwrap().load;
        (load.clients, load.client_zipf, load.site_weights) =
            (5, 2.0, vec![1.0, 0.0, 3.0, 0.0, 0.0, 0.0, 0.0]);
        let (homes, mut draws) = (homes(&load, 5), Draws::new(&load, rng()));
        assert_eq!(homes, [2, 0, 2, 0, 2]);
        let at_first_site = (0..10_000).filter(|_| homes[draws.writer()] == 0).count();
        assert!((2350..2650).contains(&at_first_site), "{at_first_site}");
    }
}

//! Draws schedules at random, and makes new ones from old. Nothing here knows how Quorumline works.

use quorumline_lab::scenario::FaultKind;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::schedule::{Arena, BLIP_KINDS, BLIP_S_MAX, Blow, Direction, Gene, KINDS, LOADS, Schedule};

const GENES_MAX: usize = 6;
const REPEATS_MAX: f64 = 200.0;
const LENGTH_S_MIN: f64 = 0.005;
/// The most that a length, a rest or a strength grows or shrinks from one repetition to the next.
const GROWTH_MAX: f64 = 3.0;

pub struct Breeder<'a> {
    pub arena: &'a Arena,
    pub rng: ChaCha8Rng,
}

impl Breeder<'_> {
    pub fn draw(&mut self) -> Schedule {
        let mut sites: Vec<_> = (0..self.arena.network.sites.len()).collect();
        sites.shuffle(&mut self.rng);
        let count = self.pick(&[1, 1, 1, 2, 2, 3]);
        Schedule {
            sites,
            genes: (0..count).map(|_| self.gene(&KINDS)).collect(),
            blip: self.rng.random_bool(0.8).then(|| self.blip()),
            load: self.pick(&[0, 1, 1, 1, 1, 1, 2, 3]),
            seed: self.rng.random(),
        }
    }

    /// Makes one change, and then each further one with a chance of a half.
    pub fn mutate(&mut self, parent: &Schedule) -> Schedule {
        let mut child = parent.clone();
        while child == *parent || self.rng.random() {
            self.change(&mut child);
        }
        child
    }

    /// The mother, with some genes of the father in place of some of hers, and perhaps with his blip.
    pub fn cross(&mut self, mother: &Schedule, father: &Schedule) -> Schedule {
        let mut child = mother.clone();
        child.genes.retain(|_| self.rng.random_bool(0.8));
        child.genes.extend(father.genes.iter().filter(|_| self.rng.random_bool(0.6)).cloned());
        child.genes.truncate(GENES_MAX);
        if self.rng.random_bool(0.3) {
            child.blip.clone_from(&father.blip);
        }
        if child.genes.is_empty() || child == *mother { self.mutate(mother) } else { child }
    }

    fn change(&mut self, schedule: &mut Schedule) {
        let Schedule { sites, genes, blip, load, seed } = schedule;
        let (index, has_room) = (self.rng.random_range(0..genes.len()), genes.len() < GENES_MAX);
        match (self.rng.random_range(0..24), &mut *blip) {
            (0 | 1, _) if has_room => genes.push(self.gene(&KINDS)),
            (2, _) if has_room => {
                genes.push(genes[index].clone());
                self.change_gene(&mut genes[index]);
            }
            (3, _) if genes.len() > 1 => _ = genes.remove(index),
            (4 | 5, _) => {
                let [a, b] = [(); 2].map(|()| self.rng.random_range(0..sites.len()));
                sites.swap(a, b);
            }
            (6, _) => *load = self.rng.random_range(0..LOADS.len()),
            (7, _) => *seed = self.rng.random(),
            (8, _) => *blip = self.rng.random_bool(0.8).then(|| self.blip()),
            (9, Some(blip)) => self.change_blow(&mut blip.blow, BLIP_KINDS),
            (10, Some(blip)) => blip.length_s = (blip.length_s * self.factor()).min(BLIP_S_MAX),
            (11, _) => {
                // The genes keep their places among each other, so this moves the blip.
                let by_s = self.offset_s();
                genes.iter_mut().for_each(|gene| gene.at_s += by_s);
            }
            (12 | 13, _) => {
                let factor = self.factor();
                for gene in genes {
                    (gene.at_s, gene.length_s) = (gene.at_s * factor, self.length_s(gene.length_s * factor));
                }
            }
            _ => self.change_gene(&mut genes[index]),
        }
    }

    fn change_gene(&mut self, gene: &mut Gene) {
        let fresh = self.gene(&KINDS);
        let which = self.rng.random_range(0..gene.growth.len());
        match self.rng.random_range(0..14) {
            0..=2 => self.change_blow(&mut gene.blow, &KINDS),
            3 => gene.at_s += self.offset_s(),
            4 => gene.at_s = self.start_s(gene.length_s),
            5 | 6 => {
                let factor = self.factor();
                gene.length_s = self.length_s(gene.length_s * factor);
            }
            7 => gene.rest_s *= self.factor(),
            8 => gene.rest_s = fresh.rest_s,
            9 => gene.repeats = (f64::from(gene.repeats) * self.factor()).ceil().min(REPEATS_MAX) as u32,
            10 => gene.repeats = fresh.repeats,
            11 => {
                gene.growth[which] =
                    gene.growth[which].powf(self.factor()).clamp(1.0 / GROWTH_MAX, GROWTH_MAX)
            }
            12 => gene.growth[which] = self.growth(),
            _ => (gene.repeats, gene.rest_s, gene.growth) = (fresh.repeats, fresh.rest_s, fresh.growth),
        }
    }

    fn change_blow(&mut self, blow: &mut Blow, kinds: &[FaultKind]) {
        let fresh = self.blow(kinds);
        match self.rng.random_range(0..7) {
            0 | 1 => blow.kind = fresh.kind,
            2 => blow.targets = fresh.targets,
            3 => blow.peers = fresh.peers,
            4 => blow.direction = fresh.direction,
            _ => blow.strength = (blow.strength + self.factor().ln() / 4.0).clamp(0.0, 1.0),
        }
    }

    fn gene(&mut self, kinds: &[FaultKind]) -> Gene {
        let span_s = self.arena.span_s;
        // The last repetition is mostly long, since a short fault can only cause a short wait by itself.
        let length_s = self.between(LENGTH_S_MIN, span_s).max(self.between(LENGTH_S_MIN, span_s));
        Gene {
            blow: self.blow(kinds),
            at_s: self.start_s(length_s),
            length_s,
            repeats: self.between(1.0, REPEATS_MAX) as u32,
            rest_s: if self.rng.random_bool(0.1) { 0.0 } else { self.between(LENGTH_S_MIN, span_s / 8.0) },
            growth: [0.7, 0.3, 0.5]
                .map(|chance| if self.rng.random_bool(chance) { self.growth() } else { 1.0 }),
        }
    }

    fn blip(&mut self) -> Gene {
        let mut gene = self.gene(BLIP_KINDS);
        gene.length_s = self.rng.random_range(LENGTH_S_MIN..2.0 * BLIP_S_MAX).min(BLIP_S_MAX);
        if self.rng.random() {
            gene.blow.targets = 1 << self.rng.random_range(0..self.arena.network.majority().min(64));
        }
        gene
    }

    fn blow(&mut self, kinds: &[FaultKind]) -> Blow {
        let [targets, peers] = [(); 2].map(|()| if self.rng.random() { u64::MAX } else { self.rng.random() });
        Blow {
            kind: self.pick(kinds),
            targets,
            peers,
            direction: self.pick(&[Direction::Both, Direction::Both, Direction::Sent, Direction::Received]),
            strength: self.rng.random::<f64>().sqrt(),
        }
    }

    /// Faults that meet do more harm than faults apart, so most begin, go on or end near the pivot.
    fn start_s(&mut self, length_s: f64) -> f64 {
        match self.rng.random_range(0..4) {
            0 => self.offset_s(),
            1 => self.offset_s() - length_s,
            _ => -length_s * self.rng.random::<f64>(),
        }
    }

    fn length_s(&self, wanted_s: f64) -> f64 {
        wanted_s.clamp(LENGTH_S_MIN, 1.5 * self.arena.span_s)
    }

    fn offset_s(&mut self) -> f64 {
        self.between(LENGTH_S_MIN, self.arena.span_s / 4.0) * self.pick(&[-1.0, 1.0])
    }

    fn growth(&mut self) -> f64 {
        GROWTH_MAX.powf(self.between(0.03, 1.0) * self.pick(&[-1.0, 1.0, 1.0]))
    }

    /// From a quarter to four, and mostly near one.
    fn factor(&mut self) -> f64 {
        4f64.powf(self.between(0.1, 1.0) * self.pick(&[-1.0, 1.0]))
    }

    /// Uniform on a logarithmic scale.
    fn between(&mut self, low: f64, high: f64) -> f64 {
        low * (high / low).powf(self.rng.random())
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }
}

//! What the adversary does in one run, and the scenario that says so.
//!
//! Times count from a *pivot* in the middle of the run, and a gene is described by its last repetition. So a
//! mutation can lengthen the build-up to a moment without moving the faults that meet at that moment.
//!
//! [`Schedule::scenario`] enforces the adversary's rules, whatever numbers the genes hold.

use quorumline_lab::scenario::{Fault, FaultKind, Load, Network, Scenario, Site};

/// What the adversary may do to its own replicas. It may lose their data, since they are a minority. It may not
/// roll a disk back, because the promises exclude some timings of that (see "Disks" in `docs/guarantees.md`).
pub const KINDS: [FaultKind; 12] = {
    use FaultKind::*;
    [Pause, Kill, PowerLoss, SlowDisk, Isolate, Cut, Delay, Loss, Throttle, Wipe, Replace, Corrupt]
};
/// What it may do elsewhere, once: the kinds that lose no data.
pub const BLIP_KINDS: &[FaultKind] = KINDS.split_at(9).0;
pub const BLIP_S_MAX: f64 = 0.5;

/// Appends a second, each with the processor time that a second of it takes, relative to the lightest.
pub const LOADS: [(f64, f64); 4] = [(5.0, 1.0), (30.0, 1.0), (300.0, 2.5), (3000.0, 12.0)];
/// The load runs for this long before the first fault, on top of the scenario's warm-up.
const LEAD_S: f64 = 1.0;
/// The load runs for this long after the last fault, since a replica's return may also hold up the others.
const TAIL_S: f64 = 4.0;

/// The world in which the adversary plays.
#[derive(Clone)]
pub struct Arena {
    pub network: Network,
    /// Faults may begin this many seconds before the pivot, and end half as many after it.
    pub span_s: f64,
}

impl Arena {
    /// How many replicas the adversary controls: the largest minority.
    pub fn controlled(&self) -> usize {
        self.network.sites.len() - self.network.majority()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    /// Every site, with those that the adversary controls first. Genes name a site by its place in this list.
    pub sites: Vec<Site>,
    pub genes: Vec<Gene>,
    /// The one short fault at the sound sites. It begins at the pivot, and only its `blow` and `length_s` count.
    pub blip: Option<Gene>,
    /// An index into [`LOADS`].
    pub load: usize,
    pub seed: u32,
}

/// A fault that may be repeated.
#[derive(Clone, Debug, PartialEq)]
pub struct Gene {
    pub blow: Blow,
    /// When the last repetition begins, and how long it lasts.
    pub at_s: f64,
    pub length_s: f64,
    pub repeats: u32,
    /// The time without the fault before the last repetition.
    pub rest_s: f64,
    /// The factors by which the length, the rest and the strength grow from each repetition to the next.
    pub growth: [f64; 3],
}

/// What a fault does, and to whom.
#[derive(Clone, Debug, PartialEq)]
pub struct Blow {
    pub kind: FaultKind,
    /// A bit for each place among the controlled sites, or for a blip, among the sound ones.
    pub targets: u64,
    /// For a fault of links, a bit for each place in [`Schedule::sites`] that is at their other end.
    pub peers: u64,
    pub direction: Direction,
    /// From 0 for the mildest of its kind to 1 for the harshest, on a logarithmic scale.
    pub strength: f64,
}

/// Which of a target's packets a fault of links strikes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    Both,
    Sent,
    Received,
}

impl Schedule {
    pub fn sound_sites(&self, arena: &Arena) -> &[Site] {
        &self.sites[arena.controlled()..]
    }

    pub fn scenario(&self, arena: &Arena) -> Scenario {
        let (controlled, sound) = self.sites.split_at(arena.controlled());
        let mut faults = Vec::new();
        for gene in &self.genes {
            let Some(aimed) = self.aim(arena, &gene.blow, controlled) else { continue };
            for (at_s, for_s, weakening) in gene.repetitions(arena.span_s) {
                faults.push(gene.blow.measure(Fault { at_s, for_s, ..aimed.clone() }, weakening, false));
            }
        }
        if let Some(blip) = &self.blip
            && let Some(aimed) = self.aim(arena, &blip.blow, sound)
        {
            // A sync or a packet that these faults slow down outlasts the fault, and may take the other half.
            let lingers = matches!(aimed.kind, FaultKind::SlowDisk | FaultKind::Delay | FaultKind::Throttle);
            let for_s = blip.length_s.min(BLIP_S_MAX) / if lingers { 2.0 } else { 1.0 };
            faults.push(blip.blow.measure(Fault { for_s, ..aimed }, 1.0, true));
        }

        faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let pivot_s = LEAD_S - faults.first().map_or(0.0, |first| first.at_s);
        for fault in &mut faults {
            let (from_s, to_s) = (rounded(pivot_s + fault.at_s), rounded(pivot_s + fault.at_s + fault.for_s));
            (fault.at_s, fault.for_s) = (from_s, rounded((to_s - from_s).min(fault.for_s)));
        }
        let end_s = faults.iter().map(|fault| fault.at_s + fault.for_s).fold(LEAD_S, f64::max);
        Scenario {
            upgrade_s: None,
            name: "search".into(),
            duration_s: (end_s + TAIL_S).ceil(),
            seed: self.seed.into(),
            network: arena.network.clone(),
            load: load(arena.network.sites.len(), LOADS[self.load].0),
            faults,
            tiers: Vec::new(),
        }
    }

    /// The blow as a fault with its sites or links, and with no time or strength. `None` if it strikes nothing.
    fn aim(&self, arena: &Arena, blow: &Blow, among: &[Site]) -> Option<Fault> {
        let names = |sites: &[Site], bits: u64| -> Vec<String> {
            let chosen = sites.iter().enumerate().filter(|(place, _)| bits >> (place % 64) & 1 == 1);
            chosen.map(|(_, &site)| arena.network.sites[site].clone()).collect()
        };
        let (targets, mut peers) = (names(among, blow.targets), names(&self.sites, blow.peers));
        let mut fault = Fault {
            at_s: 0.0,
            for_s: 0.0,
            kind: blow.kind,
            sites: Vec::new(),
            links: Vec::new(),
            one_way: None,
            age_s: None,
            copied_files: false,
            clone_stands_in: false,
            delay_ms: None,
            rtt_ms: None,
            loss_percent: None,
            mbit_s: None,
            mtu_bytes: None,
            packets_per_s: None,
            burst_ms: None,
            cores: None,
        };
        if !blow.kind.takes_links() {
            return (!targets.is_empty()).then_some(Fault { sites: targets, ..fault });
        }
        if peers.len() == self.sites.len() {
            peers = vec!["*".into()];
        }
        for target in &targets {
            fault.links.extend(peers.iter().filter(|peer| *peer != target).map(
                |peer| match blow.direction {
                    Direction::Received => (peer.clone(), target.clone()),
                    Direction::Both | Direction::Sent => (target.clone(), peer.clone()),
                },
            ));
        }
        fault.one_way = (blow.direction != Direction::Both).then_some(true);
        (!fault.links.is_empty()).then_some(fault)
    }
}

impl Gene {
    /// From the last repetition back to the first that lies within the span: when each begins, how long it lasts,
    /// and by what factor it is weaker than the last.
    pub fn repetitions(&self, span_s: f64) -> impl Iterator<Item = (f64, f64, f64)> {
        let mut at_s = self.at_s.clamp(-span_s, span_s / 2.0);
        (0..self.repeats as i32).map_while(move |back| {
            let [length, rest, strength] = self.growth;
            let for_s = self.length_s / length.powi(back);
            if back > 0 {
                at_s -= for_s + self.rest_s / rest.powi(back - 1);
            }
            let for_s = for_s.min(span_s / 2.0 - at_s);
            (at_s >= -span_s && for_s >= 0.001).then_some((at_s, for_s, strength.powi(back)))
        })
    }
}

impl Blow {
    /// Gives the fault the number that its kind takes.
    fn measure(&self, mut fault: Fault, weakening: f64, is_blip: bool) -> Fault {
        let lingering_ms = BLIP_S_MAX / 2.0 * 1e3;
        // The mildest, the harshest, and the harshest for a blip. At 0.1 Mbit/s a full queue empties in 220 ms.
        let (number, mild, harsh, harsh_blip): (_, f64, _, _) = match self.kind {
            FaultKind::SlowDisk => (&mut fault.delay_ms, 5.0, 30e3, lingering_ms),
            FaultKind::Delay => (&mut fault.rtt_ms, 5.0, 30e3, 2.0 * lingering_ms),
            FaultKind::Loss => (&mut fault.loss_percent, 5.0, 99.0, 99.0),
            FaultKind::Throttle => (&mut fault.mbit_s, 50.0, 0.005, 0.1),
            _ => return fault,
        };
        let range = if is_blip { harsh_blip } else { harsh } / mild;
        let strength = self.strength - weakening.ln() / range.ln().abs();
        *number = Some(rounded(mild * range.powf(strength.clamp(0.0, 1.0))));
        fault
    }
}

/// Three decimals, so that a scenario file is easy to read.
fn rounded(number: f64) -> f64 {
    (number * 1e3).round() / 1e3
}

/// Two clients at every site, the adversary's too, which append and make linearizable reads.
fn load(sites: usize, appends_per_s: f64) -> Load {
    let (clients, reads_per_s) = (2 * sites, (appends_per_s / 3.0).min(100.0).round());
    let text = format!(
        "clients = {clients}\nkeys = 1000\nvalue_bytes = [[1024, 1]]\nrate = [[0, {appends_per_s:?}]]\n\
         retry_percent = 1\nlinearizable_reads_per_s = {reads_per_s:?}"
    );
    Load { site_weights: vec![1.0; sites], ..toml::from_str(&text).expect("the load is well formed") }
}

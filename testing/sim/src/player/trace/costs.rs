//! What the mean replica did for each append.

use std::fmt;

use quorumline_lab::history::{Append, SECOND};

use crate::player::Played;

/// Each is for one answered append at one replica, from second 0 to the scenario's last whole second.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub allocations: f64,
    /// The bytes copied, for each byte of values.
    pub copies: f64,
    pub turns: f64,
    pub sends: f64,
    pub datagrams: f64,
    pub client_messages: f64,
    /// The processor time that these counts stand for.
    pub us: f64,
}

pub fn costs(played: &Played) -> Costs {
    let (seconds, sites) = (&played.samples.seconds, played.history.sites().len() as f64);
    let last = (played.history.run.scenario.duration_s as usize).min(seconds.len() - 1);
    let work = seconds[last].work.since(seconds[0].work);
    let (before, after) = (played.memory[0], played.memory[last]);
    let is_counted = |it: &&Append| {
        !it.copy && it.outcome.is_answer() && (0..last as i64 * SECOND).contains(&it.call.done)
    };
    let appends = played.history.appends.iter().filter(is_counted);
    let bytes: f64 = appends.clone().flat_map(|it| &it.entries).map(|entry| f64::from(entry.bytes)).sum();
    let shares = appends.count() as f64 * sites;
    Costs {
        allocations: (after.allocations - before.allocations) as f64 / shares,
        copies: (after.copied_bytes - before.copied_bytes) as f64 / sites / bytes,
        turns: work.turns as f64 / shares,
        sends: work.sends as f64 / shares,
        datagrams: work.datagrams as f64 / shares,
        client_messages: work.client_messages as f64 / shares,
        us: work.cost().as_secs_f64() * 1e6 / shares,
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Costs { allocations, copies, turns, sends, datagrams, client_messages, us } = self;
        writeln!(
            f,
            "a replica   {allocations:.1} allocations an append, and {copies:.1} copies of its value"
        )?;
        write!(
            f,
            "            {turns:.3} turns, {sends:.3} sends, {datagrams:.2} datagrams and {client_messages:.2} clients' \
             messages, which stand for {us:.0} µs"
        )
    }
}

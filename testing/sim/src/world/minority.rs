//! What the replicas outside the healed majority do, for as long as that majority has to make progress.
//!
//! A dead minority is the easy case, because it says nothing that could mislead the others. Here each of
//! its replicas gets a random [`Conduct`], and each link from or to it a random [`LinkFault`].

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_replica::consensus::MemberId;
use rand::RngExt;

use super::World;
use crate::env::Env;
use crate::host::Stop;
use crate::pick::Pick;

/// How one direction of a link behaves.
#[derive(Clone, Copy, Debug)]
enum LinkFault {
    None,
    Cut,
    /// Every packet takes this much longer.
    Slow(Duration),
    /// It works for the first `up` paces of every `period`.
    Flapping {
        up: u64,
        period: u64,
    },
}

impl LinkFault {
    fn draw(env: &mut Env) -> Self {
        match env.rng.random_range(0..4) {
            0 => Self::None,
            1 => Self::Cut,
            2 => Self::slow(env),
            _ => Self::flapping(env),
        }
    }

    fn slow(env: &mut Env) -> Self {
        Self::Slow(env.plan.pace() * env.rng.pick(&[2, 10, 50, 300]))
    }

    fn flapping(env: &mut Env) -> Self {
        let period = env.rng.pick(&[2, 5, 20, 100]);
        Self::Flapping { up: env.rng.pick(&[1, period / 2]), period }
    }
}

/// How one replica of the minority behaves.
#[derive(Clone, Copy, Debug)]
struct Conduct {
    /// What happens to the packets for it, and to those from it. With `None`, each link draws its own fault.
    inward: Option<LinkFault>,
    outward: Option<LinkFault>,
    /// It is killed, and starts again, once in about this many paces.
    restart_paces: Option<u32>,
    is_wal_hung: bool,
    is_store_hung: bool,
}

impl Conduct {
    fn draw(env: &mut Env) -> Self {
        let (sound, cut) = (Some(LinkFault::None), Some(LinkFault::Cut));
        let (slow, flapping) = (Some(LinkFault::slow(env)), Some(LinkFault::flapping(env)));
        let (inward, outward) = match env.rng.random_range(0..10) {
            // A deaf replica is the most misleading: it keeps announcing what it will never hand over.
            0..3 => (cut, sound),
            3..5 => (None, None),
            _ => {
                let choices = [sound, sound, cut, slow, flapping, None];
                (env.rng.pick(&choices), env.rng.pick(&choices))
            }
        };
        Self {
            inward,
            outward,
            restart_paces: env.rng.pick(&[None, None, None, None, Some(3), Some(30)]),
            is_wal_hung: env.rng.random_ratio(1, 5),
            is_store_hung: env.rng.random_ratio(1, 5),
        }
    }
}

/// The faults that have been drawn so far. They never end while their replica is in the minority.
#[derive(Default)]
pub struct Minority {
    conducts: BTreeMap<MemberId, Conduct>,
    links: BTreeMap<(MemberId, MemberId), LinkFault>,
    paces: u64,
}

impl World {
    /// Makes every replica outside `majority` misbehave for the next pace.
    pub(super) fn misbehave(&mut self, minority: &mut Minority, majority: &[MemberId]) {
        minority.paces += 1;
        minority.conducts.retain(|id, _| !majority.contains(id));
        let everyone: Vec<_> = self.hosts.keys().copied().collect();
        for &id in everyone.iter().filter(|id| !majority.contains(id)) {
            let conduct = *minority.conducts.entry(id).or_insert_with(|| self.draw_conduct(id));
            self.act_out(id, conduct);
        }
        for (&from, &to) in everyone.iter().flat_map(|from| everyone.iter().map(move |to| (from, to))) {
            let fault = match (minority.conducts.get(&from), minority.conducts.get(&to)) {
                (_, Some(receiver)) => receiver.inward,
                (Some(sender), None) => sender.outward,
                (None, None) => continue,
            };
            let draw = || fault.unwrap_or_else(|| LinkFault::draw(&mut self.env));
            let fault = *minority.links.entry((from, to)).or_insert_with(draw);
            let works = match fault {
                LinkFault::None | LinkFault::Slow(_) => true,
                LinkFault::Cut => false,
                LinkFault::Flapping { up, period } => minority.paces % period < up,
            };
            self.env.network.set(from, to, works);
            if let LinkFault::Slow(delay) = fault {
                let link = self.env.network.link(from, to);
                (link.spike, link.spike_until) = (delay, Duration::MAX);
            }
        }
    }

    fn draw_conduct(&mut self, id: MemberId) -> Conduct {
        let conduct = Conduct::draw(&mut self.env);
        if self.env.rng.random_ratio(1, 4) {
            self.env.note(id, "stays down", format_args!(""));
            self.stop(id, Stop::Kill);
            self.hosts.get_mut(&id).expect("the host exists").held_down = true;
        } else {
            self.env.note(id, "misbehaves", format_args!("{conduct:?}"));
        }
        conduct
    }

    /// A hung disk is a stall that is renewed at every pace, so that it ends once the replica is healed.
    fn act_out(&mut self, id: MemberId, conduct: Conduct) {
        let until = self.env.now + 2 * self.env.plan.pace();
        let Some(process) = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()) else { return };
        if conduct.is_wal_hung {
            process.wal_stalled_until = until;
        }
        if conduct.is_store_hung {
            process.store_stalled_until = until;
        }
        if conduct.restart_paces.is_some_and(|paces| self.env.rng.random_ratio(1, paces)) {
            self.stop(id, Stop::Kill);
        }
    }
}

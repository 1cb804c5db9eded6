//! Eras: stretches of the log with fixed voters and a fixed hedging order.
//!
//! Slots are numbered through the whole log, but each era has its own instance of each number.
//! If the value of slot `n` names a next order, the log goes on with slot `n + 1` of the era that
//! this starts, and otherwise with slot `n + 1` of the same era. All other instances of `n + 1` are
//! *void*. So a replica may propose in an era before the handover to it is decided, and a wrong
//! guess costs nothing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{canonical, counter};
use crate::cut::{Cut, Incarnation};
use crate::members::Members;

/// A digest of an era's members, start and order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EraId(#[serde(with = "postcard::fixint::le")] pub u64);

/// One consensus instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotId {
    /// Its place in the log.
    #[serde(deserialize_with = "counter::deserialize")]
    pub number: u64,
    /// The era that it belongs to.
    pub era: EraId,
}

/// What a slot decides.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Value {
    pub cut: Cut,
    /// Ends the era, and gives the hedging order of the next.
    pub next: Option<Vec<Incarnation>>,
}

/// A stretch of the log with fixed members and a fixed hedging order.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// Its name.
    pub id: EraId,
    /// Who votes in its slots.
    pub members: Arc<Members>,
    /// The first opens every slot. With nobody in the order, the era is symmetric.
    pub order: Vec<Incarnation>,
}

impl Era {
    pub(crate) fn new(members: Arc<Members>, start: u64, order: Vec<Incarnation>) -> Arc<Self> {
        let id = EraId(xxh3_64(&canonical(&(members.version, start, &order))));
        Arc::new(Self { id, members, order })
    }

    /// The first proposer, which alone may open slots.
    pub fn first(&self) -> Option<Incarnation> {
        self.order.first().copied()
    }

    /// This era's instance of a slot.
    pub fn slot(&self, number: u64) -> SlotId {
        SlotId { number, era: self.id }
    }

    /// The value that makes the next in the order the first proposer. Every replica computes the same value, so all may
    /// propose it with the reserved priority. Each handover shortens the order, so handovers cannot displace cuts for
    /// ever: they end in a symmetric era.
    pub(crate) fn handover(&self) -> Arc<Value> {
        let rest = self.order.iter().skip(1).copied().collect();
        Arc::new(Value { cut: Cut::default(), next: Some(rest) })
    }

    pub(crate) fn is_handover(&self, value: &Value) -> bool {
        value.next.is_some() && *value == *self.handover()
    }

    /// The era of the slot that follows slot `number`, if that decides `value`.
    pub(crate) fn after(self: &Arc<Self>, number: u64, value: &Value) -> Arc<Self> {
        match &value.next {
            // A proposer's ranking may be older than a removal, and only members' lanes may be in a cut.
            Some(order) => {
                let order = order
                    .iter()
                    .copied()
                    .filter(|incarnation| self.members.get(incarnation.member).is_some());
                Self::new(self.members.clone(), number + 1, order.collect())
            }
            None => self.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::members::{Member, MemberId};

    #[test]
    fn a_ranking_from_before_a_removal_gives_the_removed_member_no_place() {
        let [kept, removed] = [1, 2].map(|id| Incarnation { member: MemberId(id), generation: 1, nonce: 0 });
        let [name, peer_address, client_address] = Default::default();
        let list = vec![Member { id: kept.member, name, peer_address, client_address, disk: None }];
        let era = Era::new(Arc::new(Members { version: 1, list }), 1, Vec::new());
        let next = era.after(1, &Value { cut: Cut::default(), next: Some(vec![removed, kept]) });
        assert_eq!(next, Era::new(era.members.clone(), 2, vec![kept]));
    }
}

//! What our earlier processes admitted, as far as it may still be decided.
//!
//! It counts against our lane's credit. Otherwise each restart during a standstill would spend the same space again.

use std::collections::BTreeMap;

use quorumline_agreement::{Agreement, Incarnation};

use super::replay::cost_of_command;

/// For each of their lanes, up to which batch it is priced, and the price of what is undecided.
#[derive(Default)]
pub struct Inherited(BTreeMap<Incarnation, (u64, u64)>);

impl Inherited {
    pub fn price(&mut self, agreement: &Agreement) -> u64 {
        let (own, lanes) = (agreement.incarnation(), agreement.lanes());
        self.0.retain(|incarnation, _| lanes.get(*incarnation).is_some());
        for (incarnation, lane) in lanes.iter().filter(|(it, _)| it.member == own.member && *it != own) {
            let (priced_to, price) = self.0.entry(incarnation).or_default();
            let applied = lanes.applied_somewhere().count(incarnation);
            // Nobody proposes a lane once its successor has begun, and only a later slot would seal it.
            if applied >= lane.held() || (agreement.is_idle() && agreement.oldest_uncovered().is_none()) {
                *price = 0;
            } else if *priced_to < lane.held() {
                *price +=
                    lane.commands_from(applied.max(*priced_to)).into_iter().map(cost_of_command).sum::<u64>();
                *priced_to = lane.held();
            }
        }
        self.0.values().map(|(_, price)| price).sum()
    }
}

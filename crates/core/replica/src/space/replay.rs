//! The space that the store needs in order to get through the decided slots, now or after a crash.
//!
//! The WAL must leave it free, since only a store that has synced those slots can free the WAL.

use std::collections::VecDeque;

use bytes::Bytes;
use quorumline_agreement::Agreement;
use quorumline_state::Command;
use quorumline_store::{cost_of, cost_of_allowance};

use crate::limits::COST_PER_BYTE_MAX;

/// Both queues hold a slot's number and the most that it may cost, oldest first.
#[derive(Default)]
pub struct Replay {
    /// The slots that the store has yet to be given, up to `priced_to`.
    waiting: VecDeque<(u64, u64)>,
    waiting_cost: u64,
    priced_to: u64,
    /// Of the slots that it was given and has not synced, each that costs more than all later ones.
    unsynced: VecDeque<(u64, u64)>,
}

impl Replay {
    /// Prices the slots that were decided since the last call. The store has `spare` bytes for them.
    pub fn review(&mut self, agreement: &Agreement, spare: u64) {
        let delivered = agreement.delivered().filter(|_| agreement.has_slot_for_store());
        let Some(delivered) = delivered else {
            self.waiting.clear();
            (self.waiting_cost, self.priced_to) = (0, 0);
            return;
        };
        while let Some((_, cost)) = self.waiting.pop_front_if(|(slot, _)| *slot <= delivered) {
            self.waiting_cost -= cost;
        }
        for slot in self.priced_to.max(delivered) + 1..=agreement.applied().slot() {
            let cost = price(agreement, slot, self.waiting_cost, spare);
            self.waiting.push_back((slot, cost));
            (self.waiting_cost, self.priced_to) = (self.waiting_cost + cost, slot);
        }
    }

    pub fn handle_given(&mut self, slot: u64, cost: u64) {
        while self.unsynced.pop_back_if(|(_, earlier)| *earlier <= cost).is_some() {}
        self.unsynced.push_back((slot, cost));
    }

    pub fn handle_synced(&mut self, slot: u64) {
        while self.unsynced.pop_front_if(|(given, _)| *given <= slot).is_some() {}
    }

    /// What the slots that the store has yet to be given may cost.
    pub fn waiting_cost(&self) -> u64 {
        self.waiting_cost
    }

    /// The space needed to apply the unsynced slots again after a crash. A crash frees only what they really took,
    /// which for a failed condition is almost nothing, but each must again fit at its worst-case cost.
    pub fn cost_after_crash(&self) -> u64 {
        self.unsynced.front().map_or(0, |(_, cost)| *cost)
    }
}

/// The most that a decided slot may cost a store that has `spare` bytes, of which earlier slots are `owed` some.
pub fn price(agreement: &Agreement, slot: u64, owed: u64, spare: u64) -> u64 {
    // A range delete is the one command whose cost its length does not bound.
    let allowances = agreement.slot_weight(slot, Command::allowance_of);
    // Only on a disk that is nearly full is it worth decoding the commands once more.
    match COST_PER_BYTE_MAX * agreement.slot_bytes(slot) as u64 + cost_of_allowance(allowances) {
        at_most if at_most + owed <= spare / 8 => at_most,
        _ => agreement.slot_commands(slot).map(Into::into).map(cost_of_command).sum(),
    }
}

/// The replicas' own commands write nothing that was not paid for before.
pub fn cost_of_command(command: Bytes) -> u64 {
    match Command::decode(&command) {
        Ok(Command::Request(request)) => cost_of(&request.service, &request.operation),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumline_disk::SimDisk;
    use quorumline_state::limits::{ALLOWANCE_MAX, ALLOWANCE_PER_KEY, KEY_BYTES_MAX};
    use quorumline_state::{
        Batch, ClientId, Keys, Op, Operation, Outcome, Request, RequestId, ServiceName, Tie, Txn, Write,
    };
    use quorumline_store::{Limits, Store};

    use super::*;

    #[test]
    fn an_allowance_that_cannot_be_spent_on_writes_has_no_price() {
        let price = |op: Op, allowance| {
            let operation =
                Operation::Txn { txn: Txn::of(vec![op]), holding: None, allowance, keeps_history: false };
            cost_of(&ServiceName::root(), &operation)
        };
        let put = Op::put(Write::put(Some("k".into()), "v".into()));
        let delete = |limit| Op::Delete { keys: Keys::prefix(Bytes::new()), limit };
        assert_eq!(price(put.clone(), ALLOWANCE_MAX), price(put, 0));
        assert!(price(delete(Some(1)), ALLOWANCE_MAX) < 100_000);
        assert!(price(delete(None), ALLOWANCE_MAX) > ALLOWANCE_MAX);
    }

    #[test]
    #[should_panic(expected = "known issue: a range delete is priced for all of its transaction's allowance")]
    fn a_range_delete_is_not_priced_for_the_keys_that_are_only_compared() {
        let keys = |prefix: &'static str| Keys::prefix(prefix.into());
        let operand = quorumline_state::Operand::Number(quorumline_state::Field::Version, 0);
        let relation = quorumline_state::Relation::Greater;
        let compares = vec![quorumline_state::Compare { keys: keys("many/"), relation, operand }];
        let txn = Txn { compares, ..Txn::of(vec![Op::Delete { keys: keys("none/"), limit: None }]) };
        let operation = Operation::Txn { txn, holding: None, allowance: ALLOWANCE_MAX, keeps_history: false };
        let price = cost_of(&ServiceName::root(), &operation);
        assert!(price < 32 << 20, "{price}");
        assert!(
            price < 1 << 20,
            "known issue: a range delete is priced for all of its transaction's allowance"
        );
    }

    /// Each is as short as it can be for what it writes, and has the author with the longest name.
    #[test]
    fn no_command_takes_more_than_its_price_and_no_price_is_more_than_its_length_and_allowance_bound() {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::new(1 << 30), 0, Bytes::new()).unwrap();
        let author = ServiceName::parse(&[b'a'; 64]).unwrap();
        let apply = |service: &ServiceName, operation: Operation| {
            let (slot, before, price) =
                (store.head().slot + 1, store.spent_bytes(), cost_of(service, &operation));
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
            let (_, command) =
                Request { service: service.clone(), operation, ..Request::append(id, Vec::new()) }.encode();
            let outcome =
                store.apply(slot, None, Bytes::new(), [&command]).unwrap().remove(0).unwrap().outcome;
            assert!(
                matches!(outcome, Outcome::Written { .. } | Outcome::Transacted(_) | Outcome::Granted { .. }),
                "{outcome:?}"
            );
            let bound =
                COST_PER_BYTE_MAX * command.len() as u64 + cost_of_allowance(Command::allowance_of(&command));
            assert!((store.spent_bytes() - before..=bound).contains(&price), "slot {slot}: {price}, {bound}");
        };
        let append = |writes| Operation::Append(Batch { writes, ..Batch::default() });
        let txn = |ops, allowance| Operation::Txn {
            txn: Txn::of(ops),
            holding: None,
            allowance,
            keeps_history: false,
        };
        apply(
            &ServiceName::root(),
            append(vec![Write::put(Some(format!(".rights/{author}").into()), "write".into())]),
        );
        apply(&author, Operation::Grant { id: Some(1), ttl_ms: 1000 });
        for (length, lease) in
            [(1, None), (1, Some(Tie::Granted(1))), (1, Some(Tie::Ttl(1000))), (KEY_BYTES_MAX, None)]
        {
            let keys = (0..=u8::MAX).map(|byte| Bytes::from(vec![byte; length]));
            let puts = Vec::from_iter(
                keys.clone().map(|key| Write { lease, ..Write::put(Some(key), Bytes::new()) }),
            );
            let all = Op::Delete { keys: Keys::prefix(Bytes::new()), limit: None };
            apply(&author, append(puts.clone()));
            apply(&author, txn(vec![all], 256 * (length as u64 + ALLOWANCE_PER_KEY)));
            apply(&author, append(puts.clone()));
            let some = Op::Delete { keys: Keys::prefix(Bytes::new()), limit: Some(200) };
            apply(&author, txn(vec![some], ALLOWANCE_MAX));
            apply(&author, txn(puts.into_iter().map(Op::put).collect(), 0));
            apply(
                &author,
                txn(keys.map(|key| Op::Delete { keys: Keys::One(key), limit: None }).collect(), 0),
            );
        }
        let put = |value| Write::put(Some("k".into()), value);
        apply(&author, append(vec![put(vec![0; 100_000].into())]));
        apply(
            &author,
            txn(vec![Op::Put { write: put(Bytes::new()), keeps_value: true, keeps_lease: true }], 100_000),
        );
    }
}

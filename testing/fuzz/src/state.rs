//! Commands, and the rows in which the state machine is saved.

use std::sync::LazyLock;

use bytes::Bytes;
use quorumline_state::{
    Batch, ClientId, Command, Compare, Condition, Field, Keys, Machine, MemoryLedger, Op, Operand, Operation,
    Relation, Request, RequestId, Retention, ServiceName, Tie, Txn, Write,
};

use crate::Dice;

/// Commands of every kind, on a few keys.
pub fn command(sequence: u64) -> Bytes {
    let (key, value) =
        (Bytes::from(format!("key-{}", sequence % 7)), Bytes::from(format!("value-{sequence}")));
    let token = sequence / 2;
    let operation = match sequence % 16 {
        0 => return Command::Expire { token, renewals: 0 }.encode(),
        1 => Operation::Acquire { key, value, ttl_ms: 1000, guarded: false },
        2 => Operation::Renew { token },
        3 => Operation::Release { token, force: false },
        4 => Operation::Append(Batch {
            writes: vec![Write { lease: Some(Tie::Token(token)), ..Write::put(Some(key.clone()), value) }],
            conditions: vec![Condition { key, position: 0 }],
            holding: Some(token),
        }),
        5 => Operation::Append(Batch { writes: vec![Write::delete(key)], ..Batch::default() }),
        6 => return Command::Time { ms: sequence }.encode(),
        7 => Operation::Grant { id: Some(1 + sequence / 32), ttl_ms: 1000 },
        8 => Operation::KeepAlive { ids: vec![1, 2] },
        9 => Operation::Txn {
            txn: txn(key, value),
            holding: None,
            allowance: 1000,
            keeps_history: sequence.is_multiple_of(2),
        },
        10 if sequence % 32 == 10 => Operation::Revoke { id: 1 },
        10 => return Command::ExpireGranted { id: 2, renewals: token }.encode(),
        11 if sequence % 32 == 11 => Operation::Compact { revision: token },
        11 => Operation::SkipToRevision { revision: sequence },
        13 if sequence > 16 => Operation::Purge { key },
        12 => Operation::Retain {
            prefix: key.slice(..4),
            retention: (sequence != 28).then_some(Retention { bytes: 64 << 10, age_ms: Some(1000) }),
            seen: None,
        },
        _ => Operation::Append(Batch {
            writes: vec![Write::put(Some(key), value.clone()), Write::put(None, value)],
            ..Batch::default()
        }),
    };
    let id = RequestId { client: ClientId { issued_at: 0, nonce: sequence % 3 }, sequence };
    Request {
        service: ServiceName::root(),
        forwarders: Vec::new(),
        key_prints: Vec::new(),
        id,
        after: None,
        operation,
    }
    .encode()
    .1
}

fn txn(key: Bytes, value: Bytes) -> Txn {
    let (one, all, put) =
        (Keys::One(key.clone()), Keys::prefix(key.slice(..2)), Write::put(Some(key), value.clone()));
    let nested = Txn {
        compares: vec![Compare {
            keys: one.clone(),
            relation: Relation::Less,
            operand: Operand::Value(value),
        }],
        then: vec![Op::Put { write: put.clone(), keeps_value: false, keeps_lease: true }],
        otherwise: vec![Op::put(Write { lease: Some(Tie::Granted(1)), ..put.clone() })],
    };
    Txn {
        compares: vec![Compare {
            keys: all.clone(),
            relation: Relation::Greater,
            operand: Operand::Number(Field::Version, -1),
        }],
        then: vec![
            Op::Read { keys: one, revision: Some(1) },
            Op::Delete { keys: all, limit: Some(2) },
            Op::put(Write { lease: Some(Tie::Ttl(1000)), ..put }),
            Op::Txn(nested),
        ],
        otherwise: Vec::new(),
    }
}

pub fn commands(dice: &mut Dice) {
    let (mut machine, mut ledger) = (Machine::default(), MemoryLedger::default());
    for sequence in 1..50 {
        _ = machine.apply(&dice.mangle(&command(sequence)), &mut ledger);
        _ = machine.apply(&command(sequence), &mut ledger);
    }
}

pub fn rows(dice: &mut Dice) {
    static ROWS: LazyLock<Vec<(Bytes, Bytes)>> = LazyLock::new(|| {
        let mut machine = Machine::default();
        (1..50).for_each(|sequence| _ = machine.apply(&command(sequence), &mut MemoryLedger::default()));
        machine.rows().collect()
    });
    let (mut rows, index) = (ROWS.clone(), dice.below(ROWS.len()));
    let part = if dice.chance(0.5) { &mut rows[index].0 } else { &mut rows[index].1 };
    *part = dice.mangle(part);
    _ = Machine::load(rows);
}

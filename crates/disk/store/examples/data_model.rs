//! What applying costs, on a store in memory: a plain append with and without metadata, transactions, and leases.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::limits::ALLOWANCE_MAX;
use quorumline_state::{
    ClientId, Compare, Field, Keys, Op, Operand, Operation, Relation, Request, RequestId, Txn, Write,
};
use quorumline_store::{Limits, Store};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const COUNT: u64 = 40_000;
const LEASES: u64 = 130_000;
const SLOT_COMMANDS: usize = 200;
/// The last version of commands whose entries have no metadata.
const WITHOUT_META: u8 = 5;

fn command(sequence: u64, operation: Operation) -> Bytes {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: sequence % 400 }, sequence: sequence / 400 };
    Request { operation, ..Request::append(id, Vec::new()) }.encode().1
}

fn put(number: u64, value_bytes: usize) -> Write {
    Write::put(Some(format!("services/{:015}", number * 7919 % COUNT).into()), vec![7; value_bytes].into())
}

fn append(number: u64, value_bytes: usize) -> Bytes {
    command(
        number,
        Request::append(
            RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 0 },
            vec![put(number, value_bytes)],
        )
        .operation,
    )
}

/// The least time that `timed` takes in several runs, each on a new store that has applied `before`.
fn time(before: &[Bytes], timed: &[Bytes]) -> Result<Duration> {
    let run = |_| {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::new(2_000_000_000), 0, Bytes::new())?;
        let apply = |commands: &[Bytes]| {
            let began = Instant::now();
            for slot in commands.chunks(SLOT_COMMANDS) {
                store.apply(store.head().slot + 1, None, Bytes::new(), slot)?;
            }
            Ok(began.elapsed())
        };
        apply(before).and_then(|_| apply(timed))
    };
    Ok((0..3).map(run).collect::<Result<Vec<_>>>()?.into_iter().min().unwrap_or_default())
}

fn main() -> Result {
    let puts = Vec::from_iter((0..COUNT).map(|number| append(number, 64)));
    let swap = |number| {
        let (write, operand) = (put(number, 64), Operand::Number(Field::Version, 1));
        let keys = Keys::One(write.key.clone().unwrap_or_default());
        let compares = vec![Compare { keys: keys.clone(), relation: Relation::Equal, operand }];
        let txn =
            Txn { compares, then: vec![Op::put(write)], otherwise: vec![Op::Read { keys, revision: None }] };
        command(COUNT + number, Operation::Txn { txn, holding: None, allowance: 0, keeps_history: false })
    };
    println!(
        "compare and put: {:.2?} each",
        time(&puts, &Vec::from_iter((0..COUNT).map(swap)))? / COUNT as u32
    );
    let txn = Txn::of(vec![Op::Delete { keys: Keys::prefix(Bytes::new()), limit: None }]);
    let delete =
        command(COUNT, Operation::Txn { txn, holding: None, allowance: ALLOWANCE_MAX, keeps_history: false });
    println!("a range delete of {COUNT} keys: {:.0?}", time(&puts, &[delete])?);

    let grants =
        Vec::from_iter((1..=LEASES).map(|id| command(id, Operation::Grant { id: Some(id), ttl_ms: 30_000 })));
    let ids = Vec::from_iter((0..LEASES).map(|number| 1 + number * 7919 % LEASES));
    let renewals = (LEASES + 1..)
        .zip(ids.chunks(260))
        .map(|(number, ids)| command(number, Operation::KeepAlive { ids: ids.into() }));
    println!(
        "a renewal among {LEASES} leases: {:.2?}",
        time(&grants, &Vec::from_iter(renewals))? / LEASES as u32
    );

    for value_bytes in [1000, 64] {
        let new = Vec::from_iter((0..COUNT).map(|number| append(number, value_bytes)));
        let old =
            Vec::from_iter(new.iter().map(|command| Bytes::from([&[WITHOUT_META], &command[1..]].concat())));
        let mut least = [Duration::MAX; 2];
        for index in [0, 1].repeat(5) {
            least[index] = least[index].min(time(&[], [&old, &new][index])? / COUNT as u32);
        }
        let more = 100.0 * (least[1].div_duration_f64(least[0]) - 1.0);
        println!(
            "an append of {value_bytes} bytes: {:.2?} without metadata, {:.2?} with it: {more:.1}% more",
            least[0], least[1]
        );
    }
    Ok(())
}

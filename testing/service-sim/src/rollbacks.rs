//! A rollback gives the keys the values that they had, objects included, at most once, and only if nobody has written one since
//! its client saw them. One that is refused writes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use futures::join;
use quorumline_api::append_request::Operation;
use quorumline_api::roll_back::To;
use quorumline_api::{AppendRequest, AppendResponse, Code, DeleteOp, Error, Keys, PutOp, RollBack, Txn};
use quorumline_state::{ObjectPart, published_upload};
use tokio::time::sleep;

use crate::chance::Chance;
use crate::log::Log;
use crate::world::{World, is_passing};

const PREFIX: &str = "rolled/";

struct Sent {
    nonce: u64,
    to: u64,
    seen: u64,
    /// `None` if the client gave up.
    told: Option<Result<AppendResponse, Error>>,
}

/// What readers can see at a position: every key but the parts of uploads that are not published.
fn visible(log: &Log, position: u64) -> BTreeMap<&Bytes, &Bytes> {
    let keys = log.keys_at(PREFIX, position).into_iter();
    let values = BTreeMap::from_iter(keys.filter_map(|(key, entry)| Some((key, entry.value.as_ref()?))));
    let is_published = |part: ObjectPart| {
        let manifest = values.iter().find(|(key, _)| **key == part.object);
        part.upload.is_some() && manifest.and_then(|(_, value)| published_upload(value)) == part.upload
    };
    values
        .iter()
        .map(|(key, value)| (*key, *value))
        .filter(|(key, _)| ObjectPart::of(key).is_none_or(is_published))
        .collect()
}

async fn write(world: &World, chance: Chance) {
    while world.has_faults() {
        let key = || format!("{PREFIX}{}", chance.below(5));
        let txn = match chance.below(4) {
            0 => Txn::new().then(DeleteOp::new(&*key())),
            _ => Txn::new().then(PutOp::new(key(), chance.below(4).to_string())),
        };
        let operation = Some(Operation::Txn(Box::new(txn)));
        _ = world.append(&chance, AppendRequest { operation, ..AppendRequest::default() }).await;
        sleep(chance.up_to(&[10, 100, 5000])).await;
    }
}

async fn roll_back(world: &World, chance: Chance) -> Vec<Sent> {
    let mut all = Vec::new();
    while world.has_faults() {
        sleep(chance.up_to(&[100, 3000])).await;
        let back = |most: usize| {
            let log = world.log();
            log.slots.iter().nth_back(chance.below(most)).map_or(0, |slot| slot.position)
        };
        let seen = back(chance.pick(&[1, 1, 20]));
        let (id, to) = (world.new_id(&chance), back(chance.pick(&[100, 1000])).min(seen));
        let wish = RollBack {
            keys: Some(Keys::prefix(PREFIX)),
            to: Some(To::ToPosition(to)),
            seen_position: Some(seen),
            plan: None,
        };
        let append = AppendRequest {
            id: Some(id),
            operation: Some(Operation::RollBack(wish.into())),
            ..Default::default()
        };
        let mut told = None;
        for _ in 0..chance.pick(&[1, 3, 20]) {
            told = Some(world.append(&chance, append.clone()).await)
                .filter(|it| !it.as_ref().is_err_and(is_passing));
            if told.is_some() {
                break;
            }
        }
        all.push(Sent { nonce: id.client, to, seen, told });
    }
    all
}

fn check(world: &World, Sent { nonce, to, seen, told }: &Sent) {
    let log = world.log();
    let written =
        Vec::from_iter(log.rollbacks.iter().filter(|(of, _)| of == nonce).map(|(_, it)| it.clone()));
    match (told, &written[..]) {
        (Some(Ok(answer)), [at]) if answer.position == at.start => world.note("a rollback changes keys"),
        (Some(Ok(answer)), []) if answer.changed_keys == 0 => {
            assert!(visible(&log, *seen) == visible(&log, *to), "a rollback from {seen} to {to} did nothing")
        }
        (Some(Err(error)), []) if error.code() == Code::ConditionFailed => {
            world.note("a rollback is overtaken")
        }
        (None, [] | [_]) => {}
        _ => panic!("a rollback from {seen} to {to} was told {told:?}, and has written {written:?}"),
    }
    if let [at] = &written[..] {
        let keys = |positions| Vec::from_iter(log.entries(positions).filter_map(|entry| entry.key.as_ref()));
        let is_overtaken = keys(seen + 1..at.start).iter().any(|key| key.starts_with(PREFIX.as_bytes()));
        assert!(!is_overtaken, "the rollback at {at:?} has undone a write that it had not seen at {seen}");
        assert!(visible(&log, at.end - 1) == visible(&log, *to), "the rollback at {at:?} to {to} is wrong");
        if keys(at.clone()).iter().any(|key| ObjectPart::of(key).is_some()) {
            world.note("a rollback changes an object's chunks");
        }
    }
}

pub async fn write_and_roll_back(world: &World, chance: Chance) {
    let rollbacks = join_all((0..2).map(|_| roll_back(world, chance.fork())));
    let (sent, ()) = join!(rollbacks, write(world, chance.fork()));
    world.settled().await;
    sent.iter().flatten().for_each(|sent| check(world, sent));
}

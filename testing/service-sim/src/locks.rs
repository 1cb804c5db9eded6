//! etcd's Lock service. Whoever was told that it holds the lock is first in the queue until it unlocks or its lease ends, whatever
//! became of its earlier calls. And a call that was given up leaves no key behind, unless its node crashed.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use bytes::Bytes;
use futures::future::join_all;
use prost::Message;
use quorumline_api::Error;
use quorumline_etcd::v3lockpb::{LockRequest, LockResponse, UnlockRequest, UnlockResponse};
use quorumline_port::errors;
use tokio::time::sleep;

use crate::chance::Chance;
use crate::leases::{Lease, TTL_MAX};
use crate::world::World;

const NAME: &str = "lock";
/// What gRPC puts in front of a message.
const FRAME_BYTES: usize = 5;

async fn call<R: Message + Default + 'static>(
    world: &World,
    chance: &Chance,
    method: &str,
    message: impl Message,
) -> Result<R, Error> {
    let body = [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat();
    let request =
        Request::post(format!("/v3lockpb.Lock/{method}")).header("content-type", "application/grpc");
    let calling = world.call(chance, false, async |node, caller| {
        let request = request.extension(caller).body(Body::from(body)).expect("it is well formed");
        let response = node.etcd.handler(&request).expect("it is served")(request);
        let body = to_bytes(response.await.into_body(), usize::MAX).await.unwrap_or_default();
        let message = body.get(FRAME_BYTES..).ok_or_else(|| errors::unavailable("failing an etcd call"))?;
        Ok(R::decode(message).expect("it is the method's response"))
    });
    calling.await
}

fn key_of(lease: i64) -> Bytes {
    format!("{NAME}/{lease:x}").into()
}

/// The keys of the queue, each with the revision that created it, oldest first.
fn queue(world: &World) -> Vec<(u64, Bytes)> {
    let log = world.log();
    let keys = log
        .ledger
        .keys
        .iter()
        .filter(|(key, entry)| key.starts_with(NAME.as_bytes()) && entry.value.is_some());
    let created =
        keys.map(|(key, entry)| (entry.meta.as_ref().expect("it has").create_revision, key.clone()));
    let mut queue = Vec::from_iter(created);
    queue.sort();
    queue
}

/// Tries for the lock, holds it for a while, and tries to unlock. Returns whether it held it.
async fn take_turn(world: &World, chance: &Chance, lease: i64) -> bool {
    let (key, mut has_held) = (key_of(lease), false);
    let has_ended = || world.log().expired_at.contains_key(&lease.cast_unsigned());
    for _ in 0..=chance.below(3) {
        let lock = LockRequest { name: NAME.into(), lease };
        let Ok(LockResponse { key: given, .. }) = call(world, chance, "Lock", lock).await else {
            world.note("a call for a lock is given up");
            continue;
        };
        let first = queue(world).into_iter().next();
        assert!(
            given == key && (has_ended() || first.as_ref().is_some_and(|it| it.1 == key)),
            "{key:?} holds {first:?}"
        );
        sleep(chance.up_to(&[10, 500, 3000])).await;
        assert!(has_ended() || queue(world).first() == first.as_ref(), "{key:?} has lost its lock");
        world.note("a lock is held");
        has_held = true;
        break;
    }
    unlock(world, chance, lease).await;
    has_held
}

/// Makes one attempt.
async fn unlock(world: &World, chance: &Chance, lease: i64) -> bool {
    let unlocked =
        call::<UnlockResponse>(world, chance, "Unlock", UnlockRequest { key: key_of(lease) }).await;
    unlocked.inspect_err(|_| world.note("a call to unlock is given up")).is_ok()
}

/// Takes turns while there are faults, and then one more, which must succeed.
async fn take_turns(world: &World, chance: &Chance, lease: i64) {
    while world.has_faults() {
        take_turn(world, chance, lease).await;
        sleep(chance.up_to(&[10, 1000])).await;
    }
    while !unlock(world, chance, lease).await {}
    let is_late = world.is_settled();
    world.settled().await;
    let is_queued = queue(world).iter().any(|(_, key)| *key == key_of(lease));
    assert!(world.has_crashes || is_late || !is_queued, "a call that was given up still blocks the queue");
    while !take_turn(world, chance, lease).await {}
    while !unlock(world, chance, lease).await {}
}

async fn keep_session(world: &World, chance: &Chance, lease: &mut Lease) {
    while lease.keep_alive(world, chance).await {
        sleep(Duration::from_secs(1)).await;
    }
}

pub async fn contend(world: &World, chance: Chance) {
    let client = async |(chance, keeper): (Chance, Chance)| loop {
        let mut lease = Lease::grant(world, &chance, TTL_MAX).await;
        let id = lease.id;
        tokio::select! {
            () = take_turns(world, &chance, id) => return,
            () = keep_session(world, &keeper, &mut lease) => {}
        }
        lease.check_end(world);
    };
    join_all((0..=chance.below(3)).map(|_| client((chance.fork(), chance.fork())))).await;
}

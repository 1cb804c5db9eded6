//! A granted lease lasts for its TTL from when any acknowledged keep-alive was sent, and ends soon after that.

use std::time::Duration;

use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, Grant, KeepAlive};
use tokio::time::{Instant, sleep};

use crate::chance::Chance;
use crate::world::{World, is_passing};

/// The longest that a client asks for.
pub const TTL_MAX: Duration = Duration::from_secs(20);
/// How late a lease may end in a calm cluster.
const LATENESS_MAX: Duration = Duration::from_secs(2);

pub struct Lease {
    pub id: i64,
    ttl: Duration,
    promised_until: Instant,
}

fn request(operation: Operation) -> AppendRequest {
    AppendRequest { operation: Some(operation), ..AppendRequest::default() }
}

impl Lease {
    pub async fn grant(world: &World, chance: &Chance, ttl: Duration) -> Self {
        loop {
            let grant = Operation::Grant(Grant { ttl_ms: ttl.as_millis() as u64, id: 0 });
            let promised_until = Instant::now() + ttl;
            match world.append(chance, request(grant)).await {
                Ok(granted) => return Self { id: granted.lease_id, ttl, promised_until },
                Err(error) => assert!(is_passing(&error), "a grant fails: {error:?}"),
            }
        }
    }

    /// Makes one attempt. Returns false if the lease is said to have ended.
    pub async fn keep_alive(&mut self, world: &World, chance: &Chance) -> bool {
        let (sent, keep_alive) = (Instant::now(), Operation::KeepAlive(KeepAlive { ids: vec![self.id] }));
        match world.append(chance, request(keep_alive)).await {
            Ok(answer) if answer.ttls_ms == [0] => {
                assert!(self.expired_at(world).is_some(), "lease {} is said to have ended", self.id);
                return false;
            }
            Ok(_) => self.promised_until = sent + self.ttl,
            Err(error) => assert!(is_passing(&error), "a keep-alive fails: {error:?}"),
        }
        true
    }

    fn expired_at(&self, world: &World) -> Option<Instant> {
        world.log().expired_at.get(&self.id.cast_unsigned()).copied()
    }

    /// Call this once nothing more is promised, and the last promise is due.
    pub fn check_end(&self, world: &World) {
        let Some(expired_at) = self.expired_at(world) else { return };
        let early = self.promised_until.saturating_duration_since(expired_at);
        assert!(early.is_zero(), "lease {} of {:?} has ended {early:?} early", self.id, self.ttl);
        if expired_at - self.promised_until < Duration::from_millis(500) {
            world.note("a lease ends within half a second of its promise");
        }
    }
}

pub async fn hold_leases(world: &World, chance: Chance) {
    let mut held = Vec::new();
    while world.has_faults() {
        let ttl_ms = chance.pick(&[1000, 1500, 2000, 3000, 5000, 10_000]);
        let mut lease = Lease::grant(world, &chance, Duration::from_millis(ttl_ms)).await;
        for _ in 0..chance.below(6) {
            sleep(chance.up_to(&[20, 200, ttl_ms / 2, ttl_ms + 500])).await;
            if !lease.keep_alive(world, &chance).await {
                break;
            }
        }
        held.push(lease);
    }
    world.settled().await;
    held.iter().for_each(|lease| lease.check_end(world));
}

/// Call this once no client is left.
pub async fn check_all_end(world: &World) {
    sleep(TTL_MAX + LATENESS_MAX).await;
    assert_eq!(world.log().machine.lease_count(), 0, "a lease outlives its TTL in a calm cluster");
}

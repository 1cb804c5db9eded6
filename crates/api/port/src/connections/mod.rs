//! The table of connections, and the memory that each one holds.
//!
//! A limit for each request bounds nothing, since requests are many, and a deadline would fail honest
//! clients on a slow network. So there is one limit on connections and one on memory, and nobody is disturbed
//! until a limit is passed. Then we pick the owner that holds the most, of its addresses the one that holds the
//! most, and there the connection that holds the most (the oldest among equals), and close it. That is safe at
//! any moment, because clients retry under the same request IDs. The result is max-min fairness: a caller
//! loses a connection only while no other caller holds more.
//!
//! A service that is itself the largest gains nothing by that, since its clients would only evict each other in turn. So near the
//! limit its new connections are refused, with the reason.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::Poll;

use parking_lot::Mutex;
use quorumline_host::limits::CONNECTIONS_BYTES_MAX;
use quorumline_state::ServiceName;
use tokio_util::sync::CancellationToken;
use tracing::debug;

use super::account::{Account, Owner};
use super::turns::Turns;
use crate::limits::{
    DEAD_CONNECTION_INTERVALS, RESERVE_DIVISOR, RESERVED_BYTES_MAX, TURN_BYTES_MAX, UNSENT_TIME_MAX,
};

pub struct Connections {
    count_max: AtomicUsize,
    bytes_max: AtomicUsize,
    threads: usize,
    table: Mutex<Table>,
    /// Includes what closed connections have yet to free.
    bytes: AtomicUsize,
    turns: Turns,
    /// A coarse clock.
    intervals: AtomicU64,
    reservations: Turns,
    /// For a response that is larger than one owner's share of those.
    oversized: Turns,
}

#[derive(Default)]
struct Table {
    owners: HashMap<Owner, Holder>,
    /// The accounts that have lost their last connection, but whose work may still be running.
    departed: HashMap<Owner, Weak<Account>>,
    count: usize,
    last_id: u64,
    evicted: u64,
}

/// How full a port is.
#[derive(Default)]
pub struct Occupancy {
    pub connections_max: usize,
    pub bytes: usize,
    pub bytes_max: usize,
    /// How many connections it has closed to make room.
    pub evicted: u64,
}

/// The open connections of one owner, by network and then by ID.
struct Holder {
    account: Arc<Account>,
    networks: HashMap<IpAddr, Group>,
    /// No connection seemed dead in this interval, so the next refusal need not look at them all again.
    all_alive_in_interval: AtomicU64,
}

type Group = BTreeMap<u64, Arc<Connection>>;

pub struct Connection {
    pub id: u64,
    network: IpAddr,
    all: Arc<Connections>,
    account: Mutex<Arc<Account>>,
    bytes: AtomicUsize,
    closed: CancellationToken,
    turns: Turns,
    pub is_local: AtomicBool,
    pub seen_position: AtomicU64,
    /// 0 unless the connection is over TCP.
    pub shortcut_token: AtomicU64,
    pub key: std::sync::OnceLock<super::revoked::ShownKey>,
    subscriptions: AtomicIsize,
    heard_in_interval: AtomicU64,
}

/// Memory that counts against a connection until this is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    bytes: AtomicUsize,
}

impl Connections {
    pub fn new(count_max: usize, bytes_max: usize, threads: usize) -> Arc<Self> {
        let (count_max, bytes_max) = (count_max.into(), bytes_max.into());
        Arc::new(Self {
            count_max,
            bytes_max,
            threads,
            table: Mutex::default(),
            bytes: 0.into(),
            turns: Turns::new(TURN_BYTES_MAX),
            intervals: 0.into(),
            oversized: Turns::lasting(1, UNSENT_TIME_MAX),
            reservations: Turns::lasting(RESERVED_BYTES_MAX, UNSENT_TIME_MAX),
        })
    }

    /// Adds a connection, closing another if the table is full. A new one is never refused, since its owner is not
    /// known yet.
    pub fn open(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        let mut table = self.table.lock();
        table.close_down_to(self.count_max() - 1, self.count_max());
        table.last_id += 1;
        let connection = Arc::new(Connection {
            id: table.last_id,
            network: network_of(address),
            all: self.clone(),
            account: Mutex::new(table.holder(Owner::Arriving, self.threads).account.clone()),
            bytes: 0.into(),
            closed: CancellationToken::new(),
            turns: Turns::new(TURN_BYTES_MAX / 4),
            is_local: false.into(),
            seen_position: 0.into(),
            shortcut_token: 0.into(),
            key: Default::default(),
            subscriptions: 0.into(),
            heard_in_interval: self.intervals.load(Relaxed).into(),
        });
        table.insert(Owner::Arriving, &connection);
        connection
    }

    /// A service that has shown its certificate on a connection from this address that is still open.
    pub fn service_at(&self, address: IpAddr) -> Option<ServiceName> {
        let network = network_of(address);
        self.table.lock().owners.iter().find_map(|(owner, holder)| match owner {
            Owner::Service(service) if holder.networks.contains_key(&network) => Some(service.clone()),
            _ => None,
        })
    }

    pub fn occupancy(&self) -> Occupancy {
        Occupancy {
            connections_max: self.count_max(),
            bytes: self.bytes.load(Relaxed),
            bytes_max: self.bytes_max.load(Relaxed),
            evicted: self.table.lock().evicted,
        }
    }

    pub fn count_interval(&self) {
        self.intervals.fetch_add(1, Relaxed);
    }

    pub fn count_max(&self) -> usize {
        self.count_max.load(Relaxed).max(1)
    }

    /// Closes connections at once if there are more.
    pub fn set_count_max(&self, count_max: usize) {
        self.count_max.store(count_max, Relaxed);
        self.table.lock().close_down_to(self.count_max(), self.count_max());
    }

    /// Closes connections at once if they hold more.
    pub fn set_bytes_max(&self, bytes_max: usize) {
        self.bytes_max.store(bytes_max, Relaxed);
        self.free_memory();
    }

    fn free_memory(&self) {
        let bytes_max = self.bytes_max.load(Relaxed);
        if self.bytes.load(Relaxed) <= bytes_max {
            return;
        }
        let bytes = |group: &Group| group.values().map(|connection| connection.bytes.load(Relaxed)).sum();
        let mut table = self.table.lock();
        while table.owners.values().map(|holder| holder.total(bytes)).sum::<usize>() > bytes_max {
            table.close_largest(bytes_max, bytes, |group| {
                group.values().min_by_key(|connection| Reverse(connection.bytes.load(Relaxed)))
            });
        }
    }
}

/// One host usually has a whole IPv6 /64 to pick addresses from.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// What an owner may hold of a limit before it counts. An operator, the handshake that shows who that is, and
/// the health probes must get in even when hundreds of services have pushed the equal share very low.
fn reserve(owner: &Owner, limit: usize) -> usize {
    match owner {
        Owner::Arriving | Owner::Anonymous => limit / RESERVE_DIVISOR,
        Owner::Service(service) if service.is_root() => limit / RESERVE_DIVISOR,
        Owner::Service(_) | Owner::Connection(_) => 0,
    }
}

impl Holder {
    fn total(&self, usage: impl Fn(&Group) -> usize) -> usize {
        self.networks.values().map(usage).sum()
    }
}

impl Table {
    fn holder(&mut self, owner: Owner, threads: usize) -> &mut Holder {
        let new = |owner: &Owner| {
            let known = self.departed.remove(owner).and_then(|account| account.upgrade());
            let account = known.unwrap_or_else(|| Account::new(owner.clone(), threads));
            Holder { account, networks: HashMap::new(), all_alive_in_interval: 0.into() }
        };
        self.owners.entry(owner).or_insert_with_key(new)
    }

    fn insert(&mut self, owner: Owner, connection: &Arc<Connection>) {
        let holder = self.holder(owner, connection.all.threads);
        holder.networks.entry(connection.network).or_default().insert(connection.id, connection.clone());
        *connection.account.lock() = holder.account.clone();
        self.count += 1;
    }

    /// Returns `None` if it had been removed already.
    fn remove(&mut self, connection: &Connection) -> Option<()> {
        let account = connection.account();
        let owner = &account.owner;
        let networks = &mut self.owners.get_mut(owner)?.networks;
        let group = networks.get_mut(&connection.network)?;
        group.remove(&connection.id)?;
        if group.is_empty() {
            networks.remove(&connection.network);
        }
        if networks.is_empty() {
            self.owners.remove(owner);
            if let Owner::Service(_) = owner {
                self.departed.retain(|_, account| account.strong_count() > 0);
                self.departed.insert(owner.clone(), Arc::downgrade(&account));
            }
        }
        self.count -= 1;
        Some(())
    }

    fn close_down_to(&mut self, count: usize, limit: usize) {
        while self.count > count {
            self.close_largest(limit, Group::len, |group| group.values().next());
        }
    }

    fn close_largest(
        &mut self,
        limit: usize,
        usage: impl Fn(&Group) -> usize,
        pick: fn(&Group) -> Option<&Arc<Connection>>,
    ) {
        let counted =
            |(owner, holder): &(&Owner, &Holder)| holder.total(&usage).saturating_sub(reserve(owner, limit));
        let Some((owner, holder)) = self.owners.iter().max_by_key(counted) else { return };
        // Among equals the oldest goes, so that a newcomer has time to make its request.
        let group = holder.networks.values().max_by_key(|group| (usage(group), Reverse(group.keys().next())));
        let victim = group.and_then(pick).expect("the table keeps no empty group").clone();
        debug!(?owner, address = %victim.network, "closing a client's connection to make room");
        self.remove(&victim);
        self.evicted += 1;
        victim.closed.cancel();
    }
}

impl Connection {
    pub fn account(&self) -> Arc<Account> {
        self.account.lock().clone()
    }

    /// The queues for large responses: this connection's, and the whole port's.
    pub fn turns(&self) -> [&Turns; 2] {
        [&self.turns, &self.all.turns]
    }

    /// The whole port's.
    pub fn reservations(&self) -> [&Turns; 2] {
        [&self.all.oversized, &self.all.reservations]
    }

    pub fn subscriptions(&self) -> usize {
        self.subscriptions.load(Relaxed).unsigned_abs()
    }

    pub fn count_subscriptions(&self, more: isize) {
        self.subscriptions.fetch_add(more, Relaxed);
    }

    /// The limit falls as memory is used, so half full is nearly full.
    pub fn is_port_half_full(&self) -> bool {
        self.all.bytes.load(Relaxed) > self.all.bytes_max.load(Relaxed) / 2
    }

    /// Whether the port is half full, and this connection holds enough to be the one that is closed.
    pub fn is_near_eviction(&self) -> bool {
        self.is_port_half_full() && self.bytes.load(Relaxed) > self.all.bytes_max.load(Relaxed) / 64
    }

    pub fn scarcity(&self) -> usize {
        (CONNECTIONS_BYTES_MAX / self.all.bytes_max.load(Relaxed).max(1)).max(1)
    }

    /// Moves the connection, and all that it holds, to the account of its real owner.
    pub fn identify(self: &Arc<Self>, owner: &Owner) {
        if self.account().owner != *owner {
            let mut table = self.all.table.lock();
            if table.remove(self).is_some() {
                table.insert(owner.clone(), self);
            }
        }
    }

    pub fn handle_input(&self) {
        self.heard_in_interval.store(self.all.intervals.load(Relaxed), Relaxed);
    }

    /// Whether to refuse a connection that has just shown its service. If another of that service seems dead, that is closed instead.
    pub fn is_one_too_many(&self) -> bool {
        let (account, limit) = (self.account(), self.all.count_max());
        let mut table = self.all.table.lock();
        let is_full =
            table.count > limit - reserve(&Owner::Arriving, limit) && reserve(&account.owner, limit) == 0;
        let Some(ours) = table.owners.get(&account.owner).filter(|_| is_full) else { return false };
        let count = ours.total(Group::len);
        let has_more =
            |(owner, other): (&Owner, &Holder)| other.total(Group::len) > count + reserve(owner, limit);
        if count == 1 || table.owners.iter().any(has_more) {
            return false;
        }
        let now = self.all.intervals.load(Relaxed);
        if ours.all_alive_in_interval.load(Relaxed) == now {
            return true;
        }
        let seems_dead =
            |it: &&Arc<Connection>| it.heard_in_interval.load(Relaxed) + DEAD_CONNECTION_INTERVALS < now;
        let Some(dead) = ours.networks.values().flat_map(Group::values).find(seems_dead).cloned() else {
            ours.all_alive_in_interval.store(now, Relaxed);
            return true;
        };
        table.remove(&dead);
        dead.closed.cancel();
        false
    }

    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let charge = Charge { connection: self.clone(), bytes: 0.into() };
        charge.raise_to(bytes);
        charge
    }

    /// Runs `work`, and waits before each poll of it for the account's turn on a thread. The runtime is fair
    /// between tasks; this makes it fair between accounts, however many tasks each has. Returns `None` if the
    /// connection is closed first.
    pub fn run<T, F: Future<Output = T>>(
        self: &Arc<Self>,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        // Box the future, or each layer of `async` around it would reserve space for it.
        let (connection, mut work) = (self.clone(), Box::pin(work));
        async move {
            let in_turns = async {
                loop {
                    let account = connection.account();
                    let turn = account.thread_turn().await;
                    if let Poll::Ready(output) = futures::poll!(&mut work) {
                        return output;
                    }
                    drop(turn);
                    futures::pending!();
                }
            };
            tokio::select! {
                biased;
                () = connection.closed.cancelled() => None,
                output = in_turns => Some(output),
            }
        }
    }

    /// Ends all of the connection's tasks.
    pub fn close(&self) {
        self.all.table.lock().remove(self);
        self.closed.cancel();
    }
}

impl Charge {
    pub fn release(&self) {
        let bytes = self.bytes.swap(0, Relaxed);
        self.connection.bytes.fetch_sub(bytes, Relaxed);
        self.connection.all.bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Only one thread at a time may change the charge.
    pub fn set(&self, bytes: usize) {
        match self.bytes() {
            held if held > bytes => self.lower_by(held - bytes),
            held if held < bytes => self.raise_to(bytes),
            _ => {}
        }
    }

    pub fn lower_by(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
        self.connection.bytes.fetch_sub(bytes, Relaxed);
        self.connection.all.bytes.fetch_sub(bytes, Relaxed);
    }

    /// Does nothing if the charge is that high already.
    pub fn raise_to(&self, bytes: usize) {
        let more = bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed));
        if more > 0 {
            let all = &self.connection.all;
            self.connection.bytes.fetch_add(more, Relaxed);
            all.bytes.fetch_add(more, Relaxed);
            all.free_memory();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests;

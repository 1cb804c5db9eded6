//! Prometheus metrics. Events are counted where they happen; levels are read at each scrape.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use quorumline_api::{ReplicaView, StatusResponse};
use quorumline_engine::{Handle, Metrics};
use quorumline_http::monitoring;
use quorumline_port::limits::TALLIES_MAX;
use quorumline_replica::consensus::MemberId;
use quorumline_service::{Service, with_machine};
use quorumline_state::{Resource, Scope};
use quorumline_transport::LinkStats;

type PerPeer<Metric> = Family<[(&'static str, String); 1], Metric>;

pub fn scrape(engine: &Handle, service: &Service, by_service: bool, is_hung: bool) -> Registry {
    let mut registry = Registry::with_prefix("quorumline");
    let status = super::view::full_status(engine);
    register_events(&mut registry, engine.metrics());
    register_levels(&mut registry, engine, &status, is_hung);
    register_space(&mut registry, engine);
    register_quotas(&mut registry, engine, by_service);
    register_followers(&mut registry, service);
    service.usage.register(&mut registry, by_service);
    monitoring::register_process(&mut registry);
    monitoring::register_versions(&mut registry, status.cluster_version);
    engine.certificates().register(&mut registry);
    register_peers(&mut registry, &status, engine);
    registry
}

fn register_events(registry: &mut Registry, metrics: &Metrics) {
    for (name, help, histogram) in [
        (
            "wait_seconds",
            "From submitting an append or a read's barrier here to its decision",
            &metrics.wait_seconds,
        ),
        ("turn_seconds", "One turn of the replica loop", &metrics.turn_seconds),
        ("wal_sync_seconds", "Writing and syncing one group of WAL records", &metrics.wal_sync_seconds),
        ("checkpoint_seconds", "One checkpoint of the Store", &metrics.checkpoint_seconds),
    ] {
        registry.register(name, help, histogram.clone());
    }
    let help = "Time that the one applying thread has been busy";
    registry.register("applying_seconds", help, metrics.applying_seconds.clone());
    for (name, help, counter) in [
        (
            "bursts_dropped",
            "Peers' messages, or bursts of their datagrams, dropped for want of room",
            &metrics.bursts_dropped,
        ),
        ("messages_malformed", "Peers' messages that could not be read", &metrics.messages_malformed),
        (
            "messages_conflicting",
            "Peers' messages that contradicted a decision, a proposal or a batch",
            &metrics.messages_conflicting,
        ),
    ] {
        registry.register(name, help, counter.clone());
    }
}

fn register_levels(registry: &mut Registry, engine: &Handle, view: &StatusResponse, is_hung: bool) {
    let (status, store) = (engine.status(), engine.store().status());
    let is_live_voter =
        |replica: &&ReplicaView| !replica.silent && replica.member.as_ref().is_some_and(|m| m.voting);
    let left = engine.progress().map_or(0, |progress| progress.positions_left());
    let is_serving = status.is_serving() && !is_hung;
    for (name, help, value) in [
        ("serving", "Whether clients are served", is_serving.into()),
        (
            "commit_stall_seconds",
            "How long work has waited with no slot decided, although a majority is heard",
            status.commit_stall().as_secs_f64(),
        ),
        ("voting", "Whether this replica's votes count", view.voting.into()),
        ("catching_up", "Whether the keyed state is being fetched", status.catching_up.into()),
        ("catch_up_left", "Positions that a catch-up or backfill has yet to cover", left as f64),
        ("voters", "Members that vote", status.members.voters().count() as f64),
        (
            "voters_live",
            "Voters that are heard from",
            view.replicas.iter().filter(is_live_voter).count() as f64,
        ),
        (
            "peers_diverged",
            "Peers whose applied log differs from this replica's",
            status.consensus.diverged.len() as f64,
        ),
        ("position", "The last position applied", view.position as f64),
        ("first_position", "The first position that can be read", view.first_position as f64),
        ("applied_slot", "The last slot applied", status.consensus.applied_slot as f64),
        ("missing_entries", "Entries of the retained log that are still to be fetched", store.missing as f64),
        ("store_bytes", "The Store's size on disk", view.disk_bytes as f64),
        ("unsynced_bytes", "Records waiting for the WAL", status.unsynced_bytes as f64),
        (
            "unapplied_bytes",
            "This replica's commands that are not applied yet",
            status.consensus.unapplied_bytes as f64,
        ),
        ("expected_wait_seconds", "How long an append should take", view.expected_wait_ms / 1e3),
        ("floor_seconds", "One round trip to a majority", view.floor_ms / 1e3),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
}

fn register_followers(registry: &mut Registry, service: &Service) {
    let mut followers = service.roster.list(std::time::Instant::now());
    followers.retain(|follower| !follower.silent);
    let seconds = followers.iter().map(|it| it.staleness_ms.map_or(f64::INFINITY, |ms| ms as f64 / 1e3));
    for (name, help, value) in [
        (
            "followers",
            "Followers that have reported to this replica in the last 30 s",
            followers.len() as f64,
        ),
        (
            "followers_staleness_max_seconds",
            "The staleness of the stalest of them, which is infinite if one has no copy yet",
            seconds.fold(0.0, f64::max),
        ),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
}

fn register_space(registry: &mut Registry, engine: &Handle) {
    let balance = engine.store().budget().balance();
    for (name, help, value) in [
        ("disk_free_bytes", "Free space in the data folder's file system", balance.free_bytes as f64),
        (
            "disk_room_bytes",
            "Free space that is not kept for checkpoints and upkeep",
            balance.free_space.bytes as f64,
        ),
        ("disk_low", "Whether the room is less than the reserve", balance.free_space.is_low().into()),
        (
            "disks_full",
            "Whether appends that store a value are refused for want of space",
            engine.status().space.are_disks_full.into(),
        ),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
}

fn register_quotas(registry: &mut Registry, engine: &Handle, by_service: bool) {
    let read = with_machine(engine.store(), |machine| {
        let of = |scope| (machine.usage(&scope), machine.quota(&scope));
        let services =
            machine.metered_services().into_iter().map(|name| (name.clone(), of(Scope::Service(name))));
        (of(Scope::Cluster), services.unzip::<_, _, Vec<_>, Vec<_>>(), machine.lease_count())
    });
    let Ok(((used, limits), (names, services), leases)) = read else { return };
    registry.register("leases", "Leases and locks that are held", ConstGauge::new(leases as f64));
    if by_service {
        let [held, quota] = [(); 2].map(|()| Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default());
        let mut largest = Vec::from_iter(names.iter().zip(&services));
        largest.sort_by_key(|(_, (used, _))| std::cmp::Reverse(used[Resource::LiveBytes]));
        for (name, (used, limits)) in largest.into_iter().take(TALLIES_MAX) {
            for resource in Resource::ALL.into_iter().filter(|resource| used[*resource] > 0) {
                let labels = [("service", name.to_string()), ("resource", resource.name().into())];
                held.get_or_create(&labels).set(used[resource] as f64);
                quota.get_or_create(&labels).set(limits[resource] as f64);
            }
        }
        registry.register("service_quota_used", "What one service holds", held);
        registry.register("service_quota_limit", "That service's quota", quota);
    }
    let mut gauge = |name: &str, help: &str, read: &dyn Fn(Resource) -> f64| {
        let family = Family::<[(&str, &str); 1], Gauge<f64, AtomicU64>>::default();
        for resource in Resource::ALL {
            family.get_or_create(&[("resource", resource.name())]).set(read(resource));
        }
        registry.register(name, help, family);
    };
    gauge("quota_used", "What all services hold together", &|resource| used[resource] as f64);
    gauge("quota_limit", "The cluster's quota", &|resource| limits[resource] as f64);
    gauge(
        "quota_fullest_service_ratio",
        "The highest share of its own quota that any service uses",
        &|resource| {
            let shares =
                services.iter().map(|(used, limits)| used[resource] as f64 / limits[resource].max(1) as f64);
            shares.fold(0.0, f64::max)
        },
    );
}

/// What the transport and the flow control each know of one peer's link.
struct Link<'a> {
    connection: &'a LinkStats,
    flow: quorumline_flow::LinkStats,
}

fn register_peers(registry: &mut Registry, status: &StatusResponse, engine: &Handle) {
    let (connections, replica_status) = (engine.links(), engine.status());
    let peers = || {
        connections.iter().filter_map(|link| {
            let is_peer = |replica: &&ReplicaView| replica.member.as_ref().is_some_and(|m| m.id == link.peer);
            let replica = status.replicas.iter().find(is_peer)?;
            let flow = replica_status.link(MemberId(link.peer)).copied().unwrap_or_default();
            Some(([("peer", replica.member.clone()?.name)], replica, Link { connection: link, flow }))
        })
    };
    let mut gauge = |name: &str, help: &str, read: fn(&ReplicaView, Link) -> f64| {
        let family = PerPeer::<Gauge<f64, AtomicU64>>::default();
        peers().for_each(|(label, replica, link)| _ = family.get_or_create(&label).set(read(replica, link)));
        registry.register(name, help, family);
    };
    gauge("peer_connected", "Whether there is a direct connection", |_, link| {
        link.connection.connected.into()
    });
    gauge("peer_silent", "Whether the peer is overdue", |replica, _| replica.silent.into());
    gauge("peer_lag_slots", "How far behind the peer was when last heard", |replica, _| {
        replica.lag_slots as f64
    });
    gauge("peer_loss_ratio", "The share of packets lost", |_, link| link.flow.loss);
    gauge("peer_capacity_bytes_per_second", "The link's estimated capacity", |_, link| {
        link.flow.capacity_bytes_per_s
    });
    gauge("peer_spare_bytes_per_second", "The rate up to which a backlog may fill the link", |_, link| {
        link.flow.spare_bytes_per_s
    });
    gauge("peer_round_trip_seconds", "The link's round trip", |_, link| {
        link.connection.round_trip.map_or(f64::NAN, |time| time.as_secs_f64())
    });

    let mut counter = |name: &str, help: &str, read: fn(Link) -> u64| {
        let family = PerPeer::<Counter>::default();
        peers().for_each(|(label, _, link)| _ = family.get_or_create(&label).inc_by(read(link)));
        registry.register(name, help, family);
    };
    counter("peer_sent_bytes", "Bytes sent, headers included", |link| link.connection.sent_bytes);
    counter("peer_received_bytes", "Bytes received, headers included", |link| link.connection.received_bytes);
    counter("peer_messages_shed", "Control messages dropped because the link could not take them", |link| {
        link.flow.messages_shed
    });
    counter("peer_connections_opened", "Connections opened", |link| link.connection.connections_opened);

    let by_class = Family::<[(&str, String); 2], Counter>::default();
    for ([peer], _, Link { flow, .. }) in peers() {
        for (class, bytes) in flow.bytes_by_class() {
            by_class.get_or_create(&[peer.clone(), ("class", class.into())]).inc_by(bytes);
        }
    }
    registry.register("peer_message_bytes_sent", "Messages by class, without headers and repairs", by_class);

    let (total, by_content) = (Counter::<u64>::default(), Family::<[(&str, &str); 1], Counter>::default());
    total.inc_by(replica_status.received.total);
    for (content, bytes) in replica_status.received.by_content() {
        by_content.get_or_create(&[("content", content)]).inc_by(bytes);
    }
    registry.register("replication_received_bytes", "Packets from all peers", total);
    registry.register(
        "replication_content_bytes",
        "What those packets carried. The rest is framing",
        by_content,
    );
}

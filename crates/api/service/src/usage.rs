//! The metrics and the slow requests of the client port, which a replica and a follower have in common.

use std::sync::{Arc, OnceLock};

use axum::http::Extensions;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use quorumline_api::{Code, Error, TopResponse};
use quorumline_port::traffic::{Counts, Kind, Traffic};
use quorumline_port::{Caller, Occupancy, Port};
use quorumline_state::{Level, QUOTAS_PREFIX};

use super::access::Access;
use super::role::Role;
use super::top::Top;

type Labels = Vec<(&'static str, String)>;

/// The errors for which the cluster is to blame, or its limits, and not the request.
const REFUSALS: [Code; 6] = [
    Code::Busy,
    Code::Unavailable,
    Code::OutcomeUnknown,
    Code::QuotaExceeded,
    Code::DiskFull,
    Code::TableFull,
];

#[derive(Default)]
pub struct Usage {
    pub traffic: Arc<Traffic>,
    top: Top,
    occupancy: OnceLock<Box<dyn Fn() -> Occupancy + Send + Sync>>,
}

/// Anyone can read the metrics and the status. They name services only to one who may see every service's quota.
pub fn may_see_services(access: &Access, extensions: &Extensions) -> bool {
    Caller::of(extensions).and_then(|caller| access.check(&caller, Level::Read, QUOTAS_PREFIX)).is_ok()
}

impl Usage {
    pub fn watch(&self, port: &Port) {
        self.occupancy.get_or_init(|| Box::new(port.gauge()));
    }

    /// Never returns.
    pub async fn run(&self, role: &dyn Role) {
        tokio::join!(self.top.run(&self.traffic), crate::slow::run(&self.traffic, role));
    }

    /// It leaves out the keys that the caller may not read.
    pub fn top(&self, access: &Access, caller: &Caller) -> Result<TopResponse, Error> {
        access.check(caller, Level::Read, QUOTAS_PREFIX).inspect_err(|error| caller.count_error(error))?;
        let mut top = self.top.report(&self.traffic);
        top.keys.retain(|key| access.check(caller, Level::Read, &key.prefix).is_ok());
        Ok(top)
    }

    pub fn register(&self, registry: &mut Registry, by_service: bool) {
        let (services, total) = self.traffic.counts();
        let series = Series::default();
        match by_service {
            true => services.iter().for_each(|(name, counts)| series.add(Some(name), counts)),
            false => series.add(None, &total),
        }
        series.register(registry);

        let port = self.occupancy.get().map(|occupancy| occupancy()).unwrap_or_default();
        for (name, help, value) in [
            ("connections_limit", "How many connections the client port takes", port.connections_max),
            ("port_memory_bytes", "The memory that clients hold", port.bytes),
            ("port_memory_limit_bytes", "How much memory clients may hold at present", port.bytes_max),
        ] {
            registry.register(name, help, ConstGauge::new(value as f64));
        }
        registry.register(
            "connections_evicted",
            "Connections closed to make room",
            ConstCounter::new(port.evicted),
        );
    }
}

#[derive(Default)]
struct Series {
    requests: Family<Labels, Counter>,
    errors: Family<Labels, Counter>,
    refusals: Family<Labels, Counter>,
    slow: Family<Labels, Counter>,
    append_bytes: Family<Labels, Counter>,
    connections_opened: Family<Labels, Counter>,
    connections: Family<Labels, Gauge>,
    subscriptions: Family<Labels, Gauge>,
}

impl Series {
    /// A service has a series only for the kinds and the codes that it has had.
    fn add(&self, service: Option<&str>, counts: &Counts) {
        if service.is_some() && counts.connections_opened == 0 {
            return;
        }
        let labels = Labels::from_iter(service.map(|name| ("service", name.into())));
        let add_one = |family: &Family<Labels, Counter>, label, value: &str, count| {
            if count > 0 || service.is_none() {
                family.get_or_create(&[&labels[..], &[(label, value.into())]].concat()).inc_by(count);
            }
        };
        for (kind, count) in Kind::NAMES.into_iter().zip(counts.requests) {
            add_one(&self.requests, "kind", kind, count);
        }
        for (code, count) in counts.errors_by_code() {
            add_one(&self.errors, "code", code.as_str_name(), count);
        }
        self.refusals
            .get_or_create(&labels)
            .inc_by(REFUSALS.map(|code| counts.errors[code as usize]).iter().sum());
        self.slow.get_or_create(&labels).inc_by(counts.slow);
        self.append_bytes.get_or_create(&labels).inc_by(counts.append_bytes);
        self.connections_opened.get_or_create(&labels).inc_by(counts.connections_opened);
        self.connections.get_or_create(&labels).set(counts.connections as i64);
        self.subscriptions.get_or_create(&labels).set(counts.subscriptions as i64);
    }

    fn register(self, registry: &mut Registry) {
        for (name, help, family) in [
            ("requests", "Requests received, by any API", self.requests),
            ("request_errors", "Requests that ended with an error", self.errors),
            ("refusals", "Errors for overload, an outage, a quota or a full disk", self.refusals),
            ("slow_requests", "Requests that took over a second", self.slow),
            ("append_bytes", "The size of the requests that write, also of refused ones", self.append_bytes),
            ("connections_opened", "Connections of clients and followers", self.connections_opened),
        ] {
            registry.register(name, help, family);
        }
        registry.register("connections", "Open connections of clients and followers", self.connections);
        registry.register(
            "subscriptions",
            "Open subscriptions, and streams of etcd's watches",
            self.subscriptions,
        );
    }
}

//! How much each service, and the cluster as a whole, may hold.
//!
//! Like rights, quotas are the values of keys, so they are set, listed, audited and backed up like any
//! other entry, and a write is judged by the quotas in force at its own position:
//!
//! | key | limits |
//! |---|---|
//! | `.quotas/cluster` | all services together, root included |
//! | `.quotas/default` | each service other than root, where its own key is silent |
//! | `.quotas/services/NAME` | one service |
//!
//! A value has one line for each resource that it limits, such as `live_bytes 1000000`.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::invalid::{at_most, require};
use crate::payer::{QUOTAS_PREFIX, Scope};
use crate::rows::{Dirty, Row};
use crate::{Invalid, Limits, ServiceName};

/// Twice the 8 GB of live state that a cluster is designed for.
const CLUSTER_LIVE_BYTES_DEFAULT: u64 =
    quorumline_version::same_at_every_version!(constants.cluster_live_bytes);
/// About etcd's default quota.
const UNCOMPACTED_BYTES_DEFAULT: u64 =
    quorumline_version::same_at_every_version!(constants.cluster_uncompacted_bytes);
const SERVICE_DEFAULT: Amounts = Amounts([
    quorumline_version::same_at_every_version!(constants.service_quota[0]),
    quorumline_version::same_at_every_version!(constants.service_quota[1]),
    quorumline_version::same_at_every_version!(constants.service_quota[2]),
    u64::MAX,
]);

/// Something that a service can use up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// The keys that exist, with their latest values. See [`crate::Charge::bytes_of`].
    LiveBytes,
    /// The keys that are leases, or are tied to one.
    LeasedKeys,
    /// The keys under `.rights/`: the services that an admin has let in.
    Services,
    /// The old values that are [kept until they are compacted](crate::Uncompacted). Only the cluster has this quota.
    UncompactedBytes,
}

impl Resource {
    pub const ALL: [Self; 4] = [Self::LiveBytes, Self::LeasedKeys, Self::Services, Self::UncompactedBytes];

    pub fn name(self) -> &'static str {
        match self {
            Self::LiveBytes => "live_bytes",
            Self::LeasedKeys => "leased_keys",
            Self::Services => "services",
            Self::UncompactedBytes => "uncompacted_bytes",
        }
    }
}

/// An amount of each resource: what is in use, or what a quota allows. `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct Amounts(pub(crate) [u64; 4]);

/// A row holds what a service uses, and none is charged for history.
impl From<[u64; 3]> for Amounts {
    fn from([live_bytes, leased_keys, services]: [u64; 3]) -> Self {
        Self([live_bytes, leased_keys, services, 0])
    }
}

impl From<Amounts> for [u64; 3] {
    fn from(Amounts([stored @ .., _]): Amounts) -> Self {
        stored
    }
}

impl Amounts {
    pub(crate) fn add(&mut self, other: Self) {
        Resource::ALL.into_iter().for_each(|resource| self[resource] += other[resource]);
    }

    pub(crate) fn subtract(&mut self, other: Self) {
        for resource in Resource::ALL {
            self[resource] = self[resource].checked_sub(other[resource]).expect("a refund was charged first");
        }
    }
}

impl Index<Resource> for Amounts {
    type Output = u64;

    fn index(&self, resource: Resource) -> &u64 {
        &self.0[resource as usize]
    }
}

impl IndexMut<Resource> for Amounts {
    fn index_mut(&mut self, resource: Resource) -> &mut u64 {
        &mut self.0[resource as usize]
    }
}

pub(crate) fn is_quota_key(key: &[u8]) -> bool {
    key.starts_with(QUOTAS_PREFIX.as_bytes())
}

/// The value of a quota's key. A resource that it does not name keeps its default limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota(pub BTreeMap<Resource, u64>);

impl Quota {
    pub fn parse(text: &[u8]) -> Result<Self, Invalid> {
        const SYNTAX: Invalid = Invalid::Malformed(
            "each line of a quota is `live_bytes`, `leased_keys`, `services` or `uncompacted_bytes`, then a whole number",
        );
        let parse_line = |line: &str| {
            let (name, limit) = line.split_once(' ')?;
            let resource = Resource::ALL.into_iter().find(|resource| resource.name() == name)?;
            Some((resource, limit.trim().parse().ok()?))
        };
        let lines = str::from_utf8(text).map_err(|_| SYNTAX)?.lines().map(str::trim);
        lines.filter(|line| !line.is_empty()).map(parse_line).collect::<Option<_>>().map(Self).ok_or(SYNTAX)
    }

    /// Every replica keeps the leased keys and the rights in memory, in tables of a fixed size. So the
    /// cluster's quota cannot allow more of them.
    pub(crate) fn validate(&self, scope: &Scope) -> Result<(), Invalid> {
        let asked =
            |resource| self.0.get(&resource).filter(|_| *scope == Scope::Cluster).map_or(0, |n| *n as usize);
        let is_allowed = *scope == Scope::Cluster || !self.0.contains_key(&Resource::UncompactedBytes);
        require(is_allowed, "only the cluster has a quota of uncompacted_bytes")?;
        let tables = Limits::default();
        at_most("the cluster's quota of leased_keys", asked(Resource::LeasedKeys), tables.leased_keys_max)?;
        at_most("the cluster's quota of services", asked(Resource::Services), tables.services_max)
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(resource, limit)| writeln!(f, "{} {limit}", resource.name()))
    }
}

/// The quotas that have been set.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Quotas(pub BTreeMap<Scope, Quota>);

impl Quotas {
    /// Takes in a quota key's new value. Text that slipped past validation sets nothing.
    pub fn set(&mut self, scope: Scope, text: Option<&[u8]>, dirty: &mut Dirty) {
        dirty.insert(Row::Quota(scope.clone()));
        match text.and_then(|text| Quota::parse(text).ok()) {
            Some(quota) => self.0.insert(scope, quota),
            None => self.0.remove(&scope),
        };
    }

    /// The limits in force for a scope, with the defaults filled in.
    pub fn limits(&self, scope: &Scope, tables: &Limits) -> Amounts {
        let mut limits = match scope {
            // Admins of prefixes get half of the table of rights, so the other half is always root's.
            Scope::Cluster => Amounts([
                CLUSTER_LIVE_BYTES_DEFAULT,
                tables.leased_keys_max as u64,
                tables.services_max as u64 / 2,
                UNCOMPACTED_BYTES_DEFAULT,
            ]),
            Scope::Default => SERVICE_DEFAULT,
            Scope::Service(service) if service.is_root() => Amounts([u64::MAX; 4]),
            Scope::Service(_) => self.limits(&Scope::Default, tables),
        };
        for (&resource, &limit) in self.0.get(scope).into_iter().flat_map(|quota| &quota.0) {
            limits[resource] = limit;
        }
        if *scope == Scope::Cluster {
            // An earlier release accepted a higher quota than the table holds.
            limits[Resource::LeasedKeys] = limits[Resource::LeasedKeys].min(tables.leased_keys_max as u64);
        }
        limits
    }

    /// Whether the service's limit on this resource is the default, which nobody has chosen for it.
    pub fn is_default(&self, service: &ServiceName, resource: Resource) -> bool {
        !service.is_root() && !self.is_set(&Scope::Service(service.clone()), resource)
    }

    pub fn is_set(&self, scope: &Scope, resource: Resource) -> bool {
        self.0.get(scope).is_some_and(|quota| quota.0.contains_key(&resource))
    }
}

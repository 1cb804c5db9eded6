//! Showing quotas and their use, and which disks are low.

use std::collections::BTreeSet;

use quorumline_api::{self as api, Error, QuotasResponse};
use quorumline_engine::Handle;
use quorumline_port::{Caller, errors};
use quorumline_service::{Barriers, with_machine};
use quorumline_state::{Amounts, Level, Machine, Resource, Scope};

/// The cluster's quota and the caller's own, or every service's for one who may read `.quotas/`.
pub async fn show(engine: &Handle, barriers: &Barriers, caller: &Caller) -> Result<QuotasResponse, Error> {
    let has_rights = || with_machine(engine.store(), |machine| machine.rights(&caller.service).read_any());
    match has_rights()? {
        true => barriers.pass().await?,
        false => barriers.pass_unhurried().await?,
    }
    caller.check_key()?;
    if !has_rights()? {
        return Err(errors::denied(format!("{} has no rights on keys", caller.service)));
    }
    let status = engine.status();
    with_machine(engine.store(), |machine| {
        let rights = machine.rights(&caller.service);
        let services: BTreeSet<_> =
            match rights.allow(Level::Read, quorumline_state::QUOTAS_PREFIX.as_bytes()) {
                true => machine
                    .metered_services()
                    .into_iter()
                    .chain(machine.uncompacted().writers().cloned())
                    .collect(),
                false => [caller.service.clone()].into(),
            };
        let low = status.members.list.iter().filter(|member| status.space.low_disks.contains(&member.id));
        QuotasResponse {
            position: machine.position(),
            cluster: Some(describe(machine, &Scope::Cluster)),
            default_limits: Some(limits(machine.quota(&Scope::Default))),
            services: (services.into_iter())
                .map(|service| (service.to_string(), describe(machine, &Scope::Service(service))))
                .collect(),
            low_disks: low.map(|member| member.name.clone()).collect(),
            disks_full: status.space.are_disks_full,
        }
    })
}

fn describe(machine: &Machine, scope: &Scope) -> api::Quota {
    let used = machine.usage(scope);
    let used = amounts(|resource| match (resource, scope) {
        (Resource::UncompactedBytes, Scope::Service(it)) => {
            Some(machine.uncompacted().charged_to(it)).filter(|it| *it > 0)
        }
        _ => Some(used[resource]),
    });
    api::Quota { used: Some(used), limits: Some(limits(machine.quota(scope))) }
}

fn limits(limits: Amounts) -> api::Amounts {
    amounts(|resource| Some(limits[resource]).filter(|&limit| limit != u64::MAX))
}

fn amounts(of: impl Fn(Resource) -> Option<u64>) -> api::Amounts {
    let [live_bytes, leased_keys, services, uncompacted_bytes] = Resource::ALL.map(of);
    api::Amounts { live_bytes, leased_keys, services, uncompacted_bytes }
}

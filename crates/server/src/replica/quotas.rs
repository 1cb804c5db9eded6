//! Showing quotas and their use, and acting on what [`crate::space`] knows of the disks.

use std::time::Instant;

use quorumline_api::{self as api, Code, Error, QuotasResponse};
use quorumline_state::{Amounts, Command, Level, Machine, Operation, Resource, Scope};

use crate::engine::{Call, Handle};
use crate::errors;
use crate::limits::{RETRY_AFTER_MIN, SPACE_INTERVAL, SPACE_REPORT_INTERVAL};
use crate::port::Caller;
use crate::service::{Barriers, with_machine};
use crate::space::{InFlight, Refusal, Voter};

/// The cluster's quota and the caller's own, or every service's for one who may read `.quotas/`.
pub async fn show(engine: &Handle, barriers: &Barriers, caller: &Caller) -> Result<QuotasResponse, Error> {
    let has_rights = || with_machine(engine.store(), |machine| !machine.rights(&caller.service).is_empty());
    match has_rights()? {
        true => barriers.pass().await?,
        false => barriers.pass_unhurried().await?,
    }
    if !has_rights()? {
        return Err(errors::denied(format!("{} has no rights", caller.service)));
    }
    let status = engine.status();
    with_machine(engine.store(), |machine| {
        let rights = machine.rights(&caller.service);
        let services = match rights.allow(Level::Read, quorumline_state::QUOTAS_PREFIX.as_bytes()) {
            true => machine.metered_services(),
            false => [caller.service.clone()].into(),
        };
        let low = status.members.list.iter().filter(|member| machine.low_disks().contains(&member.id.0));
        QuotasResponse {
            position: machine.position(),
            cluster: Some(describe(machine, &Scope::Cluster)),
            default_limits: Some(limits(machine.quota(&Scope::Default))),
            services: (services.into_iter())
                .map(|service| (service.to_string(), describe(machine, &Scope::Service(service))))
                .collect(),
            low_disks: low.map(|member| member.name.clone()).collect(),
            disks_full: engine.space().is_refusing(),
        }
    })
}

/// Tells the others whether our disk is low, and works out from their reports whether to take growth.
pub async fn report_space(engine: Handle) {
    let mut last_report: Option<(Instant, bool)> = None;
    loop {
        tokio::time::sleep(SPACE_INTERVAL).await;
        let Ok(mut low_disks) = with_machine(engine.store(), |machine| machine.low_disks().clone()) else {
            continue;
        };
        let (status, is_low) = (engine.status(), engine.space().is_low());
        // A low disk repeats its report. The WAL lets go of old segments only as it is written to, and
        // with growth refused nothing else may write.
        let is_wanted = is_low || low_disks.remove(&status.me.0);
        let is_due = last_report
            .is_none_or(|(at, was_low)| was_low != is_low || at.elapsed() >= SPACE_REPORT_INTERVAL);
        if is_wanted && is_due && status.is_serving() {
            let report = Command::DiskSpace { member: status.me.0, is_low };
            engine.call(Call::Own(report.encode()), drop);
            last_report = Some((Instant::now(), is_low));
        }
        let voters = status.members.voters().map(|(id, _)| Voter {
            is_live: id == status.me || status.consensus.peers.iter().any(|peer| peer.id == id && !peer.late),
            is_low: if id == status.me { is_low } else { low_disks.contains(&id.0) },
        });
        engine.space().handle_voters(&voters.collect::<Vec<_>>());
    }
}

/// Refuses an append that the disks have no room for. Keep what this returns until the append is answered.
pub fn admit_growth(engine: &Handle, operation: &Operation, bytes: usize) -> Result<Option<InFlight>, Error> {
    const FULL: &str = "not written: the replicas' disks are nearly full. Reads and deletes still work. Delete \
        keys, which frees their space in about a minute, or have an operator enlarge the disks";
    let admitted =
        operation.is_growth().then(|| engine.space().admit(bytes, engine.status().members.list.len()));
    admitted.transpose().map_err(|refusal| match refusal {
        Refusal::DisksFull => Error::new(Code::DiskFull, FULL),
        Refusal::TooMuchInFlight => errors::busy(RETRY_AFTER_MIN),
    })
}

fn describe(machine: &Machine, scope: &Scope) -> api::Quota {
    let used = machine.usage(scope);
    let [live_bytes, leased_keys, services] = Resource::ALL.map(|resource| Some(used[resource]));
    api::Quota {
        used: Some(api::Amounts { live_bytes, leased_keys, services }),
        limits: Some(limits(machine.quota(scope))),
    }
}

fn limits(limits: Amounts) -> api::Amounts {
    let [live_bytes, leased_keys, services] =
        Resource::ALL.map(|resource| Some(limits[resource]).filter(|&limit| limit != u64::MAX));
    api::Amounts { live_bytes, leased_keys, services }
}

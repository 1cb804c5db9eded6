//! Joining one service's keep-alives, so that many leases are renewed by one command.
//!
//! The first goes at once. Those that come while it is under way gather until it is answered, or for [`KEEP_ALIVE_GATHERING`].
//! A keep-alive joins only a command that has yet to be submitted, so each lease's time starts after its caller asked.
//!
//! Leases whose time has not started since their last renewal need no command. A linearizable read shows that, with no clock.

use std::collections::BTreeSet;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error, KeepAlive};
use quorumline_port::{Caller, errors};
use quorumline_replica::Urgency;
use quorumline_state::limits::KEEP_ALIVE_LEASES_MAX;
use quorumline_state::{KeyPrint, LeaseId, Machine, ServiceName};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::ids::Ids;
use super::path::Path;
use super::translate::kept_alive;
use crate::appends::limits::KEEP_ALIVE_GATHERING;
use crate::barrier::Barriers;
use crate::role::{Reply, Role, with_machine};

pub struct KeepAlives {
    role: Arc<dyn Role>,
    ids: Arc<Ids>,
    barriers: Arc<Barriers>,
    /// A group is present while a task serves it.
    groups: Mutex<HashMap<Group, Option<Gathered>>>,
}

/// The caller's service, whom it forwards for, and their keys.
type Group = (ServiceName, String, Vec<KeyPrint>);

struct Gathered {
    /// The first. The command takes its share of the lane.
    caller: Caller,
    ids: Vec<i64>,
    /// Each with how many of the IDs are its own.
    replies: Vec<(usize, Reply)>,
}

/// Takes the leases' IDs out of a valid keep-alive that has no request ID. Anything else goes the usual way, which records its
/// outcome or says what is wrong with it.
pub fn take_ids(append: &mut AppendRequest) -> Option<Vec<i64>> {
    let AppendRequest {
        id: None,
        writes,
        conditions,
        after: 0,
        holding: 0,
        force: false,
        keeps_history: false,
        lease: None,
        operation,
        ..
    } = append
    else {
        return None;
    };
    let Some(Operation::KeepAlive(KeepAlive { ids })) = operation else { return None };
    let is_valid =
        writes.is_empty() && conditions.is_empty() && (1..=KEEP_ALIVE_LEASES_MAX).contains(&ids.len());
    is_valid.then(|| std::mem::take(ids))
}

impl KeepAlives {
    pub fn new(role: Arc<dyn Role>, ids: Arc<Ids>, barriers: Arc<Barriers>) -> Self {
        Self { role, ids, barriers, groups: Mutex::default() }
    }

    pub fn add(self: &Arc<Self>, caller: &Caller, forwarded_for: String, ids: Vec<i64>, reply: Reply) {
        let key = (caller.service.clone(), forwarded_for, caller.key_prints());
        // The others of its group still wait if this caller leaves.
        let own = Gathered {
            caller: Caller { gone: None, ..caller.clone() },
            replies: vec![(ids.len(), reply)],
            ids,
        };
        let mut groups = self.groups.lock();
        let full = match groups.entry(key.clone()) {
            Entry::Vacant(place) => {
                place.insert(Some(own));
                tokio::spawn(self.clone().serve(key));
                return;
            }
            Entry::Occupied(place) => match place.into_mut() {
                Some(gathered) if gathered.ids.len() + own.ids.len() <= KEEP_ALIVE_LEASES_MAX => {
                    gathered.ids.extend(own.ids);
                    return gathered.replies.extend(own.replies);
                }
                place => place.replace(own),
            },
        };
        drop(groups);
        full.into_iter().for_each(|full| drop(self.submit(&key.1, full)));
    }

    async fn serve(self: Arc<Self>, key: Group) {
        loop {
            let gathered = {
                let mut groups = self.groups.lock();
                let Some(gathered) = groups.get_mut(&key).and_then(Option::take) else {
                    groups.remove(&key);
                    return;
                };
                gathered
            };
            match self.confirm_untimed(&key.1, &gathered.caller, &gathered.ids).await {
                Some(response) => share_out(gathered.replies, &Ok(response)),
                None => _ = timeout(KEEP_ALIVE_GATHERING, self.submit(&key.1, gathered)).await,
            }
        }
    }

    /// The answer, if a renewal would change nothing. The first look only avoids a barrier that is bound to be wasted.
    async fn confirm_untimed(
        &self,
        forwarded_for: &str,
        caller: &Caller,
        ids: &[i64],
    ) -> Option<AppendResponse> {
        if self.role.forwards() || self.role.store().is_applying_long_slot() {
            return None;
        }
        let path = Path::of(caller, forwarded_for).ok()?;
        let look =
            || with_machine(self.role.store(), |machine| self.answer_if_untimed(machine, &path, ids)).ok()?;
        look()?;
        timeout(KEEP_ALIVE_GATHERING, self.barriers.pass()).await.ok()?.ok()?;
        look().filter(|_| caller.check_key().is_ok())
    }

    fn answer_if_untimed(&self, machine: &Machine, path: &Path, ids: &[i64]) -> Option<AppendResponse> {
        let unsigned = ids.iter().map(|id| id.cast_unsigned()).collect();
        path.authorize(machine, &quorumline_state::Operation::KeepAlive { ids: unsigned }).ok()?;
        let (rights, mut seen) = (machine.rights(&path.author), BTreeSet::new());
        let ttls_ms = ids.iter().map(|id| {
            let id = LeaseId::Granted(id.cast_unsigned());
            let lease = machine.lease(id).filter(|_| machine.may_use_lease(&path.author, &rights, id))?;
            let has_rights =
                !seen.insert(id) || machine.keys_beyond_rights(&path.author, id).next().is_none();
            (has_rights && self.role.is_lease_untimed(machine, lease)).then_some(lease.ttl_ms)
        });
        Some(AppendResponse {
            as_of: machine.position(),
            ttls_ms: ttls_ms.collect::<Option<_>>()?,
            ..Default::default()
        })
    }

    /// The receiver ends when it has been answered.
    fn submit(
        self: &Arc<Self>,
        forwarded_for: &str,
        Gathered { caller, ids, replies }: Gathered,
    ) -> oneshot::Receiver<()> {
        let (answered, receiver) = oneshot::channel();
        let (all, runtime, path) = (self.clone(), Handle::current(), forwarded_for.to_owned());
        let joined = Gathered { caller: caller.clone(), ids: ids.clone(), replies };
        let reply: Reply = Box::new(move |result| {
            match result {
                Err(error) if error.code() == Code::Denied && joined.replies.len() > 1 => {
                    runtime.spawn(async move { all.submit_apart(&path, joined).await });
                }
                result => share_out(joined.replies, &result),
            }
            drop(answered);
        });
        let mut append = AppendRequest {
            forwarded_for: forwarded_for.into(),
            operation: Some(Operation::KeepAlive(KeepAlive { ids })),
            ..AppendRequest::default()
        };
        let reply = self.ids.fill_in(&mut append.id, reply);
        self.role.append(&caller, append, Urgency::Fresh, reply);
        receiver
    }

    /// One lease that a follower may not forward gets a command denied, and must not cost the other callers their renewals.
    async fn submit_apart(
        self: &Arc<Self>,
        forwarded_for: &str,
        Gathered { caller, ids, replies }: Gathered,
    ) {
        let mut ids = ids.into_iter();
        for (count, reply) in replies {
            let (ids, replies) = (ids.by_ref().take(count).collect(), vec![(count, reply)]);
            drop(self.submit(forwarded_for, Gathered { caller: caller.clone(), ids, replies }));
            consume_budget().await;
        }
    }
}

/// The log answers for each lease by itself, so that none can spoil a command for the rest. A call that names only denied
/// leases has nothing to spoil, and fails.
pub fn with_denial(append: &AppendRequest, reply: Reply) -> Reply {
    let Some(Operation::KeepAlive(_)) = &append.operation else { return reply };
    Box::new(move |result| match result {
        Ok(it) if !it.denied.is_empty() && !it.denied.contains(&false) => reply(Err(Error {
            as_of: it.as_of,
            ..errors::denied("not renewed: this service may not use the lease")
        })),
        result => reply(result),
    })
}

/// Gives each caller its part of the answer.
fn share_out(replies: Vec<(usize, Reply)>, result: &Result<AppendResponse, Error>) {
    let mut leases = result.iter().flat_map(AppendResponse::kept_alive);
    for (count, reply) in replies {
        let own = |all: &AppendResponse| AppendResponse {
            as_of: all.as_of,
            ..kept_alive(leases.by_ref().take(count))
        };
        reply(result.as_ref().map(own).map_err(Clone::clone));
    }
}

//! An append's way through the service: give it a request ID, hand it to the role, and wait for the answer.
//!
//! An error from before the append is submitted means "not written". After that only an outcome ends the wait,
//! unless the replica leaves the cluster, or a catch-up may have skipped the append and its ID has since been
//! forgotten: then the outcome is unknown.
//!
//! Both roles check an append with [`Path`] and [`translate`]. Admission control is in `quorumline_replica`.

mod compaction;
mod counting;
pub mod denial;
mod ids;
mod keep_alives;
mod lane;
mod limits;
mod path;
mod plain;
mod results;
mod roll_back;
pub mod translate;
mod version_4;

use std::borrow::Cow;
use std::sync::Arc;

use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error, RequestId};
use quorumline_port::{Caller, errors};
use quorumline_replica::Urgency;
use tokio::{runtime::Handle, sync::oneshot, time::timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::ids::Ids;
use self::keep_alives::KeepAlives;
pub use self::lane::{Again, Lane, Plain, Screening};
pub use self::path::Path;
use self::results::Results;
pub use self::results::has_reads;
use super::barrier::Barriers;
use super::position::Position;
use super::reads::Reads;
use super::role::{Reply, Role};
use crate::appends::limits::DENIAL_WAIT_MAX;

pub struct Appends {
    /// `None` at a follower.
    pub lane: Option<Arc<dyn Lane>>,
    role: Arc<dyn Role>,
    position: Position,
    ids: Arc<Ids>,
    keep_alives: Arc<KeepAlives>,
    results: Arc<Results>,
    reads: Arc<Reads>,
}

impl Appends {
    pub fn new(
        role: Arc<dyn Role>,
        lane: Option<Arc<dyn Lane>>,
        position: Position,
        barriers: Arc<Barriers>,
        reads: Arc<Reads>,
    ) -> Self {
        let ids = Arc::new(Ids::new(role.clone(), position.clone()));
        let keep_alives = Arc::new(KeepAlives::new(role.clone(), ids.clone(), barriers));
        let results = Arc::new(Results {
            role: role.clone(),
            position: position.clone(),
            reader: reads.reader.clone(),
        });
        Self { lane, role, position, ids, keep_alives, results, reads }
    }

    pub async fn append(&self, caller: &Caller, append: AppendRequest) -> Result<AppendResponse, Error> {
        let (sender, answer) = oneshot::channel();
        let (caller, _waiting) = self.while_waiting(caller);
        self.start(&caller, append, Urgency::Fresh, Box::new(|result| drop(sender.send(result))));
        answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down")))
    }

    /// A proxy stops retrying this caller's appends once the guard is dropped.
    pub fn while_waiting<'a>(&self, caller: &'a Caller) -> (Cow<'a, Caller>, Option<DropGuard>) {
        let Some(gone) = self.role.as_proxy().map(|_| CancellationToken::new()) else {
            return (Cow::Borrowed(caller), None);
        };
        (Cow::Owned(Caller { gone: Some(gone.clone()), ..caller.clone() }), Some(gone.drop_guard()))
    }

    /// Appends of one caller are submitted in the order of these calls, except that a rollback first reads the keys.
    pub fn start(&self, caller: &Caller, mut append: AppendRequest, urgency: Urgency, reply: Reply) {
        let reply = counting::count(caller, &append, reply);
        if let Err(error) = self.role.check_can_submit().and_then(|()| caller.check_key()) {
            return reply(Err(error));
        }
        let reply = self.with_key_check(caller, reply);
        let reply = keep_alives::with_denial(&append, reply);
        if let Some(ids) = keep_alives::take_ids(&mut append) {
            return match Path::of(caller, &append.forwarded_for) {
                // Only a valid path is short, and only its copy has no room to spare.
                Ok(_) => self.keep_alives.add(caller, append.forwarded_for.as_str().into(), ids, reply),
                Err(error) => reply(Err(error)),
            };
        }
        if let Some(Operation::RollBack(wish)) = &append.operation {
            if append.id.is_some() && wish.seen_position.is_none() && append.forwarded_for.is_empty() {
                return reply(Err(errors::invalid("a rollback with a request ID needs `seen_position`")));
            }
            if !self.role.forwards() {
                return self.roll_back(caller, append, urgency, reply);
            }
        }
        let reply = match &append.operation {
            Some(Operation::Txn(txn)) => self.results.with_reads(caller, &append.forwarded_for, txn, reply),
            Some(Operation::Compact(revision)) => self.with_own_compaction(*revision, reply),
            _ => reply,
        };
        let reply = self.with_checks_of_version_4(caller, &append, reply);
        let reply = self.ids.fill_in(&mut append.id, reply);
        self.role.append(caller, append, urgency, reply);
    }

    /// A key may be revoked while its append is under way. The denial then does not say whose key it was, so this gives
    /// the answer that the append would get now.
    fn with_key_check(&self, caller: &Caller, reply: Reply) -> Reply {
        let (caller, position, runtime) = (caller.clone(), self.position.clone(), Handle::current());
        Box::new(move |result| match result {
            Err(denial) if denial.code() == Code::Denied && !denial.not_kept => {
                runtime.spawn(async move {
                    _ = timeout(DENIAL_WAIT_MAX, position.reached(denial.as_of)).await;
                    reply(caller.check_key().and(Err(denial)));
                });
            }
            result => reply(result),
        })
    }

    /// A request ID for a caller that brings none.
    pub fn next_own_id(&self) -> RequestId {
        self.ids.next_own_id()
    }

    /// What an error means to a caller that has made every attempt of a request under one of those IDs.
    pub fn handle_refusal(&self, id: RequestId, error: Error) -> Error {
        self.ids.handle_refusal(id, error)
    }

    /// The first request ID of a new client identity.
    pub fn new_identity(&self) -> RequestId {
        self.ids.new_identity()
    }
}

//! etcd's errors. Clients compare their codes and their whole texts, so our own explanation travels beside them.

use std::borrow::Cow;

use quorumline_api::{Code as Ours, Error};
use tonic::Code::{
    self, FailedPrecondition, InvalidArgument, NotFound, OutOfRange, PermissionDenied, ResourceExhausted,
    Unavailable, Unimplemented, Unknown,
};
use tonic::Status;

/// The gRPC trailer, or the HTTP header, with our explanation.
pub const REASON_HEADER: &str = "quorumline-reason";
const REASON_BYTES_MAX: usize = 1000;

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    pub code: Code,
    pub message: Cow<'static, str>,
    /// Printable ASCII, or empty.
    pub reason: String,
}

const fn known(code: Code, message: &'static str) -> Failure {
    Failure { code, message: Cow::Borrowed(message), reason: String::new() }
}

pub const EMPTY_KEY: Failure = known(InvalidArgument, "etcdserver: key is not provided");
pub const KEY_NOT_FOUND: Failure = known(InvalidArgument, "etcdserver: key not found");
pub const VALUE_PROVIDED: Failure = known(InvalidArgument, "etcdserver: value is provided");
pub const LEASE_PROVIDED: Failure = known(InvalidArgument, "etcdserver: lease is provided");
pub const TOO_MANY_OPS: Failure = known(InvalidArgument, "etcdserver: too many operations in txn request");
pub const DUPLICATE_KEY: Failure = known(InvalidArgument, "etcdserver: duplicate key given in txn request");
pub const INVALID_SORT: Failure = known(InvalidArgument, "etcdserver: invalid sort option");
pub const TOO_LARGE: Failure = known(InvalidArgument, "etcdserver: request is too large");
pub const COMPACTED: Failure = known(OutOfRange, "etcdserver: mvcc: required revision has been compacted");
pub const FUTURE_REVISION: Failure =
    known(OutOfRange, "etcdserver: mvcc: required revision is a future revision");
pub const NO_SPACE: Failure = known(ResourceExhausted, "etcdserver: mvcc: database space exceeded");
pub const TOO_MANY_REQUESTS: Failure = known(ResourceExhausted, "etcdserver: too many requests");
pub const LEASE_NOT_FOUND: Failure = known(NotFound, "etcdserver: requested lease not found");
pub const LEASE_EXISTS: Failure = known(FailedPrecondition, "etcdserver: lease already exists");
pub const TTL_TOO_LARGE: Failure = known(OutOfRange, "etcdserver: too large lease TTL");
pub const PERMISSION_DENIED: Failure = known(PermissionDenied, "etcdserver: permission denied");
pub const AUTH_NOT_ENABLED: Failure = known(FailedPrecondition, "etcdserver: authentication is not enabled");
/// Go's client gives its watches up at this one. At any other with this code, it resumes them elsewhere.
pub const NO_LEADER: Failure = known(Unavailable, "etcdserver: no leader");
pub const UNHEALTHY: Failure = known(Unavailable, "etcdserver: unhealthy cluster");
pub const STOPPED: Failure = known(Unavailable, "etcdserver: server stopped");
/// The only one after which a write may have taken effect.
pub const TIMED_OUT: Failure = known(Unavailable, "etcdserver: request timed out");
pub const DEADLINE: Failure = known(Code::DeadlineExceeded, "context deadline exceeded");
pub const STREAM_SORTS: Failure = known(Unimplemented, "RangeStream does not support custom sort orders");
pub const STREAM_FILTERS: Failure = known(Unimplemented, "RangeStream does not support revision filters");
pub const SESSION_EXPIRED: Failure = known(Unknown, "mutex: session is expired");
pub const NOT_ELECTED: Failure = known(Unknown, "election: not leader");
pub const NOBODY_ELECTED: Failure = known(Unknown, "election: no leader");
pub const NO_LEADER_KEY: Failure = known(Unknown, "\"leader\" field must be provided");

pub const RESPONSE_TOO_LARGE: Failure = known(
    ResourceExhausted,
    "quorumline: the response would exceed 128 MiB; give a limit, or use RangeStream",
);
pub const LEFT_OUT: Failure = known(
    Unimplemented,
    "quorumline: this part of etcd's API is left out; docs/etcd.md says what to use instead",
);

impl Failure {
    pub fn new(code: Code, message: impl ToString) -> Self {
        Self { code, message: message.to_string().into(), reason: String::new() }
    }

    pub fn because(self, reason: &str) -> Self {
        let printable = |char| if matches!(char, ' '..='~') { char } else { '?' };
        Self { reason: reason.chars().map(printable).take(REASON_BYTES_MAX).collect(), ..self }
    }

    /// As Go prints a gRPC error, which is how a watch's `cancel_reason` has it.
    pub fn as_cancel_reason(&self) -> String {
        format!("rpc error: code = {:?} desc = {}", self.code, self.message)
    }
}

/// For a request that the node has discarded unread.
pub fn too_much_under_way() -> Status {
    TOO_MANY_REQUESTS.because("not written: too many large requests are under way at this node").into()
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let failure = match error.code() {
            Ours::Invalid => return Self::new(InvalidArgument, format!("quorumline: {}", error.message)),
            Ours::Compacted | Ours::Trimmed | Ours::PageExpired => COMPACTED,
            Ours::FutureRevision => FUTURE_REVISION,
            Ours::KeyAbsent => KEY_NOT_FOUND,
            Ours::LeaseGone => LEASE_NOT_FOUND,
            Ours::LeaseExists => LEASE_EXISTS,
            Ours::TooManyKeys => TOO_LARGE,
            Ours::Denied => PERMISSION_DENIED,
            Ours::QuotaExceeded | Ours::DiskFull | Ours::TableFull => NO_SPACE,
            Ours::Busy => TOO_MANY_REQUESTS,
            Ours::Unavailable | Ours::Circle | Ours::FuturePosition | Ours::WrongCluster => UNHEALTHY,
            _ => TIMED_OUT,
        };
        failure.because(&error.message)
    }
}

impl From<Failure> for Status {
    fn from(Failure { code, message, reason }: Failure) -> Self {
        let mut status = Status::new(code, message);
        if let (false, Ok(reason)) = (reason.is_empty(), reason.parse()) {
            status.metadata_mut().insert(REASON_HEADER, reason);
        }
        status
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::new(status.code(), status.message())
    }
}

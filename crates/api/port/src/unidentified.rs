//! Why a connection is no service's.

/// Why a connection has no [`Caller`](super::Caller). The port adds this to its requests instead.
#[derive(Clone, Copy)]
pub struct Unidentified(pub &'static str);

impl Unidentified {
    pub const ANONYMOUS: Self =
        Self("this call needs a service's certificate: `quorumline certify NAME` makes one");
    pub const CROWDED: Self = Self(
        "this node has no room for another connection, and this service has the most: use another node or a follower, or \
         raise the node's memory limit and its limit on open files",
    );
}

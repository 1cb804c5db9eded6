//! The etcd v3 API, as a translation to Quorumline's own. It stores nothing, so a client may change its endpoint at any time.
//!
//! | module | holds |
//! |---|---|
//! | `routes` | the table of methods, each with its gRPC path and its JSON path |
//! | `wire` | gRPC and the JSON gateway, for any method |
//! | `locks` | the Lock and Election services, which are made of the three below |
//! | `kv`, `watch`, `lease`, `keep_alive`, `cluster` | the other services |
//! | `node` | what all those need of a replica or a follower |
//! | `keys`, `errors`, `limits` | etcd's ranges and key-values in our terms; its errors; every bound |

mod cluster;
mod errors;
mod keep_alive;
mod keys;
mod kv;
mod lease;
mod limits;
mod locks;
mod node;
mod routes;
mod watch;
mod wire;

pub use errors::too_much_under_way;
pub use generated::{etcdserverpb as pb, mvccpb, v3electionpb, v3lockpb};
pub use limits::DETACHED_RETRY_TIME;
pub use node::{Batch, Cluster, Connect, Cursor, Detached, Entries, Held, Member, Node, Replacing};
pub use routes::{GRPC_PACKAGES, methods, router};
pub use wire::Methods;

#[allow(clippy::too_many_lines, clippy::enum_variant_names)]
mod generated {
    pub mod etcdserverpb {
        tonic::include_proto!("etcdserverpb");
    }
    pub mod mvccpb {
        tonic::include_proto!("mvccpb");
    }
    pub mod v3electionpb {
        tonic::include_proto!("v3electionpb");
    }
    pub mod v3lockpb {
        tonic::include_proto!("v3lockpb");
    }
}

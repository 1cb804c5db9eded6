//! The few messages of etcd's v3 API that the lab uses, with only the fields that it uses.

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic::{IntoRequest, IntoStreamingRequest, Status, Streaming};
use tonic_prost::ProstCodec;

/// One connection, which is opened when needed and again after it breaks.
#[derive(Clone)]
pub struct Connection(Grpc<Channel>);

impl Connection {
    pub fn to(address: &str) -> Connection {
        let endpoint =
            Endpoint::from_shared(format!("http://{address}")).expect("the lab's addresses are valid");
        let endpoint = endpoint.initial_stream_window_size(16 << 20).initial_connection_window_size(64 << 20);
        Connection(Grpc::new(endpoint.connect_lazy()).max_decoding_message_size(usize::MAX))
    }

    pub async fn call<R: Rpc>(&self, request: impl IntoRequest<R>) -> Result<R::Response, Status> {
        let (path, codec) = (PathAndQuery::from_static(R::PATH), ProstCodec::default());
        Ok(self.ready().await?.unary(request.into_request(), path, codec).await?.into_inner())
    }

    pub async fn watch(
        &self,
        requests: impl IntoStreamingRequest<Message = Watch>,
    ) -> Result<Streaming<Watched>, Status> {
        let (path, codec) = (PathAndQuery::from_static("/etcdserverpb.Watch/Watch"), ProstCodec::default());
        Ok(self.ready().await?.streaming(requests.into_streaming_request(), path, codec).await?.into_inner())
    }

    async fn ready(&self) -> Result<Grpc<Channel>, Status> {
        let mut grpc = self.0.clone();
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(grpc)
    }
}

pub trait Rpc: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;
}

macro_rules! rpcs {
    ($($path:literal: $request:ty => $response:ty,)*) => {$(
        impl Rpc for $request {
            const PATH: &str = concat!("/etcdserverpb.", $path);
            type Response = $response;
        }
    )*};
}

rpcs! {
    "KV/Range": Range => Ranged,
    "KV/Put": Put => Done,
    "KV/Txn": Txn => Transacted,
    "Cluster/MemberList": ListMembers => Members,
    "Cluster/MemberAdd": AddMember => Done,
    "Cluster/MemberRemove": RemoveMember => Done,
    "Maintenance/Status": GetStatus => MemberStatus,
    "Maintenance/MoveLeader": MoveLeader => Done,
}

/// Declares messages, a field a line, as `name: type = kind tag`.
macro_rules! messages {
    ($($name:ident { $($field:ident: $type:ty = ($($kind:tt)*) $tag:tt,)* })*) => {$(
        #[derive(Clone, PartialEq, Message)]
        pub struct $name {
            $(#[prost($($kind)*, tag = $tag)] pub $field: $type,)*
        }
    )*};
}

messages! {
    Header {
        member_id: u64 = (uint64) 2,
        revision: u64 = (uint64) 3,
        raft_term: u64 = (uint64) 4,
    }
    Done {
        header: Header = (message, required) 1,
    }
    KeyValue {
        key: String = (string) 1,
        mod_revision: u64 = (uint64) 3,
        value: Bytes = (bytes = "bytes") 5,
    }
    Range {
        key: String = (string) 1,
        range_end: String = (string) 2,
        limit: u64 = (uint64) 3,
        revision: u64 = (uint64) 4,
        serializable: bool = (bool) 7,
    }
    Ranged {
        header: Header = (message, required) 1,
        kvs: Vec<KeyValue> = (message, repeated) 2,
        more: bool = (bool) 3,
    }
    Put {
        key: String = (string) 1,
        value: Bytes = (bytes = "bytes") 2,
    }
    Compare {
        target: i32 = (int32) 2,
        key: String = (string) 3,
        mod_revision: Option<u64> = (uint64, optional) 6,
    }
    Operation {
        range: Option<Range> = (message, optional) 1,
        put: Option<Put> = (message, optional) 2,
    }
    Operated {
        ranged: Option<Ranged> = (message, optional) 1,
    }
    Txn {
        compare: Compare = (message, required) 1,
        success: Operation = (message, required) 2,
        failure: Operation = (message, required) 3,
    }
    Transacted {
        header: Header = (message, required) 1,
        succeeded: bool = (bool) 2,
        response: Operated = (message, required) 3,
    }
    Watch {
        create: CreateWatch = (message, required) 1,
    }
    CreateWatch {
        key: String = (string) 1,
        range_end: String = (string) 2,
        start_revision: u64 = (uint64) 3,
    }
    Watched {
        canceled: bool = (bool) 4,
        events: Vec<WatchEvent> = (message, repeated) 11,
    }
    WatchEvent {
        kv: KeyValue = (message, required) 2,
    }
    ListMembers {}
    Member {
        id: u64 = (uint64) 1,
        peer_urls: Vec<String> = (string, repeated) 3,
    }
    Members {
        members: Vec<Member> = (message, repeated) 2,
    }
    AddMember {
        peer_url: String = (string) 1,
    }
    RemoveMember {
        id: u64 = (uint64) 1,
    }
    GetStatus {}
    MemberStatus {
        header: Header = (message, required) 1,
        leader: u64 = (uint64) 4,
        raft_term: u64 = (uint64) 6,
    }
    MoveLeader {
        target_id: u64 = (uint64) 1,
    }
}

/// The [`Compare::target`] that compares a key's latest revision.
pub const COMPARE_MOD_REVISION: i32 = 2;

//! What the translation needs of a replica or a follower. The node applies rights and quotas, as it does for its own API.

use std::any::Any;
use std::sync::Arc;

use axum::http::Extensions;
use bytes::Bytes;
use futures::future::BoxFuture;
use quorumline_api::append_request::Operation;
use quorumline_api::{
    AppendResponse, Entry, Error, LeasesRequest, LeasesResponse, QueryRequest, QueryResponse,
};
use quorumline_state::Revisions;

use crate::pb::ResponseHeader;

pub trait Connect: Send + Sync {
    /// The node, acting for whoever made the request with these extensions.
    fn connect(&self, extensions: &Extensions) -> Result<Arc<dyn Node>, Error>;

    /// Whether every kind of call would be answered now.
    fn is_serving(&self) -> bool;
}

/// Counts memory against the caller until it is dropped.
pub type Held = Box<dyn Any + Send + Sync>;

pub type Detached = Box<dyn FnOnce(Arc<dyn Node>) -> BoxFuture<'static, ()>>;

#[tonic::async_trait]
pub trait Node: Send + Sync {
    /// Takes effect at most once. etcd's clients never resend a write, so the node does, under a request ID of its own.
    async fn append(&self, operation: Operation) -> Result<AppendResponse, Error>;

    /// Starts work that outlasts the call and its connection. A node that stops waits for it, as for an open call. The node that
    /// it is given resends an append until the outcome is known, for up to [`crate::DETACHED_RETRY_TIME`].
    fn detach(&self, work: Detached);

    /// For detached work that only takes back its call's own write. It goes on if the caller's certificate has been revoked.
    fn for_clean_up(&self) -> Arc<dyn Node>;

    async fn query(&self, request: QueryRequest) -> Result<QueryResponse, Error>;

    async fn leases(&self, request: LeasesRequest) -> Result<LeasesResponse, Error>;

    /// Returns once the node's store holds every write that was acknowledged anywhere before the call.
    async fn barrier(&self) -> Result<(), Error>;

    /// Returns once the node's store has this position.
    async fn reach(&self, position: u64);

    /// Waits a little for the node's store to hold the writes that this node has acknowledged. A member of etcd always does.
    async fn settle(&self);

    /// As of the node's store.
    fn revisions(&self) -> Result<Revisions, Error>;

    /// Fails while the node would refuse any stale read, since its store may be empty, old or a clone's.
    fn check_is_readable(&self) -> Result<(), Error>;

    /// Fails unless the node keeps the keys with this prefix, and the caller may read them. It may wait for a right that is new.
    async fn admit_watch(&self, prefix: &str) -> Result<(), Error>;

    /// Judges by the rights that the store holds now. Before a denial, it makes sure that those are the latest.
    async fn check_may_read(&self, prefix: &str) -> Result<(), Error>;

    /// The log after this revision, or from its end if that is earlier. If that is no longer kept, this and the cursor fail with
    /// `COMPACTED` and the first revision that is.
    async fn follow(&self, revision: u64) -> Result<Box<dyn Cursor>, Error>;

    /// How many previous values to ask for at once.
    fn previous_count(&self) -> usize;

    /// For the first few changes, and at least one: the key's entry before that revision. Fails like [`Self::follow`].
    async fn previous(&self, changes: Vec<Replacing>) -> Result<Vec<Option<Entry>>, Error>;

    fn hold(&self, bytes: usize) -> Held;

    /// The call has dropped the pages that it has read so far, and so is no longer charged for them.
    fn forget_pages(&self);

    /// Whether more memory could cost the caller its connection.
    fn is_short_of_memory(&self) -> bool;

    /// Charges the call for a request that was compressed, unless too many large ones are under way.
    fn admit_inflated(&self, bytes: usize) -> bool;

    /// Reserves memory for a response of this size in all, unless too many large ones are under way.
    fn try_reserve(&self, bytes: usize) -> bool;

    /// Waits for that. Whatever had been read for the response must have been dropped.
    async fn reserve_afresh(&self, bytes: usize);

    /// Waits for memory for a stream's next response. It stays reserved until that has been sent.
    async fn reserve_next(&self, bytes: usize);

    /// Waits for the turn to build and send a stream's next response.
    async fn take_turn(&self, bytes: usize);

    /// A response is about to show this revision.
    fn handle_shown(&self, revision: u64);

    /// The cluster's ID and the node's.
    fn ids(&self) -> (u64, u64);

    fn cluster(&self) -> Result<Cluster, Error>;

    /// Whether it has not heard from a majority for several seconds, and has no source that takes its writes.
    fn is_cut_off(&self) -> bool;

    /// Whether its store may lack writes from several seconds ago. A follower may still forward.
    fn is_stale(&self) -> bool;

    /// Returns once the node is shutting down.
    async fn stopping(&self);
}

impl dyn Node + '_ {
    pub(crate) fn header(&self, revision: u64) -> Option<ResponseHeader> {
        self.handle_shown(revision);
        let (cluster_id, member_id) = self.ids();
        Some(ResponseHeader { cluster_id, member_id, revision: revision.cast_signed(), raft_term: 1 })
    }

    pub(crate) fn current_header(&self) -> Result<Option<ResponseHeader>, Error> {
        self.check_is_readable()?;
        Ok(self.header(self.revisions()?.current))
    }
}

/// A change whose previous value is wanted.
pub struct Replacing {
    pub key: Bytes,
    pub position: u64,
    pub revision: u64,
    /// A position at which the key had that value. Changes that are asked for together have the same.
    pub replaced_as_of: u64,
}

/// A place in the log. It checks no rights.
#[tonic::async_trait]
pub trait Cursor: Send {
    /// The reader wants the entries with these prefixes too, or if they `are_all`, only those. The cursor may leave out any
    /// others. Call it before the first wait.
    fn set_prefixes(&mut self, prefixes: &mut dyn Iterator<Item = &str>, are_all: bool);

    /// Waits for something to read, or for about a second. Meanwhile it may skip entries that lack the prefix.
    /// Nothing is lost if it is cancelled.
    async fn wait(&mut self, prefix: &str);

    /// What [`Self::wait`] has found.
    async fn read(&mut self) -> Result<Batch, Error>;
}

/// Entries with their metadata, which may be shared with other readers.
pub type Entries = Arc<dyn AsRef<[Entry]> + Send + Sync>;

pub struct Batch {
    /// Consecutive, and of whole revisions. The first may begin with entries from before the cursor.
    pub pages: Vec<Entries>,
    /// The cursor has now passed every entry up to this revision.
    pub revision: u64,
    /// It has left out no entry of a later revision than this. The two differ while it does not know just where it is.
    pub revision_max: u64,
}

pub struct Cluster {
    /// Empty at a follower.
    pub members: Vec<Member>,
    pub first_proposer: Option<u64>,
    pub is_serving: bool,
    pub has_tls: bool,
    pub are_disks_full: bool,
    pub position: u64,
    pub disk_bytes: u64,
    pub quota_bytes: Option<u64>,
}

pub struct Member {
    pub id: u64,
    pub name: String,
    pub peer_address: String,
    pub client_address: String,
    pub is_voter: bool,
}

//! How far each answer shows the log to have come. A session is the highest of these positions.
//!
//! Each struct is taken apart without `..`, so that whoever adds a field to the API must decide here whether it
//! shows a position. An entry never lies beyond the position of the answer that holds it.

use crate::answer::Response;
use crate::{
    AppendResponse, Error, GetResponse, HistoryResponse, LeasesResponse, ListResponse, QueryResponse,
    ReadResponse, StreamsResponse, SubscribeResponse,
};

impl Response {
    /// `writes` is how many the request had. It matters only with a replica of a release that sends no `as_of`.
    pub fn position_shown(&self, writes: usize) -> u64 {
        match self {
            Self::Append(AppendResponse { position, as_of, .. }) => {
                position.saturating_add(writes.saturating_sub(1) as u64).max(*as_of)
            }
            Self::Get(GetResponse {
                position,
                entry: _,
                staleness_ms: _,
                epochs: _,
                moves: _,
                awaited_moves: _,
                revision: _,
                compacted_revision: _,
            })
            | Self::Read(ReadResponse { position, entries: _, next: _, staleness_ms: _ })
            | Self::Query(QueryResponse {
                recent: _,
                position,
                txn: _,
                revision: _,
                compacted_revision: _,
                staleness_ms: _,
            })
            | Self::Leases(LeasesResponse { position, leases: _, next_page: _, revision: _, snapshot: _ })
            | Self::History(HistoryResponse {
                position,
                entries: _,
                next_at: _,
                kept_from: _,
                staleness_ms: _,
            })
            | Self::Streams(StreamsResponse { position, streams: _, purges: _ })
            | Self::List(ListResponse { position, entries: _, next_page: _, staleness_ms: _ }) => *position,
            Self::Error(error) => error.position_shown(),
        }
    }
}

impl Error {
    pub fn position_shown(&self) -> u64 {
        let Self {
            as_of,
            first_position,
            current,
            code: _,
            message: _,
            retry_after_ms: _,
            current_omitted: _,
            not_kept: _,
            other_history: _,
            revision: _,
        } = self;
        // A log that keeps nothing has its first position one beyond its end.
        let trimmed = first_position.saturating_sub(1);
        current.iter().map(|key| key.position).fold(trimmed.max(*as_of), u64::max)
    }
}

impl SubscribeResponse {
    /// How far the log is known to go, at this replica or at its peers.
    pub fn known_head(&self) -> u64 {
        self.position_shown().max(self.peers_head)
    }

    pub fn position_shown(&self) -> u64 {
        let Self {
            position,
            head,
            peers_head: _,
            mark: _,
            gaps: _,
            part: _,
            entries: _,
            staleness_ms: _,
            wants_ack: _,
            epochs: _,
            moves: _,
            cluster_version: _,
            revision: _,
            compacted_revision: _,
            stop_position: _,
            stop_revision: _,
            is_checked: _,
            uncompacted_position: _,
            uncompacted_revision: _,
            clock_ms: _,
            time_ms: _,
            fragment: _,
            standstills: _,
            is_last_fragment: _,
            packs: _,
            head_age_ms: _,
            ancestry: _,
        } = self;
        *position.max(head)
    }
}

//! All that goes into a [`Replica`](crate::Replica), and all that comes out.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::Urgency;
use quorumline_store as store;

use crate::bulk::{Question, Response};
use crate::consensus::{
    ChangeRefused, ChangeTerms, Checkpoint, DiskId, Fork, KeyId, Malformed, Member, MemberId, Read,
    RevokedKeys, Write,
};
use crate::disks::{Job, SlotAnswers};
use crate::screen::Append;
use crate::waiters::{Reply, Writer};

/// What a driver has found on the disks at a start, besides the WAL's records.
#[derive(Default)]
pub struct Findings {
    /// The store lacks slots that an earlier incarnation had synced.
    pub has_gone_back: bool,
    /// How far the log's time has come. A clock that is behind that is wrong.
    pub log_time_ms: u64,
    /// An earlier incarnation knew that this member was removed.
    pub is_removed: bool,
    /// The last incarnation discarded, for its space, a store that answered reads at this slot.
    pub discarded_slot: Option<u64>,
    /// The [`whole_under`](crate::ReplicaStatus::whole_under) that an earlier incarnation saved.
    pub whole_under: Option<DiskId>,
}

/// One input. A batch may have them in any order, and they take effect in that order.
pub enum Input<T> {
    /// What the wall clock shows, and a clock that cannot be set but counts suspensions of the machine. Every turn needs
    /// one, read after its calls have arrived: the times of entries come from it.
    Clocks {
        since_1970: Duration,
        steady: Duration,
    },
    /// While the process is short of memory, the replica keeps no slot that a majority has stored.
    Memory {
        is_short: bool,
    },
    /// A graceful stop has begun. The replica works on, and its status tells clients to leave.
    Draining,

    /// There is a connection to this peer, whose ID the transport has verified. Say so again whenever the size of
    /// datagram that it takes changes.
    Connected {
        peer: MemberId,
        datagram_bytes: usize,
    },
    Disconnected(MemberId),
    /// The keys that the peer's open connections have shown. It comes before a connection with a new key is used.
    Keys {
        peer: MemberId,
        keys: Vec<KeyId>,
    },
    /// The key with which the peer's next datagrams were sent, directly or through a tunnel.
    SendingKey {
        peer: MemberId,
        key: KeyId,
    },
    /// A datagram from a connected peer, which came off the socket at `arrived_at`.
    Datagram {
        from: MemberId,
        arrived_at: Duration,
        bytes: Bytes,
    },
    /// A message that has already left a link. Only a simulator has these, to repeat a message long afterwards.
    Message {
        from: MemberId,
        bytes: Bytes,
    },
    /// A packet that the transport has made of [`Ready::to_encrypt`]. Neighbours will forward it.
    Encrypted {
        to: MemberId,
        packet: Bytes,
    },
    /// A datagram that the transport has made of [`Ready::to_decrypt`], from a peer whose ID it has verified.
    Decrypted {
        from: MemberId,
        bytes: Bytes,
    },
    /// The driver's message about sessions' marks, for one peer or else for all. It may be lost.
    Marks {
        to: Option<MemberId>,
        message: Bytes,
    },

    /// A call, with the token that comes back once in [`Ready::answers`].
    Call(Call, T),
    /// A request to change the members, which gets one of [`Ready::verdicts`].
    Change(Change),
    /// Proposes these revoked peer keys in place of those of the members' `base_version`. The status shows whether they won.
    RevokeKeys {
        base_version: u64,
        keys: RevokedKeys,
    },
    /// Voids the operators' commands that began at or before this version of the members.
    CallOffChanges {
        base_version: u64,
    },
    Report(Report),
}

/// Something that a caller waits for.
pub enum Call {
    /// An append, for admission. One writer's appends enter the lane in the order of their calls.
    Append { writer: Writer, urgency: Urgency, append: Append },
    /// A linearizable read. It is answered once the store holds everything that any replica acknowledged before this
    /// call, and usually writes nothing.
    Read,
    /// Like a read, but it commits an empty command, and so shows that a majority's disks work.
    Barrier,
    /// One of the replica's own commands, such as a lease's expiry. They skip admission, so the caller keeps them few.
    Own(Bytes),
}

/// New members in place of those of `base_version`. The status shows whether they won.
pub struct Change {
    pub base_version: u64,
    pub list: Vec<Member>,
    pub terms: ChangeTerms,
}

/// What the WAL or the store has done. The crate `quorumline-driver` does that work, and makes these.
pub enum Report {
    /// Every WAL record numbered below `records_end` is synced, and the anchor after it.
    Synced { records_end: u64 },
    /// The outcome of one of [`Ready::reads`].
    ReadBack { read: Read, records: io::Result<Vec<Bytes>> },
    /// The store has applied the oldest [`Job::Apply`].
    Applied(SlotAnswers),
    /// What the store has synced, at the start and after each checkpoint, and whether its log has had a purge.
    Stored { store: store::Status, has_purged: bool },
    /// A request of the transfer that is under way. It gets one of [`Ready::responses`], unless the transfer ends first.
    Asks(store::Request),
    /// A [`Job::CatchUp`] has ended, finished or not. The replica goes on from where the store now stands.
    CaughtUp { checkpoint: Checkpoint, is_out_of_space: bool },
    /// A [`Job::Backfill`] has ended, finished or not.
    Backfilled { is_out_of_space: bool },
    /// The store's answer to one of [`Ready::questions`].
    Served { ticket: u64, answer: Bytes },
}

/// Datagrams for one peer, which should leave together. Any of them may be lost.
pub type Transmit = quorumline_flow::Transmit<MemberId>;

/// The work that a replica has for its driver. The replica only appends to these queues, and the driver drains them, so
/// one `Ready` serves for every turn.
///
/// No queue must wait for another: a vote enters `transmits` only after its [`Report::Synced`]. The replica counts the
/// disk work that has no report yet, and stops adding to it at a limit.
pub struct Ready<T> {
    /// Records for the WAL, to append and sync in order.
    pub writes: VecDeque<Write>,
    /// Records to read back from the WAL.
    pub reads: VecDeque<Read>,
    pub jobs: VecDeque<Job>,
    /// The requests of peers' transfers, which the store may serve on any thread.
    pub questions: VecDeque<Question>,
    /// For the transfer that is under way.
    pub responses: VecDeque<Response>,
    /// Whether that transfer should end now. Each turn sets this anew.
    pub should_abandon_transfer: bool,

    pub transmits: VecDeque<Transmit>,
    /// Datagrams for peers that have no good link. They come back as [`Input::Encrypted`].
    pub to_encrypt: VecDeque<Transmit>,
    /// Packets that neighbours have forwarded, with their alleged senders. They come back as [`Input::Decrypted`].
    pub to_decrypt: VecDeque<(MemberId, Bytes)>,
    /// Verified members' messages about sessions' marks.
    pub marks: VecDeque<(MemberId, Bytes)>,

    pub answers: VecDeque<(T, Reply)>,
    /// One for each [`Input::Change`], in order.
    pub verdicts: VecDeque<Result<(), ChangeRefused>>,
}

impl<T> Default for Ready<T> {
    fn default() -> Self {
        Self {
            writes: VecDeque::new(),
            reads: VecDeque::new(),
            jobs: VecDeque::new(),
            questions: VecDeque::new(),
            responses: VecDeque::new(),
            should_abandon_transfer: false,
            transmits: VecDeque::new(),
            to_encrypt: VecDeque::new(),
            to_decrypt: VecDeque::new(),
            marks: VecDeque::new(),
            answers: VecDeque::new(),
            verdicts: VecDeque::new(),
        }
    }
}

/// Why a replica must take no further turn. Its driver must not act on what the failed turn has put in [`Ready`].
#[derive(Debug)]
pub enum Stop {
    /// Its data may be a clone's, and is too far behind for the peers to check. It starts again with none.
    Unprovable,
    /// It starts again as part of a move for which a majority was vouched for.
    JoinedMove,
    /// Its log differs from that of a majority.
    Forked(Fork),
    /// Records that it needs cannot be read back from the WAL, or do not decode.
    Unreadable(io::Error),
    Malformed(Malformed),
}

/// A peer sent bytes that no release of this program would send. They were ignored.
#[derive(Debug, thiserror::Error)]
pub enum BadInput {
    #[error(transparent)]
    Datagram(#[from] quorumline_flow::Malformed),
    #[error(transparent)]
    Message(#[from] Malformed),
}

/// How a peer's message has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Link,
    /// Through neighbours, which have forwarded its encrypted packets.
    Tunnel,
}

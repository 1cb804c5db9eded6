//! A batch: the unit in which a lane's commands are numbered, sent and written.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use quorumline_version::ClusterVersion;
use quorumline_version::codec::Since;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::checksum::Summand;
use crate::codec::{counter, encode_at};
use crate::cut::Incarnation;
use crate::era::{SlotId, Value};
use crate::members::Change;

/// A batch is the first variant both of a message and of a WAL record.
const BATCH_VARIANT: u32 = 0;
/// A batch itself, its places in the lane and in the history, and what its allocations waste.
const OVERHEAD_BYTES: usize = 4 * (size_of::<Header>() + size_of::<Vec<u8>>() + size_of::<Bytes>());

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub incarnation: Incarnation,
    #[serde(deserialize_with = "counter::deserialize")]
    pub index: u64,
    /// The last piece is not a whole command: the next batch's first piece goes on with it.
    /// No cut ends on such a batch.
    pub continued: bool,
    /// A slot that the lane's owner opens as first proposer. Riding in the lane, the proposal is
    /// repaired and relayed like any batch.
    pub opens: Option<(SlotId, Arc<Value>)>,
    #[serde(with = "tagged_change")]
    pub change: Option<Box<Change>>,
    /// Only in a batch that has pieces.
    pub start: Since<5, Option<Start>>,
}

/// What the survivor of a lost majority needs to use a batch whose predecessor it lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    /// The first piece goes on with the last batch's. The first command then begins with the second piece.
    pub is_within_command: bool,
    /// Milliseconds since 1970 on its owner's clock, or 0 if that has not been checked.
    pub sent_ms: u64,
}

/// The golden files of earlier cluster versions show a header without its later field.
impl std::fmt::Debug for Header {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = f.debug_struct("Header");
        fields.field("incarnation", &self.incarnation).field("index", &self.index);
        fields.field("continued", &self.continued).field("opens", &self.opens).field("change", &self.change);
        self.start.0.inspect(|start| _ = fields.field("start", start));
        fields.finish()
    }
}

/// Encodes a change like an `Option`, with further tags for one that is a move, is signed, or revokes keys.
mod tagged_change {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::members::Signatures;
    use crate::members::{Change, Move};
    use crate::revoked_keys::RevokedKeys;

    #[derive(Serialize, Deserialize)]
    enum Tagged<C> {
        None,
        Members(C),
        Move(C, Move),
        Signed(C, Option<Move>, Signatures),
        /// From cluster version 4 on.
        Revoking(C, RevokedKeys),
    }

    pub fn serialize<S: Serializer>(change: &Option<Box<Change>>, serializer: S) -> Result<S::Ok, S::Error> {
        let tagged = change.as_deref().map_or(Tagged::None, |change| match change.moved {
            _ if let Some(keys) = &change.revoked => Tagged::Revoking(change, keys.clone()),
            moved if !change.signatures.is_empty() => {
                Tagged::Signed(change, moved, change.signatures.clone())
            }
            Some(moved) => Tagged::Move(change, moved),
            None => Tagged::Members(change),
        });
        tagged.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Box<Change>>, D::Error> {
        Ok(match Tagged::<Change>::deserialize(deserializer)? {
            Tagged::None => None,
            Tagged::Members(change) => Some(Box::new(change)),
            Tagged::Revoking(change, keys) => Some(Box::new(Change { revoked: Some(keys), ..change })),
            Tagged::Move(change, moved) => Some(Box::new(Change { moved: Some(moved), ..change })),
            Tagged::Signed(change, moved, signatures) => {
                Some(Box::new(Change { moved, signatures, ..change }))
            }
        })
    }
}

/// A batch as it is encoded, with its pieces still in the buffer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EncodedBatch<'a> {
    pub header: Header,
    #[serde(borrow)]
    pieces: Vec<Piece<'a>>,
}

/// Serde would write a plain slice one byte at a time.
#[derive(Debug, Deserialize)]
struct Piece<'a>(&'a [u8]);

impl Serialize for Piece<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

#[derive(Debug)]
pub(crate) struct Batch {
    pub header: Header,
    /// Where each is in `encoded`.
    pieces: Vec<Range<u32>>,
    /// The batch as a message, which is also the batch as a record.
    pub encoded: Bytes,
    /// See [`Summand::Digest`].
    digest: Option<u64>,
    weights: OnceLock<Weights>,
}

/// What a [`Weigh`] makes of a batch's first piece, and of all others, if each begins a command. A [stub](Batch::stub) is left out.
#[derive(Clone, Copy, Debug)]
struct Weights {
    first: u64,
    rest: u64,
}

/// Gives a figure for a command, from no more than its first 48 bytes. Each batch remembers the figures, so a replica must
/// always use the same function.
pub type Weigh = fn(&[u8]) -> u64;
const WEIGHED_BYTES: usize = 48;

impl Batch {
    pub fn new(header: Header, pieces: &[&[u8]]) -> Arc<Self> {
        // This is the encoding of an `EncodedBatch`, whose pieces come last, each after its length. Written here, it goes
        // straight into a buffer of its exact size.
        let version = if header.start.0.is_some() { ClusterVersion::V5 } else { ClusterVersion::FIRST };
        let start = encode_at(version, &(BATCH_VARIANT, &header, pieces.len()));
        let encoded_bytes = |piece: &&[u8]| piece.len() + (piece.len().max(1).ilog2() / 7 + 1) as usize;
        let mut encoded = Vec::with_capacity(start.len() + pieces.iter().map(encoded_bytes).sum::<usize>());
        encoded.extend_from_slice(&start);
        let add = |piece: &&[u8]| {
            encoded
                .extend_from_slice(postcard::to_slice(&piece.len(), &mut [0; 10]).expect("any length fits"));
            encoded.extend_from_slice(piece);
            (encoded.len() - piece.len()) as u32..encoded.len() as u32
        };
        let pieces = pieces.iter().map(add).collect();
        Self::of(header, pieces, encoded.into())
    }

    /// Builds a batch that was decoded from `buffer`, with its pieces pointing into `encoded`. That must hold the same
    /// bytes, and must not be a slice of a larger allocation.
    pub fn decoded(batch: EncodedBatch<'_>, buffer: &[u8], encoded: Bytes) -> Arc<Self> {
        let piece = |Piece(piece): &Piece| {
            let start = piece.as_ptr().addr() - buffer.as_ptr().addr();
            start as u32..(start + piece.len()) as u32
        };
        Self::of(batch.header, batch.pieces.iter().map(piece).collect(), encoded)
    }

    fn of(header: Header, pieces: Vec<Range<u32>>, encoded: Bytes) -> Arc<Self> {
        let digest = header.start.0.map(|_| Summand::digest(&encoded));
        Arc::new(Self { header, pieces, encoded, digest, weights: OnceLock::new() })
    }

    /// What it adds to the log's checksum.
    pub fn summand(&self) -> Summand<'_> {
        self.digest.map_or(Summand::Bytes(&self.encoded), Summand::Digest)
    }

    /// Reads the start of each piece, unless that has been done. It costs least while the batch is still in the cache.
    pub fn weigh(&self, weigh: Weigh) {
        self.weights(weigh);
    }

    fn weights(&self, weigh: Weigh) -> Weights {
        *self.weights.get_or_init(|| {
            let pieces = &self.pieces[..self.pieces.len() - usize::from(self.stub().is_some())];
            let mut weights = pieces.iter().map(|place| weigh(self.piece(place)));
            Weights { first: weights.next().unwrap_or(0), rest: weights.fold(0, u64::saturating_add) }
        })
    }

    /// The last piece, if it goes on in the next batch and is too short to be weighed by itself.
    fn stub(&self) -> Option<&[u8]> {
        let last = self.pieces.last().filter(|last| self.header.continued && last.len() < WEIGHED_BYTES);
        last.map(|place| self.piece(place))
    }

    fn piece(&self, place: &Range<u32>) -> &[u8] {
        &self.encoded[place.start as usize..place.end as usize]
    }

    /// Whether applying it does anything.
    pub fn has_content(&self) -> bool {
        !self.pieces.is_empty() || self.header.change.is_some()
    }

    /// How many commands end in it.
    pub fn commands_ended(&self) -> usize {
        self.pieces.len().saturating_sub(self.header.continued.into())
    }

    /// Roughly what it takes to hold this batch, and to give its commands to the store.
    pub fn memory_bytes(&self) -> usize {
        self.encoded.len() + self.pieces.len() * size_of::<Bytes>() + OVERHEAD_BYTES
    }
}

/// One command of a batch, or of several. Reading it touches no count of references.
pub enum BatchedCommand<'a> {
    /// It lies at this place in one batch.
    Within(&'a Bytes, Range<usize>),
    /// It was put together from the pieces in several.
    Joined(Vec<u8>),
}

impl AsRef<[u8]> for BatchedCommand<'_> {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Within(batch, place) => &batch[place.clone()],
            Self::Joined(command) => command,
        }
    }
}

impl From<BatchedCommand<'_>> for Bytes {
    fn from(command: BatchedCommand<'_>) -> Bytes {
        match command {
            BatchedCommand::Within(batch, place) => batch.slice(place),
            BatchedCommand::Joined(command) => command.into(),
        }
    }
}

/// The commands in consecutive batches, put back together, each with its lane.
pub(crate) fn commands(batches: &[Arc<Batch>]) -> impl Iterator<Item = (Incarnation, BatchedCommand<'_>)> {
    let pieces = batches.iter().flat_map(|batch| (1..).zip(&batch.pieces).map(move |piece| (batch, piece)));
    let mut parts = SmallVec::<[&[u8]; 2]>::new();
    pieces.filter_map(move |(batch, (count, place))| {
        let place = place.start as usize..place.end as usize;
        let goes_on = batch.header.continued && count == batch.pieces.len();
        if !goes_on && parts.is_empty() {
            return Some((batch.header.incarnation, BatchedCommand::Within(&batch.encoded, place)));
        }
        parts.push(&batch.encoded[place]);
        (!goes_on)
            .then(|| (batch.header.incarnation, BatchedCommand::Joined(std::mem::take(&mut parts).concat())))
    })
}

/// The sum of what `weigh` gives for each of the [`commands`] in consecutive batches.
pub(crate) fn weight(batches: &[Arc<Batch>], weigh: Weigh) -> u64 {
    let (mut sum, mut is_within_command) = (0_u64, false);
    for (at, batch) in batches.iter().enumerate() {
        let Weights { first, rest } = batch.weights(weigh);
        sum = sum.saturating_add(rest).saturating_add(if is_within_command { 0 } else { first });
        if let Some(stub) = batch.stub().filter(|_| !is_within_command || batch.pieces.len() > 1) {
            let mut start = stub.to_vec();
            for (next, place) in batches[at + 1..].iter().filter_map(|it| Some((it, it.pieces.first()?))) {
                start.extend(next.piece(place).iter().take(WEIGHED_BYTES));
                if start.len() >= WEIGHED_BYTES || next.pieces.len() > 1 || !next.header.continued {
                    break;
                }
            }
            sum = sum.saturating_add(weigh(&start));
        }
        is_within_command = if batch.pieces.is_empty() { is_within_command } else { batch.header.continued };
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::COUNTER_MAX;
    use crate::testing::incarnation;

    #[test]
    fn each_command_is_weighed_once_by_its_own_start_wherever_batches_divide_it() {
        let weigh: Weigh =
            |bytes| (1..).zip(bytes.iter().take(WEIGHED_BYTES)).map(|(at, it)| at * *it as u64).sum();
        let all = [3_u8, 120, 0, 70].map(|length| Vec::from_iter((0..length).map(|at| length - at)));
        for room in 1..200 {
            let (mut batches, mut pieces, mut left) = (Vec::new(), Vec::new(), room);
            let header = |continued| Header { continued, ..crate::testing::header(incarnation(1, 1), 0) };
            for mut rest in all.iter().map(Vec::as_slice) {
                while rest.len() > left {
                    pieces.push(&rest[..left]);
                    batches.push(Batch::new(header(true), &std::mem::take(&mut pieces)));
                    (rest, left) = (&rest[left..], room);
                }
                pieces.push(rest);
                left -= rest.len();
            }
            batches.push(Batch::new(header(false), &pieces));
            assert_eq!(weight(&batches, weigh), all.iter().map(|it| weigh(it)).sum::<u64>(), "{room}");
        }
    }

    #[test]
    fn only_a_batch_that_no_earlier_release_reads_is_summed_by_its_digest() {
        let batch = |start, bytes| {
            Batch::new(
                Header { start: Since(start), ..crate::testing::header(incarnation(1, 1), 0) },
                &[bytes],
            )
        };
        assert!(matches!(batch(None, b"a").summand(), Summand::Bytes(_)));
        let start = Some(Start { is_within_command: false, sent_ms: 0 });
        let made = batch(start, b"a");
        let Ok(crate::wal::Record::Batch(read)) = crate::codec::decode(&made.encoded) else { panic!() };
        let read = Batch::decoded(read, &made.encoded, made.encoded.clone());
        assert!(
            made.digest.is_some() && made.digest == read.digest && made.digest != batch(start, b"b").digest
        );
    }

    #[test]
    fn a_new_batch_has_its_pieces_whatever_their_lengths_and_its_counters() {
        let pieces = [0, 1, 127, 128, 0, 16_383, 16_384, 2].map(|length| vec![length as u8 ^ 5; length]);
        let header = Header {
            incarnation: incarnation(1, COUNTER_MAX + 1),
            index: 0,
            continued: false,
            opens: None,
            change: None,
            start: Since(None),
        };
        let batch = Batch::new(header.clone(), &pieces.each_ref().map(Vec::as_slice));
        let encoded = EncodedBatch { header, pieces: pieces.iter().map(|piece| Piece(piece)).collect() };
        assert_eq!(batch.encoded, encode_at(ClusterVersion::FIRST, &(BATCH_VARIANT, encoded)));
        assert_eq!(Vec::from_iter(commands(&[batch]).map(|(_, command)| Bytes::from(command))), pieces);
    }
}

//! Starting a run, from the store's checkpoint and the WAL's records.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

use super::{Agreement, Tip};
use crate::backstop::Backstop;
use crate::batch::Batch;
use crate::checkpoint::Checkpoint;
use crate::codec::{Malformed, decode};
use crate::cut::Run;
use crate::gate::Gate;
use crate::handshake::Handshakes;
use crate::history::History;
use crate::identity::Identity;
use crate::lane::OwnLane;
use crate::members::{DiskId, MemberId};
use crate::retirement::Retirement;
use crate::rolls::Rolls;
use crate::store::StoreProgress;
use crate::wal::{Base, Place, Record, Wal};

/// What a replica starts from. All of it must be synced, not merely readable.
#[derive(Debug)]
pub struct Start {
    /// Which member we are.
    pub me: MemberId,
    /// Random, and fresh at each start: it names the run and draws its priorities.
    pub seed: [u8; 32],
    /// Where the store stands.
    pub checkpoint: Checkpoint,
    /// The number of `records[0]`, or of the next record if there are none.
    pub first_record: u64,
    /// The WAL. If it is empty we take a new disk ID, and vote again once the members name that.
    pub records: Vec<Bytes>,
    /// After a majority has found nothing wrong with our disk, how long the rest get to say that it is old.
    pub start_grace: Duration,
    /// This is [`ROLL_WAIT`](crate::limits::ROLL_WAIT), or zero in a test that plays a few peers by hand.
    pub roll_wait: Duration,
    /// How much of the applied slots to keep in memory for peers that lag.
    pub history_bytes: usize,
}

impl Agreement {
    /// Starts a new run. It votes once a majority has confirmed that its disk is not an old one.
    pub fn start(start: Start, now: Duration) -> Result<Self, Malformed> {
        let Start { me, seed, checkpoint, first_record, records, start_grace, roll_wait, history_bytes } =
            start;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let decoded = records.iter().map(|record| decode(record)).collect::<Result<Vec<Record>, _>>()?;
        let base = decoded.iter().rev().find_map(|record| match record {
            Record::Base(base) | Record::FreshBase(base) => Some(base),
            _ => None,
        });
        let disk = base.map_or_else(|| DiskId(rng.next_u64()), |base| base.disk);
        let run = Run { member: me, generation: base.map_or(0, |base| base.generation), nonce: 0 };
        let retired = base.map(|base| base.retired.clone()).filter(|retired| retired.slot > checkpoint.slot);

        let mut agreement = Self {
            now,
            rng,
            wal: Wal::resume(first_record, &records),
            disk_room: Default::default(),
            refused_batch_bytes: 0,
            replayed_slot: 0,
            identity: Identity::new(disk, start_grace),
            vote_counts: Default::default(),
            vouching: Default::default(),
            own: OwnLane::new(run),
            lanes: Default::default(),
            recorder: Default::default(),
            tally: Default::default(),
            tip: Tip::after(&checkpoint),
            store: StoreProgress::new(&checkpoint),
            retirement: Retirement::new(retired.unwrap_or_else(|| checkpoint.point()), history_bytes),
            history: History::new(checkpoint),
            gate: Gate::new(now),
            rolls: Rolls::new(roll_wait),
            peers: Default::default(),
            handshakes: Handshakes::new(now, xxh3_64(&seed), start_grace),
            announcer: Default::default(),
            backstop: Backstop::new(now),
        };
        agreement.lanes.drop_through(&agreement.retirement.retired().cut, |_| false);
        let void = decoded.iter().rposition(|record| matches!(record, Record::FreshBase(_))).unwrap_or(0);
        let first = Place { number: first_record, offset: 0 };
        let places =
            records.iter().scan(first, |next, bytes| Some(std::mem::replace(next, next.after(bytes))));
        for ((record, bytes), place) in decoded.into_iter().zip(&records).zip(places).skip(void) {
            if matches!(&record, Record::Decided { slot, value } if agreement.is_other_decision(*slot, value))
            {
                return Err(Malformed::Conflict);
            }
            agreement.replay(record, bytes, place);
        }
        agreement.begin_run_after(run);
        agreement.run_pipeline();
        Ok(agreement)
    }

    fn replay(&mut self, record: Record, bytes: &[u8], place: Place) {
        let retired = self.retirement.retired().slot;
        match record {
            Record::Batch(batch) if self.needs(&batch.header) => {
                self.keep(&Batch::decoded(batch, bytes), Some(place))
            }
            Record::Batch(_) => {}
            Record::Base(Base { votes, .. }) | Record::FreshBase(Base { votes, .. }) => {
                self.recorder.recover_votes(votes)
            }
            Record::Register { slot, register, votes } => {
                self.recorder.recover_votes(votes);
                if slot.number > retired {
                    self.recorder.recover(self.now, slot, register, place);
                }
            }
            Record::Decided { slot, value } if slot.number > retired => {
                self.replayed_slot = slot.number;
                self.decide(slot, value)
            }
            Record::Decided { .. } => {}
            Record::VoteCounts(counts) => self.hear_vote_counts(counts),
            Record::Doubt(doubt) => self.identity.set_doubt(doubt),
            Record::Vouched => {
                self.identity.set_doubt(None);
                self.vouching = self.vouching.vouched();
            }
            Record::Vouching(vouching) => self.vouching = vouching,
        }
    }
}

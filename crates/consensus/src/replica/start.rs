//! Starting a run, from the store's checkpoint and the WAL's records.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Replica;
use super::history::History;
use super::identity::Identity;
use super::senders::Senders;
use crate::checkpoint::Checkpoint;
use crate::codec::{Malformed, decode};
use crate::cut::Run;
use crate::lane::{Batch, OwnLane};
use crate::members::{DiskId, MemberId};
use crate::settings::Settings;
use crate::wal::{Base, Place, Record, Retired, Wal};

/// What a replica starts from. All of it must be synced, not merely readable.
#[derive(Debug)]
pub struct Start {
    /// Which member we are.
    pub me: MemberId,
    /// The tunable delays.
    pub settings: Settings,
    /// Random, and fresh at each start: it names the run and draws its priorities.
    pub seed: [u8; 32],
    /// Where the store stands.
    pub checkpoint: Checkpoint,
    /// The number of `records[0]`, or of the next record if there are none.
    pub first_record: u64,
    /// The WAL. If it is empty we take a new disk ID, and vote again once an era names that.
    pub records: Vec<Bytes>,
}

impl Replica {
    /// Starts a new run. It votes once a majority has vouched that its disk is not an old one.
    pub fn start(start: Start, now: Duration) -> Result<Self, Malformed> {
        let Start { me, settings, seed, checkpoint, first_record, records } = start;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let decoded = records.iter().map(|record| decode(record)).collect::<Result<Vec<Record>, _>>()?;
        let base = decoded.iter().rev().find_map(|record| match record {
            Record::Base(base) => Some(base),
            _ => None,
        });
        let identity = Identity::new(base.map_or_else(|| DiskId(rng.next_u64()), |base| base.disk));
        let run = Run { member: me, generation: base.map_or(0, |base| base.generation), nonce: 0 };
        let durable = Retired { slot: checkpoint.slot, cut: checkpoint.cut.clone() };
        let retired =
            base.map(|base| &base.retired).filter(|retired| retired.slot > durable.slot).unwrap_or(&durable);

        let mut replica = Self {
            me,
            settings,
            rng,
            now,
            wal: Wal::resume(first_record, first_record + records.len() as u64),
            identity,
            marks: Default::default(),
            senders: Senders::new(now),
            peers: Default::default(),
            divergences: Default::default(),
            view: Default::default(),
            own: OwnLane::new(run),
            lanes: Default::default(),
            fetcher: Default::default(),
            spread: Default::default(),
            recorder: Default::default(),
            proposing: Default::default(),
            ordering: Default::default(),
            decided: Default::default(),
            backers: Default::default(),
            open_slots: 0,
            delivered: checkpoint.slot,
            store_known: checkpoint.known,
            restored: None,
            history: History::new(checkpoint),
            retired: retired.clone(),
            deferred: Default::default(),
            durable,
            coverage: Default::default(),
            sending: Default::default(),
        };
        replica.lanes.drop_through(&replica.retired.cut, |_| false);
        for ((record, bytes), number) in decoded.into_iter().zip(&records).zip(first_record..) {
            if matches!(&record, Record::Decided { slot, value } if replica.is_other_decision(*slot, value)) {
                return Err(Malformed::Conflict);
            }
            replica.replay(record, bytes, Place { number, offset: 0 });
        }
        replica.begin_run(run);
        replica.walk_and_apply();
        replica.update_view();
        Ok(replica)
    }

    fn replay(&mut self, record: Record, bytes: &[u8], place: Place) {
        match record {
            Record::Batch(batch) if self.needs(&batch.header) => {
                self.keep(&Batch::decoded(batch, bytes), Some(place))
            }
            Record::Batch(_) => {}
            Record::Base(Base { votes, .. }) => self.recorder.votes = self.recorder.votes.max(votes),
            Record::Register { slot, register, votes } => {
                self.recorder.votes = self.recorder.votes.max(votes);
                if slot.number > self.retired.slot {
                    self.recorder.recover(self.now, slot, register, place);
                }
            }
            Record::Decided { slot, value } if slot.number > self.retired.slot => self.decide(slot, value),
            Record::Decided { .. } => {}
            Record::Marks(marks) => {
                marks.into_iter().for_each(|(disk, mark)| self.marks.merge(disk, mark, self.identity.disk));
            }
        }
    }
}

//! Starting an incarnation, from the store's checkpoint and the WAL's records.

use std::sync::Arc;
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
use crate::cut::Incarnation;
use crate::gate::Gate;
use crate::handshake::Handshakes;
use crate::history::History;
use crate::identity::Identity;
use crate::keyring::Keyring;
use crate::lane::OwnLane;
use crate::members::{DiskId, MemberId};
use crate::membership_check::MembershipCheck;
use crate::retirement::Retirement;
use crate::standing::{DiskState, Standing};
use crate::store::StoreProgress;
use crate::wal::{Base, Place, Record, Wal};

/// What a replica starts from. The records need only be readable, but all must be synced along with its first write.
#[derive(Debug)]
pub struct Start {
    /// Which member we are.
    pub me: MemberId,
    /// Random, and fresh at each start: it names the incarnation and draws its priorities.
    pub seed: [u8; 32],
    /// Where the store stands.
    pub checkpoint: Checkpoint,
    /// The number of `records[0]`, or of the next record if there are none.
    pub first_record: u64,
    /// The WAL's records. If there are none, the replica takes a new disk ID and votes again once the members list that
    /// ID.
    pub records: Vec<Bytes>,
    /// What the anchor says of that WAL.
    pub disk: DiskState,
    /// How long a rebooted disk waits for all voters, once it has heard from a majority.
    pub start_grace: Duration,
    /// Signs our answers to membership checks. Only a test that plays a few peers by hand leaves it out: every peer is then believed.
    pub keyring: Option<Arc<dyn Keyring>>,
    /// How much of the applied slots to keep in memory for peers that lag.
    pub history_bytes: usize,
}

impl Agreement {
    /// Starts a new incarnation. It votes once a majority has confirmed that its disk is not an old one.
    pub fn start(start: Start, now: Duration) -> Result<Self, Malformed> {
        Self::start_in_parts(start, now, |_| Ok(Vec::new()))
    }

    /// Like [`Self::start`], for a WAL that may not fit in memory. `start` has its first records, and `read_from`
    /// returns some records from any later number on, or none at the end.
    pub fn start_in_parts<E: From<Malformed>>(
        start: Start,
        now: Duration,
        mut read_from: impl FnMut(u64) -> Result<Vec<Bytes>, E>,
    ) -> Result<Self, E> {
        let Start {
            me,
            seed,
            checkpoint,
            first_record,
            records,
            disk: state,
            start_grace,
            keyring,
            history_bytes,
        } = start;
        let mut rng = ChaCha8Rng::from_seed(seed);
        let (mut base, mut void_before, mut vouched_at, mut void_votes) = (None, first_record, None, 0);
        let end = visit(first_record, &records, &mut read_from, |record, _, place| {
            match record {
                Record::Base(latest) => base = Some(latest),
                Record::FreshBase(latest) => {
                    (void_votes, base, void_before) = (latest.votes, Some(latest), place.number)
                }
                Record::Vouched { at_micros } => vouched_at = Some(at_micros),
                Record::Standing(_) => vouched_at = None,
                _ => {}
            }
            Ok(())
        })?;
        let base = base.as_ref();
        let disk = base.map_or_else(|| DiskId(rng.next_u64()), |base| base.disk);
        let incarnation = Incarnation { member: me, generation: base.map_or(0, |b| b.generation), nonce: 0 };
        let retired = base.map(|base| base.retired.clone()).filter(|retired| retired.slot > checkpoint.slot);

        let mut agreement = Self {
            now,
            rng,
            wal: Wal::resume(first_record, end),
            disk_space: Default::default(),
            refused_batch_bytes: 0,
            replayed_slot: 0,
            void_votes,
            identity: Identity::new(disk, start_grace),
            vote_counts: Default::default(),
            own: OwnLane::new(incarnation),
            lanes: Default::default(),
            recorder: Default::default(),
            tally: Default::default(),
            probes: Default::default(),
            tip: Tip::after(&checkpoint),
            store: StoreProgress::new(&checkpoint),
            retirement: Retirement::new(retired.unwrap_or_else(|| checkpoint.point()), history_bytes),
            clearing: Default::default(),
            spilled_ranges: Default::default(),
            advanced_at: None,
            catch_up_inflow: Default::default(),
            history: History::new(checkpoint),
            gate: Gate::new(now),
            membership_check: MembershipCheck::new(me, seed, keyring),
            peers: Default::default(),
            handshakes: Handshakes::new(now, xxh3_64(&seed)),
            vouches: Default::default(),
            later_members: Default::default(),
            announcer: Default::default(),
            backstop: Backstop::new(now),
        };
        agreement.lanes.drop_through(&agreement.retirement.retired().cut, |_| false);
        visit(first_record, &records, &mut read_from, |record, bytes, place| {
            let is_skipped = place.number < void_before || agreement.stow_record(&record, bytes.len(), place);
            if is_skipped { Ok(()) } else { agreement.replay(record, bytes, place) }
        })?;
        agreement.begin_incarnation_after(incarnation);
        agreement.apply_replayed();
        agreement.settle_standing(base.map(|_| state), vouched_at);
        Ok(agreement)
    }

    /// Applies the slots that are in memory. Those that the WAL has beyond them await a check once they are applied.
    fn apply_replayed(&mut self) {
        self.run_pipeline();
        let end = self.spilled_ranges.last_end().map_or(0, |end| end.max(self.replayed_slot));
        if end > self.applied().slot {
            self.handshakes.expect_replay(end);
        }
    }

    /// Combines the standing in the WAL with the anchor's verdict, and with any `vouch` since the last start. An empty
    /// WAL has no `state`, because its new disk ID has no votes to forget.
    fn settle_standing(&mut self, state: Option<DiskState>, vouched_at: Option<u64>) {
        let is_blank = state.is_none() || self.identity.standing.is_blank;
        let found = Standing { is_blank, ..self.identity.standing }.after_applying(self.applied());
        let vouched = vouched_at.map_or(found, |at| found.after_vouch(at));
        self.set_standing(state.map_or(vouched, |state| vouched.after_start(state)));
    }

    pub(super) fn replay(&mut self, record: Record, bytes: &[u8], place: Place) -> Result<(), Malformed> {
        let retired = self.retirement.retired().slot;
        match record {
            Record::Batch(batch) if self.needs(&batch.header) => {
                self.keep(&Batch::decoded(batch, bytes, Bytes::copy_from_slice(bytes)), Some(place))
            }
            Record::Batch(_) => {}
            Record::Base(Base { votes, .. }) | Record::FreshBase(Base { votes, .. }) => {
                self.recorder.recover_votes(votes)
            }
            Record::Register { slot, register, votes } => {
                self.recorder.recover_votes(votes);
                self.recorder.recover_voted(slot);
                if slot.number > retired {
                    self.recorder.recover(self.now, slot, register, place);
                }
            }
            Record::Decided { slot, value } if self.is_other_decision(slot, &value) => {
                return Err(Malformed::Conflict);
            }
            Record::Decided { slot, value } if slot.number > retired => {
                self.replayed_slot = slot.number;
                self.decide(slot, value);
                self.recorder.note_decided_at(self.now, slot, place);
            }
            Record::Decided { .. } => {}
            Record::VoteCounts(counts) => self.hear_vote_counts(counts),
            Record::Standing(standing) => _ = self.identity.replace_standing(standing, self.recorder.votes()),
            Record::UnprovenStart { version } => self.later_members.unproven_start = Some(version),
            // The operator has declared which disks are the latest, so the remembered vote counts no longer apply.
            Record::Vouched { .. } => self.vote_counts = Default::default(),
            Record::RetiredDoubt(_) | Record::RetiredVouch | Record::RetiredVouchCount(..) => {
                self.identity.standing.doubt = record.doubt_after(self.doubt());
            }
            Record::SpilledRange { after, through } if through.slot > retired => {
                self.spilled_ranges.push(after, through, &self.lanes);
                self.stow_all_but(&[], false);
            }
            Record::SpilledRange { .. } | Record::RetiredReference(..) => {}
        }
        Ok(())
    }
}

/// Decodes each record in turn, and returns the place after the last.
fn visit<E: From<Malformed>>(
    first_record: u64,
    first_part: &[Bytes],
    mut read_from: impl FnMut(u64) -> Result<Vec<Bytes>, E>,
    mut take: impl FnMut(Record, &[u8], Place) -> Result<(), Malformed>,
) -> Result<Place, E> {
    let (mut place, mut part) = (Place { number: first_record, offset: 0 }, first_part.to_vec());
    loop {
        for bytes in part {
            take(decode(&bytes)?, &bytes, place)?;
            place = place.after(&bytes);
        }
        part = read_from(place.number)?;
        if part.is_empty() {
            return Ok(place);
        }
    }
}

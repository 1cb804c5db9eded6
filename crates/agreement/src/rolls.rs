//! Guards against a member whose removal we have missed. Its certificate is still good, and our log still lists it.
//!
//! Every status carries its sender's [`Roll`], which says who the members are. Two rules follow from those:
//!
//! - We believe no member that a peer says is removed, although we have yet to apply that slot.
//! - After a start, a pause or a silence we are *out of touch*, and believe nobody until a majority has shown us its rolls.
//!   A change needs a live majority of the new members, so one of those knows of it.
//!
//! Neither may keep a connected majority from committing. A replica at the end of a chain hears only one peer, so the wait
//! for a majority ends after [`ROLL_WAIT`](crate::limits::ROLL_WAIT). A replica that stutters may never run for that long, so once it has
//! waited, it does not wait again until it has been in touch for [`STEADY_AFTER`] without a break. And if all who had applied a
//! removal die, the others may need the removed member's vote to decide it again, so a roll counts only while its sender and we
//! hear each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoint;
use crate::limits::{MEMBERS_MAX, STATUS_LIFETIME};
use crate::members::MemberId;

const STEADY_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The sender's members and the highest ID that its log has used, unless they are still the founders.
    members: Option<(Vec<MemberId>, MemberId)>,
    /// How often the sender has been paused. What waited in its socket meanwhile echoes an earlier count.
    pauses: u8,
    /// The same count of the receiver's, if the sender hears it.
    echo: Option<u8>,
}

impl Roll {
    pub fn is_in_range(&self) -> bool {
        self.members.as_ref().is_none_or(|(ids, _)| ids.len() <= MEMBERS_MAX)
    }

    fn has_removed(&self, id: MemberId) -> bool {
        self.members.as_ref().is_some_and(|(ids, last_id)| id <= *last_id && !ids.contains(&id))
    }
}

/// A peer's latest roll.
#[derive(Debug)]
struct Word {
    roll: Roll,
    heard_at: Duration,
    counts_until: Duration,
}

/// The wait of a replica that is out of touch.
#[derive(Debug)]
struct Wait {
    since: Duration,
    told_by: BTreeSet<MemberId>,
}

impl Wait {
    fn new(since: Duration) -> Self {
        Self { since, told_by: BTreeSet::new() }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Rolls {
    words: BTreeMap<MemberId, Word>,
    /// When the last message came while we were in touch, unless we have been paused since.
    in_touch_at: Option<Duration>,
    wait: Option<Wait>,
    wait_max: Duration,
    pauses: u8,
    /// We have not been in touch since the last of those.
    was_paused: bool,
    /// Since when we have been in touch without a break, if that is too short for another absence to begin a wait.
    unsteady_since: Option<Duration>,
    removed: BTreeSet<MemberId>,
}

impl Rolls {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max, ..Self::default() }
    }

    pub fn is_in_touch(&self, now: Duration) -> bool {
        self.wait_max.is_zero() || self.unsteady_since.is_some() || self.is_unbroken(now)
    }

    fn is_unbroken(&self, now: Duration) -> bool {
        self.in_touch_at.is_some_and(|at| now <= at + STATUS_LIFETIME)
    }

    /// Whether a peer says that the log has removed this member.
    pub fn is_said_to_be_removed(&self, id: MemberId) -> bool {
        self.removed.contains(&id)
    }

    /// Our roll, for one peer.
    pub fn address(&self, now: Duration, to: MemberId, applied: &Checkpoint) -> Roll {
        let has_changed = applied.known && applied.members().version > 0;
        let ids = || applied.members().list.iter().map(|member| member.id).collect();
        let word = self.words.get(&to).filter(|word| now <= word.heard_at + STATUS_LIFETIME);
        Roll {
            members: has_changed.then(|| (ids(), applied.last_id)),
            pauses: self.pauses,
            echo: word.map(|word| word.roll.pauses),
        }
    }

    /// This process has not run for as long as a status counts.
    pub fn handle_pause(&mut self) {
        (self.pauses, self.was_paused) = (self.pauses.wrapping_add(1), true);
        self.in_touch_at = None;
        self.wait.iter_mut().for_each(|wait| wait.told_by.clear());
    }

    /// Takes the roll of a peer whose history is ours, whether or not we believe the rest of what it says.
    pub fn hear(&mut self, now: Duration, from: MemberId, roll: &Roll, applied: &Checkpoint) {
        // A peer that has only just reached us has had no time to hear us. One that is deaf and flaps gets that time once.
        let is_deaf = |last: &Word| last.roll.echo.is_none() || now <= last.heard_at + STATUS_LIFETIME;
        let counts_until = match self.words.get(&from) {
            Some(last) if roll.echo.is_none() && is_deaf(last) => last.counts_until,
            _ => now + STATUS_LIFETIME,
        };
        self.words.insert(from, Word { roll: roll.clone(), heard_at: now, counts_until });
        self.find_removed(now, applied);
        let is_fresh = now <= counts_until && (!self.was_paused || roll.echo == Some(self.pauses));
        if is_fresh && !self.is_in_touch(now) {
            self.wait.get_or_insert_with(|| Wait::new(now)).told_by.insert(from);
        }
    }

    /// Such a peer has sent us something, and we have heard any roll in it. The hellos of those who are `keeping` all our
    /// members stand for their rolls, so that a start waits no longer than its handshakes do.
    pub fn handle_contact(
        &mut self,
        now: Duration,
        me: MemberId,
        applied: &Checkpoint,
        keeping: impl Iterator<Item = MemberId>,
    ) {
        if !self.is_in_touch(now) {
            let wait = self.wait.get_or_insert_with(|| Wait::new(now));
            wait.told_by.extend(keeping.filter(|_| !self.was_paused));
            // A process that was not running may have missed several changes, so that even one of two peers is not enough.
            let peers_min = if self.in_touch_at.is_none() { 2 } else { 1 };
            if now < wait.since + self.wait_max && !is_enough(&wait.told_by, peers_min, me, applied) {
                return;
            }
        }
        let is_start = self.in_touch_at.is_none() && !self.was_paused;
        self.unsteady_since = match is_start || self.is_unbroken(now) {
            true => self.unsteady_since.filter(|since| now < *since + STEADY_AFTER),
            false => Some(now),
        };
        (self.in_touch_at, self.wait, self.was_paused) = (Some(now), None, false);
    }

    /// Lets old words lapse, and drops those of senders that are no longer `peers`.
    pub fn review(&mut self, now: Duration, applied: &Checkpoint, is_peer: impl Fn(MemberId) -> bool) {
        self.words.retain(|id, _| is_peer(*id));
        self.wait.iter_mut().for_each(|wait| wait.told_by.retain(|id| is_peer(*id)));
        self.find_removed(now, applied);
    }

    /// A removed member can say the same of the others. We then believe neither side, unless one has a majority with us and
    /// is the larger.
    fn find_removed(&mut self, now: Duration, applied: &Checkpoint) {
        // One that admits its own removal may be alone in holding that slot.
        let counts =
            |(from, word): &(&MemberId, &Word)| now <= word.counts_until && !word.roll.has_removed(**from);
        let accusers = |id: MemberId| {
            let words = self.words.iter().filter(counts);
            words.filter(move |(_, word)| word.roll.has_removed(id)).map(|(accuser, _)| *accuser)
        };
        let is_removed = |id: &MemberId| {
            let is_outvoted = |accuser| {
                let against = accusers(accuser).count();
                against + 1 >= quorum(applied) && against > accusers(*id).count()
            };
            !accusers(*id).all(is_outvoted)
        };
        let members = applied.members().list.iter().map(|member| member.id);
        self.removed = members.chain(self.words.keys().copied()).filter(is_removed).collect();
    }
}

/// The voters, or the contacts of an empty store.
fn informants(applied: &Checkpoint) -> impl Iterator<Item = MemberId> + Clone {
    let members = applied.members().list.iter();
    members.filter(|member| member.disk.is_some() || !applied.known).map(|member| member.id)
}

fn quorum(applied: &Checkpoint) -> usize {
    informants(applied).count() / 2 + 1
}

/// Whether these peers make a majority with us, and are at least `peers_min` or all that there are.
fn is_enough(told_by: &BTreeSet<MemberId>, peers_min: usize, me: MemberId, applied: &Checkpoint) -> bool {
    let others = informants(applied).filter(|id| *id != me);
    let (all, told) = (others.clone().count(), others.filter(|id| told_by.contains(id)).count());
    let us = usize::from(informants(applied).any(|id| id == me));
    told + us >= quorum(applied) && told >= all.min(peers_min)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::ROLL_WAIT;
    use crate::testing::{members, ms};

    /// Member 0, of five, hears that the members are all but these.
    fn hear(rolls: &mut Rolls, now: Duration, from: u32, removed: &[u32], echo: Option<u8>) {
        let ids = (0..5).filter(|id| !removed.contains(id)).map(MemberId).collect();
        let roll = Roll { members: Some((ids, MemberId(4))), pauses: 0, echo };
        let applied = Checkpoint::genesis(members(0..5));
        rolls.hear(now, MemberId(from), &roll, &applied);
        rolls.handle_contact(now, MemberId(0), &applied, [].into_iter());
    }

    fn removed(rolls: &Rolls) -> Vec<u32> {
        (0..5).filter(|id| rolls.is_said_to_be_removed(MemberId(*id))).collect()
    }

    #[test]
    fn a_majority_ends_the_wait_at_once_and_a_single_peer_in_the_end() {
        for (second, at, is_in_touch) in [(2, ms(1), true), (1, ms(1), false), (1, ROLL_WAIT, true)] {
            let mut rolls = Rolls::new(ROLL_WAIT);
            hear(&mut rolls, ms(0), 1, &[], None);
            hear(&mut rolls, at, second, &[], None);
            assert_eq!(rolls.is_in_touch(at), is_in_touch);
            assert!(!rolls.is_in_touch(at + STATUS_LIFETIME + ms(1)));
        }
    }

    #[test]
    fn a_peer_that_is_dead_or_deaf_keeps_us_from_no_vote_that_we_may_need() {
        for (speaker, echo, expected) in [(1, Some(0), &[4][..]), (1, None, &[]), (2, Some(0), &[])] {
            let mut rolls = Rolls::new(ROLL_WAIT);
            hear(&mut rolls, ms(0), 1, &[4], None);
            assert_eq!(removed(&rolls), [4]);
            let said: &[u32] = if speaker == 1 { &[4] } else { &[] };
            (1..4).for_each(|second| hear(&mut rolls, ms(1000 * second), speaker, said, echo));
            assert_eq!(removed(&rolls), expected);
        }
    }

    #[test]
    fn a_deaf_peer_does_not_renew_its_word_by_flapping() {
        let mut rolls = Rolls::new(ROLL_WAIT);
        (0..3).for_each(|count| hear(&mut rolls, ms(1800 * count), 1, &[4], None));
        assert_eq!(removed(&rolls), [0; 0]);
    }

    #[test]
    fn a_replica_waits_once_while_it_stutters_and_again_after_it_has_been_steady() {
        let mut rolls = Rolls::new(ROLL_WAIT);
        [1, 2].into_iter().for_each(|from| hear(&mut rolls, ms(0), from, &[], None));
        let is_in_touch_after_pause = |rolls: &mut Rolls, second: u64| {
            rolls.handle_pause();
            hear(rolls, ms(1000 * second), 1, &[], None);
            rolls.is_in_touch(ms(1000 * second))
        };
        assert_eq!(
            [3, 6, 9, 90].map(|second| is_in_touch_after_pause(&mut rolls, second)),
            [false, true, true, true]
        );
        (91..96).for_each(|second| hear(&mut rolls, ms(1000 * second), 1, &[], None));
        assert!(!is_in_touch_after_pause(&mut rolls, 99));
    }

    #[test]
    fn members_that_tell_of_their_own_removal_can_hand_it_over() {
        let mut rolls = Rolls::new(ROLL_WAIT);
        [3, 4].into_iter().for_each(|from| hear(&mut rolls, ms(0), from, &[3, 4], Some(0)));
        assert_eq!(removed(&rolls), [0; 0]);
    }

    #[test]
    fn a_removed_member_gains_nothing_by_saying_the_same_of_the_others() {
        let mut rolls = Rolls::new(ROLL_WAIT);
        hear(&mut rolls, ms(0), 4, &[1, 2, 3], Some(0));
        hear(&mut rolls, ms(0), 1, &[4], Some(0));
        assert_eq!(removed(&rolls), [1, 2, 3, 4]);
        hear(&mut rolls, ms(0), 2, &[4], Some(0));
        assert_eq!(removed(&rolls), [4]);
    }
}

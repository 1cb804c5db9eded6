//! When to send. All peers are sent to together: news at most once in each slot spacing, and a heartbeat
//! when there has been none for a while.
//!
//! Spacing saves work only under load. While few slots and batches are pending, as on a local network, news is sent at
//! once.

use std::time::Duration;

use crate::peers::IDLE_HEARTBEAT;
use crate::situation::Situation;

/// The heartbeat interval while there is work. It bounds how soon peers can notice that we have stopped.
const HEARTBEAT: Duration = Duration::from_millis(8);
/// Heartbeats stay fast for this long after the last work, so that sparse appends are watched too.
const LINGER: Duration = Duration::from_millis(1500);

/// Between sparse appends only the first proposer needs watching. So once there has been no work for this long, the others
/// slow down to the second interval.
const WATCHED_LINGER: Duration = Duration::from_millis(50);
const UNWATCHED_HEARTBEAT: Duration = Duration::from_millis(100);

/// While fewer slots than this are open, and fewer of our batches wait for one, commands leave at once. So do votes, up to
/// twice as many. Decisions then clock the sends, and what arrives meanwhile makes the next batch.
const PROMPT_SLOTS: u64 = 2;
/// A vote may leave this many times sooner than other news. Openings come once in a spacing, so our sends then fall in step
/// with our votes, and are hardly more.
const VOTE_HASTE: u32 = 2;
/// News is spaced this many times closer during a handover.
const HANDOVER_HASTE: u32 = 4;

/// What decides whether news can wait.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    /// The undecided slots before the tip.
    pub open_slots: u64,
    /// Commands wait for our lane, and it has room.
    pub has_commands: bool,
    /// The batches of our lane that nobody has applied.
    pub own_batches: u64,
    /// We have a slot to open.
    pub has_opening: bool,
    /// How many votes our disk has synced.
    pub votes: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Cadence {
    /// When we or a peer last had work.
    worked_at: Option<Duration>,
    /// When we last sent anything, and anything more than a heartbeat.
    sent_at: Option<Duration>,
    flushed_at: Duration,
    /// Within how long we then promised to send again.
    promised: Duration,
    next_tick: Duration,
    is_first_proposer: bool,
    suspects_first: bool,
    hastens_until: Duration,
    /// So little is under way that the news leaves at once.
    is_prompt: bool,
    /// Our synced votes, and how many of them we have sent.
    votes: Option<u64>,
    sent_votes: Option<u64>,
}

impl Cadence {
    pub fn note_work(&mut self, now: Duration) {
        self.worked_at = Some(now);
    }

    /// Records whether we are the first proposer. A new first proposer may open a slot at once, without the usual
    /// spacing, because appends have already waited since its predecessor's last opening.
    pub fn note_first_proposer(&mut self, is_us: bool) {
        if is_us && !self.is_first_proposer {
            self.flushed_at = Duration::ZERO;
        }
        self.is_first_proposer = is_us;
    }

    /// Shortens the spacing for one round trip after we learn of a handover. The appends that a handover has delayed
    /// are the slowest of all, and each hop's spacing would add to their wait. Their votes are sent within a round
    /// trip.
    pub fn note_handover(&mut self, situation: &Situation) {
        self.hastens_until = situation.now + situation.pace.floor;
    }

    /// Says what is under way, before each [`Self::take_turn`].
    pub fn note_backlog(
        &mut self,
        Backlog { open_slots, has_commands, own_batches, has_opening, votes }: Backlog,
    ) {
        self.votes = votes;
        let lane_is_clear = has_opening || has_commands && own_batches < PROMPT_SLOTS;
        self.is_prompt =
            lane_is_clear && open_slots < PROMPT_SLOTS || self.has_vote() && open_slots < 2 * PROMPT_SLOTS;
    }

    /// The first proposer is suspected, and its peers must hear that soon if they are to replace it before the next append.
    pub fn note_suspicion(&mut self, suspects_first: bool) {
        self.suspects_first = suspects_first;
    }

    fn has_vote(&self) -> bool {
        self.votes != self.sent_votes
    }

    pub fn next_tick(&self) -> Duration {
        self.next_tick
    }

    /// The heartbeat interval that the last transmission promised.
    pub fn promised(&self) -> Duration {
        self.promised
    }

    /// The time before which no news may leave, given these open slots and synced votes. A heartbeat may be due sooner.
    pub fn quiet_until(&self, situation: &Situation, open_slots: u64, votes: Option<u64>) -> Duration {
        let may_be_prompt = open_slots < 2 * PROMPT_SLOTS;
        self.flushed_at + self.spacing(situation, may_be_prompt, votes != self.sent_votes)
    }

    fn spacing(&self, situation: &Situation, is_prompt: bool, has_vote: bool) -> Duration {
        match () {
            _ if is_prompt => Duration::ZERO,
            _ if situation.now < self.hastens_until => situation.spacing / HANDOVER_HASTE,
            // The first proposer's own vote would only hurry its next opening.
            _ if has_vote && !self.is_first_proposer => situation.spacing / VOTE_HASTE,
            _ => situation.spacing,
        }
    }

    /// Returns whether to send now.
    pub fn take_turn(&mut self, situation: &Situation, has_news: bool) -> bool {
        let now = situation.now;
        let is_busy = self.worked_at.is_some_and(|at| now < at + LINGER);
        let is_watched = self.is_first_proposer
            || self.suspects_first
            || self.worked_at.is_some_and(|at| now < at + WATCHED_LINGER);
        let interval = if is_busy {
            (situation.pace.floor / 32)
                .clamp(if is_watched { HEARTBEAT } else { UNWATCHED_HEARTBEAT }, IDLE_HEARTBEAT / 2)
        } else {
            IDLE_HEARTBEAT
        };
        let beat_at = self.sent_at.map_or(now, |at| at + interval.min(self.promised));
        let spacing = self.spacing(situation, self.is_prompt, self.has_vote());
        let due = if has_news { beat_at.min(self.flushed_at + spacing) } else { beat_at };
        if now < due {
            self.next_tick = due;
            return false;
        }
        if has_news {
            self.flushed_at = now;
        }
        self.sent_votes = self.votes;
        (self.sent_at, self.promised, self.next_tick) = (Some(now), interval, now + interval);
        true
    }

    /// Schedules an early tick, because not all the news fitted into this transmission.
    pub fn expect_more(&mut self, situation: &Situation) {
        self.next_tick = situation.now + situation.spacing.max(HEARTBEAT / 32).min(self.promised);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds in this range at which it sends.
    fn turns(cadence: &mut Cadence, range: std::ops::Range<u64>, has_news: bool) -> Vec<u64> {
        let at = |ms| Situation {
            now: Duration::from_millis(ms),
            spacing: Duration::from_millis(4),
            ..Situation::default()
        };
        range.filter(|ms| cadence.take_turn(&at(*ms), has_news)).collect()
    }

    #[test]
    fn news_is_spaced_and_heartbeats_are_quick_only_while_there_is_work() {
        let mut cadence = Cadence::default();
        cadence.note_work(Duration::from_millis(100));
        assert_eq!(turns(&mut cadence, 100..110, true), [100, 104, 108]);
        assert_eq!(turns(&mut cadence, 110..130, false), [116, 124]);
        let idle = turns(&mut cadence, 2000..3000, false);
        assert!(idle.windows(2).all(|pair| Duration::from_millis(pair[1] - pair[0]) == IDLE_HEARTBEAT));
    }

    #[test]
    fn news_is_spaced_closer_for_a_round_trip_after_a_handover() {
        let (mut cadence, mut situation) = (Cadence::default(), Situation::default());
        (situation.now, situation.pace.floor) = (Duration::from_millis(100), Duration::from_millis(3));
        cadence.note_handover(&situation);
        assert_eq!(turns(&mut cadence, 100..111, true), [100, 101, 102, 106, 110]);
    }

    #[test]
    fn only_a_new_first_proposer_does_not_wait_for_its_turn() {
        let mut cadence = Cadence::default();
        assert_eq!(turns(&mut cadence, 100..102, true), [100]);
        cadence.note_first_proposer(true);
        assert_eq!(turns(&mut cadence, 102..104, true), [102]);
        cadence.note_first_proposer(true);
        assert_eq!(turns(&mut cadence, 104..108, true), [106]);
    }
}

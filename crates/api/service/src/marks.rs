//! Marks, by which a client tells its cluster from a clone of that cluster's folders.
//!
//! A store that has reached a mark's position refuses it unless it has the same epoch there, and that includes having forgotten
//! which it had. One that has not reached it may well be of the same history. A read then waits for the position in any case.
//! An append or a subscription does not, so it waits until its mark has been checked.
//!
//! A successor takes over the sessions that have seen entries which it lacks. So their marks pass, and its own marks do not cover
//! those [lost positions](end_of_loss), or a client would refuse them. It tells such a session once, when it refuses its position.

use quorumline_api::answer::Response;
use quorumline_api::{Ancestry, Answer, Code, Error, Gap, Mark};
use quorumline_port::errors;
use quorumline_state::{Epoch, Machine, Summary, Verdict};
use quorumline_store::Store;
use tokio::time::{sleep, timeout};

use super::barrier::Barriers;
use super::position::Position;
use super::role::{Role, waiting_for_disk, with_machine, with_summary};
use crate::limits::UNHURRIED_BARRIER_DELAY;

/// A store's marks. Only the latest epoch is in its summary, and the others need its lock.
#[derive(Clone, Copy)]
pub(crate) struct Marks<'a> {
    store: &'a Store,
    may_wait: bool,
}

impl<'a> Marks<'a> {
    pub fn of(store: &'a Store) -> Self {
        Self { store, may_wait: true }
    }

    /// These fail rather than wait for the lock. After any error, ask [`Self::of`].
    pub fn at_once(store: &'a Store) -> Self {
        Self { store, may_wait: false }
    }

    pub fn at(self, position: u64) -> Result<Option<Mark>, Error> {
        let Some(mark) = self.whole_at(position)? else { return Ok(None) };
        let first = end_of_loss(self.store, mark.first)?.map_or(mark.first, |end| end - 1);
        Ok((first <= mark.position).then_some(Mark { first, ..mark }))
    }

    fn whole_at(self, position: u64) -> Result<Option<Mark>, Error> {
        if position == 0 {
            return Ok(None);
        }
        let mark = |position, epoch: Epoch| Mark { first: epoch.first, position, epoch: epoch.name };
        let older = |machine: &Machine| {
            let position = position.min(machine.position());
            Some(mark(position, machine.epoch_at(position)?))
        };
        match with_summary(self.store, |summary| (summary.position, summary.epoch))? {
            (last, Some(epoch)) if epoch.first <= position => Ok(Some(mark(position.min(last), epoch))),
            _ if self.may_wait => with_machine(self.store, older),
            _ => self.store.try_with_machine(older).ok_or_else(waiting_for_disk),
        }
    }

    pub fn check<'b>(self, marks: impl IntoIterator<Item = &'b Mark>) -> Result<(), Error> {
        for theirs in marks.into_iter().filter(|mark| mark.position > 0) {
            match self.at(theirs.position)? {
                _ if end_of_loss(self.store, theirs.position)?.is_some() => {}
                Some(ours) if ours.position < theirs.position && !ours.contradicts(theirs) => {}
                ours => check_against(ours.unwrap_or(Mark::bare(theirs.position)), theirs)?,
            }
        }
        Ok(())
    }
}

/// If the log has skipped this position at its latest succession or before, the position at which it goes on.
pub(crate) fn end_of_loss(store: &Store, position: u64) -> Result<Option<u64>, Error> {
    match position < store.succeeded_at() {
        true => with_summary(store, |summary| summary.histories.end_of_gap(position)),
        false => Ok(None),
    }
}

/// The gaps that hold those positions, if they are more than the `known`.
pub(crate) fn losses(store: &Store, known: usize) -> Vec<Gap> {
    let last = store.succeeded_at();
    let look = |summary: &Summary| {
        let jumps = summary.histories.jumps();
        let jumps = &jumps[..jumps.partition_point(|jump| jump.gap.end <= last)];
        let new = jumps.iter().filter(|_| jumps.len() > known);
        Vec::from_iter(new.map(|jump| Gap { first: jump.gap.start, end: jump.gap.end, ..Gap::default() }))
    };
    if last == 0 { Vec::new() } else { with_summary(store, look).unwrap_or_default() }
}

/// The mark of `position`, or of the store's last if that is lower.
pub fn mark_at(store: &Store, position: u64) -> Result<Option<Mark>, Error> {
    Marks::of(store).at(position)
}

pub fn ancestry(store: &Store) -> Result<Ancestry, Error> {
    with_machine(store, |machine| {
        let histories = machine.histories();
        let has_entry = |first| first <= machine.position() && histories.entries_in(&(first..first + 1)) > 0;
        let oldest = machine.epochs(0, u64::MAX).into_iter().find(|it| it.name != 0 && has_entry(it.first));
        let origin = oldest.map(|Epoch { first, name }| Mark { first, position: first, epoch: name });
        Ancestry { origin, resumed_at: histories.dense_from() }
    })
}

/// Call it after a read as well as before, since the store may have come as far as a mark meanwhile.
pub fn check_marks<'a>(store: &Store, marks: impl IntoIterator<Item = &'a Mark>) -> Result<(), Error> {
    Marks::of(store).check(marks)
}

/// Compares two marks that share a position. Ours is bare if we have no name for it.
fn check_against(ours: Mark, theirs: &Mark) -> Result<(), Error> {
    let position = ours.position.min(theirs.position);
    match Verdict::of(Some(ours.epoch), Some(theirs.epoch)) {
        _ if theirs.is_bare() => Ok(()),
        Verdict::Same => Ok(()),
        Verdict::Different => Err(other_history(position)),
        Verdict::Unknown => Err(errors::unavailable(format!(
            "unable to check this session, whose position {position} is older than all that it remembers of its history; \
             if every replica says so, start a new session"
        ))),
    }
}

fn other_history(position: u64) -> Error {
    let error = errors::unavailable(format!(
        "of another history: at position {position} its log differs from the one that this session has seen, as that \
         of a copy of the cluster does"
    ));
    Error { other_history: true, ..error }
}

/// Checks a mark that the store may not have reached, for as long as that takes.
///
/// `ahead` is what others have last said of our history, and is kept from one call to the next.
pub async fn settle_mark(
    role: &dyn Role,
    stored: &Position,
    barriers: &Barriers,
    theirs: Mark,
    ahead: &mut Option<Mark>,
) -> Result<(), Error> {
    let (store, position) = (role.store(), theirs.position);
    if stored.get() < position && !ahead.is_some_and(|ours| ours.includes(position)) {
        // In the session's own history its position is decided, so after a barrier the store must have reached it.
        let end_of_log = async {
            while barriers.pass_unhurried().await.is_err() {
                role.check_can_submit()?;
                sleep(UNHURRIED_BARRIER_DELAY).await;
            }
            if store.head().position < position { Err(other_history(position)) } else { Ok(()) }
        };
        tokio::select! {
            biased;
            () = stored.reached(position) => {}
            ended = end_of_log => ended?,
            ours = role.mark_ahead(position) => *ahead = Some(ours.ok_or_else(|| other_history(position))?),
        }
    }
    if let Some(ours) = ahead.filter(|ours| ours.includes(position) || ours.contradicts(&theirs))
        && end_of_loss(store, position)?.is_none()
    {
        check_against(ours, &theirs)?;
    }
    check_marks(store, [&theirs])
}

/// Likewise, for a call that should rather go elsewhere than wait for longer than a read does.
pub async fn settle_marks(
    role: &dyn Role,
    stored: &Position,
    barriers: &Barriers,
    marks: &[Mark],
) -> Result<(), Error> {
    let cut_off = |_| {
        errors::unavailable("behind this session, and not hearing from anyone who could check its history")
    };
    for mark in marks {
        timeout(barriers.read_timeout(), settle_mark(role, stored, barriers, *mark, &mut None))
            .await
            .map_err(cut_off)??;
    }
    Ok(())
}

/// Withholds an append's outcome if it may be of another history than the `mark` that came with the append.
///
/// An outcome can arrive before the store has reached the mark.
/// Peers have then confirmed the mark, and the outcome must at least not be from before the mark's epoch, as a short
/// clone's would be. In the client's own history only a retry's outcome can be that early, and another attempt settles
/// that.
pub(crate) fn withhold_if_early(answer: &mut Answer, mark: Option<Mark>) {
    let as_of = match &answer.response {
        // This names where the history begins, which says nothing of how far the log has come.
        Some(Response::Error(error)) if error.code() == Code::Trimmed => error.as_of,
        response => response.as_ref().map_or(0, |response| response.position_shown(0)),
    };
    if as_of > 0 && mark.is_some_and(|mark| as_of < mark.first) {
        let withheld = errors::outcome_unknown("behind this session, or of another history");
        answer.response = Some(Response::Error(withheld));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumline_disk::SimDisk;
    use quorumline_store::{Limits, Rebuild};

    use super::*;

    #[test]
    fn a_store_tells_its_own_marks_from_those_of_a_copy_however_old_they_are() {
        let mut limits = Limits::tiny();
        limits.machine.outcomes_max = 32;
        let store = Store::create(Arc::new(SimDisk::new()), limits, 0, "".into()).unwrap();
        let mut given = Vec::new();
        for first in (1..40).step_by(2) {
            store.extend(&[Epoch { first, name: 1 << 32 | first }], &[], first + 1, "".into()).unwrap();
            given.extend([first, first + 1].map(|position| mark_at(&store, position).unwrap().unwrap()));
            assert_eq!(check_marks(&store, &given), Ok(()));
        }
        for own in given {
            assert!(check_marks(&store, &[Mark { epoch: own.epoch + (1 << 32), ..own }]).is_err(), "{own:?}");
        }
        assert!(check_marks(&store, &[Mark { first: 40, position: 40, epoch: 1 << 32 | 2 }]).is_err());
    }

    #[test]
    fn only_a_successor_takes_a_mark_of_lost_entries_and_never_one_of_a_clone() {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::tiny(), 0, "".into()).unwrap();
        let (old, new) = (Epoch { first: 1, name: 1 << 32 | 1 }, Epoch { first: 6, name: 2 << 32 | 1 });
        let jump = quorumline_state::Jump { history: Default::default(), gap: 6..100 };
        store.extend_across(&[jump], &[old, new], &[], (120, None), "".into()).unwrap();
        let of_old = |position| Mark { first: 1, position, epoch: old.name };
        assert!(check_marks(&store, &[of_old(8)]).is_err());

        store.set_succeeded_at(100);
        assert_eq!(check_marks(&store, &[of_old(5), of_old(6), of_old(98)]), Ok(()));
        assert!(!mark_at(&store, 99).unwrap().unwrap().contradicts(&of_old(98)));
        for of_clone in [Mark { epoch: 3 << 32 | 1, ..of_old(5) }, of_old(99), of_old(110)] {
            assert!(check_marks(&store, &[of_clone]).is_err(), "{of_clone:?}");
        }
    }

    #[test]
    fn a_mark_that_cannot_be_checked_is_refused() {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::tiny(), 0, "".into()).unwrap();
        let epoch = Epoch { first: 10, name: 1 << 32 | 1 };
        Rebuild::new(store.clone(), &[epoch], 20).install("".into()).unwrap();
        let check = |position| check_marks(&store, &[Mark { first: position, position, epoch: epoch.name }]);
        assert_eq!((check(10), check_marks(&store, &[Mark::bare(9)])), (Ok(()), Ok(())));
        assert!(check(9).unwrap_err().message.contains("unable to check"));
    }
}

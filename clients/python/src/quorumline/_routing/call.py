"""One call, its attempts, and the rule for when it needs another."""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import IntEnum
from math import inf
from typing import NamedTuple

from ..v1 import log_pb2
from ..v1.error_pb2 import Error
from . import limits
from .health import Standing
from .replicas import Replicas


class Result(NamedTuple):
    """An answer, a final refusal, or neither if time ran out."""

    answer: log_pb2.Answer | None = None
    refusal: Error | None = None
    last_refusal: Error | None = None  # If time ran out: the last one that passed, if any.
    in_doubt: bool = False  # Some other attempt is unaccounted for.


class Tier(IntEnum):
    """A place in the backlog. The last goes first, and the first two are not promoted."""

    FORLORN = 0  # It has spent over half of its time in a long outage.
    MAROONED = 1  # It was made nearer to the end of one.
    SHED = 2
    IN_DOUBT = 3


class Attempt(NamedTuple):
    """One sending of a call, not yet answered."""

    tag: int
    early: bool  # Its predecessor in an ordered stream was still open.
    sent_at: float
    expected: float
    is_backlog: bool


@dataclass(slots=True)
class Call:
    request: log_pb2.Call
    size: int
    give_up_at: float
    finish: Callable[[Result], None]
    follows: int = 0  # The ID of the call before it in an ordered stream. IDs count from 1.

    followed_by: int = 0
    attempts: dict[int, Attempt] = field(default_factory=dict)  # By replica, oldest first.
    in_doubt: bool = False  # An attempt ended without our learning what became of it.
    is_promoted: bool = False  # It is running out of time, so its next attempt is not marked as backlog.
    tier: Tier = Tier.SHED  # Its place in the backlog, unless it is in doubt.
    sent: int = 0
    refusal: Error | None = None
    refusals: int = 0
    refused_by: set[int] = field(default_factory=set)
    lacked_by: set[int] = field(default_factory=set)  # Those that do not have what it reads.
    tried: list[int] = field(default_factory=list)  # Where it has been sent, the most recent last.
    # Its latest attempt at a new replica, or as an overdue call. Others do not put off its deadline.
    trial: Attempt | None = None
    trial_replica: int = 0
    not_before: float = 0
    made_at: float = 0
    margin: float = inf  # Ample time for an answer, as of the refusal at which that was least.

    def is_unordered(self) -> bool:
        """A whole stream waits for each call of an ordered one, so those never join the backlog."""
        return not (self.follows or self.followed_by)

    def last_heard_busy(self) -> bool:
        return self.refusal is not None and self.refusal.code == Error.BUSY

    def _is_turned_away(self) -> bool:
        return not self.attempts and self.last_heard_busy()

    def needs_turn(self) -> bool:
        """Whether it must wait in the backlog. It rests during its turn, or the next would try at once."""
        return self._is_turned_away() and self.is_unordered()

    def is_shed(self) -> bool:
        """It was turned away, and is known not to have happened."""
        return self._is_turned_away() and not self.in_doubt

    def ends_at(self, replicas: Replicas) -> float:
        """A call that is shed ends early, by up to half its time: sent later, it might end in doubt."""
        if not self.is_shed() or self.give_up_at == inf:
            return self.give_up_at
        # It may have waited for its turn ever since a refusal at the worst moment of an outage.
        cost = replicas.cost(replicas.favourite)
        margin = min(self.margin, cost * 4 + limits.SHED_MARGIN)
        # An overloaded replica's cost is mostly the wait in its queue, which cannot grow fourfold.
        if replicas.health[replicas.favourite].is_overloaded:
            margin = min(margin, max(cost, limits.SHED_MARGIN) + limits.SHED_MARGIN)
        return self.give_up_at - min(margin, max(self.give_up_at - self.made_at, 0) // 2)

    def overdue_at(self, replicas: Replicas) -> float:
        """When it has waited too long, whatever its replicas say and whether they hold it or refuse it.

        The first faulty replica can hold it for the grace, and each further one only for about one commit.
        Time without a sound majority does not count, since the call could have done no better elsewhere.
        """
        if self.trial is None or not (replicas.majority or self.attempts):
            return inf
        cost = self.trial.expected
        if majority := replicas.majority:
            start = max(self.trial.sent_at, max(self.made_at, majority.since) + majority.grace)
            # What an outage has left behind stays at home while it drains there.
            if self.made_at < majority.since:
                start = max(start, majority.drained_at + limits.OVERDUE)
            # While the whole cluster stalls, every cost grows, and the call could do no better elsewhere.
            cost = max(cost, replicas.cost(self.trial_replica))
        else:
            # Each retry gets the whole time, or every retry of an old call would at once be copied.
            start = next(reversed(self.attempts.values())).sent_at + limits.CONNECTION_PATIENCE
        return start + replicas.bounded(cost) * 5 // 4

    def handle_overdue(self, now: float, replicas: Replicas, to: int) -> bool:
        """Distrusts the replica that is to blame, and says whether the call may move on credit."""
        if not replicas.majority:
            return False
        held = self.attempts.get(self.tried[-1])
        # We have told the replica that an attempt in the backlog may wait, so it is not to blame for that.
        is_to_blame = not held.is_backlog if held else self.last_heard_busy()
        # A replica that lags is slow with reads, and yet the best place for appends.
        if self.request.HasField("append") and is_to_blame:
            replicas.distrust(now, self.tried[-1], held.tag if held else None)
        if is_taken := replicas.health[to].takes_overdue_call(now, self.made_at):
            replicas.health[to].next_trial = now + limits.OVERDUE
        return is_taken

    def handle_sent(self, to: int, attempt: Attempt, replicas: Replicas) -> None:
        if to not in self.tried or self.overdue_at(replicas) <= attempt.sent_at:
            self.trial, self.trial_replica = attempt, to
        self.tried = [replica for replica in self.tried if replica != to] + [to]
        self.attempts[to] = attempt

    def _is_unsettled_append(self) -> bool:
        """Only the refusal of its last open attempt shows that an append was not written.

        So a replica that lacks what it needs does not end it, and is not asked again meanwhile.
        """
        return self.request.HasField("append") and bool(self.attempts)

    def _may_go_to(self, replica: int) -> bool:
        return replica not in self.attempts and not (
            replica in self.lacked_by and self._is_unsettled_append()
        )

    def _may_be_large(self) -> bool:
        """Said of it or its answer. Any other, such as a renewal, is worth hedging past a large message."""
        is_plain_append = self.request.HasField("append") and not self.request.append.HasField("txn")
        return not is_plain_append or self.size > limits.UNFRAGMENTED_BYTES_MAX

    def next(self, now: float, replicas: Replicas) -> tuple[int | None, float, bool]:
        """Where the next attempt goes, when, and whether it is made because the call is overdue.

        The time is infinite if only news of a replica can change anything.
        """
        in_transit = (replicas.health[at].in_transit_until(it.sent_at) for at, it in self.attempts.items())
        if now < (until := max(in_transit, default=0)) and self._may_be_large():
            if (to := self._bypass(now, replicas)) is not None:
                return to, now, False
            return None, min(until, now + limits.PROBE_EAGER), False
        if (look_at := self.overdue_at(replicas)) <= now:
            if (to := self._rescuer(now, replicas)) is not None:
                return to, now, True
            look_at = now + limits.PROBE_EAGER  # Nobody can take it now, so we look again soon.
        to, due = self._next_while_in_time(now, replicas)
        return to, min(due, look_at), False

    def _bypass(self, now: float, replicas: Replicas) -> int | None:
        """A call that a transfer holds up gets one hedge, to a new replica that is not on the thin link."""
        if len(self.attempts) != 1:
            return None
        [(holder, held)], health = self.attempts.items(), replicas.health
        new = (r for r in replicas.serving() if now >= health[r].busy_until and r not in self.tried)
        return replicas.best(r for r in new if health[r].is_clear_of(health[holder], held.sent_at))

    def _rescuer(self, now: float, replicas: Replicas) -> int | None:
        """The best replica that has not been tried, if possible one that takes the call on credit.

        Failing that, it is the one that was tried longest ago.
        """
        fit = [r for r in replicas.serving() if now >= replicas.health[r].busy_until and self._may_go_to(r)]
        new = [r for r in fit if r not in self.tried]
        on_credit = [r for r in new if replicas.health[r].takes_overdue_call(now, self.made_at)]
        if new or now < self.not_before:
            return replicas.best(on_credit or new)
        return next((r for r in self.tried if r in fit), None)

    def _next_while_in_time(self, now: float, replicas: Replicas) -> tuple[int | None, float]:
        if now < self.not_before:
            return None, self.not_before
        serving = replicas.serving()
        fit = [
            r
            for r in serving
            if now >= replicas.health[r].read_only_until or not self.request.HasField("append")
        ]
        if not self.attempts:
            untried = [r for r in fit if r not in self.refused_by]
            if not untried and self.refusal is not None and self.refusal.not_kept:
                untried = [r for r in replicas.connected() if r not in self.lacked_by]
            to = replicas.best(untried or replicas.connected())
            return to, inf if to is None else now
        no_use = self.lacked_by if self.refusal is not None and self.refusal.not_kept else ()
        to = replicas.best(r for r in fit if self._may_go_to(r) and r not in no_use)
        if to is None:
            return None, inf
        hopes = [replica for replica in self.attempts if replica in serving]
        hedge_at = self._hedge_at(now, replicas, to, hopes[-1]) if hopes else now
        return to, max(hedge_at, replicas.health[to].busy_until)

    def moves_freely(self, now: float, to: int, replicas: Replicas) -> bool:
        """Whether an attempt at this replica needs no budget.

        A call may leave a replica that is gone, but only once: after that our own links are the likelier
        cause, and more copies would fill them. And a late call may go home, which takes no link.
        """
        if len(self.attempts) < 2 and all(replicas.health[held].is_gone(now) for held in self.attempts):
            return True
        is_home = replicas.health[to].distance < limits.LOCAL_ROUND_TRIP_MAX
        return is_home and now > self.made_at + limits.OVERDUE

    def is_failing_over(self, replicas: Replicas) -> bool:
        """Every replica that holds the call is stranded or silent."""
        return all(replicas.health[replica].standing > Standing.DISTRUSTED for replica in self.attempts)

    def _hedge_at(self, now: float, replicas: Replicas, to: int, holder: int) -> float:
        hope = self.attempts[holder]
        if to != replicas.favourite:
            # Nobody is known to do better: probably the whole cluster is slow, and a copy would add to it.
            return inf
        if self.followed_by:
            # An ordered stream can only move as a whole, so its head leads the way.
            return now
        if now + replicas.cost(to) + limits.MOVE_GAIN_MIN < hope.sent_at + hope.expected:
            # Typically a false alarm sent it far away, and home is back in time to win the race.
            return now
        return hope.sent_at + hope.expected * 5 // 4

    def behind(self, now: float, predecessor: "Call") -> tuple[int | None, float]:
        """Like `next` while the predecessor is open: the call goes wherever that one last went."""
        lead = next(reversed(predecessor.attempts), None)
        if lead is None or lead in self.attempts:
            return None, now + limits.PROBE_EAGER  # It may be the head by then.
        return lead, self.not_before

    def abandon(self, replica: int) -> None:
        """Stops counting on the attempt at a replica."""
        self.in_doubt |= self.attempts.pop(replica, None) is not None

    def handle_lacking(
        self, now: float, replica: int, replicas: Replicas, refusal: Error
    ) -> tuple[Error, bool]:
        """Notes that a replica has trimmed what the call reads, or is a follower that does not keep it.

        Returns the most useful such refusal so far, and whether it is final because no other replica is
        worth asking.
        """
        if replica not in self.lacked_by:
            self.lacked_by.add(replica)
            self.refusals = 0  # Nothing has failed, so the next replica is asked without a pause.
        # The caller goes on from `first_position`, so it should get the lowest.
        if (earlier := self.refusal) is not None and earlier.code == Error.TRIMMED:
            if refusal.not_kept or earlier.first_position < refusal.first_position:
                refusal = earlier
        # One late pulse may be just why the call has left the replica that has the entries.
        hiccups = [
            r
            for r, it in enumerate(replicas.health)
            if it.standing == Standing.SILENT and not it.is_gone(now)
        ]
        # Every replica has every key, so one is worth waiting for. That it has a longer log is only a chance.
        ready = {*replicas.serving(), *hiccups} - self.refused_by
        is_final = self.lacked_by.issuperset(range(len(replicas.health)) if refusal.not_kept else ready)
        return refusal, is_final and not self._is_unsettled_append()

    def handle_refusal(self, now: float, replica: int, cost: float, refusal: Error) -> None:
        """Notes a refusal that another attempt may overcome."""
        pause = limits.backoff(self.refusals) if self.refusals else 0
        self.not_before = now + max(pause, refusal.retry_after_ms * limits.MS)
        self.refusal = refusal
        self.refusals += 1
        self.margin = min(self.margin, cost * 4 + limits.SHED_MARGIN)
        self.in_doubt |= refusal.code == Error.OUTCOME_UNKNOWN
        # Taking an overload elsewhere only spreads it, and order is no one replica's fault.
        if refusal.code not in (Error.BUSY, Error.OUT_OF_ORDER):
            self.refused_by.add(replica)

"""Which replica gets new calls (the favourite), and which others to keep an eye on.

A favourite that is silent or cannot commit is dropped at once. One that is merely slow is dropped only on
fresh news of a better one, because when the whole cluster stalls, old news makes every other look better.
"""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from . import limits
from .health import Health, Standing


class Majority(NamedTuple):
    """More than half of the replicas are sound.

    Each replica names its own cost, so a call's deadline rests on this one, which no minority can raise.
    """

    since: float  # That has been so without a break since this time.
    cost: float  # More than half of the replicas are sound and cost no more than this.
    grace: float  # How much later than that a call may be before it is overdue.
    drained_at: float  # When the replica at our own site last answered a call that was made before `since`.


class Replicas:
    def __init__(self, count: int) -> None:
        self.health = [Health() for _ in range(count)]
        self.favourite = 0
        self.majority: Majority | None = None
        self._site_full_until = -inf  # Our own site's links count as full until this time.
        self._failed = 0  # A favourite that has failed.
        self._unsettled_until = -inf

    def serving(self) -> list[int]:
        return [replica for replica, health in enumerate(self.health) if health.standing == Standing.SERVING]

    def connected(self) -> list[int]:
        return [
            replica for replica, health in enumerate(self.health) if health.standing < Standing.DISCONNECTED
        ]

    def cost(self, replica: int) -> float:
        health = self.health[replica]
        wait = health.expected_wait or self.health[self.favourite].expected_wait
        return health.round_trip + wait

    def handle_answered(self, now: float, replica: int, made_at: float) -> None:
        """A replica has answered a call that was made at `made_at`."""
        is_local = self.health[replica].distance < limits.LOCAL_ROUND_TRIP_MAX
        if self.majority and is_local and made_at < self.majority.since:
            self.majority = self.majority._replace(drained_at=now)

    def bounded(self, cost: float) -> float:
        """A replica's cost, but no more than the majority's."""
        return min(cost, self.majority.cost) if self.majority else cost

    def distrust(self, now: float, replica: int, held: int | None) -> None:
        """At most half are distrusted at a time. If more let calls wait, the whole cluster has stalled."""
        if sum(health.standing == Standing.DISTRUSTED for health in self.health) < len(self.health) // 2:
            self.health[replica].distrust(now, held)

    def count_majority(self, now: float) -> bool:
        """Says whether a sound majority has come or gone, or its grace has changed."""
        # If the replica at our own site is full, our way to the majority probably is too. Calls that all left
        # at once would crowd out that replica's traffic, and wait longer than they do at home.
        if any(
            health.distance < limits.LOCAL_ROUND_TRIP_MAX and health.is_full(now) for health in self.health
        ):
            self._site_full_until = now + limits.OVERDUE
        grace = limits.CONNECTION_PATIENCE if now < self._site_full_until else limits.OVERDUE
        costs = sorted(self.cost(r) for r, health in enumerate(self.health) if health.is_sound(now))
        before, half = self.majority, len(self.health) // 2
        since, drained_at = (before.since, before.drained_at) if before else (now, 0)
        self.majority = Majority(since, costs[half], grace, drained_at) if len(costs) > half else None
        # Without a sound majority every call is late, so an overdue one says nothing against its replica.
        if not self.majority:
            for health in self.health:
                health.forgive()
        return (before and before.grace) != (self.majority and self.majority.grace)

    def best(self, candidates: Iterable[int]) -> int | None:
        return min(candidates, key=self._rank, default=None)

    def _rank(self, replica: int) -> tuple[Standing, bool, float]:
        return self.health[replica].standing, replica != self.favourite, self.cost(replica)

    def choose(self, now: float) -> bool:
        """Reconsiders the favourite, and says whether it changed."""
        before = self.favourite
        self.favourite = min(self.connected(), key=self._rank, default=before)
        if self.favourite != before:
            # A false alarm at the next replica must not make us forget one that is still down.
            if self._unsettled_until == -inf or self.health[self._failed].standing == Standing.SERVING:
                self._failed = before
            self._unsettled_until = now + limits.UNSETTLED
        favourite, chosen = self.health[self.favourite], self.favourite
        lowest = self._cost_of_staying(chosen)
        # Going farther would only take an overload across more links, to the next replica.
        is_overloaded = favourite.is_full(now)
        for replica, health in enumerate(self.health):
            is_nearer = health.distance + limits.MOVE_GAIN_MIN // 4 < favourite.distance
            if health.standing != favourite.standing or (is_overloaded and not is_nearer):
                continue
            # An expected wait grows no faster than time passes, so adding the news's age bounds it.
            worst = self._price(replica) + (now - health.heard_at)
            if is_overloaded and health.is_overloaded:
                worst = health.distance
            if worst < lowest:
                chosen, lowest = replica, worst
        self.favourite = chosen
        return self.favourite != before

    def _cost_of_staying(self, replica: int) -> float:
        """The cost that another replica must beat.

        A replica at our own site has every way to the others that our calls would have, so its wait is
        mostly one that we would meet elsewhere too, and counts for less.
        """
        health, cost = self.health[replica], self.cost(replica)
        if health.distance < limits.LOCAL_ROUND_TRIP_MAX:
            return max(health.round_trip, cost // limits.LOCAL_DISCOUNT)
        return cost

    def _price(self, replica: int) -> float:
        """The cost of moving to a replica: going farther away must be clearly worth it.

        A favourite that has just stood in for a failed one was chosen by waits that no longer hold, and has
        less of a claim.
        """
        cost = self.cost(replica)
        if self._is_nearer(replica):
            return cost
        return cost + limits.MOVE_GAIN_MIN + (0 if self._is_unsettled(replica) else cost // 8)

    def _is_unsettled(self, replica: int) -> bool:
        """What took the favourite may have taken the next best too, and has changed every replica's wait."""
        return (
            self.health[self._failed].standing != Standing.SERVING
            and self.health[replica].heard_at < self._unsettled_until
        )

    def _is_nearer(self, replica: int) -> bool:
        return (
            self.health[replica].distance + limits.MOVE_GAIN_MIN // 4 < self.health[self.favourite].round_trip
        )

    def probe_due(self, replica: int, active: bool) -> float:
        """When to ask a replica how it is: never, while we are still waiting to hear."""
        health = self.health[replica]
        if not health.may_probe():
            return inf
        if not active:
            return health.heard_at + limits.PROBE_IDLE
        unsettled = self._is_unsettled(replica)
        promising = self.health[self.favourite].standing != Standing.SERVING or (
            replica != self.favourite
            and (self._is_nearer(replica) or self._price(replica) < self._cost_of_staying(self.favourite))
        )
        return health.heard_at + (
            max(limits.PROBE_EAGER, health.distance) if unsettled or promising else limits.PROBE_ACTIVE
        )

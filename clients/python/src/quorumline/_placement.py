"""Which replica feeds a subscription, by the rules in clients/PORTING.md. There is no I/O or clock here.

A light subscription follows the favourite. A heavy one would lose what is in flight and its open window, so
it stays with a source that keeps up, and has connections over QUIC ready. Either avoids a replica that is
behind its peers.
"""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from . import _limits as limits
from ._routing import Prospect
from .v1.read_pb2 import SubscribeResponse


class Routes(NamedTuple):
    favourite: int
    replicas: range
    prospect: Callable[[int], Prospect]
    may_feed: Callable[[int], bool]  # It is connected, and not known to lack what we need.


class Placement:
    def __init__(self, position: int) -> None:
        self.source: int | None = None
        self._position = position  # Everything wanted up to here has come.
        self._empty_at = -inf  # Of a leaky bucket, which drains at `HEAVY_BYTES_PER_S`.
        self._heavy_until = self._wish_due = -inf
        self._trailing_since = inf  # Since when every response has left more at the source.
        self._heard_at = -inf  # Or when it moved.
        # Until then it neither leaves a replica for being behind, nor goes to one that is.
        self._settled_until = -inf
        # When the stream last reached the position that it was after, and the next such position.
        self._kept_up_at, self._goal = -inf, 0
        self._trial, self._trial_until = 0.0, -inf
        self._doubted_positions = (0, 0)  # Our position at the last doubt but one, and at the last.

    def is_heavy(self, now: float) -> bool:
        return now < self._heavy_until

    def handle_response(self, now: float, seen: int, response: SubscribeResponse, size: int) -> None:
        """`seen` is the highest position that the session has been shown."""
        if self._empty_at > now + limits.HEARTBEAT_INTERVAL:
            self._heavy_until = now + limits.HEAVY_MEMORY
        # One large value makes no subscription heavy.
        filled = min(size / limits.HEAVY_BYTES_PER_S, limits.HEARTBEAT_INTERVAL / 4)
        self._empty_at = min(max(self._empty_at, now) + filled, now + 2 * limits.HEARTBEAT_INTERVAL)
        is_tail, position = response.part == SubscribeResponse.TAIL, response.position
        is_trailing = response.entries and (not is_tail or position < response.head)
        self._trailing_since = min(self._trailing_since, now) if is_trailing else inf
        self._heard_at = now
        if is_tail:
            self._position = max(self._position, position)
            if position >= min(response.head, self._goal or inf):
                self._trial, self._trial_until = 0.0, -inf
            if self.is_heavy(now) and position >= self._goal:
                self._kept_up_at, self._goal = now, max(seen, position + 1)

    def handle_doubt(self) -> None:
        self._doubted_positions = (self._doubted_positions[1], self._position)

    def handle_opened(self, now: float, routes: Routes, replica: int) -> None:
        left, self.source = self.source, replica
        if left is None or left == replica:
            return
        self._heard_at, new = now, routes.prospect(replica)
        if new.behind_at is not None:
            self._settled_until = now + limits.HOME_TIME_MIN
        elif routes.prospect(left).behind_at is not None:
            self._settled_until = now + limits.AWAY_TIME_MIN
        # A light one's first move costs it nothing. More may be keeping one response from ever arriving.
        if self.is_heavy(now) or self._trial_until > -inf:
            trial = max(2 * self._trial, limits.LAG_MAX, limits.TRIAL_ROUND_TRIPS * new.distance)
            self._trial = min(trial, limits.TRIAL_MAX)
        self._trial_until = now + self._trial

    def stays(self, now: float, routes: Routes) -> bool:
        """Whether to keep our source, whichever replica is the favourite."""
        stays_until = max(self._kept_up_at + limits.LAG_MAX, self._trial_until)
        if self.source is None or now >= stays_until or self._avoids(now, routes, self.source):
            return False
        ours, best = routes.prospect(self.source), routes.prospect(self.best(now, routes))
        # A replica that has just woken from a pause does not yet know that it is behind.
        is_ready = not best.is_failing and best.position >= self._doubted_positions[0]
        # A lost pulse makes a replica silent too, but its entries then keep coming.
        is_quiet = now >= self._heard_at + limits.PROBE_EAGER + ours.distance
        # After several moves in vain it is probably our own link that is slow.
        is_patient = now < self._trial_until and self._trial > 8 * limits.LAG_MAX
        can_go_home = best.is_local and is_ready and not ours.is_local
        return not can_go_home and (not ours.is_failing or not is_quiet or is_patient)

    def best(self, now: float, routes: Routes) -> int:
        """The favourite, unless that is behind.

        But the favourite is chosen for its appends, and a heavy subscription that must leave its site goes to
        the nearest replica, where its window opens soonest.
        """
        wants_nearest = self.is_heavy(now) and not routes.prospect(routes.favourite).is_local
        if not wants_nearest and not self._avoids(now, routes, routes.favourite):
            return routes.favourite
        kept = None if wants_nearest else self.source
        return min(
            self._usable(now, routes),
            key=lambda replica: (replica != kept, routes.prospect(replica).round_trip),
            default=routes.favourite,
        )

    def serving_stand_in(self, now: float, routes: Routes, otherwise: int) -> int:
        """For a replica that lacks what we need. One that is cut off may send heartbeats, but no entries."""
        return min(
            self._usable(now, routes),
            key=lambda replica: (replica != self.source, routes.prospect(replica).distance),
            default=otherwise,
        )

    def poll_wishes(self, now: float, routes: Routes) -> list[int]:
        """The replicas to which connections over QUIC should be kept for `HEAVY_MEMORY` from now."""
        # Under heavy loss, TCP delivers too little for a subscription to show that it is heavy.
        is_held_back = now >= self._trailing_since + limits.HEARTBEAT_INTERVAL
        if now < self._wish_due or self.source is None or not (self.is_heavy(now) or is_held_back):
            return []
        self._wish_due = now + limits.HEARTBEAT_INTERVAL
        others = [each for each in self._usable(now, routes) if each != self.source and self.is_heavy(now)]
        others.sort(key=lambda replica: routes.prospect(replica).distance)
        wishes = [*others[: limits.STANDBYS], self.source]
        return [replica for replica in wishes if not routes.prospect(replica).is_local]

    def _usable(self, now: float, routes: Routes) -> list[int]:
        """The replicas that could feed us at once."""
        fit = (each for each in routes.replicas if not routes.prospect(each).is_failing)
        return [each for each in fit if routes.may_feed(each) and not self._avoids(now, routes, each)]

    def _avoids(self, now: float, routes: Routes, replica: int) -> bool:
        """A replica that is behind its peers is still of use while it is ahead of us."""
        if (behind_at := routes.prospect(replica).behind_at) is None:
            return False
        return replica != self.source if now < self._settled_until else behind_at <= self._position

"""Which connections an idle client does without.

It keeps three: the favourite, and the two nearest other sound replicas. The others rest: they are not
connected and not dialled. A lost connection is replaced at the next call or review, and not at once.
Otherwise the death of a replica would send all its idle clients' handshakes to the others in one moment.
"""

from math import inf

from . import limits
from .health import Standing
from .replicas import Replicas


class Rest:
    def __init__(self, now: float, count: int) -> None:
        self.resting: set[int] = set()
        self.waking_until = -inf  # Until then a replica that was woken may still be connecting.
        self.review_at = now + limits.REST_DELAY if count > limits.IDLE_CONNECTIONS else inf
        # As last measured. A replica that was never reached may be the nearest.
        self._distances = [0.0] * count
        self._drained_at = now  # A leaky bucket: each call adds `BUSY_CALL_GAP`.
        self._has_replaced = False  # A call has had a lost connection replaced since the last review.

    def handle_call(self, now: float) -> None:
        burst = limits.BUSY_CALLS * limits.BUSY_CALL_GAP
        self._drained_at = min(max(self._drained_at, now) + limits.BUSY_CALL_GAP, now + 2 * burst)
        if self._drained_at > now + burst:
            self.wake_all(now)

    def wake_all(self, now: float) -> None:
        if self.resting:
            self.resting.clear()
            self.waking_until = now + limits.UNSETTLED
        self.put_off(now)

    def put_off(self, now: float) -> None:
        """Keeps the present connections for a while."""
        self.review_at = max(self.review_at, now + limits.REST_DELAY)

    def tick(self, now: float, replicas: Replicas, has_calls: bool) -> None:
        answering = [r for r, health in enumerate(replicas.health) if health.standing < Standing.SILENT]
        for replica in answering:
            self._distances[replica] = replicas.health[replica].distance
        is_short = len(answering) < limits.IDLE_CONNECTIONS
        is_review = now >= self.review_at and not has_calls
        if not (is_review or (is_short and has_calls and not self._has_replaced)):
            return
        self._has_replaced = not is_review
        if is_review:
            self.review_at = now + limits.REST_DELAY
        # A nearer replica that is down is still dialled, so that the client returns to it.
        kept, everyone = 0, range(len(self._distances))
        for replica in sorted(everyone, key=lambda r: (r != replicas.favourite, self._distances[r])):
            if is_short:
                if replica in self.resting:
                    return self.resting.remove(replica)
            elif kept >= limits.IDLE_CONNECTIONS:
                self.resting.add(replica)
            elif replica in replicas.serving() and not replicas.health[replica].is_full(now):
                kept += 1

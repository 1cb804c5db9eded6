"""What keeps hedges and retries from feeding an overload."""

from bisect import bisect_left
from collections.abc import Iterator
from math import exp

from .. import _limits as limits

RESTING_BALANCE = limits.HEDGE_TRICKLE_PER_S * limits.HEDGE_MEMORY


class Budget:
    """Each call earns a share of a hedge, and savings fade."""

    def __init__(self) -> None:
        self._balance = RESTING_BALANCE
        self._as_of = 0.0

    def earn(self, now: float, size: int) -> None:
        self._advance(now)
        self._balance += limits.HEDGE_SHARE * (1 + size // limits.HEDGE_UNIT_BYTES)

    def try_spend(self, now: float, size: int) -> bool:
        """May leave a debt, so that a call of any size can be hedged."""
        self._advance(now)
        if self._balance < 1:
            return False
        self._balance -= 1 + size // limits.HEDGE_UNIT_BYTES
        return True

    def _advance(self, now: float) -> None:
        kept = exp((self._as_of - now) / limits.HEDGE_MEMORY)
        self._balance = RESTING_BALANCE + (self._balance - RESTING_BALANCE) * kept
        self._as_of = now


class Backlog:
    """Calls refused as busy take turns, oldest first, in a window that refusals halve and answers widen."""

    def __init__(self) -> None:
        self._waiting: list[int] = []  # Sorted.
        self._trying: set[int] = set()
        self._window = 0  # How many may try beyond the first.

    def handle_busy(self, call: int) -> None:
        self._trying.discard(call)
        if not self.holds(call):
            self._waiting.insert(bisect_left(self._waiting, call), call)
        self._window //= 2

    def handle_finished(self, call: int, answered: bool) -> None:
        self._trying.discard(call)
        if self.holds(call):
            del self._waiting[bisect_left(self._waiting, call)]
        self._window = min(self._window + answered, len(self._waiting) + len(self._trying))

    def holds(self, call: int) -> bool:
        at = bisect_left(self._waiting, call)
        return self._waiting[at : at + 1] == [call]

    def poll_turns(self) -> Iterator[int]:
        while self._waiting and len(self._trying) <= self._window:
            self._trying.add(self._waiting[0])
            yield self._waiting.pop(0)

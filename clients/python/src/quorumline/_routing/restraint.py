"""What keeps hedges and retries from feeding an overload."""

from bisect import bisect_left, insort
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
    """Calls refused as busy take turns, in a window that refusals halve and answers widen.

    Those in doubt go first, and then the newest.
    """

    def __init__(self) -> None:
        self._waiting: list[tuple[bool, int]] = []  # Sorted, each with whether it is in doubt.
        self._trying: set[int] = set()
        self._window = 0  # How many may try beyond the first.
        self.closed_until = 0.0  # A replica that refuses even fresh calls has no room to spare.

    def handle_busy(self, call: int) -> None:
        self._trying.discard(call)
        self._window //= 2

    def handle_finished(self, call: int, answered: bool) -> None:
        self._trying.discard(call)
        for entry in (False, call), (True, call):
            if self._holds(entry):
                del self._waiting[bisect_left(self._waiting, entry)]
        self._window = min(self._window + answered, len(self._waiting) + len(self._trying))

    def ask_turn(self, call: int, in_doubt: bool) -> bool:
        """Whether it is the call's turn. If not, the call will come out of `poll_turns`."""
        if call not in self._trying and not self._holds((in_doubt, call)):
            insort(self._waiting, (in_doubt, call))
        return call in self._trying

    def _holds(self, entry: tuple[bool, int]) -> bool:
        at = bisect_left(self._waiting, entry)
        return self._waiting[at : at + 1] == [entry]

    def poll_turns(self, now: float) -> Iterator[int]:
        if now < self.closed_until:
            self._window = 0
        while self._waiting and len(self._trying) <= self._window:
            _, call = self._waiting.pop()
            self._trying.add(call)
            yield call

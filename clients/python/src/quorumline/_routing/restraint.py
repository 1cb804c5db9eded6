"""What keeps hedges and retries from feeding an overload."""

from bisect import bisect_left, insort
from math import exp, inf

from . import limits
from .call import Call, Tier
from .replicas import Replicas

RESTING_BALANCE = limits.HEDGE_TRICKLE_PER_S * (limits.HEDGE_MEMORY / limits.SECOND)


class Budget:
    """Each call earns a share of a hedge, and savings fade.

    To leave a replica that has failed, a young client may borrow what it would have saved had it always
    called at its present rate.
    """

    def __init__(self) -> None:
        self._balance = RESTING_BALANCE
        self._earned = 0.0  # What the calls since `_busy_since` have added. It fades in the same way.
        self._as_of: float = 0
        self._busy_since: float = 0
        self._idle_at: float = 0  # If no call is made before this time, the client counts as young again.

    def earn(self, now: float, size: int) -> None:
        self._advance(now)
        if now >= self._idle_at:
            self._earned, self._busy_since = 0.0, now
        self._idle_at = now + limits.HEDGE_MEMORY
        self._earned += limits.HEDGE_SHARE * weight(size)
        self._balance += limits.HEDGE_SHARE * weight(size)

    def try_spend(self, now: float, size: int, may_borrow: bool) -> bool:
        """May leave a debt, so that a call of any size can be hedged."""
        self._advance(now)
        kept = kept_after(max(now - self._busy_since, limits.HEDGE_AGE_MIN))
        credit = self._earned * kept / (1 - kept) if may_borrow else 0
        if self._balance + credit < 1:
            return False
        self._balance -= weight(size)
        return True

    def spend(self, now: float, size: int) -> None:
        """For a hedge that cannot wait. Later ones wait until the debt is paid."""
        self._advance(now)
        self._balance -= weight(size)

    def _advance(self, now: float) -> None:
        kept = kept_after(now - self._as_of)
        self._balance = RESTING_BALANCE + (self._balance - RESTING_BALANCE) * kept
        self._earned *= kept
        self._as_of = now


def kept_after(elapsed: float) -> float:
    """The share of savings that is left after a time."""
    return exp(-elapsed / limits.HEDGE_MEMORY)


def weight(size: int) -> int:
    return 1 + size // limits.HEDGE_UNIT_BYTES


def _tier_of(call: Call) -> Tier:
    return Tier.IN_DOUBT if call.in_doubt else call.tier


def _is_past_half_time(call: Call, now: float) -> bool:
    return now - call.made_at > call.give_up_at - now


class Backlog:
    """Calls refused as busy take turns, in a window that refusals halve and answers widen.

    Those in doubt go first. Of each kind the newest goes first, unless the oldest has used half of its time.
    While a majority is sound, the overload is only a minority's, and a call needs no turn once it is overdue.
    """

    def __init__(self) -> None:
        # The calls that wait are kept here, and not among the router's, so that no review has to pass them.
        self.calls: dict[int, Call] = {}
        self._waiting: list[tuple[Tier, int]] = []  # Sorted.
        self._outage_since: float | None = None  # No replica has served since then.
        self._trying: set[int] = set()
        self._window = 0  # How many may try beyond the first.
        self._promotions = 0  # How many the answers have paid for.
        self.closed_until = 0.0  # A replica that refuses even fresh calls has no room to spare.

    def handle_busy(self, id: int) -> None:
        self._trying.discard(id)
        self._window //= 2

    def handle_service(self, now: float, is_served: bool) -> None:
        """Says whether any replica serves."""
        since = now if self._outage_since is None else self._outage_since
        self._outage_since = None if is_served else since
        if is_served and now > since + limits.CONNECTION_PATIENCE:
            for call in self.calls.values():
                if _tier_of(call) == Tier.SHED and 4 * (now - since) > 3 * (call.give_up_at - call.made_at):
                    call.tier = Tier.FORLORN if _is_past_half_time(call, now) else Tier.MAROONED
            self._waiting = sorted((_tier_of(call), id) for id, call in self.calls.items())

    def handle_finished(self, id: int, answered: bool) -> None:
        self._trying.discard(id)
        size = len(self._waiting) + len(self._trying)
        self._window = min(self._window + answered, size)
        self._promotions = min(self._promotions + answered * limits.PROMOTIONS_MAX, size)

    def promote(self, now: float, rank: int, replicas: Replicas) -> int:
        """Gives a turn to the oldest call, if its wait is `rank` times its time left, or returns 0.

        It then competes as a fresh call. Spare room may drain a backlog more slowly than it built up.
        """
        if not (self._promotions and (oldest := self._oldest(Tier.SHED))):
            return 0
        call = self.calls[id := min(oldest)]
        if (now - call.made_at) // rank <= max(call.ends_at(replicas) - now, 0):
            return 0
        call.is_promoted = True
        self._promotions -= 1
        self._trying.add(id)
        return id

    def has_turn(self, id: int) -> bool:
        return id in self._trying

    def insert(self, id: int, call: Call) -> None:
        self.calls[id] = call
        insort(self._waiting, (_tier_of(call), id))

    def remove(self, id: int) -> Call | None:
        if call := self.calls.pop(id, None):
            del self._waiting[bisect_left(self._waiting, (_tier_of(call), id))]
        return call

    def _oldest(self, least: Tier = Tier.FORLORN) -> list[int]:
        """The oldest waiting call of each tier from this one on."""
        ids, at = [], bisect_left(self._waiting, (least, 0))
        while at < len(self._waiting):
            tier, id = self._waiting[at]
            ids.append(id)
            at = bisect_left(self._waiting, (tier, inf))
        return ids

    def _due_at(self, id: int, replicas: Replicas) -> float:
        # Calls that have sat out seconds of trouble all become overdue at once, and would clog the
        # connections to every other replica in turn. So only a few of those go at a time.
        call = self.calls[id]
        overdue_at = call.overdue_at(replicas)
        is_recent = overdue_at < call.made_at + limits.CONNECTION_PATIENCE
        may_go = is_recent or len(self._trying) < self._window + limits.OVERDUE_CALLS_MAX
        return min(call.ends_at(replicas), overdue_at if may_go else inf)

    def next_due(self, replicas: Replicas) -> float:
        """When a waiting call's time next runs out, or it becomes overdue."""
        return min((self._due_at(id, replicas) for id in self._oldest()), default=inf)

    def poll_due(self, now: float, replicas: Replicas) -> int:
        """The next waiting call whose time has run out, that is overdue or whose turn has come, or 0."""
        for id in self._oldest():
            if self._due_at(id, replicas) <= now:
                self._trying.add(id)
                return id
        if now < self.closed_until:
            self._window = 0
        if len(self._trying) > self._window or not self._waiting:
            return 0
        oldest = self._oldest()[-1]
        is_past_half_time = _is_past_half_time(self.calls[oldest], now)
        id = oldest if is_past_half_time else self._waiting[-1][1]
        # The one call that may always try never waits here for a promotion.
        self.calls[id].is_promoted = is_past_half_time and not self._trying
        self._trying.add(id)
        return id

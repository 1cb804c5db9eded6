"""For how long a large message that comes in fragments counts as being on its way."""

from math import inf

from . import limits


def fragment_patience(round_trip: float, lasted: float) -> float:
    """How long to wait for the next fragment.

    A transfer that has been slow gets longer, since a thin link is also slow to make up for a lost packet.
    """
    return limits.SLACK_MAX + round_trip + min(limits.FRAGMENT_GRACE_MAX, 2 * lasted)


class Transit:
    """The response that is arriving on a subscription's stream."""

    def __init__(self) -> None:
        self._whole_at = self._awaited_until = -inf  # The former is of the response before it.
        self._first_at = inf  # When its first fragment came.

    def handle_fragment(self, now: float, round_trip: float) -> None:
        self._first_at = min(self._first_at, now)
        self._awaited_until = now + fragment_patience(round_trip, now - self._first_at)

    def handle_whole(self, now: float) -> None:
        self._whole_at, self._awaited_until, self._first_at = now, -inf, inf

    def is_awaited(self, now: float) -> bool:
        """Whether to stay for it.

        Just after a whole response that is never so, or a steady flow of large ones would hold a subscription
        for ever.
        """
        return self._whole_at + limits.PROBE_EAGER <= now < self._awaited_until

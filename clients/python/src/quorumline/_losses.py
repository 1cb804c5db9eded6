"""Whether a session has seen entries that its cluster's successor lacks, and has yet to be told.

A successor refuses a read from such a session once. But an append or a subscription may move the session past
the gap first. So the session remembers from where it last leapt, and the next read looks whether that was in
a gap.
"""

from collections.abc import Sequence

from . import errors
from .v1.read_pb2 import Gap

# A successor's positions go on from the time in microseconds, which is much further.
_LEAP_MIN = 1 << 10


def lost(position: int) -> errors.WrongCluster:
    return errors.WrongCluster(
        f"this session has seen position {position}, which the cluster's successor lacks, so its reads may "
        "now go back: read again what you have kept, and carry on"
    )


class Losses:
    def __init__(self) -> None:
        # The last position of a gap is not lost: it stands for the state before the jump.
        self._lost: list[range] = []
        self._leapt_from = 0

    def handle_gaps(self, gaps: Sequence[Gap]) -> None:
        if gaps and (not self._lost or self._lost[-1].stop < gaps[-1].end):
            self._lost = [range(gap.first, gap.end - 1) for gap in gaps]

    def handle_move(self, before: int, after: int) -> None:
        if after - before >= _LEAP_MIN and not self.is_untold():
            self._leapt_from = before

    def is_untold(self) -> bool:
        return any(self._leapt_from in span for span in self._lost)

    def tell(self) -> None:
        """Raises once. Call it before a read returns."""
        if self.is_untold():
            position, self._leapt_from = self._leapt_from, 0
            raise lost(position)

    def inherited_after(self, position: int) -> range | None:
        """If that entry is lost, the positions from its gap's end to the log's last own beginning."""
        end = next((span.stop for span in self._lost if position in span), None)
        return None if end is None else range(end + 1, self._lost[-1].stop + 1)

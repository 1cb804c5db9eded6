"""Which log a session has seen. A copy of a cluster's folders has the cluster's ID, so that does not say."""

from dataclasses import asdict

from . import _values
from .v1.read_pb2 import Mark

# Carries an encoded mark when a pipeline opens.
MARK_HEADER = "quorumline-mark-bin"
OTHER_HISTORY = "it is of another history than this session has seen"
# The bits of an epoch's name that name its series. A replica merges the old epochs of a series into one,
# whose other bits are zero.
_SERIES = 0xFFFF_FFFF_0000_0000


def _covers(one: Mark, other: Mark) -> bool:
    """Whether one's epoch is the other's, or is merged from its series, or names no history at all."""
    return one.epoch in (other.epoch, other.epoch & _SERIES, 0)


def contradicts(one: Mark, other: Mark) -> bool:
    """Whether the two are known to be of different logs."""
    overlap = max(one.first, other.first) <= min(one.position, other.position)
    return overlap and not _covers(one, other) and not _covers(other, one)


class History:
    """The highest mark that a session has been given."""

    def __init__(self, mark: _values.Mark) -> None:
        self.mark = Mark(**asdict(mark))

    def value(self) -> _values.Mark:
        return _values.Mark(self.mark.first, self.mark.position, self.mark.epoch)

    def admits(self, theirs: Mark) -> bool:
        """Takes a response's mark. The replica has checked ours, but only the one we had when we asked."""
        ours = self.mark
        if contradicts(ours, theirs):
            return False
        if theirs.position > ours.position:
            ours.CopyFrom(theirs)
        return True

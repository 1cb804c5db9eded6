"""Which log a session has seen. A copy of a cluster's folders has the cluster's ID, so that does not say."""

from dataclasses import asdict

from . import _values
from .v1.read_pb2 import Mark

# Carries an encoded mark when a pipeline opens.
MARK_HEADER = "quorumline-mark-bin"
OTHER_HISTORY = "it is of another history than this session has seen"


class History:
    """The highest mark that a session has been given."""

    def __init__(self, mark: _values.Mark) -> None:
        self.mark = Mark(**asdict(mark))

    def value(self) -> _values.Mark:
        return _values.Mark(self.mark.first, self.mark.position, self.mark.epoch)

    def admits(self, theirs: Mark) -> bool:
        """Takes a response's mark. The replica has checked ours, but only the one we had when we asked."""
        ours = self.mark
        overlap = max(ours.first, theirs.first) <= min(ours.position, theirs.position)
        # An epoch without a name passes for any other.
        if overlap and ours.epoch != theirs.epoch and ours.epoch and theirs.epoch:
            return False
        if theirs.position > ours.position:
            ours.CopyFrom(theirs)
        return True

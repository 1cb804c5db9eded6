"""The position of a session: the highest that any answer, error or subscription has shown to the caller.

Each of those passes through here before the caller gets it.
"""

from ._losses import Losses
from ._routing import Result
from .v1.error_pb2 import Error
from .v1.read_pb2 import SubscribeResponse


class Seen:
    def __init__(self, position: int, losses: Losses) -> None:
        self.position = position
        self.losses = losses

    def handle_result(self, result: Result, writes: int) -> None:
        """A call with this many writes has ended."""
        if (answer := result.answer) is not None:
            self._raise(answer.get.position, answer.read.position, answer.list.position)
            self._raise(answer.query.position, answer.leases.position)
            self._raise(answer.history.position, answer.streams.position)
            if answer.HasField("append"):
                # The count of writes matters only with a replica of a release that sends no `as_of`.
                self._raise(answer.append.as_of, answer.append.position + max(writes - 1, 0))
        for refusal in (result.refusal, result.last_refusal):
            if refusal is not None:
                self.handle_received(refusal)

    def handle_received(self, received: SubscribeResponse | Error) -> None:
        """A subscription has received a response, or a call or a stream has ended with an error."""
        if isinstance(received, Error):
            # A log that keeps nothing has its first position one beyond its end.
            self._raise(received.as_of, received.first_position - 1)
            self._raise(*(key.position for key in received.current))
        else:
            self._raise(received.position, received.head)

    def handle_position(self, position: int) -> None:
        """An object has been written or read as of this position."""
        self._raise(position)

    def _raise(self, *positions: int) -> None:
        before, self.position = self.position, max((self.position, *positions))
        self.losses.handle_move(before, self.position)

"""A subscriber whose position is kept in a key, so that another process can go on where it stopped."""

from typing import Self

from ._calls import Calls
from ._subscription import Subscription, Tail
from ._values import Batch, Entry
from .v1.read_pb2 import SubscribeRequest


class Consumer:
    """An asynchronous iterator of lists of entries, which are whole requests.

    Each entry is delivered at least once, and the writes given to `commit` happen exactly once. `Trimmed`
    says that some entries were dropped unread. Use it in a `with` block, or call `close`.
    """

    def __init__(self, calls: Calls, prefix: str, start: int, key: str, key_position: int) -> None:
        self._calls, self._key = calls, key
        self._subscription = Subscription(calls, SubscribeRequest(prefix=prefix), start, snapshot=False)
        self._next = start  # The position after the last entry that was delivered.
        # Where the key's latest entry is, or 0. Another consumer's commit moves it, and so fails ours.
        self._key_position = key_position

    async def commit(self, batch: Batch | None = None) -> None:
        """Saves that all entries so far are done, together with the batch.

        If another consumer has committed under the same key, it raises `ConditionFailed`. After any error,
        open a new consumer.
        """
        whole = Batch()
        whole._request.CopyFrom((batch or whole)._request)
        earlier = len(whole._request.writes)
        whole.put(self._key, b"%d" % self._next).if_at(self._key, self._key_position)
        self._key_position = await self._calls.append(whole._request) + earlier

    def close(self) -> None:
        self._subscription.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> list[Entry]:
        event = await anext(self._subscription)
        assert isinstance(event, Tail)
        self._next = event.entries[-1].position + 1
        return event.entries

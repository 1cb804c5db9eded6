"""Following who holds a lock."""

from dataclasses import dataclass, field
from typing import Self

from . import errors
from ._calls import Calls
from ._subscription import Snapshot, SnapshotBegin, SnapshotEnd, Subscription, Tail
from ._values import Entry, Lease
from .v1.read_pb2 import SubscribeRequest


@dataclass(frozen=True, slots=True)
class Leader:
    token: Lease  # The fencing token of its lock. A later leader always has a higher one.
    value: bytes  # What it campaigned with, such as its address, or has written to the key since.
    # See `Lock.fence`. Empty if an ordinary append or release 0.1.0 wrote the key.
    fence: str = field(default="", compare=False)


def leader_in(entry: Entry | None) -> Leader | None:
    if entry is None or entry.deleted:
        return None
    return Leader(entry.token or Lease(entry.position), entry.value, entry.fence)


class Observer:
    """An asynchronous iterator that gives the leader, or None if nobody leads, and then each change.

    It waits through any outage. It may lag, and may skip a leader that has already been replaced.
    Use it in a `with` block, or call `close`.
    """

    def __init__(self, calls: Calls, key: str) -> None:
        if not key:
            raise errors.Invalid("a key cannot be empty")
        self._key, self._subscription = (
            key,
            Subscription(calls, SubscribeRequest(prefix=key), 0, snapshot=True),
        )
        self._latest: Leader | None = None
        self._reported: Leader | None = None
        self._has_reported = False

    def close(self) -> None:
        self._subscription.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Leader | None:
        while True:
            match event := await anext(self._subscription):
                case SnapshotBegin():
                    self._latest = None
                case Snapshot(entries) | Tail(entries):
                    for entry in entries:
                        # The subscription is to a prefix, so it also has longer keys that begin with ours.
                        if entry.key == self._key:
                            self._latest = leader_in(entry)
            is_news = not self._has_reported or self._latest != self._reported
            if is_news and isinstance(event, SnapshotEnd | Tail):
                self._reported, self._has_reported = self._latest, True
                return self._latest

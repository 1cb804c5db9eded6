"""What callers hand to the client, and what it hands back."""

import random
import re
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from operator import index
from typing import NewType, Self

from .errors import Invalid
from .v1 import read_pb2
from .v1.append_pb2 import AppendRequest

Lease = NewType("Lease", int)
"""A fencing token: the position at which it was acquired, so a later holder always has a higher one.

Most programs want a `Lock`, which renews its lease and says when to stop relying on it. `Client.acquire`,
`renew` and `release` are for those that must hand a token from one process to another.
"""


@dataclass(frozen=True, slots=True)
class Mark:
    """Tells a cluster from a copy of its folders, which has the same ID.

    It says that the log has the positions from `first` to `position` in the epoch with this name.
    """

    first: int = 0
    position: int = 0
    epoch: int = 0


@dataclass(frozen=True, slots=True)
class Session:
    """How much of which log a client has seen. The default has seen nothing."""

    cluster: int = 0
    position: int = 0
    mark: Mark = Mark()


@dataclass(frozen=True, slots=True)
class RequestId:
    """Names one append. Store its `str` before sending, and a restarted service can retry safely."""

    client: int  # Random.
    born: int  # A position that the log had reached when `client` was drawn.
    sequence: int  # Counts the writer's appends from 1.

    @classmethod
    def parse(cls, text: str) -> Self:
        if not (parts := re.fullmatch(r"([0-9a-fA-F]{1,16})-([0-9]+)-([0-9]+)", text)):
            raise ValueError(f"{text!r} is not a request ID such as 9f3c61d2a07b44e8-120-1")
        return cls(int(parts[1], 16), int(parts[2]), int(parts[3]))

    def __str__(self) -> str:
        return f"{self.client:016x}-{self.born}-{self.sequence}"


def next_id(last: RequestId | None, born: int) -> RequestId:
    """The ID after `last`, or else the first of a new identity."""
    if last:
        return replace(last, sequence=last.sequence + 1)
    # Not the shared generator: two processes that gave it one seed would be one writer.
    return RequestId(random.SystemRandom().randrange(1, 1 << 64), born, 1)


# On the wire an empty key or a token of 0 means "none", so the cluster could not tell an unset variable from
# a choice. Protobuf turns None into both.
def _key(key: str) -> str:
    if not key:
        raise Invalid("a key cannot be empty")
    return key


def _token(lease: Lease) -> Lease:
    if not lease:
        raise Invalid(f"a lease's token cannot be {lease}")
    return lease


class Batch:
    """Writes that take consecutive positions, all of them or none. Each method returns the batch."""

    def __init__(self) -> None:
        self._request = AppendRequest()

    def put(self, key: str, value: bytes, *, lease: Lease | None = None) -> Self:
        """Adds an entry with a key, which must not be empty.

        The end of `lease` deletes the key, unless it has been written again.
        """
        self._request.writes.add(key=_key(key), value=value, lease=0 if lease is None else _token(lease))
        return self

    def value(self, value: bytes) -> Self:
        """Adds an entry without a key, which lives only until the log is trimmed."""
        self._request.writes.add(value=value)
        return self

    def delete(self, key: str) -> Self:
        self._request.writes.add(key=_key(key), delete=True)
        return self

    def if_at(self, key: str, position: int) -> Self:
        """Writes only if the key's latest entry is at `position`, or for 0, if the key is absent."""
        self._request.conditions.add(key=_key(key), position=index(position))
        return self

    def if_absent(self, key: str) -> Self:
        return self.if_at(key, 0)

    def holding(self, lease: Lease) -> Self:
        """Writes only if the lease is still held at the batch's own position. This is the fence."""
        self._request.holding = _token(lease)
        return self


@dataclass(frozen=True, slots=True)
class Entry:
    position: int
    key: str  # Empty for an entry without a key.
    value: bytes
    deleted: bool = False  # The entry deletes its key.
    # The lease's token and fence, if the entry acquires one on its key or is the holder's update of that key.
    token: Lease | None = field(default=None, compare=False)
    fence: str = field(default="", compare=False)


def entries_of(messages: Iterable[read_pb2.Entry]) -> list[Entry]:
    return [
        Entry(entry.position, entry.key, entry.value, entry.deleted, Lease(entry.token) or None, entry.fence)
        for entry in messages
    ]


@dataclass(frozen=True, slots=True)
class AsOf:
    """When an answer was true."""

    position: int
    staleness_ms: int | None  # Set by a follower: every append acknowledged longer ago is included.


@dataclass(frozen=True, slots=True)
class GetResult(AsOf):
    entry: Entry | None  # None if the key is absent.


@dataclass(frozen=True, slots=True)
class ReadResult(AsOf):
    entries: list[Entry]
    next: int  # The start that continues the read. Beyond `position` once the end is reached.


@dataclass(frozen=True, slots=True)
class ListResult(AsOf):
    entries: list[Entry]  # In the order of their keys.
    next_page: bytes  # Empty on the last page.

"""What callers hand to the client, and what it hands back."""

import random
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from enum import Enum
from operator import index
from typing import Any, NewType, Self

from .errors import Invalid
from .v1 import read_pb2
from .v1.append_pb2 import AppendRequest

Lease = NewType("Lease", int)
"""A fencing token: the position at which it was acquired, so a later holder always has a higher one.

Most programs want a `Lock`, which renews its lease and says when to stop relying on it. `Client.acquire`,
`renew` and `release` are for those that must hand a token from one process to another.
"""

LeaseId = NewType("LeaseId", int)
"""Names a lease that was granted without a key. Its end deletes the keys that are tied to it.

Only the service that asked for it, or one that may write every key, can use it. It excludes nobody.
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
        return RequestId(last.client, last.born, last.sequence + 1)
    # Not the shared generator: two processes that gave it one seed would be one writer.
    return RequestId(random.SystemRandom().randrange(1, 1 << 64), born, 1)


# On the wire an empty key or a token of 0 means "none", so the cluster could not tell an unset variable from
# a choice. Protobuf turns None into both.
def _key(key: str) -> str:
    if not key:
        raise Invalid("a key cannot be empty")
    if isinstance(key, str) and not key.isascii() and re.search("[\ud800-\udfff]", key):
        raise Invalid(f"{key!r} is not UTF-8; only transactions, ranges and watches take such keys")
    return key


def _token(lease: Lease) -> Lease:
    if not lease:
        raise Invalid(f"a lease's token cannot be {lease}")
    return lease


def lease_fields(
    lease: Lease | None, lease_id: LeaseId | None = None, ttl: float | None = None
) -> dict[str, Any]:
    if lease_id == 0:
        raise Invalid("a lease's ID cannot be 0")
    # A time that is too short, or too long, is for the cluster to refuse.
    ttl_ms = 0 if ttl is None else round(min(max(ttl * 1e3, 1), 2**63))
    return {"lease": 0 if lease is None else _token(lease), "lease_id": lease_id or 0, "ttl_ms": ttl_ms}


def key_bytes(key: str | bytes) -> bytes:
    if isinstance(key, str):
        return key.encode(errors="surrogateescape")
    if not isinstance(key, bytes):
        raise TypeError(f"a key is str or bytes, not {key!r}")
    return key


def key_text(key: bytes) -> str:
    return key.decode(errors="surrogateescape")


class Batch:
    """Writes that take consecutive positions, all of them or none. Each method returns the batch."""

    def __init__(self) -> None:
        self._request = AppendRequest()

    def put(
        self,
        key: str,
        value: bytes,
        *,
        lease: Lease | None = None,
        lease_id: LeaseId | None = None,
        ttl: float | None = None,
    ) -> Self:
        """Adds an entry with a key, which must not be empty.

        The key is deleted when `lease` or `lease_id` ends, or after `ttl` seconds, unless it has been written
        again. Give at most one of the three. A time to live is from one second to 366 days.
        """
        self._request.writes.add(key=_key(key), value=value, **lease_fields(lease, lease_id, ttl))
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


class LeaseEnd(Enum):
    """How a lease ended."""

    EXPIRED = read_pb2.Meta.EXPIRED
    RELEASED = read_pb2.Meta.RELEASED  # Or revoked.


@dataclass(frozen=True, slots=True)
class Meta:
    """Who made an entry, and when. One from before release 0.2.0 has only a revision and the version 1."""

    revision: int  # The log's, after the entry's request. A request raises it by one if it changes a key.
    create_revision: int  # At which the key last came to exist. 0 in a delete.
    version: int  # How many puts it has had since. 0 in a delete.
    author: str  # The service that made the request. Empty if a lease ran out.
    time: datetime | None  # In UTC. It never falls from one position to the next.
    # The lease whose end deletes the key: a granted one, or else a lock or the key's own time to live.
    lease_id: LeaseId | None
    lease: Lease | None
    lease_end: LeaseEnd | None  # If the end of a lease caused this delete.


@dataclass(frozen=True, slots=True)
class Entry:
    position: int
    # Empty for an entry without a key. Bytes that are not UTF-8 are escaped as `os.fsdecode` does.
    key: str
    value: bytes
    deleted: bool = False  # The entry deletes its key.
    # The lease's token and fence, if the entry acquires one on its key or is the holder's update of that key.
    token: Lease | None = field(default=None, compare=False)
    fence: str = field(default="", compare=False)
    # Set by transactions, ranges, watches and `with_meta`.
    meta: Meta | None = field(default=None, compare=False)
    # In a watch `with_previous`: the entry that this one replaced or deleted, if its key existed.
    previous: "Entry | None" = field(default=None, compare=False)
    # The position of a purge, if this is that purge or a put whose value it has erased. Both are `deleted`.
    purged_by: int | None = field(default=None, compare=False)

    @property
    def key_bytes(self) -> bytes:
        return key_bytes(self.key)


def entries_of(messages: Iterable[read_pb2.Entry]) -> list[Entry]:
    return [
        Entry(
            entry.position,
            entry.key or key_text(entry.binary_key),
            entry.value,
            entry.deleted,
            Lease(entry.token) or None,
            entry.fence,
            meta_of(entry.meta) if entry.HasField("meta") else None,
            entries_of([entry.previous])[0] if entry.HasField("previous") else None,
            entry.purged_by or None,
        )
        for entry in messages
    ]


_EPOCH = datetime.fromtimestamp(0, UTC)
_LEASE_ENDS: dict[int, LeaseEnd] = {end.value: end for end in LeaseEnd}


def time_of(unix_ms: int) -> datetime | None:
    return _EPOCH + timedelta(milliseconds=unix_ms) if unix_ms else None


def unix_ms(time: datetime | None) -> int:
    """On the wire 0 means that there is no time. One without a zone is local, as everywhere in Python."""
    return 0 if time is None else max((time.astimezone(UTC) - _EPOCH) // timedelta(milliseconds=1), 1)


def meta_of(meta: read_pb2.Meta) -> Meta:
    leases = LeaseId(meta.lease_id) or None, Lease(meta.lease_token) or None, _LEASE_ENDS.get(meta.lease_end)
    return Meta(
        meta.revision, meta.create_revision, meta.version, meta.author, time_of(meta.time_ms), *leases
    )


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

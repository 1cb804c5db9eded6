"""Following the log.

A subscription is only a position, so it moves to whichever replica is the favourite and asks for what comes
next: no gap and no repeat.
"""

import asyncio
from collections import deque
from dataclasses import dataclass
from math import inf
from typing import Any, Self

from . import _limits as limits
from ._calls import Calls
from ._history import OTHER_HISTORY
from ._moment import Moment
from ._stream import Stream
from ._values import Entry, entries_of
from .errors import _error_of
from .v1.error_pb2 import Error
from .v1.read_pb2 import Mark, SubscribeRequest, SubscribeResponse


@dataclass(frozen=True, slots=True)
class Tail:
    """The next entries of the log, at least one. Everything wanted up to `position` has now come.

    They never end within a request.
    """

    entries: list[Entry]
    position: int


@dataclass(frozen=True, slots=True)
class SnapshotBegin:
    """Forget every key, and any snapshot that had not ended."""


@dataclass(frozen=True, slots=True)
class Snapshot:
    """Some of the keys, as of `position`."""

    entries: list[Entry]
    position: int


@dataclass(frozen=True, slots=True)
class SnapshotEnd:
    """Those were all the keys. The log goes on after `position`."""

    position: int


Event = Tail | SnapshotBegin | Snapshot | SnapshotEnd


class Subscription:
    """An asynchronous iterator of events, which waits through any outage. Cancelling a wait loses nothing.

    Use it in a `with` block, or call `close`.
    """

    def __init__(self, calls: Calls, prefix: str, start: int, snapshot: bool) -> None:
        self._calls, self._driver = calls, calls.driver
        self._prefix = prefix
        self._next = start  # The first position not yet delivered; 0 until we know where "now" is.
        self._now = None if start or snapshot or self._driver.closed else self._driver.ask_position()
        self._head = 0
        # Of the last response. The session's may lie too far ahead for a replica to check.
        self._mark = Mark()
        self._takes_snapshots = self._wants_snapshot = snapshot
        self._snapshot_at: int | None = None  # While one is under way.
        self._stream: Stream | None = None
        self._events: deque[Event] = deque()
        self._failures = 0
        self._detour, self._detour_until = 0, -inf  # A replica to use in place of the favourite.
        self._staleness: tuple[int, Moment] | None = None  # What the last response said, and when.
        self._heard_at = self._doubted_at = self._driver.now()
        self._usual_gap = 0.0

    @property
    def head(self) -> int:
        """The last position that the replica had when it last sent us anything, or 0 before that.

        The subscriber lags by this less the last event's `position`, as it does when its link or its user is
        slower than the log.
        """
        return self._head

    @property
    def staleness_ms(self) -> int | None:
        """If the last word came from a follower: it had every append acknowledged longer ago than this."""
        if self._staleness is None:
            return None
        reported_ms, at = self._staleness
        return reported_ms + round((at.loop.time() - at.when()) * 1e3)

    def close(self) -> None:
        """Frees what the subscription holds at the replica."""
        if self._stream:
            self._stream.cancel()
        self._stream = self._snapshot_at = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        doubts = 0
        while not self._events:
            self._calls.check_open()
            waits: list[asyncio.Future[Any]] = [self._driver.changed]
            if self._now and self._now.done():
                self._next, self._now = self._now.result() + 1, None
            if self._now:
                waits.append(self._now)
            elif stream := self._follow():
                if (received := stream.poll()) is not None:
                    doubts = 0
                    self._handle(received, stream.replica)
                    continue
                waits.append(stream.arrival())
            if (left := self._doubt_due(doubts) - self._driver.now()) > 0:
                await asyncio.wait(waits, timeout=left, return_when=asyncio.FIRST_COMPLETED)
            else:
                self._doubted_at, doubts = self._driver.now(), doubts + 1
                self._driver.router.handle_doubt(self._driver.router_time())
                self._driver.wake()
        return self._events.popleft()

    def _follow(self) -> Stream | None:
        """Moves the stream to the connection where it belongs."""
        connections, stream = self._driver.connections, self._stream
        # A snapshot's own bulk can change the favourite, and following that would start it over for ever.
        is_busy = stream and (self._snapshot_at is not None or stream.is_getting_pieces())
        if stream and is_busy and stream.connection is connections[stream.replica]:
            return stream
        on_detour = self._driver.now() < self._detour_until and connections[self._detour]
        replica = self._detour if on_detour else self._driver.router.favourite
        if stream and stream.connection is not connections[replica]:
            self.close()
        if not self._stream and (connection := connections[replica]):
            request = SubscribeRequest(
                prefix=self._prefix, snapshot=self._wants_snapshot, cluster=self._driver.cluster
            )
            after_seen = min(self._calls.seen.position + 1, 2**64 - 1)
            setattr(request, "from", after_seen if self._wants_snapshot else self._next)
            request.marks.extend([self._mark, self._driver.history.mark])
            self._stream = Stream(replica, connection, request, self._failures)
        return self._stream

    def _doubt_due(self, doubts: int) -> float:
        """A subscriber makes no calls, so it has the router check on the replica when things go quiet."""
        if doubts:
            return self._doubted_at + limits.backoff(2 + doubts)
        quiet = min(max(self._usual_gap * 4, limits.PROBE_EAGER), limits.HEARTBEAT_INTERVAL * 5 / 4)
        return min(max(self._heard_at, self._doubted_at) + quiet, self._doubted_at + limits.PROBE_ACTIVE)

    def _handle(self, response: SubscribeResponse | Error, replica: int) -> None:
        if isinstance(response, SubscribeResponse) and response.HasField("mark"):
            if self._driver.history.admits(response.mark):
                self._mark.CopyFrom(response.mark)
            else:
                response = Error(code=Error.UNAVAILABLE, message=OTHER_HISTORY)
        self._calls.seen.handle_received(response)
        if isinstance(response, Error):
            return self._handle_refusal(response, replica)
        now, entries, position = self._driver.now(), entries_of(response.entries), response.position
        self._usual_gap = (self._usual_gap * 7 + min(now - self._heard_at, limits.HEARTBEAT_INTERVAL)) / 8
        self._failures, self._heard_at, self._head = 0, now, max(self._head, response.head)
        self._staleness = (response.staleness_ms, Moment.now()) if response.HasField("staleness_ms") else None
        if self._wants_snapshot and self._snapshot_at is None:
            self._events.append(SnapshotBegin())
            self._snapshot_at = position
        if response.part == SubscribeResponse.SNAPSHOT:
            return self._events.append(Snapshot(entries, position))
        if self._snapshot_at is not None:
            self._events.append(SnapshotEnd(self._snapshot_at))
        self._wants_snapshot, self._snapshot_at, self._next = False, None, max(self._next, position + 1)
        if entries:
            self._events.append(Tail(entries, position))

    def _handle_refusal(self, refusal: Error, replica: int) -> None:
        self.close()
        self._failures += 1
        match refusal.code:
            case Error.UNAVAILABLE | Error.BUSY if self._failures > 2:
                # The favourite may commit well and yet lack the part of the log that we need, or room.
                up = [other for other, connection in enumerate(self._driver.connections) if connection]
                self._detour = min(up, key=lambda other: (other <= replica, other))
                self._detour_until = self._driver.now() + limits.DETOUR
            case Error.UNAVAILABLE | Error.OUTCOME_UNKNOWN | Error.BUSY:
                pass
            case Error.FUTURE_POSITION if self._next <= self._calls.seen.position + 1:
                pass  # We have seen the position, so it is this replica that is behind.
            case Error.TRIMMED if self._takes_snapshots:
                self._wants_snapshot = True
            case _:
                raise _error_of(refusal)

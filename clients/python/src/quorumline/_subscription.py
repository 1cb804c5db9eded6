"""Following the log.

A subscription is only a position, so it moves to whichever replica is the favourite and asks for what comes
next: no gap and no repeat.
"""

import asyncio
from collections import deque
from copy import deepcopy
from dataclasses import dataclass, field
from math import inf
from typing import Any, Self

from . import _limits as limits
from ._calls import Calls
from ._history import OTHER_HISTORY
from ._moment import Moment
from ._placement import Placement, Routes
from ._start import Start
from ._stream import Stream, bytes_of
from ._values import Entry, entries_of
from .errors import Closed, _error_of
from .v1.error_pb2 import Error
from .v1.read_pb2 import Ancestry, Mark, SubscribeRequest, SubscribeResponse


@dataclass(frozen=True, slots=True)
class Tail:
    """The next entries of the log. Everything wanted up to `position` has now come.

    They never end within a request. There is at least one, unless the subscription has `progress`.
    """

    entries: list[Entry]
    position: int
    revision: int = field(default=0, compare=False, kw_only=True)  # For a watch: the log's at `position`.


@dataclass(frozen=True, slots=True)
class SnapshotBegin:
    """Forget every key, and any snapshot that had not ended."""

    @property
    def entries(self) -> list[Entry]:
        """Empty, so that a loop may take the entries of every event."""
        return []


@dataclass(frozen=True, slots=True)
class Snapshot:
    """Some of the keys, as of `position`."""

    entries: list[Entry]
    position: int


@dataclass(frozen=True, slots=True)
class SnapshotEnd:
    """Those were all the keys. The log goes on after `position`."""

    position: int
    revision: int = field(default=0, compare=False, kw_only=True)  # For a watch: the log's at `position`.

    @property
    def entries(self) -> list[Entry]:
        """Empty, so that a loop may take the entries of every event."""
        return []


Event = Tail | SnapshotBegin | Snapshot | SnapshotEnd


@dataclass(frozen=True, slots=True)
class Claim:
    """A node's word that every append which was acknowledged before a moment is at or before `head`."""

    head: int
    before: Moment


class Subscription:
    """An asynchronous iterator of events, which waits through any outage. Cancelling a wait loses nothing.

    After a restore it raises `WrongCluster`. Use it in a `with` block, or call `close`.
    """

    def __init__(
        self, calls: Calls, wanted: SubscribeRequest, start: int, snapshot: bool, progress: bool = False
    ) -> None:
        self._calls, self._driver = calls, calls.driver
        self._wanted = wanted  # The part of the request that never changes.
        self._next = start  # The first position not yet delivered; 0 until we know where "now" is.
        is_from_now = not (start or snapshot or wanted.from_revision or wanted.from_time_ms)
        self._now = Start(calls) if is_from_now and not self._driver.closed else None
        self._position = max(start - 1, 0)  # It trails `_next` while events wait.
        self._head = 0
        self._peers_head = 0  # Of the last response. It may be a guess, so it is not kept.
        self._is_fed = False  # The stream of the last response has neither failed nor moved.
        self._shows_progress = progress
        # The replicas that cannot feed us until `_next` has reached a position: the first of their log, or
        # for a follower that does not keep the prefix, infinity.
        self._useless_before: dict[int, float] = {}
        self._trimmed = Error()  # Of the TRIMMEDs that were passed over, the one with the longest log.
        # `_next` at the last check, and when one first found it unchanged. Until then the user may be away.
        self._checked, self._stuck_since = 0, inf
        # Of the last response. The session's may lie too far ahead for a replica to check.
        self._mark = Mark()
        self._takes_snapshots = self._wants_snapshot = snapshot
        # Its first snapshot is a read, and so tells the session of a loss, unless it is a mirror's.
        self._is_read = snapshot and not wanted.with_ancestry
        self._snapshot_at: SnapshotEnd | None = None  # The end of the snapshot that is under way.
        self._has_restarted = False  # A snapshot has had to start again, and has not been finished since.
        self._placement = Placement(self._position)
        self._stream: Stream | None = None
        self._events: deque[Event] = deque()
        self._closed: asyncio.Future[None] = self._driver.changed.get_loop().create_future()
        self._failures = 0
        self._detour, self._detour_until = 0, -inf  # A replica to use in place of the favourite.
        self._staleness_ms: int | None = None  # What the last response said.
        self._claim: Claim | None = None  # Likewise.
        self._ancestry: Ancestry | None = None  # Likewise.
        self._responded = Moment.now()
        self._heard_at = self._doubted_at = self._driver.now()
        self._doubts = 0  # How often we have doubted the source since we last heard from it.
        self._usual_gap = 0.0

    @property
    def position(self) -> int:
        """Everything wanted up to here has been delivered, so a later subscription can start one beyond it.

        It also advances while the iterator waits on a quiet prefix. It is 0 until a snapshot has ended.
        """
        return self._position

    @property
    def head(self) -> int:
        """Where the log ended when a replica last sent us anything, or 0 before that.

        A replica that cannot confirm where the log ends names one position more than it has.
        """
        return max(self._head, self._peers_head)

    @property
    def lag(self) -> int:
        """By how many positions the subscriber trails `head`, as when its link or its user is too slow.

        It is at least 1 while no replica is feeding the subscription.
        """
        return max(self.head - self._position, 0 if self._is_fed else 1)

    @property
    def silence_ms(self) -> int:
        """The age of the response that the iterator last took, which is how old `lag` is.

        A replica that is in touch with the cluster sends one every second, so more than a few seconds means
        an outage.
        """
        return round((self._responded.loop.time() - self._responded.when()) * 1e3)

    @property
    def staleness_ms(self) -> int | None:
        """If the last word came from a follower: it had every append acknowledged longer ago than this."""
        return None if self._staleness_ms is None else self._staleness_ms + self.silence_ms

    def close(self) -> None:
        """Frees what the subscription holds at the replica. Every wait for an event then raises `Closed`."""
        self._end_stream()
        if not self._closed.done():
            self._closed.set_result(None)

    def _end_stream(self) -> None:
        if self._stream:
            self._stream.cancel()
        self._has_restarted |= self._snapshot_at is not None
        self._stream = self._snapshot_at = None

    async def _settle(self) -> None:
        if self._now:
            await self._now.settle(2 * limits.HEARTBEAT_INTERVAL)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        while True:
            event = await self._next_or_progress()
            self._position = event.position if isinstance(event, Tail | SnapshotEnd) else 0
            if not isinstance(event, Tail) or event.entries or self._shows_progress:
                return event

    async def _next_or_progress(self) -> Event:
        while not self._events and not self._closed.done():
            self._calls.check_open()
            if self._driver.is_refused:
                raise self._calls.refusal()
            self._doubt_if_due()
            waits: list[asyncio.Future[Any]] = [self._driver.changed, self._closed]
            if self._now and self._now.position.done():
                self._wanted.from_time_ms = self._now.time_ms
                self._next, self._now = 0 if self._now.time_ms else self._now.position.result() + 1, None
            if self._now:
                waits.append(self._now.position)
            elif stream := self._follow():
                if (received := stream.poll()) is not None:
                    self._doubts = 0
                    self._handle(received, stream.replica, stream.made_at)
                    if self._is_read and self._events:
                        self._is_read = False
                        self._calls.seen.losses.tell()
                    self._check_progress()
                    continue
                waits.append(stream.arrival())
            self._check_progress()
            left = max(self._doubt_due() - self._driver.now(), 0)
            await asyncio.wait(waits, timeout=left, return_when=asyncio.FIRST_COMPLETED)
        if self._closed.done():
            raise Closed("the subscription has been closed")
        return self._events.popleft()

    def _follow(self) -> Stream | None:
        """Moves the stream to the connection where it belongs."""
        driver, placement, stream, now = self._driver, self._placement, self._stream, self._driver.now()
        routes = Routes(
            driver.router.favourite, range(len(driver.connections)), driver.router.prospect, self._may_feed
        )
        for wished in placement.poll_wishes(now, routes):
            driver.wish_for_quic(wished)
        # Anywhere else, even over QUIC, a large response would start over beside what is left of this copy.
        if stream and stream.is_in_transit():
            return stream
        # A snapshot's own bulk can change the favourite, and following that would start it over for ever.
        is_busy = stream and (self._snapshot_at is not None or stream.is_getting_pieces())
        if stream and is_busy and (first := driver.connections[stream.replica]):
            # It starts over once to move from TCP to QUIC, but not each time that UDP comes and goes.
            if self._has_restarted and stream.connection is first:
                return stream
            replica = stream.replica
        elif (
            placement.source is not None
            and driver.connections[placement.source]
            and placement.stays(now, routes)
        ):
            replica = placement.source
        elif now < self._detour_until and driver.connections[self._detour]:
            replica = self._detour
        else:
            replica = placement.best(now, routes)
        if self._is_useless(replica) and (stand_in := self._stand_in()) is not None:
            replica = placement.serving_stand_in(now, routes, otherwise=stand_in)
        connection = driver.quics[replica] or driver.connections[replica]
        if stream and stream.connection is not connection:
            self._end_stream()
            self._is_fed = False
        if not self._stream and connection:
            placement.handle_opened(now, routes, replica)
            request = SubscribeRequest(snapshot=self._wants_snapshot, cluster=self._driver.cluster)
            request.MergeFrom(self._wanted)
            after_seen = min(self._calls.seen.position + 1, 2**64 - 1)
            setattr(request, "from", after_seen if self._wants_snapshot else self._next)
            request.marks.extend([self._mark, self._driver.history.mark])
            self._stream = Stream(driver, replica, connection, request, self._failures)
        return self._stream

    def _is_useless(self, replica: int) -> bool:
        return self._next < self._useless_before.get(replica, 0)

    def _may_feed(self, replica: int) -> bool:
        return bool(self._driver.connections[replica]) and not self._is_useless(replica)

    def _stand_in(self) -> int | None:
        """A connected replica that may have what we need: the present one if it will do."""
        replicas = [*([self._stream.replica] if self._stream else []), *range(len(self._driver.connections))]
        return next(filter(self._may_feed, replicas), None)

    def _passes_over(self, replica: int, refusal: Error) -> bool:
        """Notes a refusal which says that a replica lacks what we need. Says if another may have it."""
        if refusal.not_kept:
            self._useless_before[replica] = inf
            # Every replica has every key, so one that is not connected yet is worth waiting for.
            return not all(map(self._is_useless, range(len(self._driver.connections))))
        if refusal.code == Error.TRIMMED:
            self._useless_before[replica] = max(refusal.first_position, self._next + 1)
            if not self._next < self._trimmed.first_position <= refusal.first_position:
                self._trimmed = refusal
            return self._stand_in() is not None
        return False

    def _check_progress(self) -> None:
        """A source that is cut off has nothing to send, and never says TRIMMED.

        So the others' word stands after a while.
        """
        if self._next >= self._trimmed.first_position:
            return
        now, stream = self._driver.now(), self._stream
        is_arriving = stream and (stream.is_in_transit() or stream.is_getting_pieces())
        is_stuck, self._checked = self._checked == self._next and not is_arriving, self._next
        self._stuck_since = min(self._stuck_since, now) if is_stuck else inf
        if now >= self._stuck_since + limits.DETOUR:
            raise _error_of(self._trimmed)

    def _doubt_if_due(self) -> None:
        """A subscriber makes no calls, so it has the router check on its replicas when things go quiet."""
        if (now := self._driver.now()) < self._doubt_due():
            return
        self._doubts = 0 if now >= self._routine_doubt_due() else self._doubts + 1
        self._doubted_at = now
        self._placement.handle_doubt()
        for replica in (None, self._placement.source):
            self._driver.router.handle_doubt(self._driver.router_time(), replica)
        self._driver.wake()

    def _doubt_due(self) -> float:
        quiet = min(max(self._usual_gap * 4, limits.PROBE_EAGER), limits.HEARTBEAT_INTERVAL * 5 / 4)
        if self._doubts:
            quiet = limits.backoff(2 + self._doubts)
        return min(max(self._heard_at, self._doubted_at) + quiet, self._routine_doubt_due())

    def _routine_doubt_due(self) -> float:
        """A heavy subscription must soon learn that its source has fallen behind, or its home caught up."""
        is_heavy = self._placement.is_heavy(self._doubted_at)
        return self._doubted_at + (limits.PROBE_HEAVY if is_heavy else limits.PROBE_ACTIVE)

    def _handle(self, response: SubscribeResponse | Error, replica: int, made_at: Moment) -> None:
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
        self._failures, self._heard_at, self._responded = 0, now, made_at
        self._placement.handle_response(now, self._calls.seen.position, response, bytes_of(response))
        self._head, self._peers_head, self._is_fed = max(self._head, response.head), response.peers_head, True
        self._staleness_ms = response.staleness_ms if response.HasField("staleness_ms") else None
        age_ms = response.head_age_ms if response.HasField("head_age_ms") else self._staleness_ms
        self._claim = None if age_ms is None else Claim(response.head, made_at + -age_ms / 1e3)
        # A part would keep the whole response alive.
        self._ancestry = deepcopy(response.ancestry) if response.HasField("ancestry") else None
        if self._wants_snapshot and self._snapshot_at is None:
            self._events.append(SnapshotBegin())
            self._snapshot_at = SnapshotEnd(position, revision=response.revision)
        if response.part == SubscribeResponse.SNAPSHOT:
            return self._events.append(Snapshot(entries, position))
        if self._snapshot_at is not None:
            self._events.append(self._snapshot_at)
        self._wants_snapshot, self._snapshot_at, self._next = False, None, max(self._next, position + 1)
        self._has_restarted = False
        self._events.append(Tail(entries, self._next - 1, revision=response.revision))

    def _handle_refusal(self, refusal: Error, replica: int) -> None:
        self._end_stream()
        self._failures, self._placement.source, self._is_fed = self._failures + 1, None, False
        match refusal.code:
            case Error.UNAVAILABLE | Error.BUSY if self._failures > 2:
                # The favourite may commit well and yet lack the part of the log that we need, or room.
                up = [other for other, connection in enumerate(self._driver.connections) if connection]
                self._detour = min(up, key=lambda other: (self._is_useless(other), other <= replica, other))
                self._detour_until = self._driver.now() + limits.DETOUR
            case Error.UNAVAILABLE | Error.OUTCOME_UNKNOWN | Error.BUSY:
                pass
            case Error.FUTURE_POSITION if self._next <= self._calls.seen.position + 1:
                pass  # We have seen the position, so it is this replica that is behind.
            case Error.TRIMMED if self._takes_snapshots:
                self._wants_snapshot = True
            case _ if not self._passes_over(replica, refusal):
                # An earlier TRIMMED says more, since a snapshot cures it.
                is_trimmed = refusal.not_kept and self._next < self._trimmed.first_position
                raise _error_of(self._trimmed if is_trimmed else refusal)

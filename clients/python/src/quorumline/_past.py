"""The client's calls for the keys' past: reading it, returning to it, and saying how long to keep it."""

from dataclasses import dataclass
from datetime import datetime

from . import errors
from ._granted import GrantedLeases
from ._ops import Key, Keys, changed_keys_message
from ._values import AsOf, Entry, RequestId, entries_of, key_bytes, lease_fields, time_of, unix_ms
from .v1.append_pb2 import AppendRequest
from .v1.history_pb2 import HistoryRequest, Retain, RollBack, StreamsRequest
from .v1.log_pb2 import Call


@dataclass(frozen=True, slots=True)
class HistoryResult(AsOf):
    entries: list[Entry]  # The key's puts and deletes, newest first. Each has its `meta`.
    next_at: int | None  # If the limit may have left out older ones: the `at_position` that goes on.
    kept_from: int  # The key can be read as of this position. Unless it is 0, older entries may be gone.


@dataclass(frozen=True, slots=True)
class StreamInfo:
    """A prefix that has a retention of its own."""

    prefix: str
    owner: str
    max_bytes: int
    max_age: float | None  # In seconds.
    # Every entry from this position on is kept, and so is every entry that is later than this time.
    first_position: int
    kept_since: datetime | None
    # How many entries that is, and what they count for.
    entries: int
    used_bytes: int


class Past(GrantedLeases):
    """A part of `Client`."""

    async def history(
        self, key: Key, *, limit: int = 0, at_position: int | None = None, stale: bool = False
    ) -> HistoryResult:
        """A key's puts and deletes, back from `at_position` or its latest. A limit of 0 gives all."""
        request = HistoryRequest(key=key_bytes(key), at_position=at_position, limit=limit)
        request.consistency.stale, request.consistency.min_position = stale, self._calls.seen.position
        page = first = (await self._calls.ask(Call(history=request))).history
        entries = entries_of(page.entries)
        while page.HasField("next_at") and not 0 < limit <= len(entries):
            request.at_position, request.limit = page.next_at, max(limit - len(entries), 0)
            request.consistency.stale, request.consistency.min_position = True, first.position
            page = (await self._calls.ask(Call(history=request))).history
            entries += entries_of(page.entries)
        staleness_ms = first.staleness_ms if first.HasField("staleness_ms") else None
        next_at = page.next_at if page.HasField("next_at") else None
        return HistoryResult(first.position, staleness_ms, entries, next_at, page.kept_from)

    async def roll_back(
        self, keys: Keys, to: int | datetime, *, seen: int | None = None, id: RequestId | None = None
    ) -> int:
        """Returns the keys to what they were at a position or a time, at once, and says how many changed.

        Keys that have a lease, then or now, are left alone. If one of the keys has been written since the
        position `seen`, it raises `ConditionFailed`. Without `seen` the client looks at them first. `id` is
        as for `append`, and needs `seen`, since a retry must be the same request.
        """
        change = RollBack(keys=changed_keys_message(keys))
        if isinstance(to, datetime):
            change.to_time_ms = unix_ms(to)
        else:
            change.to_position = to
        if seen is None and id:
            raise errors.Invalid("a rollback with an ID needs `seen`")
        change.seen_position = (
            (await self.range(keys, limit=1, keys_only=True)).position if seen is None else seen
        )
        request = AppendRequest(roll_back=change)
        return (
            await (self._calls.submit_again(request, id) if id else self._calls.submit(request))
        ).changed_keys

    async def purge(self, key: Key) -> int:
        """Deletes a key, and has every replica and follower erase its earlier values within some seconds.

        It needs an admin of the key, and returns the position of the delete.
        """
        return await self._calls.append(AppendRequest(purge=key_bytes(key)))

    async def retain(self, prefix: str, *, max_bytes: int, max_age: float | None = None) -> None:
        """Makes a prefix a stream, which no other traffic can trim, or changes its retention.

        It keeps what is written from now on, up to either limit. `max_bytes` is at least 64 KiB, and all of
        it counts against the owner's quota. `max_age` is in seconds.
        """
        # On the wire 0 bytes would end the retention. One byte is refused as too few.
        retain = Retain(
            prefix=prefix, bytes=max(max_bytes, 1), age_ms=lease_fields(None, ttl=max_age)["ttl_ms"]
        )
        await self._calls.submit(AppendRequest(retain=retain))

    async def stop_retaining(self, prefix: str) -> None:
        """Leaves a stream's entries to the log's own trimming. Its keys stay."""
        await self._calls.submit(AppendRequest(retain=Retain(prefix=prefix)))

    async def streams(self, prefix: str = "") -> list[StreamInfo]:
        """The streams that have some of the keys with this prefix, and that this service may read."""
        return [
            StreamInfo(
                it.prefix,
                it.owner,
                it.bytes,
                it.age_ms / 1e3 or None,
                it.first_position,
                time_of(it.kept_since_ms),
                it.entries,
                it.used_bytes,
            )
            for it in (await self._calls.ask(Call(streams=StreamsRequest(prefix=prefix)))).streams.streams
        ]

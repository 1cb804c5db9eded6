"""A subscriber whose position is kept in a key, so that another process can go on where it stopped.

While the prefix is quiet, the position is moved on in the background, so that the log is not trimmed past it.
Such a move passes no entry. So it fails no commit, whichever consumer has made it and however late it comes.
"""

import asyncio
import re
from typing import NamedTuple, Self

from . import _limits as limits
from . import errors
from ._calls import Calls
from ._lock import TRANSIENT
from ._losses import lost
from ._subscription import Subscription, Tail
from ._values import Batch, Entry
from .v1.log_pb2 import Call
from .v1.read_pb2 import Consistency, GetRequest, ReadRequest, SubscribeRequest


class _Saved(NamedTuple):
    """What the key held when we last saw it."""

    key_position: int  # Of its latest entry, or 0. Another consumer's commit moves it, and so fails ours.
    next: int


def position_in(value: bytes) -> int:
    """The position that a value holds, or else 0."""
    return int(value) if re.fullmatch(rb"0*[1-9][0-9]{0,18}", value.strip()) else 0


class Consumer:
    """An asynchronous iterator of lists of entries, which are whole requests.

    Each entry is delivered at least once, and the writes given to `commit` happen exactly once. `Trimmed`
    says that some entries were dropped unread. Use it in a `with` block, or call `close`.
    """

    def __init__(self, calls: Calls, prefix: str, start: int, key: str, key_position: int) -> None:
        self._calls, self._prefix, self._key = calls, prefix, key
        wanted = SubscribeRequest(prefix=prefix)
        self._subscription = Subscription(calls, wanted, start, snapshot=False, progress=True)
        self._saved = _Saved(key_position, start)
        self._next = start  # The position after the last entry that was delivered.
        self._uncommitted = 0  # The first entry that was delivered since the last commit, or 0.
        self._keeping_up: asyncio.Task[None] | None = None
        # The position for which that has last come to a decision, and when it may run again.
        self._checked, self._check_at = 0, calls.driver.now()

    async def commit(self, batch: Batch | None = None) -> None:
        """Saves that all entries so far are done, together with the batch.

        If another consumer has committed under the same key, it raises `ConditionFailed`. After any error,
        open a new consumer.
        """
        seen = self._calls.seen
        if (inherited := seen.losses.inherited_after(self._next - 1)) is not None:
            seen.handle_position(inherited.start - 1)
            seen.losses.tell()
            raise lost(self._next - 1)
        committed = self._next
        await self._write(batch or Batch(), committed, self._saved, self._quiet_until())
        # Another task may have taken more entries meanwhile.
        self._uncommitted = 0 if self._next == committed else committed
        self._check_at = self._calls.driver.now() + limits.HEARTBEAT_INTERVAL

    def close(self) -> None:
        self._subscription.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> list[Entry]:
        while True:
            event = await anext(self._subscription)
            assert isinstance(event, Tail)
            if event.entries:
                self._next = event.entries[-1].position + 1
                self._uncommitted = self._uncommitted or event.entries[0].position
                return event.entries
            saved, next, now = self._saved, self._quiet_until(), self._calls.driver.now()
            has_news = saved.key_position and next > max(self._checked, saved.key_position + 1)
            # Its read would be told of a loss in the caller's place.
            has_news = has_news and not self._calls.seen.losses.is_untold()
            if has_news and now >= self._check_at and (not self._keeping_up or self._keeping_up.done()):
                self._check_at = now + limits.HEARTBEAT_INTERVAL / 2
                self._keeping_up = asyncio.create_task(self._keep_up(saved, next))

    def _quiet_until(self) -> int:
        """The prefix has no entry from the saved position on, and before this one."""
        return self._uncommitted or self._subscription.position + 1

    async def _keep_up(self, saved: _Saved, next: int) -> None:
        """Saves `next` if that is worth a write. Or else idle consumers would answer each other for ever."""
        # It is, unless the log reaches back so many times as far as the gain. A jump in the positions ends it
        # as a trim does.
        start = next - max(next - saved.next, 0) * limits.CONSUMER_SAVES_PER_LOG
        if not (is_due := start <= 0):
            stale = Consistency(stale=True, min_position=self._calls.seen.position)
            oldest = ReadRequest(limit=1, prefix=self._prefix, consistency=stale)
            setattr(oldest, "from", start)
            try:
                await self._calls.ask(Call(read=oldest))
            except errors.Trimmed:
                is_due = True
            except errors.Error:
                return
        try:
            if is_due:
                await self._write(Batch(), next, saved, next)
        except errors.Error as error:
            if isinstance(error, TRANSIENT):
                return
        self._checked = next

    async def _write(self, batch: Batch, next: int, saved: _Saved, quiet_until: int) -> None:
        """It tries again if the key has only been moved on, and no further than `quiet_until`."""
        while True:
            whole, next = Batch(), max(next, saved.next)
            whole._request.CopyFrom(batch._request)
            earlier = len(whole._request.writes)
            whole.put(self._key, b"%d" % next).if_at(self._key, saved.key_position)
            try:
                written = _Saved(await self._calls.append(whole._request) + earlier, next)
                self._saved = max(self._saved, written)
                return
            except errors.ConditionFailed:
                latest = GetRequest(
                    key=self._key, consistency=Consistency(min_position=self._calls.seen.position)
                )
                entry = (await self._calls.ask(Call(get=latest))).get.entry
                if not saved.next < position_in(entry.value) <= quiet_until:
                    raise
                saved = _Saved(entry.position, position_in(entry.value))

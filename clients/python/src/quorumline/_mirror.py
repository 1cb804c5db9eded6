"""A local copy of some prefixes, which a subscription keeps up to date."""

import asyncio
import errno
import os
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from math import inf
from typing import NamedTuple, Self

from . import _limits as limits
from . import errors
from ._client import Client, environment
from ._credentials import Credentials
from ._mirror_file import MirrorFile
from ._mirror_restores import find_restore
from ._ops import Prefixes, keys_message
from ._subscription import Claim, Event, Snapshot, SnapshotBegin, SnapshotEnd, Subscription, Tail
from ._values import Session
from .v1.read_pb2 import Mark, SubscribeRequest

_DISK_FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


class Change(NamedTuple):
    key: str
    value: bytes | None  # None if the key is gone.


class _Step(NamedTuple):
    event: Tail | SnapshotEnd
    session: Session
    origin: Mark
    snapshot: dict[str, bytes]  # If the event ends one.
    claim: Claim | None


class Mirror:
    """A copy in memory of the keys with some prefixes. It changes by whole requests, in the log's order.

    It is an asynchronous iterator, and only iterating moves the copy on. Each step gives what has changed, in
    order. The first gives every key. Later ones come at least every second, with no changes if the prefixes
    are quiet, but wait through any outage. Cancelling a wait loses nothing, and nor does an error, after
    which you may go on. Any thread may read the copy.

    If the log has been trimmed past it, or the cluster has been restored, it takes a snapshot, and keeps the
    old copy until that is complete. Any other cluster it refuses with `WrongCluster`.

    Make it inside a running event loop. That reads `file`, if you give one, and does not wait for the
    cluster. The copy outlasts the process in that file. Trouble with it raises `OSError`.
    """

    def __init__(
        self,
        addresses: Iterable[str],
        prefixes: Sequence[str],
        *,
        credentials: Credentials | None = None,
        file: str | os.PathLike[str] | None = None,
    ) -> None:
        self._load(prefixes, file)
        self._connect(addresses, credentials)

    def _load(self, prefixes: Sequence[str], file: str | os.PathLike[str] | None) -> None:
        """The half of making one that can take seconds, and needs no event loop."""
        if not prefixes:
            raise errors.Invalid("give at least one prefix")
        self._wanted = SubscribeRequest(keys=keys_message(Prefixes(prefixes)), with_ancestry=True)
        self._lock = threading.Lock()  # Only `_apply` writes, so a step reads without this.
        self._values: dict[str, bytes] = {}
        self._origin = Mark()  # The oldest mark of the log that any node has shown.
        self._claim: Claim | None = None  # The latest that the position has reached.
        # The oldest that it has yet to reach. On a busy log, it may never reach the latest.
        self._awaited: Claim | None = None
        self._snapshot: dict[str, bytes] = {}  # What has come of one.
        self._subscription: Subscription | None = None
        self._search: asyncio.Task[Session] | None = None
        # Both outlast a wait that is cancelled. The first ends once the file has the next step, and the
        # second once the copy has.
        self._step: asyncio.Task[_Step] | None = None
        self._changes: asyncio.Future[list[Change]] | None = None
        self._is_closed = False
        self._file = None if file is None else MirrorFile(file, self._wanted.keys)
        with self._freeing_the_file_on_error():
            self._session = self._file.load(self._values, self._origin) if self._file else None
        self._is_unreported = self._session is not None
        self._needs_snapshot = self._session is None  # The log cannot bring the copy up to date.

    def _connect(self, addresses: Iterable[str], credentials: Credentials | None) -> None:
        with self._freeing_the_file_on_error():
            self._client = Client(addresses, credentials=credentials, session=self._session)

    @contextmanager
    def _freeing_the_file_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            if self._file:
                self._file.close()
            raise

    @classmethod
    def from_env(cls, prefixes: Sequence[str], *, file: str | os.PathLike[str] | None = None) -> Self:
        """Finds the cluster as `Client.from_env` does."""
        addresses, credentials = environment()
        return cls(addresses, prefixes, credentials=credentials, file=file)

    def get(self, key: str) -> bytes | None:
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[str]) -> list[bytes | None]:
        """All as of one position."""
        keys = list(keys)
        with self._lock:
            return [self._values.get(key) for key in keys]

    def to_dict(self, prefix: str = "") -> dict[str, bytes]:
        """The keys that begin with `prefix`, as of one position. This looks at every key of the copy."""
        with self._lock:
            return {key: value for key, value in self._values.items() if key.startswith(prefix)}

    @property
    def is_ready(self) -> bool:
        """Whether there is a copy yet, from the file or the cluster. Until then every key seems absent."""
        return self._session is not None

    @property
    def position(self) -> int:
        """It never falls, and it advances while the prefixes are quiet."""
        return self._session.position if self._session else 0

    @property
    def staleness_ms(self) -> int | None:
        """The copy has every append acknowledged longer ago. None until a node has confirmed that."""
        claim = self._claim
        return None if claim is None else round((claim.before.loop.time() - claim.before.when()) * 1e3)

    async def aclose(self) -> None:
        """Ends the connections and frees the file. The copy can still be read."""
        self._is_closed = True
        self._unsubscribe()
        if self._search:
            self._search.cancel()
        await asyncio.gather(*filter(None, [self._search, self._step, self._changes]), return_exceptions=True)
        await self._client.aclose()
        if self._file:
            self._file.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> list[Change]:
        self._check_open()
        # What takes a time for each key runs in a thread, since the loop may have locks to renew.
        in_thread = asyncio.get_running_loop().run_in_executor
        if self._is_unreported:
            self._is_unreported, self._changes = False, in_thread(None, _changes_between, {}, self._values)
        if not self._changes:
            self._step = self._step or asyncio.create_task(self._prepare())
            await asyncio.wait([self._step])
            self._check_open()
            step, self._step = self._step, None
            self._changes = in_thread(None, self._apply, step.result())
        await asyncio.wait([self._changes])
        changes, self._changes = self._changes, None
        return changes.result()

    def _check_open(self) -> None:
        if self._is_closed:
            raise errors.Closed("the mirror has been closed")

    async def _prepare(self) -> _Step:
        """The file comes first, so that after an error the copy is as it was."""
        while True:
            try:
                step = await self._receive()
                if self._file:
                    await asyncio.to_thread(self._save, self._file, step)
                self._needs_snapshot = False
                return step
            except Exception as error:
                self._unsubscribe()
                # The keys may have shrunk since, and the way there may not fit.
                is_full = (
                    isinstance(error, OSError) and error.errno in _DISK_FULL and not self._needs_snapshot
                )
                if not is_full and not isinstance(error, errors.Trimmed):
                    raise
                self._needs_snapshot = True

    async def _receive(self) -> _Step:
        while True:
            match event := await self._next_event():
                case SnapshotBegin():
                    self._snapshot, self._awaited, self._needs_snapshot = {}, None, True
                case Snapshot(entries):
                    self._snapshot.update((it.key, it.value) for it in entries if not it.deleted)
                case Tail() | SnapshotEnd():
                    return self._step_of(event)

    async def _next_event(self) -> Event | None:
        self._check_open()
        client = self._client
        if not self._subscription:
            start = None if self._needs_snapshot else self.position + 1
            self._subscription = client._subscribe(self._wanted, start, not start, progress=True)
        if not self._search:
            finding = find_restore(client, self._wanted, lambda: self._origin if self._session else None)
            self._search = asyncio.create_task(finding)
            self._search.add_done_callback(
                lambda _: self._subscription.close() if self._subscription else None
            )
        if not (search := self._search).done():
            try:
                return await anext(self._subscription)
            except errors.WrongCluster:
                # The search has the last word.
                await asyncio.wait([search], timeout=limits.HEARTBEAT_INTERVAL / 4)
            except errors.Closed:
                if not search.done():
                    raise
            return None
        self._unsubscribe()
        self._search, (addresses, credentials) = None, client._driver.in_use()
        self._client = Client(addresses, credentials=credentials, session=search.result())
        self._needs_snapshot = True
        await client.aclose()
        return None

    def _step_of(self, event: Tail | SnapshotEnd) -> _Step:
        self._check_open()
        assert self._subscription
        told = self._subscription._ancestry.origin if self._subscription._ancestry else Mark()
        origin = min(self._origin, told, key=lambda mark: mark.position or inf)
        claims = [claim for claim in (self._awaited, self._subscription._claim) if claim]
        reached = [claim for claim in claims if claim.head <= event.position]
        self._awaited = next((claim for claim in claims if claim.head > event.position), None)
        claim = max(filter(None, [self._claim, *reached]), key=lambda it: it.before.when(), default=None)
        snapshot, self._snapshot = self._snapshot, {}
        return _Step(event, replace(self._client.session, position=event.position), origin, snapshot, claim)

    def _save(self, file: MirrorFile, step: _Step) -> None:
        if isinstance(step.event, SnapshotEnd):
            return file.rewrite(step.snapshot, step.session, step.origin)
        if file.needs_rewrite():
            file.rewrite(self._values, self._session or Session(), step.origin)
        file.append(step.event.entries, step.session, step.origin)

    def _apply(self, step: _Step) -> list[Change]:
        is_whole = isinstance(step.event, SnapshotEnd)
        changes = _changes_between(self._values, step.snapshot) if is_whole else []
        with self._lock:
            if is_whole:
                self._values = step.snapshot
            for entry in step.event.entries:
                if entry.deleted and self._values.pop(entry.key, None) is not None:
                    changes.append(Change(entry.key, None))
                elif not entry.deleted and self._values.get(entry.key) != entry.value:
                    self._values[entry.key] = entry.value
                    changes.append(Change(entry.key, entry.value))
            self._session, self._origin, self._claim = step.session, step.origin, step.claim
        return changes

    def _unsubscribe(self) -> None:
        if self._subscription:
            self._subscription.close()
        self._subscription, self._snapshot, self._awaited = None, {}, None


def _changes_between(old: dict[str, bytes], new: dict[str, bytes]) -> list[Change]:
    gone = [Change(key, None) for key in old if key not in new]
    return gone + [Change(key, value) for key, value in new.items() if old.get(key) != value]

"""A local copy of some prefixes, which a subscription keeps up to date."""

import asyncio
import os
import threading
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple, Self

from . import errors
from ._client import Client, environment
from ._credentials import Credentials
from ._mirror_file import MirrorFile
from ._ops import Prefixes, keys_message
from ._subscription import Claim, Snapshot, SnapshotBegin, SnapshotEnd, Subscription, Tail
from ._values import Session
from .v1.read_pb2 import SubscribeRequest


class Change(NamedTuple):
    key: str
    value: bytes | None  # None if the key is gone.


class Mirror:
    """A copy in memory of the keys with some prefixes. It changes by whole requests, in the log's order.

    It is an asynchronous iterator, and only iterating moves the copy on. Each step gives what has changed, in
    order. The first gives every key. Later ones come at least every second, with no changes if the prefixes
    are quiet, but wait through any outage. Cancelling a wait loses nothing, and nor does an error, after
    which you may go on. Any thread may read the copy.

    If the log has been trimmed past it, or the cluster has been restored, it takes a snapshot, and keeps the
    old copy until that is complete.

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
        if not prefixes:
            raise errors.Invalid("give at least one prefix")
        self._keys = keys_message(Prefixes(prefixes))
        self._new_client = partial(Client, list(addresses), credentials=credentials)
        self._lock = threading.Lock()  # Only the event loop writes, so it reads without this.
        self._values: dict[str, bytes] = {}
        self._claim: Claim | None = None  # The latest that the position has reached.
        # The oldest that it has yet to reach. On a busy log, it may never reach the latest.
        self._awaited: Claim | None = None
        self._snapshot: dict[str, bytes] = {}  # What has come of one.
        self._file = None if file is None else MirrorFile(file, self._keys)
        try:
            self._session = self._file.load(self._values) if self._file else None
            self._client = self._new_client(session=self._session)
        except BaseException:
            if self._file:
                self._file.close()
            raise
        self._subscription: Subscription | None = self._subscribe(self._session)  # None after an error.
        self._is_unreported = self._session is not None
        # It ends once the file has the next step, and outlasts a wait that is cancelled.
        self._step: asyncio.Task[tuple[Tail | SnapshotEnd, Session]] | None = None
        self._is_closed = False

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
        await self._disconnect()
        if self._step:
            await asyncio.gather(self._step, return_exceptions=True)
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
        if self._is_unreported:
            self._is_unreported = False
            return _changes_between({}, self._values)
        self._step = self._step or asyncio.create_task(self._prepare())
        await asyncio.wait([self._step])
        self._check_open()
        step, self._step = self._step, None
        return self._apply(*step.result())

    def _check_open(self) -> None:
        if self._is_closed:
            raise errors.Closed("the mirror has been closed")

    async def _prepare(self) -> tuple[Tail | SnapshotEnd, Session]:
        """The file comes first, so that after an error the copy is as it was."""
        try:
            event = await self._receive()
            self._check_open()
            session = replace(self._client.session, position=event.position)
            if self._file:
                await asyncio.to_thread(self._save, self._file, event, self._snapshot, session)
            return event, session
        except Exception:
            await self._disconnect()
            raise

    async def _receive(self) -> Tail | SnapshotEnd:
        subscription = self._subscription or await self._connect(self._session, after=self._session)
        while True:
            try:
                event = await anext(subscription)
            except errors.Trimmed:
                subscription = await self._connect(self._client.session, after=None)
                continue
            except errors.WrongCluster:
                subscription = await self._connect(None, after=None)
                continue
            match event:
                case SnapshotBegin():
                    self._snapshot, self._awaited = {}, None
                case Snapshot(entries):
                    self._snapshot.update((it.key, it.value) for it in entries if not it.deleted)
                case SnapshotEnd(position) if position < self.position:
                    # A restore goes on from a higher position. A new cluster must not empty the copy.
                    raise errors.WrongCluster(
                        f"the addresses lead to another cluster, which is only at position {position}, and "
                        "so was not restored from this copy's; correct them, or begin a new copy"
                    )
                case _:
                    return event

    def _save(
        self, file: MirrorFile, event: Tail | SnapshotEnd, snapshot: dict[str, bytes], session: Session
    ) -> None:
        if isinstance(event, SnapshotEnd):
            return file.rewrite(snapshot, session)
        if file.needs_rewrite():
            file.rewrite(self._values, self._session or Session())
        file.append(event.entries, session)

    def _apply(self, event: Tail | SnapshotEnd, session: Session) -> list[Change]:
        changes = _changes_between(self._values, self._snapshot) if isinstance(event, SnapshotEnd) else []
        with self._lock:
            if isinstance(event, SnapshotEnd):
                self._values, self._snapshot = self._snapshot, {}
            for entry in event.entries:
                if entry.deleted and self._values.pop(entry.key, None) is not None:
                    changes.append(Change(entry.key, None))
                elif not entry.deleted and self._values.get(entry.key) != entry.value:
                    self._values[entry.key] = entry.value
                    changes.append(Change(entry.key, entry.value))
            self._session = session
        latest = self._subscription._claim if self._subscription else None
        claims = [claim for claim in (self._awaited, latest) if claim]
        reached = [claim for claim in claims if claim.head <= session.position]
        self._awaited = next((claim for claim in claims if claim.head > session.position), None)
        self._claim = max(
            filter(None, [self._claim, *reached]), key=lambda it: it.before.when(), default=None
        )
        return changes

    def _subscribe(self, after: Session | None) -> Subscription:
        start = after.position + 1 if after else None
        return self._client._subscribe(SubscribeRequest(keys=self._keys), start, not after, progress=True)

    async def _connect(self, session: Session | None, after: Session | None) -> Subscription:
        await self._disconnect()
        self._check_open()
        self._client = self._new_client(session=session)
        self._subscription = self._subscribe(after)
        return self._subscription

    async def _disconnect(self) -> None:
        subscription, self._subscription, self._snapshot, self._awaited = self._subscription, None, {}, None
        if subscription:
            subscription.close()
            await self._client.aclose()


def _changes_between(old: dict[str, bytes], new: dict[str, bytes]) -> list[Change]:
    gone = [Change(key, None) for key in old if key not in new]
    return gone + [Change(key, value) for key, value in new.items() if old.get(key) != value]

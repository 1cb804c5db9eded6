"""The handle that everything starts from."""

import asyncio
import os
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from datetime import datetime
from math import inf
from typing import Self

from . import _limits as limits
from . import errors
from ._calls import Calls, Drawn, Pending
from ._consumer import Consumer, position_in
from ._credentials import Credentials
from ._driver import Driver
from ._lock import Lock, acquisition, force_release
from ._members import is_host_and_port
from ._objects import Objects
from ._observer import Leader, Observer, leader_in
from ._ops import Keys, keys_message
from ._subscription import Subscription
from ._values import (
    Batch,
    GetResult,
    Lease,
    LeaseId,
    ListResult,
    ReadResult,
    RequestId,
    Session,
    entries_of,
    unix_ms,
)
from ._waiter import Waiter
from .v1 import read_pb2
from .v1.append_pb2 import AppendRequest
from .v1.log_pb2 import Call

DEV_ADDRESSES = ",".join(f"127.0.0.1:{port}" for port in range(7401, 7408))


def environment() -> tuple[list[str], Credentials | None]:
    addresses = os.environ.get("QUORUMLINE_ENDPOINTS", DEV_ADDRESSES).split(",")
    folder = os.environ.get("QUORUMLINE_CREDENTIALS")
    if folder == "":
        raise errors.Invalid("QUORUMLINE_CREDENTIALS is empty; name a folder, or unset it")
    return addresses, Credentials.load(folder) if folder else None


class Client(Objects):
    """One session with a cluster. Make it inside a running event loop, and use it on that loop alone.

    It returns at once and connects in the background. A read is linearizable: it includes every append
    acknowledged before it began. With `stale=True` it is whatever one replica has, but never less than this
    session has already seen.

    Args:
        addresses: `host:port` of each replica or follower that may be used. The client finds the best.
        credentials: The service's identity. None for an open cluster, such as `quorumline dev` starts.
        patience: For how many seconds a call is tried. None for ever. A call that an overloaded
            cluster keeps refusing fails a few seconds sooner, known not to have happened.
        session: Continues an earlier one, so that stale reads do not go back before it.
    """

    def __init__(
        self,
        addresses: Iterable[str],
        *,
        credentials: Credentials | None = None,
        patience: float | None = limits.PATIENCE,
        session: Session | None = None,
    ) -> None:
        # People write lists as "a, b, c".
        addresses, session = [address.strip() for address in addresses], session or Session()
        if not addresses or not all(map(is_host_and_port, addresses)):
            raise errors.Invalid(
                f"give a list of one or more addresses of the form host:port, not {addresses}"
            )
        self._driver = Driver(addresses, credentials, session)
        self._calls = Calls(self._driver, inf if patience is None else patience, session.position)

    @classmethod
    def from_env(cls, *, patience: float | None = limits.PATIENCE, session: Session | None = None) -> Self:
        """Uses QUORUMLINE_ENDPOINTS and QUORUMLINE_CREDENTIALS as the CLI does, or finds `quorumline dev`."""
        addresses, credentials = environment()
        return cls(addresses, credentials=credentials, patience=patience, session=session)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def aclose(self) -> None:
        """Ends every connection, open call and subscription.

        First it gives those that wait for a lock, or have given up, 5 s at most to leave its queue.
        """
        try:
            await self._calls.dismiss_waiters()
        finally:
            for withdrawal in self._calls.withdrawals:
                withdrawal.cancel()
            await self._driver.close()

    async def ready(self) -> None:
        """Waits until some replica has said that it can commit. Calls need not wait for this."""
        await self._calls.recent_position(self._calls.deadline())

    @property
    def session(self) -> Session:
        """Give this to another client, and it will see at least what this one has."""
        return Session(self._driver.cluster, self._calls.seen.position, self._driver.history.value())

    async def request_id(self) -> RequestId:
        """A fresh ID for `append`. Use it soon: the cluster refuses IDs that are too old to check."""
        return await self._calls.request_id(self._calls.deadline())

    async def append(self, batch: Batch, *, id: RequestId | None = None) -> int:
        """Returns the position of the first write, once the batch is on a majority of disks.

        However often the same batch is sent under one `id`, it is written once at most and gets the same
        outcome. Cancelling does not take back what was sent, so give an `id` if you may cancel and retry.

        The client cannot know what became of earlier calls with an `id`. So unless the cluster gives its
        outcome, a failure is `OutcomeUnknown`, even if this call sent nothing.
        """
        if id is None:
            return await self._calls.append(batch._request)
        return (await self._calls.submit_again(batch._request, id)).position

    async def put(
        self, key: str, value: bytes, *, lease_id: LeaseId | None = None, ttl: float | None = None
    ) -> int:
        """Appends one entry. See `Batch.put`."""
        return await self.append(Batch().put(key, value, lease_id=lease_id, ttl=ttl))

    async def delete(self, key: str) -> int:
        return await self.append(Batch().delete(key))

    def ordered(self) -> "OrderedStream":
        """A stream whose appends enter the log in the order sent, through any failover."""
        return OrderedStream(self._calls)

    async def get(self, key: str, *, stale: bool = False) -> GetResult:
        """The latest entry of a key. For its `meta`, use `get_many` or `range`."""
        request = read_pb2.GetRequest(key=key, consistency=self._demand(stale))
        found = (await self._calls.ask(Call(get=request))).get
        entry = entries_of([found.entry])[0] if found.HasField("entry") else None
        return GetResult(*self._as_of(found), entry)

    async def read(
        self,
        start: int = 0,
        *,
        limit: int = 0,
        prefix: str = "",
        stale: bool = False,
        with_meta: bool = False,
        since: datetime | None = None,
    ) -> ReadResult:
        """The log from `start`, or from the first position that is kept, as much as fits one response.

        `since`, in place of `start`, begins with the first entry of that time or later.
        """
        request = read_pb2.ReadRequest(limit=limit, prefix=prefix, consistency=self._demand(stale))
        setattr(request, "from", start)
        request.with_meta, request.from_time_ms = with_meta, unix_ms(since)
        found = (await self._calls.ask(Call(read=request))).read
        return ReadResult(*self._as_of(found), entries_of(found.entries), found.next)

    async def list(self, prefix: str = "", *, stale: bool = False) -> ListResult:
        """The latest entry of every key with a prefix, all as of one position."""
        for _ in range(limits.LIST_RESTARTS_MAX - 1):
            with suppress(errors.PageExpired):
                return await self._list_once(prefix, stale)
        return await self._list_once(prefix, stale)

    async def _list_once(self, prefix: str, stale: bool) -> ListResult:
        page = first = await self.list_page(prefix, stale=stale)
        while page.next_page:
            page = await self.list_page(prefix, page.next_page, stale=stale)
            first.entries.extend(page.entries)
        return replace(first, next_page=b"")

    async def list_page(self, prefix: str = "", page: bytes = b"", *, stale: bool = False) -> ListResult:
        """One page of a listing too large to hold. `page` is empty at first, then the last `next_page`."""
        request = read_pb2.ListRequest(prefix=prefix, page=page, consistency=self._demand(stale))
        found = (await self._calls.ask(Call(list=request))).list
        return ListResult(*self._as_of(found), entries_of(found.entries), found.next_page)

    def _demand(self, stale: bool) -> read_pb2.Consistency:
        return read_pb2.Consistency(stale=stale, min_position=self._calls.seen.position)

    def _as_of(
        self, found: read_pb2.GetResponse | read_pb2.ReadResponse | read_pb2.ListResponse
    ) -> tuple[int, int | None]:
        return found.position, found.staleness_ms if found.HasField("staleness_ms") else None

    def subscribe(
        self,
        prefix: str = "",
        *,
        start: int | None = None,
        since: datetime | None = None,
        snapshot: bool = False,
        progress: bool = False,
    ) -> Subscription:
        """Follows the entries whose keys begin with `prefix`: from `start`, `since` a time, or from now on.

        "From now on" has every append that begins after this has returned. It may also have those of the last
        round trip or so, unless this client has seen them, and those by which its node lagged. If that had no
        log yet, it begins up to a second early.

        With `snapshot` it begins with the latest entry of every key instead. If such a subscriber falls
        behind the retained log it gets a new snapshot, where the others end with `Trimmed`.

        With `progress` it also gives a `Tail` without entries about once a second while no entry has the
        prefix, so that a loop over the events can save its position or export its lag.
        """
        return self._subscribe(
            read_pb2.SubscribeRequest(prefix=prefix, from_time_ms=unix_ms(since)), start, snapshot, progress
        )

    def watch(
        self,
        keys: Keys,
        *,
        start: int | None = None,
        from_revision: int | None = None,
        since: datetime | None = None,
        snapshot: bool = False,
        with_previous: bool = False,
        progress: bool = False,
    ) -> Subscription:
        """Like `subscribe`, but follows one key, a range, or `Prefixes`.

        Its entries have their `meta`, which tells an expiry from a delete, and its events their `revision`.
        With `with_previous`, each entry of the tail has its `previous`, or the watch ends with `Trimmed`.

        `from_revision` may lie in the future, but one before the compaction point raises `Compacted`. To miss
        nothing after a read, begin one beyond its `revision`.
        """
        wanted = read_pb2.SubscribeRequest(
            keys=keys_message(keys), with_meta=True, with_previous=with_previous
        )
        wanted.from_revision = 0 if from_revision is None else max(from_revision, 1)
        wanted.from_time_ms = unix_ms(since)
        return self._subscribe(wanted, start, snapshot, progress)

    def _subscribe(
        self, wanted: read_pb2.SubscribeRequest, start: int | None, snapshot: bool, progress: bool
    ) -> Subscription:
        if snapshot + (start is not None) + bool(wanted.from_revision) + bool(wanted.from_time_ms) > 1:
            raise errors.Invalid("give only one of a start, a revision, a time and a snapshot")
        return Subscription(self._calls, wanted, 0 if start is None else max(start, 1), snapshot, progress)

    async def consumer(self, prefix: str, key: str) -> Consumer:
        """Follows a prefix from the position that `key` holds, or else from the first entry that is kept."""
        if key.startswith(prefix):
            raise errors.Invalid("a consumer's key cannot lie in the prefix that it consumes")
        if saved := (await self.get(key)).entry:
            if not (start := position_in(saved.value)):
                raise errors.Invalid(f"the key {key!r} holds no position")
            # A commit that was open at a succession may have saved a lost position. It goes on behind the
            # gap, unless the successor has entries of the prefix from its survivors, which it may cover.
            if (inherited := self._calls.seen.losses.inherited_after(start - 1)) is not None:
                page = await self.read(inherited.start, prefix=prefix, limit=1)
                if (page.entries[0].position if page.entries else page.next) >= inherited.stop:
                    start = inherited.start
            return Consumer(self._calls, prefix, start, key, saved.position)
        first = await self.read(prefix=prefix, limit=1)
        return Consumer(
            self._calls, prefix, first.entries[0].position if first.entries else first.next, key, 0
        )

    async def acquire(self, key: str, value: bytes, *, ttl: float) -> Lease:
        """Writes an absent key and holds it until it is released or goes `ttl` seconds without a renewal.

        If the key is taken, or reserved by a lease that was revoked, the error is `ConditionFailed`. While a
        restored cluster holds back new leases this waits, for as long as the client's patience lasts.
        Most programs want `lock` instead.
        """
        last_try = self._calls.deadline() - limits.BACKOFF_MAX
        while True:
            try:
                return (await self.try_acquire(key, value, ttl=ttl))[0]
            except errors.ConditionFailed as refusal:
                if refusal.current or self._driver.now() > last_try:
                    raise
            await asyncio.sleep(limits.BACKOFF_MAX)

    async def try_acquire(self, key: str, value: bytes, *, ttl: float) -> tuple[Lease, str]:
        """Like `acquire`, but never waits, and also returns the lease's fence: see `Lock`."""
        acquired = await self._calls.submit(acquisition(key, value, ttl, guarded=False))
        return Lease(acquired.position), acquired.fence

    async def renew(self, lease: Lease) -> None:
        """Starts the lease's time again."""
        await self._calls.append(AppendRequest(renew=lease))

    async def release(self, lease: Lease) -> None:
        """Ends the lease, and deletes its key and the keys tied to it.

        If it is a `Lock`, or another service acquired it, the holder may still be acting. The key then stays
        reserved until the lease would have run out.
        """
        await self._calls.append(AppendRequest(release=lease))

    async def force_release(self, lease: Lease) -> None:
        """Like `release`, but the caller knows that the holder has stopped, so the key is free at once.

        It succeeds if the lease has already ended, and never disturbs a later holder.
        """
        await force_release(self._calls, lease)

    async def lock(self, key: str, value: bytes = b"", *, ttl: float) -> Lock:
        """Waits until the key is absent, through any outage, and takes it as a lock.

        Waiters are served in order of arrival. If this fails or is cancelled, the place is given up in the
        background, so close the client before the program exits.
        """
        return await Waiter(self._calls, key, value, ttl).wait()

    async def try_lock(self, key: str, value: bytes = b"", *, ttl: float) -> Lock:
        """Like `lock`, but tries once. If the key is taken the error is `ConditionFailed`.

        If the key was ours, but the answer came too late to rely on that, it is `LeaseInDoubt`.
        """
        return await Waiter(self._calls, key, value, ttl).try_once()

    def election(self, key: str) -> "Election":
        """The election that is held under one key."""
        return Election(self, key)


class Election:
    """Chooses one leader at a time: whoever holds a key's lock. The key's value says who that is."""

    def __init__(self, client: Client, key: str) -> None:
        self._client, self._key = client, key

    async def campaign(self, value: bytes, *, ttl: float) -> Lock:
        """Waits until we are the leader. We lead until the lock is lost, and resign by unlocking it."""
        return await self._client.lock(self._key, value, ttl=ttl)

    async def leader(self) -> Leader | None:
        """The present leader, by a linearizable read. A candidate must ask its own lock whether it leads."""
        return leader_in((await self._client.get(self._key)).entry)

    def observe(self) -> Observer:
        return Observer(self._client._calls, self._key)


class OrderedStream:
    """Sends appends without waiting for each other's answers.

    None is written unless the one before it has its outcome; a failed condition counts as one. After any
    other error, start a new stream.
    """

    def __init__(self, calls: Calls) -> None:
        self._calls = calls
        self._sending = asyncio.Lock()
        self._last_id: Drawn | None = None
        self._last_call: Pending | None = None

    async def send(self, batch: Batch) -> asyncio.Future[int]:
        """Waits only for room. The append is then on its way, and the returned future gives its position."""
        async with self._sending:
            deadline = self._calls.deadline()
            position, now = await self._calls.recent_position(deadline), self._calls.driver.now()
            last, call = self._last_id, self._last_call
            # Once the last append has its outcome, the next need not name it.
            if last and call and last.may_be_forgotten(now, position) and call.has_outcome():
                last = call = None
            drawn = Drawn.after(last, now, position)
            pending = await self._calls.start_append(
                batch._request, drawn.id, deadline, call.id if call else 0
            )
            self._last_id, self._last_call = drawn, pending
        return asyncio.create_task(self._calls.position_of(pending, drawn.id))

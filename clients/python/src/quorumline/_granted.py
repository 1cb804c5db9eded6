"""The client's leases that are granted without a key, and its look-ups of every kind of lease."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import zip_longest
from typing import NoReturn

from . import _limits as limits
from . import errors
from ._lock import TRANSIENT
from ._ops import Key
from ._txn import Transactions
from ._values import Lease, LeaseId, key_text, lease_fields
from .v1.append_pb2 import AppendRequest
from .v1.lease_pb2 import Grant, KeepAlive, LeasesRequest
from .v1.log_pb2 import Call


@dataclass(frozen=True, slots=True)
class LeaseInfo:
    """A granted lease, a lock, or a key's own time to live. Times are in seconds."""

    id: LeaseId | None  # Of a granted lease.
    token: Lease | None  # Of the other two kinds, which have a `key`.
    key: str | None
    ttl: float
    left: float
    owner: str
    keys: list[str]  # From `lease_info`: the keys that are tied to it.


class GrantedLeases(Transactions):
    """A part of `Client`."""

    async def grant(self, ttl: float, *, lease_id: LeaseId | None = None) -> LeaseId:
        """Starts a lease of one second to 285 years. A `lease_id` that is taken raises `LeaseExists`."""
        fields = lease_fields(None, lease_id, ttl)
        grant = Grant(id=fields["lease_id"], ttl_ms=fields["ttl_ms"])
        return LeaseId((await self._calls.submit(AppendRequest(grant=grant))).lease_id)

    async def keep_alive_once(self, *lease_ids: LeaseId) -> list[float | None]:
        """Starts the time of up to 1,000 leases again, and gives each one's time to live.

        That is None if it has ended or this service may not use it. `keep_each_alive` tells those apart.
        """
        return [it if isinstance(it, float) else None for it in await self.keep_each_alive(*lease_ids)]

    async def keep_each_alive(self, *lease_ids: LeaseId) -> list[float | errors.LeaseGone | errors.Denied]:
        """Like `keep_alive_once`, but gives the reason for each lease that was not renewed."""
        response = await self._calls.submit(AppendRequest(keep_alive=KeepAlive(ids=lease_ids)))
        return [
            errors.Denied("this service may not use the lease")
            if is_denied
            else ttl_ms / 1e3 or errors.LeaseGone("the lease has ended")
            for ttl_ms, is_denied in zip_longest(response.ttls_ms, response.denied)
        ]

    async def keep_alive(self, lease_id: LeaseId) -> NoReturn:
        """Renews a lease three times in each time to live, through any outage, so run it as a task.

        It raises `LeaseGone` once the lease has ended. While the cluster is out of reach the lease may end
        without its saying so. A `Lock` does warn in time. After a restore it raises `WrongCluster`.
        """
        async with self._calls.unless_refused():
            await self._keep_alive(lease_id)

    async def _keep_alive(self, lease_id: LeaseId) -> NoReturn:
        now, failures = self._calls.driver.now, 0
        ends_at = now()
        while True:
            sent_at = now()
            try:
                with self._calls.driver.hurrying(ends_at):
                    (ttl,) = await self.keep_alive_once(lease_id)
            except (*TRANSIENT, errors.ConditionFailed):
                # A renewal that is held back after a move at cluster version 3 still counts.
                failures, until = failures + 1, now() + limits.backoff(failures)
            else:
                if ttl is None:
                    raise errors.LeaseGone(f"lease {lease_id} has ended, or is not this service's")
                failures, until, ends_at = 0, sent_at + ttl / limits.LOCK_RENEWALS_PER_TTL, sent_at + ttl
            while (left := until - now()) > 0:
                self._calls.check_open()
                await asyncio.wait([self._calls.driver.changed], timeout=left)

    async def revoke(self, lease_id: LeaseId) -> None:
        """Ends a granted lease, and deletes the keys that are tied to it."""
        await self._calls.submit(AppendRequest(revoke=lease_id))

    async def lease_info(self, lease_id: LeaseId) -> LeaseInfo | None:
        """A lease with its time left and keys, or None if it has ended. Another service's is `Denied`."""
        pages = await self._lease_pages(LeasesRequest(id=int(lease_id), with_keys=True))
        return replace(pages[0], keys=[key for page in pages for key in page.keys]) if pages else None

    async def lease_of(self, key: Key) -> LeaseInfo | None:
        """The lease of any kind whose end deletes a key, and so the key's time to live.

        It is None if the key is absent or has no lease. Another service's lease raises `Denied`, unless this
        one may read every key.
        """
        tried = None
        while True:
            (entry,) = await self.get_many([key])
            if entry and entry.meta and not entry.meta.author:
                return await self._search_leases(entry.key, entry.position)
            if not entry or not entry.meta or not (entry.meta.lease_id or entry.meta.lease):
                return None
            if entry.position == tried:  # Had the lease ended, the key would have gone with it.
                raise errors.Denied(f"the lease of {key!r} is another service's")
            if leases := await self._lease_pages(
                LeasesRequest(id=entry.meta.lease_id, token=entry.meta.lease)
            ):
                return leases[0]
            tried = entry.position

    async def _search_leases(self, key: str | None, position: int) -> LeaseInfo | None:
        """For a key whose entry, at this position, is from release 0.1.0 and so names no lease."""
        for lease in await self.leases():
            if lease.token and lease.token <= position:
                pages = await self._lease_pages(LeasesRequest(token=lease.token, with_keys=True))
                if any(key == page.key or key in page.keys for page in pages):
                    return lease
        return None

    async def leases(self) -> list[LeaseInfo]:
        """The leases of every kind that this service may use, without their keys."""
        return await self._lease_pages(LeasesRequest())

    async def _lease_pages(self, request: LeasesRequest) -> list[LeaseInfo]:
        """All pages show one moment."""
        for _ in range(limits.LIST_RESTARTS_MAX - 1):
            with suppress(errors.PageExpired):
                return await self._lease_pages_once(request)
        return await self._lease_pages_once(request)

    async def _lease_pages_once(self, request: LeasesRequest) -> list[LeaseInfo]:
        request.page, request.snapshot = b"", 0
        leases: list[LeaseInfo] = []
        while True:
            page = (await self._calls.ask(Call(leases=request))).leases
            if request.WhichOneof("lease") and not page.leases:
                return []  # It may have ended between two pages of its keys.
            for lease in page.leases:
                names = LeaseId(lease.id) or None, Lease(lease.token) or None, key_text(lease.key) or None
                times, keys = (lease.ttl_ms / 1e3, lease.left_ms / 1e3), [*map(key_text, lease.keys)]
                leases.append(LeaseInfo(*names, *times, lease.owner, keys))
            if not page.next_page:
                return leases
            request.page, request.snapshot = page.next_page, page.snapshot

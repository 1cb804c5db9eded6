"""Finds a restore of a mirror's cluster among its addresses.

It tells that from a new cluster, a clone and another's restore.
"""

import asyncio
from collections.abc import Callable
from dataclasses import asdict

from . import _limits as limits
from . import errors
from ._client import Client
from ._credentials import Credentials
from ._history import contradicts
from ._values import Session
from .v1.read_pb2 import Ancestry, Mark, SubscribeRequest


async def find_restore(
    client: Client, wanted: SubscribeRequest, origin: Callable[[], Mark | None]
) -> Session:
    """Waits until no address serves the client's session and one serves a restore. Gives a session of that.

    It fails if most addresses serve something else. `origin` gives None while there is no copy to lose.
    """
    driver = client._driver
    while True:
        while not driver.is_refused_anywhere:
            await asyncio.sleep(limits.HEARTBEAT_INTERVAL / 4)
        (addresses, credentials), strangers = driver.in_use(), 0
        scouts = [asyncio.create_task(_scout(address, credentials, wanted)) for address in addresses]
        try:
            for scout in asyncio.as_completed(scouts):
                sighting = None
                try:
                    if sighting := await scout:
                        _check(client.session, origin(), *sighting)
                        if driver.is_refused_anywhere:
                            return sighting[0]
                except errors.Error:
                    if sighting and _may_be_ours(client.session, sighting[0]):
                        continue
                    if (strangers := strangers + 1) > len(addresses) // 2 and driver.is_refused:
                        # The addresses may be about to lead to our own cluster again.
                        await asyncio.sleep(limits.REFUSAL_PATIENCE)
                        if driver.is_refused:
                            raise
        finally:
            for task in scouts:
                task.cancel()
            await asyncio.gather(*scouts, return_exceptions=True)
        await asyncio.sleep(limits.REFUSAL_PATIENCE)


async def _scout(
    address: str, credentials: Credentials | None, wanted: SubscribeRequest
) -> tuple[Session, Ancestry | None] | None:
    """What a new session is shown at one address, if it answers in time."""
    async with Client([address], credentials=credentials) as client:
        request = SubscribeRequest()
        request.CopyFrom(wanted)  # A subscription from now changes it.
        with client._subscribe(request, None, False, progress=True) as subscription:
            try:
                await asyncio.wait_for(anext(subscription), limits.SCOUT_PATIENCE)
            except TimeoutError:
                return None
            return client.session, subscription._ancestry


def _may_be_ours(ours: Session, theirs: Session) -> bool:
    """A scout can get through to our own cluster where the client's link does not."""
    marks = (Mark(**asdict(session.mark)) for session in (ours, theirs))
    return theirs.cluster == ours.cluster and not contradicts(*marks)


def _check(ours: Session, origin: Mark | None, theirs: Session, ancestry: Ancestry | None) -> None:
    """A restore or a move jumps over every position that we have seen, and keeps the log's beginning."""
    if origin is None and theirs.cluster != ours.cluster:
        return
    if ancestry is None:
        # A node of release 0.4.0 does not say, but a jump leads to the time in microseconds.
        is_restore = theirs.position > max(limits.JUMPED_POSITION_MIN, ours.position + limits.JUMP_MIN)
    else:
        is_foreign = any(
            contradicts(it, ancestry.origin) for it in (origin or Mark(), Mark(**asdict(ours.mark)))
        )
        is_restore = ancestry.resumed_at > max(ours.position, 1) and not is_foreign
    if not is_restore:
        raise errors.WrongCluster(
            "the addresses lead to another cluster, which was not restored from this copy's; "
            "correct them, or begin a new copy"
        )

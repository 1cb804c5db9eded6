"""Tells lost packets from a paused replica, by opening bare sockets.

Only after a loss does a fresh connection help. A paused replica's kernel accepts every dial, and has the
renewal already. Handshakes would only pile up in front of it.
"""

import asyncio
import random
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from threading import Thread
from typing import Any

from . import _limits as limits


class Knocker:
    def __init__(self, shake_hands: Callable[[], Awaitable[None]], is_served: Callable[[], bool]) -> None:
        self._shake_hands, self._is_served = shake_hands, is_served
        self._has_knocked = False  # Since a knock was last accepted.
        self._accepted = asyncio.Lock()  # Held while an accepted knock is acted on.
        self._lookup: Future[list[Any]] | None = None

    async def knock(self, address: str) -> None:
        if self._accepted.locked():
            return
        if self._lookup and not self._lookup.done():
            # The name server is silent too. Our lookups keep a thread each, and gRPC's do not.
            return await self._shake_hands()
        now = asyncio.get_running_loop().time
        began, is_repeated, self._has_knocked, is_accepted = now(), self._has_knocked, True, False
        with suppress(TimeoutError, RuntimeError):  # The latter if no thread can be started.
            async with asyncio.timeout(limits.HURRY_PATIENCE):
                is_accepted = await _is_accepted(await self._look_up(address))
        if is_accepted and self._has_knocked:
            async with self._accepted:
                self._has_knocked = False
                if is_repeated or now() - began >= limits.KNOCK_RESENT:
                    return await self._shake_hands()
                while not self._is_served():
                    await asyncio.sleep(limits.KNOCK_POLL)

    async def _look_up(self, address: str) -> list[Any]:
        if found := _resolve(address, socket.AI_NUMERICHOST):
            return found
        lookup: Future[list[Any]] = Future()
        lookup.set_running_or_notify_cancel()
        # A thread of the event loop's would hold up the program's exit.
        Thread(target=lambda: lookup.set_result(_resolve(address)), daemon=True).start()
        self._lookup = lookup
        return await asyncio.wrap_future(lookup)


def _resolve(address: str, flags: int = 0) -> list[Any]:
    host, _, port = address.rpartition(":")
    with suppress(OSError, UnicodeError):
        return list(socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM, flags=flags))
    return []


async def _is_accepted(found: list[Any]) -> bool:
    for family, *_, peer in random.sample(found, len(found)):
        with suppress(OSError), socket.socket(family) as bare:
            bare.setblocking(False)
            await asyncio.get_running_loop().sock_connect(bare, peer)
            return True
    return False

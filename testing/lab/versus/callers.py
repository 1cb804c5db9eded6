"""The Python rows: callers in one event loop, each of which waits for an answer before its next call."""

import asyncio
import json
import random
import sys
import time
from collections.abc import Awaitable, Callable

import aetcd
import quorumline

ORDERS = json.loads(sys.argv[1])
VALUE = b"v" * 1024

Put = Callable[[str], Awaitable[object]]
Get = Callable[[str], Awaitable[bytes]]


async def measure(put: Put, get: Get) -> None:
    async def call() -> None:
        if ORDERS["operation"] == "put":
            await put(f"written/{random.randrange(100_000)}")
            return
        key = f"read/{100_000_000 + random.randrange(ORDERS['keys'])}"
        if not (await get(key)).startswith(f"{key} ".encode()):
            raise ValueError(f"{key} has another key's value")

    async def call_until(end: float) -> list[float]:
        waits: list[float] = []
        while (start := time.perf_counter()) < end or not waits:
            await call()
            waits.append(1e3 * (time.perf_counter() - start))
        return waits

    await call_until(time.perf_counter() + ORDERS["seconds"] / 10)
    began = time.perf_counter()
    each = await asyncio.gather(*(call_until(began + ORDERS["seconds"]) for _ in range(ORDERS["callers"])))
    seconds = time.perf_counter() - began
    json.dump({"seconds": seconds, "waits": [wait for waits in each for wait in waits]}, sys.stdout)


async def call_quorumline() -> None:
    async with quorumline.Client([ORDERS["address"]]) as client:

        async def get(key: str) -> bytes:
            entry = (await client.get(key)).entry
            return entry.value if entry else b""

        await measure(lambda key: client.put(key, VALUE), get)


async def call_etcd() -> None:
    host, port = ORDERS["address"].split(":")
    async with aetcd.Client(host, int(port)) as client:

        async def get(key: str) -> bytes:
            found = await client.get(key.encode())
            return bytes(found.value) if found else b""

        await measure(lambda key: client.put(key.encode(), VALUE), get)


asyncio.run(call_etcd() if ORDERS["system"] == "etcd" else call_quorumline())

"""Lets the conformance suite drive this client.

The protocol, one JSON object a line each way, is described in crates/quorumline/tests/conformance/adapter.rs.
"""

import asyncio
import json
import sys
from dataclasses import asdict

from quorumline import (
    Batch,
    Client,
    Credentials,
    Mark,
    RequestId,
    Session,
    Snapshot,
    SnapshotBegin,
    SnapshotEnd,
    Tail,
    errors,
)

EVENTS = {Tail: "tail", SnapshotBegin: "snapshot_begin", Snapshot: "snapshot", SnapshotEnd: "snapshot_end"}


class Adapter:
    """One method for each operation."""

    observer = None

    async def connect(self, addresses, patience_ms, credentials=None, session=None):
        self.client = Client(
            addresses,
            credentials=credentials and Credentials.load(credentials),
            patience=patience_ms / 1e3,
            session=session and Session(**session | {"mark": Mark(**session.get("mark", {}))}),
        )

    async def session(self):
        return asdict(self.client.session)

    async def request_id(self):
        return str(await self.client.request_id())

    async def append(self, batches, ordered=False):
        stream = self.client.ordered()

        async def send(id=None, **parts):
            if ordered:
                return await (await stream.send(batch_of(**parts)))
            return await self.client.append(batch_of(**parts), id=id and RequestId.parse(id))

        return await asyncio.gather(*(reply(send(**batch)) for batch in batches))

    async def get(self, key, stale=False):
        found = await self.client.get(key, stale=stale)
        return answer([found.entry] if found.entry else [], found.position, found.staleness_ms)

    async def read(self, **arguments):
        found = await self.client.read(arguments.pop("from", 0), **arguments)
        return answer(found.entries, found.position, found.staleness_ms) | {"next": found.next}

    async def list(self, prefix, stale=False):
        found = await self.client.list(prefix, stale=stale)
        return answer(found.entries, found.position, found.staleness_ms)

    async def acquire(self, key, value, ttl_ms):
        return await self.client.acquire(key, value.encode(), ttl=ttl_ms / 1e3)

    async def renew(self, lease):
        await self.client.renew(lease)

    async def release(self, lease):
        await self.client.release(lease)

    async def campaign(self, key, value, ttl_ms):
        self.lock = await self.client.election(key).campaign(value.encode(), ttl=ttl_ms / 1e3)
        return self.lock.lease

    async def try_lock(self, key, value, ttl_ms):
        self.lock = await self.client.try_lock(key, value.encode(), ttl=ttl_ms / 1e3)
        return self.lock.lease

    async def fences(self, key):
        return [self.lock.fence, (await self.client.election(key).leader()).fence]

    async def valid_ms(self):
        return max(int((self.lock.valid_until() - asyncio.get_running_loop().time()) * 1e3), 0)

    async def work(self):
        async with self.lock:
            await asyncio.Future()

    async def unlock(self):
        await self.lock.unlock()

    async def leave(self):
        async with self.lock:
            pass

    async def leader(self, key):
        leader = await self.client.election(key).leader()
        return leader and [leader.token, leader.value.decode()]

    async def observe(self, key):
        self.observer = self.observer or self.client.election(key).observe()
        leader = await anext(self.observer)
        return leader and [leader.token, leader.value.decode()]

    async def subscribe(self, **arguments):
        self.subscription = self.client.subscribe(start=arguments.pop("from", None), **arguments)

    async def progress(self):
        return {name: getattr(self.subscription, name) for name in ["position", "lag", "silence_ms"]}

    async def next(self):
        event = await anext(self.subscription)
        entries, position = getattr(event, "entries", []), getattr(event, "position", 0)
        shown = answer(entries, position, self.subscription.staleness_ms)
        return shown | {"event": EVENTS[type(event)], "head": self.subscription.head}


def batch_of(writes, conditions=(), holding=None):
    batch = Batch() if holding is None else Batch().holding(holding)
    for write in writes:
        if write.get("delete"):
            batch.delete(write["key"])
        elif write.get("keyless"):
            batch.value(write["value"].encode())
        else:
            batch.put(write["key"], write["value"].encode(), lease=write.get("lease"))
    for condition in conditions:
        batch.if_at(**condition)
    return batch


def answer(entries, position, staleness_ms):
    rows = [[entry.position, entry.key, None if entry.deleted else entry.value.decode()] for entry in entries]
    return {"entries": rows, "position": position, "staleness_ms": staleness_ms}


async def reply(operation):
    try:
        return {"ok": await operation}
    except errors.Error as error:
        return {"error": type(error).__name__, "message": str(error), **vars(error)}


async def main():
    adapter = Adapter()
    while line := await asyncio.to_thread(sys.stdin.readline):
        command = json.loads(line)
        operation = getattr(adapter, command.pop("op"))
        print(json.dumps(await reply(operation(**command)), default=str), flush=True)
    await adapter.client.aclose()


asyncio.run(main())

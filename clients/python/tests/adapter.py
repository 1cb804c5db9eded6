"""Lets the conformance suite drive this client.

The protocol, one JSON object a line each way, is described in crates/quorumline/tests/conformance/adapter.rs.
"""

import asyncio
import json
import operator
import sys
from base64 import b64decode
from contextlib import suppress
from dataclasses import asdict
from datetime import UTC, datetime, timedelta

from quorumline import (
    ALL_KEYS,
    Batch,
    Client,
    Compare,
    Credentials,
    DeleteOp,
    KeyRange,
    Mark,
    Mirror,
    Prefix,
    Prefixes,
    PutOp,
    ReadOp,
    RequestId,
    Session,
    Snapshot,
    SnapshotBegin,
    SnapshotEnd,
    Tail,
    Txn,
    errors,
)

EVENTS = {Tail: "tail", SnapshotBegin: "snapshot_begin", Snapshot: "snapshot", SnapshotEnd: "snapshot_end"}
RELATIONS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt, ">": operator.gt}


class Adapter:
    """One method for each operation."""

    observer = stream = copy = None

    async def connect(self, addresses, patience_ms, credentials=None, session=None):
        self.addresses, self.credentials = addresses, credentials and Credentials.load(credentials)
        self.client = Client(
            addresses,
            credentials=self.credentials,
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

    async def send(self, key):
        self.stream = self.stream or self.client.ordered()
        return await (await self.stream.send(Batch().put(key, b"")))

    async def get(self, key, stale=False):
        found = await self.client.get(key, stale=stale)
        return answer([found.entry] if found.entry else [], found.position, found.staleness_ms)

    async def read(self, time_ms=None, **arguments):
        found = await self.client.read(arguments.pop("from", 0), since=time_of(time_ms), **arguments)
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

    async def give_up(self, key, ttl_ms, patience_ms, close=False, once=False, by_closing=False):
        taking = (self.client.try_lock if once else self.client.lock)(key, ttl=ttl_ms / 1e3)
        if by_closing:
            await asyncio.wait([asyncio.gather(taking, return_exceptions=True)], timeout=patience_ms / 1e3)
            return await self.client.aclose()
        with suppress(TimeoutError):
            async with asyncio.timeout(patience_ms / 1e3):
                await taking
        if close:
            await self.client.aclose()

    async def give_up_upload(self, key):
        with suppress(TimeoutError):
            await asyncio.wait_for(self.client.put_object(key, b""), 1)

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

    work_and_leave = work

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

    async def subscribe(self, time_ms=None, **arguments):
        self.subscription = self.client.subscribe(
            since=time_of(time_ms), start=arguments.pop("from", None), **arguments
        )

    async def progress(self):
        return {name: getattr(self.subscription, name) for name in ["position", "lag", "silence_ms"]}

    async def next(self):
        event = await anext(self.subscription)
        entries, position = getattr(event, "entries", []), getattr(event, "position", 0)
        revision = getattr(event, "revision", 0)
        shown = answer(entries, position, self.subscription.staleness_ms)
        return shown | {"event": EVENTS[type(event)], "head": self.subscription.head, "revision": revision}

    async def watch(self, keys, **arguments):
        self.subscription = self.client.watch(take_keys(keys), start=arguments.pop("from", None), **arguments)

    async def mirror(self, prefixes, file=None):
        if self.copy:
            await self.copy.aclose()
        self.copy = Mirror(self.addresses, prefixes, credentials=self.credentials, file=file)

    async def mirror_next(self):
        changes = await anext(self.copy)
        return [[0, key_of(key), None if value is None else value.decode()] for key, value in changes]

    async def mirrored(self):
        values = {
            key.encode(errors="surrogateescape").decode(errors="replace"): value.decode()
            for key, value in self.copy.to_dict().items()
        }
        shown = {"ready": self.copy.is_ready, "position": self.copy.position}
        return shown | {"staleness_ms": self.copy.staleness_ms, "values": values}

    async def txn(self, txn, id=None, holding=None):
        committed = await self.client.txn(txn_of(txn), id=id and RequestId.parse(id), holding=holding)
        return results(committed) | {"revision": committed.revision}

    async def query(self, txn, time_ms=None, **arguments):
        found = await self.client.query(txn_of(txn), at_time=time_of(time_ms), **arguments)
        return results(found) | {"revision": found.revision, "position": found.position}

    async def range(self, keys, **arguments):
        found = await self.client.range(take_keys(keys), **keys, **arguments)
        shown = {"count": found.count, "next_key": key_of(found.next_key), "position": found.position}
        return shown | {"entries": [*map(row, found.entries)]}

    async def get_many(self, names):
        return [*map(row, await self.client.get_many(names))]

    async def delete_all(self, keys):
        return await self.client.delete_all(take_keys(keys))

    async def compact(self, revision):
        await self.client.compact(revision)

    async def grant(self, ttl_ms, lease_id=None):
        return await self.client.grant(ttl_ms / 1e3, lease_id=lease_id)

    async def keep_alive_once(self, lease_ids):
        return [round((ttl or 0) * 1e3) for ttl in await self.client.keep_alive_once(*lease_ids)]

    async def keep_alive(self, lease_id):
        await self.client.keep_alive(lease_id)

    async def revoke(self, lease_id):
        await self.client.revoke(lease_id)

    async def lease_info(self, lease_id):
        return lease_json(await self.client.lease_info(lease_id))

    async def lease_of(self, key):
        return lease_json(await self.client.lease_of(key))

    async def leases(self):
        return [*map(lease_json, await self.client.leases())]

    async def history(self, key, limit=0):
        return [*map(row, (await self.client.history(key, limit=limit)).entries)]

    async def roll_back(self, keys, at_position=None, time_ms=None, seen=None, id=None):
        to = time_of(time_ms) or at_position
        return await self.client.roll_back(take_keys(keys), to, seen=seen, id=id and RequestId.parse(id))

    async def purge(self, key):
        return await self.client.purge(key)

    async def retain(self, prefix, bytes, age_ms=None):
        await self.client.retain(prefix, max_bytes=bytes, max_age=age_ms and age_ms / 1e3)

    async def stop_retaining(self, prefix):
        await self.client.stop_retaining(prefix)

    async def streams(self, prefix):
        streams = await self.client.streams(prefix)
        return [
            [it.prefix, it.owner, it.max_bytes, round((it.max_age or 0) * 1e3), it.entries] for it in streams
        ]

    async def put_object(self, key, value, limit, if_at=None):
        return await self.client.put_object(key, value.encode() * limit, if_at=if_at)

    async def get_object(self, key, at_position=None):
        return summary(await self.client.get_object(key, at_position=at_position))

    async def next_object(self, key, seen):
        return summary(await self.client.next_object(key, seen))

    async def delete_object(self, key):
        await self.client.delete_object(key)

    async def consumer(self, prefix, key):
        self.consuming = await self.client.consumer(prefix, key)

    async def consume(self):
        return [*map(row, await anext(self.consuming))]

    async def commit(self, key, value):
        await self.consuming.commit(Batch().put(key, value.encode()))


def summary(found):
    return found and [found.position, found.meta.author, found.data.decode()]


def time_of(unix_ms):
    return unix_ms and datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=unix_ms)


# Transactions and keys come in the JSON of the HTTP API.
def take_keys(fields):
    for name in ["key", "prefix"]:
        if f"{name}_base64" in fields:
            fields[name] = b64decode(fields.pop(f"{name}_base64"))
    if "prefixes" in fields:
        return Prefixes(fields.pop("prefixes"))
    if fields.pop("all", False):
        return ALL_KEYS
    if "key" in fields:
        return fields.pop("key")
    if "prefix" in fields:
        return Prefix(fields.pop("prefix"))
    return KeyRange(fields.pop("start", ""), fields.pop("end", None))


def txn_of(txn):
    then, otherwise = ([*map(op_of, txn.get(branch, []))] for branch in ["then", "else"])
    return Txn(when=[*map(compare_of, txn.get("if", []))], then=then, otherwise=otherwise)


def compare_of(fields):
    keys, relation = take_keys(fields), RELATIONS[fields.pop("is", "=")]
    ((name, operand),) = fields.items()
    return relation(getattr(Compare, name)(keys), operand.encode() if name == "value" else operand)


def op_of(op):
    ((kind, fields),) = op.items()
    if kind == "txn":
        return txn_of(fields)
    if kind == "put":
        return PutOp(take_keys(fields), **put_fields(**fields))
    return {"read": ReadOp, "delete": DeleteOp}[kind](take_keys(fields), **fields)


def put_fields(value="", ttl_ms=None, **others):
    return {"value": value.encode(), "ttl": ttl_ms and ttl_ms / 1e3, **others}


def results(txn):
    def one(result):
        shown = {name: getattr(result, name) for name in ["position", "count", "more", "incomplete"]}
        return shown | {"entries": [*map(row, result.entries)]} if result.txn is None else results(result.txn)

    return {"succeeded": txn.succeeded, "results": [*map(one, txn.results)]}


def lease_json(lease):
    return lease and {
        "id": lease.id or 0,
        "token": lease.token or 0,
        "key": key_of(lease.key),
        "owner": lease.owner,
        "keys": [*map(key_of, lease.keys)],
        "ttl_ms": round(lease.ttl * 1e3),
        "left_ms": round(lease.left * 1e3),
    }


def key_of(key):
    raw = (key or "").encode(errors="surrogateescape")
    return raw.decode() if raw == (key or "").encode(errors="ignore") else [*raw]


def row(entry):
    if entry is None:
        return None
    fields = [entry.position, key_of(entry.key), None if entry.deleted else entry.value.decode()]
    if entry.purged_by:
        fields[2] = {"purged_by": entry.purged_by}
    if meta := entry.meta:
        shown = {name: getattr(meta, name) for name in ["revision", "create_revision", "version", "author"]}
        shown["time_ms"] = round(meta.time.timestamp() * 1e3) if meta.time else 0
        shown["lease_id"], shown["lease_end"] = (
            meta.lease_id or 0,
            meta.lease_end.value if meta.lease_end else 0,
        )
        fields.append(shown | {"previous": row(entry.previous)})
    return fields


def batch_of(writes, conditions=(), holding=None):
    batch = Batch() if holding is None else Batch().holding(holding)
    for write in writes:
        if write.get("delete"):
            batch.delete(write["key"])
        elif write.get("keyless"):
            batch.value(write["value"].encode())
        else:
            batch.put(**put_fields(**write))
    for condition in conditions:
        batch.if_at(**condition)
    return batch


def answer(entries, position, staleness_ms):
    return {"entries": [*map(row, entries)], "position": position, "staleness_ms": staleness_ms}


async def reply(operation):
    try:
        return {"ok": await operation}
    except errors.Error as error:
        return {"error": type(error).__name__, "message": str(error), **vars(error)}
    except OSError as error:
        return {"error": "File", "message": str(error)}


async def main():
    adapter = Adapter()
    while line := await asyncio.to_thread(sys.stdin.readline):
        command = json.loads(line)
        operation = getattr(adapter, command.pop("op"))
        print(json.dumps(await reply(operation(**command)), default=str), flush=True)
    await adapter.client.aclose()


asyncio.run(main())

"""The client's transactions, and its reads of ranges."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime

from . import _limits as limits
from . import errors
from ._calls import Calls
from ._ops import DeleteOp, Key, Keys, Op, PutOp, ReadOp, Txn, rest_of, txn_message
from ._values import AsOf, Entry, Lease, RequestId, entries_of, key_text, lease_fields, unix_ms
from .v1 import txn_pb2
from .v1.append_pb2 import AppendRequest
from .v1.log_pb2 import Call


@dataclass(frozen=True, slots=True)
class OpResult:
    """What one operation did. The client has fetched every page of it."""

    position: int  # As of which `entries` are true. The entries that a put or a delete made follow it.
    entries: list[Entry]  # What a read found, or what a put or a delete replaced. Each has its `meta`.
    count: int  # How many keys a delete deleted, or a read counted.
    more: bool  # The limit has left out some keys.
    next_key: str | None  # With `more`, where to go on: see `rest_of`.
    # The transaction was committed, but `entries` and a read's `count` could not be had in full. It happens
    # if a retry comes after the store has dropped that position, or the cluster fails between two pages.
    incomplete: bool
    txn: "TxnResult | None"  # Of a nested transaction.


@dataclass(frozen=True, slots=True)
class TxnResult:
    succeeded: bool  # Whether every comparison held.
    results: list[OpResult]  # One for each operation of the branch that was taken.

    def __bool__(self) -> bool:
        """So that `if await client.txn(...)` means what it seems to."""
        return self.succeeded


@dataclass(frozen=True, slots=True)
class Committed(TxnResult):
    revision: int  # The log's, afterwards.


@dataclass(frozen=True, slots=True)
class QueryResult(TxnResult):
    position: int
    staleness_ms: int | None  # See `AsOf`.
    revision: int  # The log's, at `position`.
    compacted_revision: int  # The compaction point, or 0.


@dataclass(frozen=True, slots=True)
class RangeResult(AsOf):
    entries: list[Entry]  # In the order of their keys. Each has its `meta`.
    count: int  # If asked for.
    next_key: str | None  # The first key that the limit has left out. Go on from there, `at_position`.
    revision: int  # The log's, at `position`. To watch the keys from here, begin with the next one.


class Transactions:
    """A part of `Client`."""

    _calls: Calls

    async def txn(self, txn: Txn, *, holding: Lease | None = None, id: RequestId | None = None) -> Committed:
        """Commits a transaction. A comparison that fails is no error.

        `holding` is as in a `Batch`, and `id` as for `append`.
        """
        request = AppendRequest(txn=txn_message(txn), holding=lease_fields(holding)["lease"])
        response = await (self._calls.submit_again(request, id) if id else self._calls.submit(request))
        # It has been committed, so a page that fails is no error: the result says `incomplete`.
        result = await self._complete(txn, response.txn, [])
        return Committed(result.succeeded, result.results, response.revision)

    async def do(self, op: Op) -> OpResult:
        """Commits a transaction of one operation."""
        return (await self.txn(Txn(then=[op]))).results[0]

    async def delete_all(self, keys: Keys) -> int:
        """Deletes any number of keys, a thousand in each transaction, and says how many.

        Readers can see it half done, whereas a `DeleteOp` is all or nothing. A failure after the first
        transaction is `OutcomeUnknown`: call it again.
        """
        count, id = 0, await self._calls.request_id(self._calls.deadline())
        while True:
            try:
                deleted = await self.do(DeleteOp(keys, limit=limits.DELETED_KEYS))
            except errors.Error as error:
                if count:
                    raise errors.OutcomeUnknown(
                        id, f"{count} keys were deleted, but then: {error}"
                    ) from error
                raise
            count += deleted.count
            if not deleted.more:
                return count
            keys = rest_of(keys, deleted.next_key) if deleted.next_key else keys

    async def compact(self, revision: int) -> None:
        """Gives up reading and watching from any earlier revision. It takes the right to write every key."""
        await self._calls.submit(AppendRequest(compact=revision))

    async def query(
        self,
        txn: Txn,
        *,
        stale: bool = False,
        at_position: int | None = None,
        at_time: datetime | None = None,
    ) -> QueryResult:
        """Runs a transaction that only compares and reads, as of a position, a time, or else now.

        It costs what a read does, and needs only the right to read.
        """
        found = await self._query(txn, stale, at_position, at_time)
        failures: list[errors.Error] = []
        result = await self._complete(txn, found.txn, failures)
        if failures:
            raise failures[0]
        staleness_ms = found.staleness_ms if found.HasField("staleness_ms") else None
        revisions = found.revision, found.compacted_revision
        return QueryResult(result.succeeded, result.results, found.position, staleness_ms, *revisions)

    async def range(
        self,
        keys: Keys,
        *,
        limit: int = 0,
        keys_only: bool = False,
        count: bool = False,
        at_revision: int = 0,
        at_position: int | None = None,
        at_time: datetime | None = None,
        stale: bool = False,
    ) -> RangeResult:
        """A query of one `ReadOp`."""
        read = ReadOp(keys, limit=limit, keys_only=keys_only, count=count, at_revision=at_revision)
        found = await self.query(Txn(then=[read]), stale=stale, at_position=at_position, at_time=at_time)
        (only,), revision = found.results, at_revision or found.revision
        return RangeResult(
            only.position, found.staleness_ms, only.entries, only.count, only.next_key, revision
        )

    async def count(self, keys: Keys, *, stale: bool = False) -> int:
        """How many of the keys exist."""
        return (await self.query(Txn(then=[ReadOp(keys, count_only=True)]), stale=stale)).results[0].count

    async def get_many(
        self,
        keys: Iterable[Key],
        *,
        stale: bool = False,
        at_position: int | None = None,
        at_time: datetime | None = None,
    ) -> list[Entry | None]:
        """The latest entry of each of up to 1,000 keys, with its `meta`, all as of one position."""
        if isinstance(keys, str | bytes):
            raise TypeError("give a list of keys")
        reads = Txn(then=[ReadOp(key) for key in keys])
        found = await self.query(reads, stale=stale, at_position=at_position, at_time=at_time)
        return [result.entries[0] if result.entries else None for result in found.results]

    async def _query(
        self,
        txn: Txn,
        stale: bool,
        at_position: int | None,
        at_time: datetime | None = None,
        is_next_page: bool = False,
    ) -> txn_pb2.QueryResponse:
        request = txn_pb2.QueryRequest(
            txn=txn_message(txn),
            at_position=at_position,
            at_time_ms=unix_ms(at_time),
            is_next_page=is_next_page,
        )
        seen = request.consistency.min_position = self._calls.seen.position
        # The past never changes, so only a position that we have not seen needs the word of a majority.
        request.consistency.stale = stale or (at_position is not None and at_position <= seen)
        return (await self._calls.ask(Call(query=request))).query

    async def _complete(self, txn: Txn, found: txn_pb2.TxnResult, failures: list[errors.Error]) -> TxnResult:
        """Fetches what the response's size has left out, until the first failure."""
        results = []
        for op, result in zip(txn.then if found.succeeded else txn.otherwise, found.results, strict=True):
            nested = await self._complete(op, result.txn, failures) if isinstance(op, Txn) else None
            entries, next_key, read = entries_of(result.entries), result.next_key, _shown_by(op, result)
            while (is_short := bool(next_key) and not 0 < read.limit <= len(entries)) and not failures:
                limit = max(read.limit - len(entries), 0)
                rest = ReadOp(rest_of(read.keys, next_key), limit=limit, keys_only=read.keys_only)
                try:
                    answer = await self._query(Txn(then=[rest]), False, result.position, is_next_page=True)
                    (page,) = answer.txn.results
                    entries, next_key = entries + entries_of(page.entries), page.next_key
                except errors.Error as error:
                    failures.append(error)
            left_out = key_text(next_key if isinstance(op, ReadOp) else result.last_key) or None
            more, incomplete = result.more or bool(left_out), result.expired or is_short
            results.append(
                OpResult(result.position, entries, result.count, more, left_out, incomplete, nested)
            )
        return TxnResult(found.succeeded, results)


def _shown_by(op: Op, result: txn_pb2.OpResult) -> ReadOp:
    """The read that gives the entries of a result. A nested transaction's has none of its own."""
    match op:
        case PutOp(key):
            return ReadOp(key)
        case DeleteOp(keys):
            return ReadOp(keys, limit=result.count)
        case Txn():
            return ReadOp(b"")
    return op

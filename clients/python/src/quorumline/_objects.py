"""The client's calls for values of up to 256 MiB, which are published and read whole."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypeVar

import grpc

from . import _limits as limits
from . import errors
from ._driver import refusal_in
from ._ops import DeleteOp, Prefix, Txn
from ._past import Past
from ._values import Lease, Meta, RequestId, lease_fields, meta_of, unix_ms
from .v1.append_pb2 import AppendRequest
from .v1.error_pb2 import Error
from .v1.log_pb2 import Call
from .v1.object_pb2 import GetObjectRequest, GetObjectResponse, ObjectInfo, PutObjectRequest, Upload
from .v1.read_pb2 import Consistency, GetRequest

_Result = TypeVar("_Result")
_Progress = Callable[[], None]


@dataclass(frozen=True, slots=True)
class Object:
    """One version of an object."""

    position: int
    meta: Meta
    data: bytes


class Objects(Past):
    """A part of `Client`."""

    async def put_object(
        self,
        key: str,
        data: bytes | bytearray | memoryview,
        *,
        if_at: int | None = None,
        holding: Lease | None = None,
    ) -> int:
        """Returns the new version's position. If a replica fails, the upload begins again at another.

        `if_at` and `holding` are as in a `Batch`. `ConditionFailed` can also mean that another upload of the
        key has begun since.
        """
        try:
            content = data if isinstance(data, bytes) else memoryview(data).tobytes()
        except TypeError:
            raise TypeError(f"an object's data must be like bytes, not {type(data).__name__}") from None
        if len(content) > limits.OBJECT_BYTES_MAX:
            raise errors.Invalid(f"an object may have up to {limits.OBJECT_BYTES_MAX} bytes")
        await self._stop_stray_claims(key)
        id, step = await self._calls.request_id(self._calls.deadline()), limits.OBJECT_MESSAGE_BYTES
        upload = Upload(key=key, if_at=if_at, holding=lease_fields(holding)["lease"], id=str(id))

        # No data is sent before the key is claimed. So whatever we write to the key later ends every attempt
        # of this upload.
        claim = PutObjectRequest(upload=upload)
        claim.upload.claim_only = True
        try:
            await self._transfer(key, lambda channel, progress: self._put(channel, progress, [claim]))
        except (errors.Unavailable, asyncio.CancelledError):
            self._calls.stray_claims.append((key, id))
            raise

        # Only an attempt that got as far as its last message can have published. That matters here, since
        # gRPC may replace an early refusal by an error of its own if a write fails first.
        has_sent_last = False

        def messages() -> Iterator[PutObjectRequest]:
            nonlocal has_sent_last
            for start in range(0, len(content) + 1, step):
                has_sent_last = start + step > len(content)
                first = upload if start == 0 else None
                yield PutObjectRequest(upload=first, data=content[start : start + step], last=has_sent_last)

        async def attempt(channel: Any, progress: _Progress) -> int:
            nonlocal has_sent_last
            has_sent_last = False
            return await self._put(channel, progress, messages())

        return await self._transfer(key, attempt, lambda: id if has_sent_last else None)

    async def _stop_stray_claims(self, key: str) -> None:
        """Takes their IDs for other requests, since a claim that arrived late would end a later upload."""
        for id in [id for of, id in self._calls.stray_claims if of == key]:
            try:
                await self._calls.submit(AppendRequest(txn={}), id)
            except (errors.OutcomeUnknown, errors.Unavailable):
                raise errors.Unavailable(self._calls.driver.trouble()) from None
            except errors.Error:
                pass
            with suppress(ValueError):
                self._calls.stray_claims.remove((key, id))

    async def _put(self, channel: Any, progress: _Progress, messages: Iterable[PutObjectRequest]) -> int:
        method = "/quorumline.v1.Objects/Put"
        call = channel.stream_stream(method, PutObjectRequest.SerializeToString, ObjectInfo.FromString)()

        async def send() -> None:
            # Reading tells why.
            with suppress(grpc.RpcError, grpc.aio.UsageError, asyncio.InvalidStateError):
                for message in messages:
                    await call.write(message)
                    progress()
                await call.done_writing()

        def end_if_failed(sender: asyncio.Task[None]) -> None:
            if not sender.cancelled() and sender.exception():
                call.cancel()

        # The answer is awaited from the start, since a refusal may come long before the last message.
        sender = asyncio.create_task(send())
        sender.add_done_callback(end_if_failed)
        try:
            info = await call.read()
            if not isinstance(info, ObjectInfo):
                await call.read()
                raise _CutShort
            self._calls.seen.handle_position(info.as_of)
            return info.position
        finally:
            call.cancel()
            if not sender.cancel() and not sender.cancelled():
                sender.result()

    async def get_object(
        self,
        key: str,
        *,
        stale: bool = False,
        at_position: int | None = None,
        at_time: datetime | None = None,
    ) -> Object | None:
        """None if the key is absent."""
        request = GetObjectRequest(key=key, at_position=at_position, at_time_ms=unix_ms(at_time))
        request.consistency.stale = stale
        return await self._download(request)

    async def next_object(self, key: str, position: int) -> Object | None:
        """Waits until the object is no longer the version at `position`, or for 0, no longer absent.

        Returns the latest version then, or None if the object has been deleted.
        After a restore it raises `WrongCluster`.
        """
        request = GetObjectRequest(key=key, unless_at=position, consistency=Consistency(stale=True))
        async with self._calls.unless_refused():
            return await self._download(request)

    async def delete_object(self, key: str) -> None:
        """Deletes the key and the object's chunks."""
        await self.txn(Txn(then=[DeleteOp(key), DeleteOp(Prefix(key + "/.object/"))]))

    async def _download(self, request: GetObjectRequest) -> Object | None:
        driver = self._calls.driver
        lacking: set[int] = set()

        async def attempt(channel: Any, progress: _Progress) -> Object | None:
            request.consistency.min_position = self._calls.seen.position
            method = "/quorumline.v1.Objects/Get"
            call = channel.unary_stream(
                method, GetObjectRequest.SerializeToString, GetObjectResponse.FromString
            )(request)
            info, data, source = None, bytearray(), self._source_but(lacking)
            try:
                while (
                    isinstance(response := await call.read(), GetObjectResponse)
                    and len(data) <= limits.OBJECT_BYTES_MAX
                ):
                    progress()
                    info = response.info if response.HasField("info") else info
                    data += response.data
                    # A follower that is cut off sends heartbeats too. Only probes show a better node.
                    if info is None:
                        for replica in (None, source):
                            driver.router.handle_doubt(driver.router_time(), replica)
                        driver.wake()
                        if self._source_but(lacking) != source:
                            raise _Moved
            finally:
                call.cancel()
            if response is not grpc.aio.EOF or info is None or info.size != len(data):
                raise _CutShort
            self._calls.seen.handle_position(info.as_of)
            self._calls.seen.losses.tell()
            return Object(info.position, meta_of(info.meta), bytes(data)) if info.position else None

        # The latest version may be replaced and given up while we read it.
        is_latest = not request.HasField("at_position") and not request.at_time_ms
        passing = errors.Trimmed if is_latest else errors.Unavailable
        while True:
            try:
                with suppress(_Moved):
                    return await self._transfer(request.key, attempt, passing=passing, lacking=lacking)
            except errors.WrongCluster:
                self._calls.seen.losses.tell()
                raise

    async def _transfer(
        self,
        key: str,
        attempt: Callable[[Any, _Progress], Awaitable[_Result]],
        sent_id: Callable[[], RequestId | None] = lambda: None,
        passing: type[errors.Error] = errors.Unavailable,
        lacking: set[int] | None = None,
    ) -> _Result:
        """Repeats an attempt until it succeeds, fails for good, or has been failing for all our patience.

        It adds the followers that do not keep the key to `lacking`.
        """
        lacking = set() if lacking is None else lacking
        calls, now = self._calls, self._calls.driver.now
        stall, failures, deadline = limits.OBJECT_STALL, 0, calls.deadline()
        in_doubt: RequestId | None = None
        began = heard_at = now()

        def progress() -> None:
            nonlocal heard_at, failures, deadline
            # A wait for the next version may have been well for days.
            if (heard_at := now()) > began + limits.OBJECT_STALL:
                failures, deadline = 0, calls.deadline()

        try:
            while True:
                source, channel = await self._channel(key, lacking)
                began = heard_at = now()
                task = asyncio.ensure_future(attempt(channel, progress))
                try:
                    while not task.done() and now() < heard_at + stall:
                        await asyncio.wait([task], timeout=heard_at + stall - now())
                    if not task.done():
                        stall *= 2  # The network may merely be slow.
                        raise _CutShort
                    return task.result()
                except grpc.aio.AioRpcError as error:
                    refusal = refusal_in(error)
                except (_CutShort, grpc.aio.UsageError, asyncio.CancelledError):
                    # gRPC raises the last when the channel is closed. It is ours if we were cancelled.
                    if (ours := asyncio.current_task()) and ours.cancelling():
                        raise
                    refusal = Error(message="the transfer was cut short")
                finally:
                    task.cancel()
                calls.seen.handle_received(refusal)
                if refusal.not_kept and len(lacking) + 1 < len(calls.driver.connections):
                    lacking.add(source)
                    continue
                if refusal.code == Error.ID_TOO_OLD:
                    calls.forget_identity()
                if refusal.code == Error.OUTCOME_UNKNOWN:
                    in_doubt = in_doubt or sent_id()
                failure = errors._error_of(refusal)
                if not isinstance(failure, errors.Unavailable | passing) or now() >= deadline:
                    raise failure
                await asyncio.sleep(limits.backoff(failures := failures + 1))
        except errors.Error as failure:
            if in_doubt:
                raise errors.OutcomeUnknown(in_doubt, str(failure)) from None
            raise

    def _source_but(self, lacking: set[int]) -> int:
        """The favourite, unless that lacks the key. Then the nearest other, if possible one that serves."""
        driver = self._calls.driver

        def rank(other: int) -> tuple[bool, bool, bool, float]:
            prospect, is_down = driver.router.prospect(other), not driver.connections[other]
            return other != driver.router.favourite, is_down, prospect.is_failing, prospect.distance

        return min((other for other in range(len(driver.connections)) if other not in lacking), key=rank)

    async def _channel(self, key: str, lacking: set[int]) -> tuple[int, Any]:
        """A call on the pipeline is what moves the client to a replica that answers, and has its history."""
        driver = self._calls.driver
        while True:
            demand = Consistency(stale=True, min_position=self._calls.seen.position)
            try:
                await self._calls.ask(Call(get=GetRequest(key=key, consistency=demand)))
            except (errors.Invalid, errors.Denied) as error:
                if isinstance(error, errors.WrongCluster):
                    raise
            if connection := driver.connections[source := self._source_but(lacking)]:
                return source, connection.channel
            await asyncio.sleep(limits.backoff(1))


class _CutShort(Exception):
    pass


class _Moved(Exception):
    """Another node has become the favourite while we waited for a version."""

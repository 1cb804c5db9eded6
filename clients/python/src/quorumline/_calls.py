"""The path that every call takes, and what the session has seen by them."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from math import inf
from typing import NamedTuple

from . import _limits as limits
from . import errors
from ._driver import Driver
from ._routing import Call, Result
from ._seen import Seen
from ._values import RequestId, next_id
from .v1 import append_pb2, error_pb2, log_pb2

# These are recorded under the request's ID. Any other error speaks for one attempt only.
SETTLED = (
    errors.ConditionFailed,
    errors.IdReused,
    errors.IdTooOld,
    errors.LeaseGone,
    errors.TableFull,
    errors.QuotaExceeded,
    errors.Compacted,
    errors.FutureRevision,
    errors.KeyAbsent,
    errors.LeaseExists,
    errors.TooManyKeys,
)


class Pending(NamedTuple):
    """A call that the router has."""

    id: int
    writes: int
    result: asyncio.Future[Result]

    def has_outcome(self) -> bool:
        if not self.result.done() or self.result.cancelled():
            return False
        result = self.result.result()
        if result.answer is not None:
            return result.answer.HasField("append")
        return result.refusal is not None and result.refusal.code == error_pb2.Error.CONDITION_FAILED


class Drawn(NamedTuple):
    """An identity's latest ID, when that was drawn, and where the log stood then."""

    id: RequestId
    at: float
    position: int

    @staticmethod
    def after(last: "Drawn | None", now: float, position: int) -> "Drawn":
        return Drawn(next_id(last.id if last else None, position), now, position)

    def may_be_forgotten(self, now: float, position: int) -> bool:
        return (
            now >= self.at + limits.IDENTITY_IDLE
            or position >= self.position + limits.IDENTITY_IDLE_POSITIONS
        )


class Calls:
    def __init__(self, driver: Driver, patience: float, seen: int) -> None:
        self.driver = driver
        self.seen = Seen(seen, driver.losses)
        self.waiters: set[Callable[[], None]] = set()  # Each makes a caller that wants a lock give up.
        self.is_closing = False
        self.withdrawals: set[asyncio.Task[None]] = set()  # Of waiters that have given up.
        # The keys and IDs of uploads that ended while their claims were unanswered.
        self.stray_claims: deque[tuple[str, RequestId]] = deque(maxlen=limits.STRAY_CLAIMS_MAX)
        self._patience = patience
        self._room = limits.OPEN_BYTES_MAX
        self._room_freed = asyncio.Event()
        self._queue_for_room = asyncio.Lock()
        self._last_id: Drawn | None = None

    def deadline(self) -> float:
        return self.driver.now() + self._patience

    def check_open(self) -> None:
        if self.driver.closed:
            raise errors.Closed("the client has been closed")

    def refusal(self) -> errors.WrongCluster:
        return errors.WrongCluster(
            "most addresses lead to another cluster or history than this session's, as after a restore: "
            f"start a new session, with new credentials if the authority has changed; {self.driver.trouble()}"
        )

    @asynccontextmanager
    async def unless_refused(self) -> AsyncIterator[None]:
        """Ends a wait that would outlast any outage, once the cluster refuses this session for good."""

        async def watch(limit: asyncio.Timeout) -> None:
            while not self.driver.is_refused:
                await asyncio.wait([self.driver.changed])
            limit.reschedule(self.driver.now())

        limit = asyncio.timeout(None)
        try:
            async with limit:
                watcher = asyncio.create_task(watch(limit))
                try:
                    yield
                finally:
                    watcher.cancel()
        except TimeoutError:
            if limit.expired():
                raise self.refusal() from None
            raise

    async def dismiss_waiters(self) -> None:
        """Ends every wait for a lock, and gives the waiters some time to withdraw."""
        self.is_closing = True
        for give_up in [*self.waiters]:
            give_up()
        if self.withdrawals:
            await asyncio.wait(self.withdrawals, timeout=limits.PLACE_TTL)

    async def recent_position(self, deadline: float) -> int:
        """A replica that is far behind would give one from before the identities that are remembered."""
        while not self.driver.served:
            self.check_open()
            left = deadline - self.driver.now()
            if left <= 0:
                raise errors.Unavailable(self.driver.trouble())
            await asyncio.wait([self.driver.changed], timeout=min(left, limits.PATIENCE))
        return self.driver.position

    async def request_id(self, deadline: float) -> RequestId:
        born, now = await self.recent_position(deadline), self.driver.now()
        if self._last_id and self._last_id.may_be_forgotten(now, born):
            self.forget_identity()
        self._last_id = Drawn.after(self._last_id, now, born)
        return self._last_id.id

    def forget_identity(self) -> None:
        self._last_id = None

    async def ask(self, request: log_pb2.Call) -> log_pb2.Answer:
        """Makes a call that writes nothing."""
        result = await self._finish(await self._start(request, self.deadline()))
        self.seen.losses.tell()
        if result.answer is None:
            raise self._error_of(result)
        if result.answer.WhichOneof("response") != request.WhichOneof("request"):
            raise errors.Unavailable("the answer was of another kind")
        return result.answer

    async def append(self, request: append_pb2.AppendRequest, id: RequestId | None = None) -> int:
        return (await self.submit(request, id)).position

    async def submit(
        self, request: append_pb2.AppendRequest, id: RequestId | None = None
    ) -> append_pb2.AppendResponse:
        deadline = self.deadline()
        id = id or await self.request_id(deadline)
        return await self._response_of(await self.start_append(request, id, deadline), id)

    async def submit_again(
        self, request: append_pb2.AppendRequest, id: RequestId
    ) -> append_pb2.AppendResponse:
        """An earlier call may have written it."""
        try:
            return await self.submit(request, id)
        except errors.Error as error:
            # An invalid request was also invalid in any earlier call, so that call wrote nothing either.
            if isinstance(error, (*SETTLED, errors.OutcomeUnknown)) or type(error) is errors.Invalid:
                raise
            raise errors.OutcomeUnknown(id, str(error)) from None

    async def start_append(
        self, request: append_pb2.AppendRequest, id: RequestId, deadline: float, follows: int = 0
    ) -> Pending:
        call = log_pb2.Call(append=request)  # A copy.
        append = call.append
        append.id.client, append.id.born, append.id.sequence = id.client, id.born, id.sequence
        append.after = id.sequence - 1 if follows else 0
        if fresh_position := self.driver.fresh_position:
            await asyncio.wait(
                [fresh_position], timeout=None if deadline == inf else deadline - self.driver.now()
            )
        return await self._start(call, deadline, follows)

    async def position_of(self, pending: Pending, id: RequestId) -> int:
        return (await self._response_of(pending, id)).position

    async def _response_of(self, pending: Pending, id: RequestId) -> append_pb2.AppendResponse:
        result = await self._finish(pending)
        if result.answer is not None:
            if not result.answer.HasField("append"):
                raise errors.OutcomeUnknown(id, "the answer was of another kind")
            return result.answer.append
        error = self._error_of(result)
        if isinstance(error, errors.IdTooOld):
            self.forget_identity()
        if result.in_doubt and not isinstance(error, SETTLED):
            raise errors.OutcomeUnknown(id, str(error))
        raise error

    async def _start(self, request: log_pb2.Call, deadline: float, follows: int = 0) -> Pending:
        """Hands a call to the router, once there is room for it."""
        size = request.ByteSize()
        if size > limits.CALL_BYTES_MAX:
            raise errors.Invalid(
                f"the request has {size} bytes; split it into {limits.CALL_BYTES_MAX} or fewer"
            )
        share = size + limits.CALL_OVERHEAD_BYTES
        if share > self._room or self._queue_for_room.locked():
            await self._wait_for_room(share, deadline)
        self.check_open()
        self._room -= share
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()

        def finish(result: Result) -> None:
            self._room += share
            self._room_freed.set()
            if not future.cancelled():
                future.set_result(result)

        call = Call(request, size, self.driver.router_time(deadline), finish, follows)
        id = self.driver.router.handle_call(self.driver.router_time(), call)
        self.driver.wake()
        return Pending(id, len(request.append.writes), future)

    async def _wait_for_room(self, share: int, deadline: float) -> None:
        try:
            async with asyncio.timeout_at(None if deadline == inf else deadline), self._queue_for_room:
                while share > self._room:
                    self._room_freed.clear()
                    await self._room_freed.wait()
        except TimeoutError:
            raise errors.Unavailable("too many of this client's calls are waiting") from None

    async def _finish(self, pending: Pending) -> Result:
        try:
            result = await pending.result
        except asyncio.CancelledError:
            self.driver.router.handle_cancel(pending.id)
            self.driver.wake()
            raise
        self.seen.handle_result(result, pending.writes)
        return result

    def _error_of(self, result: Result) -> errors.Error:
        if result.refusal is not None:
            return errors._error_of(result.refusal)
        if self.driver.closed:
            return errors.Closed("the client has been closed")
        last = result.last_refusal
        return errors.Unavailable(self.driver.trouble() if last is None else last.message)

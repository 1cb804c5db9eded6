"""Waiting for a lock in order of arrival."""

import asyncio
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count

import grpc

from . import _limits as limits
from . import errors
from ._calls import Calls
from ._lock import TRANSIENT, Lock, acquisition, force_release, renew_if_late
from ._moment import Moment
from ._values import Lease, RequestId
from .v1.append_pb2 import AppendRequest, AppendResponse, Claim, TurnRequest, TurnResponse, Withdraw


class Waiter:
    """One caller that wants a lock."""

    def __init__(self, calls: Calls, key: str, value: bytes, ttl: float) -> None:
        self._calls, self._ttl = calls, ttl
        # Not from `random`, which two processes may have seeded alike.
        self._claim = Claim(key=key, value=value, ttl_ms=round(ttl * 1e3), waiter=secrets.randbits(64) or 1)
        self._fit_place(0)
        self._has_place = False  # It may have one, or the lock.
        # The claim whose outcome we do not know yet, and when it was first sent. If we went on under a new
        # ID, this one might be applied after we have unlocked, and take the key again.
        self._unsettled: tuple[RequestId, Moment] | None = None
        self._acquisition: AppendRequest | None = None  # What a caller that tries once sends instead.

    async def wait(self) -> Lock:
        with self._seeking():
            async with self._calls.unless_refused():
                while True:
                    try:
                        if lock := await self._attempt():
                            return lock
                    except (*TRANSIENT, errors.ConditionFailed, errors.LeaseInDoubt):
                        await asyncio.sleep(limits.BACKOFF_MAX)

    async def try_once(self) -> Lock:
        with self._seeking():
            id, sent_at = await self._prepare()
            self._acquisition = acquisition(self._claim.key, self._claim.value, self._ttl, guarded=True)
            try:
                acquired = await self._calls.submit(self._acquisition, id)
            except errors.Error as error:
                self._has_place = isinstance(error, errors.OutcomeUnknown)
                raise
            return await self._begin(acquired.position, acquired.fence, sent_at)

    @contextmanager
    def _seeking(self) -> Iterator[None]:
        """Withdraws if the block fails, or the client begins to close meanwhile."""
        self._calls.waiters.add(self._give_up)
        try:
            yield
        except (errors.Error, asyncio.CancelledError) as error:
            self._give_up()
            if isinstance(error, errors.IdReused):  # The withdrawal has taken the ID.
                self._check_open()
            raise
        finally:
            self._calls.waiters.discard(self._give_up)

    def _check_open(self) -> None:
        if self._calls.is_closing:
            raise errors.Closed("the client has been closed")

    async def _prepare(self) -> tuple[RequestId, Moment]:
        """The ID for the next request, which is unsettled from now on."""
        request = self._unsettled or (await self._calls.request_id(self._calls.deadline()), Moment.now())
        self._check_open()
        self._unsettled, self._has_place = request, True
        return request

    async def _begin(self, token: int, fence: str, sent_at: Moment) -> Lock:
        sent_at = await renew_if_late(self._calls, Lease(token), self._ttl, sent_at)
        self._check_open()  # Otherwise the withdrawal releases the lock.
        return Lock(self._calls, Lease(token), fence, self._ttl, sent_at)

    async def _attempt(self) -> Lock | None:
        """Claims the lock once, and then sleeps until it is handed to us or the next claim is due."""
        answer, sent_at = await self._ask()
        turn = TurnResponse(token=answer.position, fence=answer.fence)
        if answer.ticket:
            turn = await self._await_turn(TurnRequest(waiter=self._claim.waiter, ticket=answer.ticket))
            if not turn.token:
                return None
            self._calls.seen.handle_position(turn.token)
        return await self._begin(turn.token, turn.fence, sent_at)

    async def _ask(self) -> tuple[AppendResponse, Moment]:
        calls = self._calls
        (id, sent_at), began = await self._prepare(), calls.driver.now()
        try:
            answer = await calls.submit(AppendRequest(claim=self._claim), id)
        except errors.Error as error:
            if not isinstance(error, errors.OutcomeUnknown | errors.Unavailable):
                self._unsettled = None
            raise
        self._unsettled = None
        self._fit_place(calls.driver.now() - began)
        return answer, sent_at

    def _fit_place(self, commit_time: float) -> None:
        place_ttl = min(max(limits.PLACE_TTL_COMMITS * commit_time, limits.PLACE_TTL), self._ttl)
        self._claim.place_ttl_ms = round(place_ttl * 1e3)

    async def _await_turn(self, request: TurnRequest) -> TurnResponse:
        """Asks the favourite. It is no call on the pipeline, where it would soon count as overdue."""
        driver = self._calls.driver
        with suppress(TimeoutError):
            async with asyncio.timeout(min(limits.PLACE_TTL, self._ttl) / limits.LOCK_RENEWALS_PER_TTL):
                for failures in count():
                    self._calls.check_open()
                    if connection := driver.connections[driver.router.favourite]:
                        with suppress(grpc.RpcError, grpc.aio.UsageError):
                            return await _call(connection.channel, request)
                    await asyncio.sleep(limits.backoff(failures))
        return TurnResponse()

    def _give_up(self) -> None:
        calls = self._calls
        if self._give_up in calls.waiters and self._has_place and not calls.driver.closed:
            calls.withdrawals.add(task := asyncio.create_task(self._keep_withdrawing()))
            task.add_done_callback(calls.withdrawals.discard)
        calls.waiters.discard(self._give_up)

    async def _keep_withdrawing(self) -> None:
        """For as long as the lock would last."""
        with suppress(TimeoutError, errors.Error):
            async with asyncio.timeout(max(self._ttl, limits.PLACE_TTL)):
                while True:
                    with suppress(*TRANSIENT):
                        return await self._withdraw()
                    await asyncio.sleep(limits.BACKOFF_MAX)

    async def _withdraw(self) -> None:
        request = AppendRequest(withdraw=Withdraw(key=self._claim.key, waiter=self._claim.waiter))
        if self._unsettled:
            # Only one request is applied under an ID. So either the other never will be, or it has been.
            id, _ = self._unsettled
            try:
                await self._calls.submit_again(request, id)
                return
            except errors.IdReused:
                if self._acquisition:
                    acquired = await self._calls.submit_again(self._acquisition, id)
                    return await force_release(self._calls, Lease(acquired.position))
            except errors.IdTooOld:
                pass
        await self._calls.submit(request)


async def _call(channel: grpc.aio.Channel, request: TurnRequest) -> TurnResponse:
    method = channel.unary_unary(
        "/quorumline.v1.Log/AwaitTurn", TurnRequest.SerializeToString, TurnResponse.FromString
    )
    # A call whose channel is closed raises `CancelledError`, which must not pass for our own cancellation.
    call = asyncio.ensure_future(method(request))
    try:
        await asyncio.wait([call])
    finally:
        call.cancel()
    return TurnResponse() if call.cancelled() else call.result() or TurnResponse()

"""Waiting for a lock in order of arrival."""

import asyncio
import secrets
from contextlib import suppress
from itertools import count

import grpc

from . import _limits as limits
from . import errors
from ._calls import Calls
from ._lock import TRANSIENT, Lock, begin_lock
from ._moment import Moment
from ._values import Lease, RequestId
from .v1.append_pb2 import AppendRequest, AppendResponse, Claim, TurnRequest, TurnResponse, Withdraw


class Waiter:
    """One caller in a lock's queue."""

    def __init__(self, calls: Calls, key: str, value: bytes, ttl: float) -> None:
        self._calls, self._ttl = calls, ttl
        # Not from `random`, which two processes may have seeded alike.
        self._claim = Claim(key=key, value=value, ttl_ms=round(ttl * 1e3), waiter=secrets.randbits(64) or 1)
        self._fit_place(0)
        self._has_place = False  # It may have one, or the lock.
        # The claim whose outcome we do not know yet, and when it was first sent. If we went on under a new
        # ID, this one might be applied after we have unlocked, and take the key again.
        self._unsettled: tuple[RequestId, Moment] | None = None

    async def wait(self) -> Lock:
        try:
            while True:
                try:
                    if lock := await self._attempt():
                        return lock
                except (*TRANSIENT, errors.ConditionFailed, errors.LeaseInDoubt):
                    await asyncio.sleep(limits.BACKOFF_MAX)
        except (errors.Error, asyncio.CancelledError):
            if self._has_place and not self._calls.driver.closed:
                self._calls.withdrawals.add(task := asyncio.create_task(self._withdraw()))
                task.add_done_callback(self._calls.withdrawals.discard)
            raise

    async def _attempt(self) -> Lock | None:
        """Claims the lock once, and then sleeps until it is handed to us or the next claim is due."""
        answer, sent_at = await self._ask()
        turn = TurnResponse(token=answer.position, fence=answer.fence)
        if answer.ticket:
            turn = await self._await_turn(TurnRequest(waiter=self._claim.waiter, ticket=answer.ticket))
            if not turn.token:
                return None
            self._calls.seen.handle_position(turn.token)
        return await begin_lock(self._calls, Lease(turn.token), turn.fence, self._ttl, sent_at)

    async def _ask(self) -> tuple[AppendResponse, Moment]:
        calls = self._calls
        id, sent_at = self._unsettled or (await calls.request_id(calls.deadline()), Moment.now())
        began, self._unsettled, self._has_place = calls.driver.now(), None, True
        try:
            answer = await calls.submit(AppendRequest(claim=self._claim), id)
        except (errors.OutcomeUnknown, errors.Unavailable):
            self._unsettled = id, sent_at
            raise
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

    async def _withdraw(self) -> None:
        request = AppendRequest(withdraw=Withdraw(key=self._claim.key, waiter=self._claim.waiter))
        with suppress(TimeoutError, errors.Error):  # The place then runs out.
            async with asyncio.timeout(limits.PLACE_TTL):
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

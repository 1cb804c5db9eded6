"""One `SubscribePaced` call on one connection, which a task reads and acknowledges while its user is busy.

The replica takes a late acknowledgement for a queue in the network, and slows down. So the task reads ahead,
and merges what arrives meanwhile into one response. It also puts together a request that comes in pieces, so
that no event has part of one. Over QUIC it is a plain `Subscribe`, since QUIC does the pacing there.
"""

import asyncio
from contextlib import suppress
from math import inf
from time import monotonic
from typing import Any

import grpc

from . import _limits as limits
from ._driver import Connection, Driver, refusal_in
from ._fragments import TAKES_FRAGMENTS, read_whole
from ._moment import STEPS, Moment
from ._routing.limits import SECOND
from ._routing.transit import Transit
from .v1.error_pb2 import Error
from .v1.read_pb2 import Entry, SubscribePacedRequest, SubscribeRequest, SubscribeResponse

Received = SubscribeResponse | Error


class Stream:
    """It ends with a refusal."""

    def __init__(
        self, driver: Driver, replica: int, connection: Connection, request: SubscribeRequest, failures: int
    ) -> None:
        self.replica, self.connection = replica, connection
        self._driver, self._transit = driver, Transit()
        self._call: Any = None
        self._held: Received | None = None
        self._held_bytes = 0
        self._was_held_awaited = False  # The subscription has stayed for what is held.
        self._held_made_at = self.made_at = Moment.now()  # The latter is of what `poll` last gave.
        self._piece_at = -inf  # When the latest piece of an unfinished request came.
        self._arrived: asyncio.Future[None] = asyncio.Future()
        self._taken = asyncio.Event()
        self._task = asyncio.create_task(self._run(request, failures))

    def arrival(self) -> asyncio.Future[Any]:
        """Resolves once `poll` has something."""
        return self._arrived

    def poll(self) -> Received | None:
        held, self._held = self._held, None
        if held is not None:
            self._arrived, self.made_at = asyncio.Future(), self._held_made_at
            self._was_held_awaited = False
            self._taken.set()
        return held

    def is_getting_pieces(self) -> bool:
        """Whether a request is still arriving. On another stream it would start over."""
        return monotonic() < self._piece_at + limits.HEARTBEAT_INTERVAL

    def is_in_transit(self) -> bool:
        """Whether to stay for a large response that is on its way to `poll`."""
        driver = self._driver
        is_open = self.connection in (driver.connections[self.replica], driver.quics[self.replica])
        return is_open and (self._was_held_awaited or self._transit.is_awaited(driver.router_time()))

    def _handle_fragment(self) -> None:
        now, router = self._driver.router_time(), self._driver.router
        if self._driver.connections[self.replica]:
            self._transit.handle_fragment(now, router.prospect(self.replica).distance * SECOND)
        if not self.connection.is_quic:
            router.handle_feed_fragment(now, self.replica)

    def cancel(self) -> None:
        self._task.cancel()
        if self._call:
            self._call.cancel()

    async def _run(self, request: SubscribeRequest, failures: int) -> None:
        await asyncio.sleep(limits.backoff(failures) if failures else 0)
        try:
            refusal = await self._read_all(request) or Error(code=Error.UNAVAILABLE)
        except grpc.aio.AioRpcError as error:
            refusal = refusal_in(error)
        except (grpc.aio.UsageError, asyncio.CancelledError):
            # gRPC raises the latter when the channel is closed. It is ours if the task itself was cancelled.
            if self._task.cancelling():
                raise
            refusal = Error(message="the connection was closed")
        await self._hold(refusal, Moment.now())

    async def _read_all(self, request: SubscribeRequest) -> Error | None:
        """Returns an error only if another try would not help."""
        channel, parse = self.connection.channel, SubscribeResponse.FromString
        asked_at, steps = Moment.now(), STEPS.total
        if self.connection.is_quic:
            method = "/quorumline.v1.Log/Subscribe"
            subscribe = channel.unary_stream(method, SubscribeRequest.SerializeToString, parse)
            self._call = subscribe(request, metadata=[TAKES_FRAGMENTS])
        else:
            method = "/quorumline.v1.Log/SubscribePaced"
            subscribe = channel.stream_stream(method, SubscribePacedRequest.SerializeToString, parse)
            self._call = subscribe(metadata=[TAKES_FRAGMENTS])
            await self._write(SubscribePacedRequest(subscribe=request))
        pieces: list[Entry] = []
        pieces_bytes, began_late = 0, None
        while (response := await read_whole(self._call, self._handle_fragment)) is not grpc.aio.EOF:
            was_awaited = self._transit.is_awaited(now := self._driver.router_time()) or bool(pieces)
            self._transit.handle_whole(now)
            if response is None:  # What gRPC gives for bytes that do not parse.
                self._call.cancel()
                break
            if response.entries and response.entries[-1].continued:
                pieces += response.entries
                pieces_bytes += bytes_of(response)
                self._piece_at = monotonic()
                if pieces_bytes > limits.REQUEST_BYTES_MAX:
                    self._call.cancel()
                    if not request.with_previous:
                        break
                    # Only previous values make a request this large, and they do so at every node.
                    message = "the previous values of one request are too large for an event"
                    return Error(code=Error.TRIMMED, first_position=pieces[-1].position + 1, message=message)
            else:
                if pieces:
                    pieces += response.entries
                    response.ClearField("entries")
                    response.entries.extend(pieces)
                pieces, pieces_bytes, self._piece_at = [], 0, -inf
                made_at = _date(response, asked_at)
                if began_late is None:
                    began_late = (made_at + limits.HEARTBEAT_INTERVAL).has_come()
                await self._hold(response, made_at)
                self._was_held_awaited |= was_awaited
                # If the request was held up, or our wall clock was merely set forward, every response
                # would look that much too old.
                is_in_doubt = began_late or STEPS.total > steps + limits.HEARTBEAT_INTERVAL
                has_caught_up = response.part == SubscribeResponse.TAIL and response.position >= response.head
                span = limits.REDATING_DELAY if is_in_doubt else limits.DATING_SPAN
                if has_caught_up and response.clock_ms > span * 1e3:
                    self._call.cancel()
                    break
            if response.wants_ack:
                await self._write(SubscribePacedRequest())
        return None

    async def _write(self, request: SubscribePacedRequest) -> None:
        with suppress(grpc.RpcError, asyncio.InvalidStateError):  # Reading tells why.
            await self._call.write(request)

    async def _hold(self, received: Received, made_at: Moment) -> None:
        """Merges it into what is held, or else waits until that has been taken."""
        held, size = self._held, bytes_of(received)
        if (
            isinstance(held, SubscribeResponse)
            and isinstance(received, SubscribeResponse)
            and held.part == received.part
            and self._held_bytes < limits.READ_AHEAD_BYTES
        ):
            held.ClearField("peers_head")
            held.ClearField("staleness_ms")
            held.ClearField("head_age_ms")
            if held.position != received.position:
                held.ClearField("revision")
            held.MergeFrom(received)  # Adds the entries, but replaces no field by one that is absent or 0.
            self._held_bytes, self._held_made_at = self._held_bytes + size, made_at
            return
        if held is not None:
            self._taken.clear()
            await self._taken.wait()
        self._held, self._held_bytes, self._held_made_at = received, size, made_at
        self._arrived.set_result(None)


def _date(response: SubscribeResponse, asked_at: Moment) -> Moment:
    """The earliest that a response can have been made.

    Its arrival does not tell, since it may have waited in buffers. The node's clock may be a thousandth
    faster than ours.
    """
    now = Moment.now()
    return now + min(asked_at.when() + response.clock_ms * 0.999e-3 - now.monotonic, 0)


def bytes_of(received: Received) -> int:
    entries = len(received.entries) if isinstance(received, SubscribeResponse) else 0
    return received.ByteSize() + entries * limits.ENTRY_OVERHEAD_BYTES

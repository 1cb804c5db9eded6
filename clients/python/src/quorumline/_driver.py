"""Runs the router: keeps a pipeline open to each replica, and feeds it their responses and the time."""

import asyncio
import random
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Any

import grpc
from google.rpc.status_pb2 import Status

from . import _limits as limits
from ._credentials import Credentials, Security
from ._fragments import TAKES_FRAGMENTS, read_whole
from ._history import MARK_HEADER, OTHER_HISTORY, History
from ._knock import Knocker
from ._losses import Losses
from ._members import Roster
from ._quic import Tunnel
from ._refusals import Refusals, RefusedError, is_refusal
from ._routing import Router
from ._routing.limits import IDLE_CONNECTIONS
from ._values import Session
from .v1.error_pb2 import Error
from .v1.log_pb2 import PipelineRequest, PipelineResponse, Pulse

CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", limits.MESSAGE_BYTES_MAX),
    ("grpc.enable_http_proxy", False),
    ("grpc.enable_retries", False),
    # Otherwise a new channel would inherit the last one's socket, or its back-off.
    ("grpc.use_local_subchannel_pool", True),
    # In a fixed order, a name's first address would hide the others while it is silent or cannot commit.
    ("grpc.service_config", '{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}'),
]


class _GarbledError(Exception):
    pass


@dataclass(eq=False)
class Connection:
    channel: grpc.aio.Channel
    is_quic: bool = False
    is_serving: bool = False  # By its latest pulse.
    is_writing: bool = False
    is_outdated: bool = False  # There are newer credentials than its own.
    pipeline: Any = None
    # If it was opened in a hurry: its first response, and the round trip.
    greeting: tuple[PipelineResponse, float] | None = None
    # Bounded by the router, which hangs up on a replica that does not confirm what it was sent.
    queue: asyncio.Queue[PipelineRequest] = field(default_factory=asyncio.Queue)

    def open(self, history: History) -> None:
        method = self.channel.stream_stream(
            "/quorumline.v1.Log/Pipeline", PipelineRequest.SerializeToString, PipelineResponse.FromString
        )
        header = [(MARK_HEADER, history.mark.SerializeToString())] if history.mark.position else []
        self.pipeline = method(metadata=[*header, TAKES_FRAGMENTS])

    async def pump(self, handle_written: Callable[[], None]) -> None:
        try:
            while True:
                await self.pipeline.write(await self.queue.get())
                if self.queue.empty():
                    self.is_writing = False
                    handle_written()
        except (grpc.RpcError, asyncio.InvalidStateError):
            pass  # The receiving half learns why.

    async def responses(
        self, handle_fragment: Callable[[], None] = lambda: None
    ) -> AsyncIterator[PipelineResponse]:
        while (response := await read_whole(self.pipeline, handle_fragment)) is not grpc.aio.EOF:
            if response is None:  # What gRPC gives for bytes that do not parse.
                raise _GarbledError
            yield response


class Driver:
    def __init__(self, addresses: list[str], credentials: Credentials | None, session: Session) -> None:
        self._loop = asyncio.get_running_loop()
        self.now = self._loop.time
        self._began = self.now()
        self.router = Router(self.router_time(), len(addresses), self)
        # 0 until a replica has been heard. Replicas of any other cluster are refused from then on.
        self.cluster = session.cluster
        self.history = History(session.mark)
        self.losses = Losses()
        self.position = 0  # The highest in any pulse.
        self.served = False  # Some replica has said that it can commit, or can forward to one that can.
        self.is_refused = False  # No address serves, and most refuse the session.
        self.is_refused_anywhere = False  # Likewise, but one address that refuses is enough.
        self.closed = False
        self.connections: list[Connection | None] = [None] * len(addresses)
        # The second connections, which carry only the log.
        self.quics: list[Connection | None] = [None] * len(addresses)
        # Resolves, and is replaced, when `served`, `is_refused`, `closed`, a connection or the favourite
        # changes, or a replica begins or ceases to fail, to be behind or to rest.
        self.changed: asyncio.Future[None] = self._loop.create_future()
        # While a subscription waits to learn where the log stands now.
        self.fresh_position: asyncio.Future[int] | None = None

        self._addresses = addresses
        self._roster = Roster()
        self._security = Security(credentials, self._hang_up_all, self._handle_renewal)
        self._troubles = ["no answer yet"] * len(addresses)
        self._refusals = Refusals(len(addresses))
        self._timer: asyncio.TimerHandle | None = None
        self._woken = False
        self._gathering: asyncio.TimerHandle | None = None
        self._routes: object = None  # As last announced.
        self._quic_until = [-inf] * len(addresses)
        self._quic_keepers: dict[int, asyncio.Task[None]] = {}
        self._listeners: dict[int, asyncio.Task[str]] = {}
        self._hurried = [asyncio.Event() for _ in addresses]
        self._renewed: set[int] = set()  # The links that are hurried because there are new credentials.
        links = {r: self._loop.create_task(self._link(r)) for r in _dialling_order(len(addresses))}
        self._links = [links[replica] for replica in sorted(links)]
        self._links.append(self._loop.create_task(self._security.watch()))

    async def close(self) -> None:
        self.closed = True
        if self._timer:
            self._timer.cancel()
        self.router.handle_close()
        self._give_position()
        self._announce()
        tasks = [*self._links, *self._quic_keepers.values()]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    def in_use(self) -> tuple[list[str], Credentials | None]:
        """The addresses and the credentials, as they have been replaced and renewed."""
        return list(self._addresses), self._security.files

    def wish_for_quic(self, replica: int) -> None:
        """Keeps a second connection to a replica for a while, if UDP gets through, and the first lasts."""
        self._quic_until[replica] = self.now() + limits.HEAVY_MEMORY
        keeper = self._quic_keepers.get(replica)
        if self.connections[replica] and not self.closed and (not keeper or keeper.done()):
            self._quic_keepers[replica] = self._loop.create_task(self._keep_quic(replica))

    @contextmanager
    def hurrying(self, deadline: float) -> Iterator[None]:
        """Gets the block's renewal through as soon as a silence ends.

        TCP doubles its pause before each resending, so a connection stays silent for up to as long again as
        the network was. A fresh one does not. So the links are told to dial beside their silent connections,
        the more often the less time is left.
        """

        async def hurry() -> None:
            gap = limits.HURRY_GAP_MIN
            while self.now() < deadline:
                await asyncio.sleep(gap)
                gap = max((deadline - self.now()) / limits.HURRY_STEPS, limits.HURRY_GAP_MIN)
                for replica, hurried in enumerate(self._hurried):
                    if self.router.is_worth_dialling(replica):
                        hurried.set()

        task = self._loop.create_task(hurry())
        try:
            yield
        finally:
            task.cancel()

    def ask_position(self) -> asyncio.Future[int]:
        """Where the log stands at the next pulse. Appends wait for that, so they all come later."""
        if not self.fresh_position:
            self.fresh_position = self._loop.create_future()
            self.router.handle_doubt(self.router_time())
            self.wake()
        return self.fresh_position

    def _give_position(self) -> None:
        asked, self.fresh_position = self.fresh_position, None
        if asked:
            asked.set_result(self.position)

    def router_time(self, time: float | None = None) -> float:
        """A time of the event loop, by default the present, in nanoseconds since the client began."""
        elapsed = (self.now() if time is None else time) - self._began
        return elapsed if elapsed == inf else round(elapsed * 1e9)

    def wake(self) -> None:
        """Has one tick follow a burst of inputs, so that calls made together share a message.

        A message costs gRPC several times what a call costs us. So calls also gather while one is written.
        """
        if not self._woken:
            self._woken = True
            connection = self.connections[self.router.favourite]
            if connection and connection.is_writing:
                self._gathering = self._loop.call_later(limits.GATHERING_MAX, self._tick)
            else:
                self._loop.call_soon(self._tick)

    def _handle_written(self) -> None:
        if gathering := self._gathering:
            gathering.cancel()
            self._gathering = None
            self._loop.call_soon(self._tick)

    def _tick(self) -> None:
        self._woken, self._gathering = False, None
        if not self.closed:
            self._ring_by(self._began + self.router.tick(self.router_time()) / 1e9)
            prospects = map(self.router.prospect, range(len(self._addresses)))
            standings = [(each.is_failing, each.behind_at is None) for each in prospects]
            is_unserved = self.cluster != 0 and standings[self.router.favourite][0]
            refusing = self._refusals.lasting(self.now()) if is_unserved else 0
            self.is_refused, self.is_refused_anywhere = refusing > len(standings) // 2, refusing > 0
            routes = self.router.favourite, standings, frozenset(self.router.resting), self.is_refused
            if routes != self._routes:
                self._routes = routes
                self._announce()

    def _ring_by(self, time: float) -> None:
        """An early tick now and then costs less than a new timer for each call."""
        if self._timer is None or time < self._timer.when():
            if self._timer:
                self._timer.cancel()
            self._timer = self._loop.call_at(time, self._ring)

    def _ring(self) -> None:
        self._timer = None
        self.wake()

    def send(self, replica: int, message: PipelineRequest) -> None:
        if connection := self.connections[replica]:
            message.mark.CopyFrom(self.history.mark)
            message.is_local = self.router.prospect(replica).is_local
            connection.is_writing = True
            connection.queue.put_nowait(message)

    def hang_up(self, replica: int) -> None:
        self._listeners[replica].cancel()
        self._show(replica, None)

    def _handle_renewal(self) -> None:
        for replica, connection in enumerate(self.connections):
            if connection:
                connection.is_outdated = True
                self._renewed.add(replica)
                self._hurried[replica].set()

    def _hang_up_all(self) -> None:
        for listener in self._listeners.values():
            listener.cancel()

    def trouble(self) -> str:
        """Our best account of why nothing is being answered."""
        links = zip(self._addresses, self._troubles, self.connections, strict=True)
        down = "".join(f"\n  {address}: {trouble}" for address, trouble, up in links if not up)
        if any(self.connections):
            return "no answer in time; a majority of replicas may be down or cut off" + down
        return "no replica could be reached" + down

    async def _link(self, replica: int) -> None:
        fresh = None
        while True:
            async with asyncio.TaskGroup() as tasks:
                keeper = tasks.create_task(self._keep_connected(replica, fresh))
                answered: asyncio.Future[Connection] = self._loop.create_future()
                dialler = tasks.create_task(self._overtake(replica, answered))
                fresh = await answered
                keeper.cancel()
                dialler.cancel()
            self._handle_disconnected(replica)

    async def _overtake(self, replica: int, answered: asyncio.Future[Connection]) -> None:
        """Dials whenever it is hurried."""
        attempts: list[asyncio.Task[None]] = []
        shake_hands = partial(self._open_in_a_hurry, replica, answered)
        knocker = Knocker(shake_hands, lambda: not self.router.prospect(self.router.favourite).is_failing)

        async def dial() -> None:
            is_renewed = replica in self._renewed
            self._renewed.discard(replica)
            await (shake_hands() if is_renewed else knocker.knock(self._addresses[replica]))

        async with asyncio.TaskGroup() as tasks:
            while await self._hurried[replica].wait():
                self._hurried[replica].clear()
                attempts = [attempt for attempt in attempts if not attempt.done()]
                attempts.append(tasks.create_task(dial()))
                await asyncio.sleep(max(limits.HURRY_GAP_MIN, limits.HURRY_GAP_PER_ATTEMPT * len(attempts)))

    async def _open_in_a_hurry(self, replica: int, answered: asyncio.Future[Connection]) -> None:
        """Hands its connection over if that is answered while no other serves, or the link's is outdated."""
        connection, began = Connection(self._channel(self._addresses[replica])), self.router_time()
        tls = self._security.tls
        try:
            with suppress(TimeoutError, grpc.aio.AioRpcError, _GarbledError):
                async with asyncio.timeout(limits.HURRY_PATIENCE):
                    connection.open(self.history)
                    first = await anext(connection.responses(), PipelineResponse())
                old = self.connections[replica]
                is_needed = (old and old.is_outdated) or self.router.prospect(
                    self.router.favourite
                ).is_failing
                if first.pulse.cluster and is_needed and not answered.done() and tls is self._security.tls:
                    connection.greeting = first, self.router_time() - began
                    answered.set_result(connection)
        finally:
            if not connection.greeting:
                await connection.channel.close()

    def _handle_disconnected(self, replica: int) -> None:
        if self.connections[replica]:
            self.router.handle_disconnected(replica)
            self._show(replica, None)

    async def _keep_connected(self, replica: int, fresh: Connection | None) -> None:
        failures, patience = 0, limits.CONNECTION_PATIENCE
        while not _is_cancelled():
            while replica in self.router.resting:
                await asyncio.wait([self.changed])
            began, crowded_pause, was_refused = self.now(), 0.0, False
            connection, fresh = fresh or Connection(self._channel(self._addresses[replica])), None
            async with connection.channel:
                listener = self._loop.create_task(self._listen(replica, connection, patience))
                self._listeners[replica] = listener
                leavers = (
                    self._leave_once_renewed(replica, self._security.tls),
                    self._leave_if_stranded(replica),
                )
                leaving = [self._loop.create_task(leaver) for leaver in leavers]
                try:
                    self._troubles[replica] = await listener
                    patience = limits.CONNECTION_PATIENCE
                except RefusedError as refusal:
                    self._troubles[replica], was_refused = str(refusal), True
                    patience = limits.CONNECTION_PATIENCE
                except grpc.aio.AioRpcError as error:
                    was_refused = is_refusal(refusal_in(error))
                    self._troubles[replica] = self._security.explain_failure(self._addresses[replica], error)
                    patience = limits.CONNECTION_PATIENCE
                    crowded_pause = min(refusal_in(error).retry_after_ms / 1000, limits.CROWDED_PAUSE_MAX)
                except TimeoutError:
                    # The network may merely be slow, and then no fixed limit would do.
                    self._troubles[replica], patience = "no answer to the handshake", patience * 2
                except asyncio.CancelledError:
                    if _is_cancelled():
                        raise
                    has_left = any(task.done() for task in leaving)
                    self._troubles[replica] = "it is being dialled again" if has_left else "it fell silent"
                finally:
                    for task in leaving:
                        task.cancel()
                self._refusals.handle_failure(self.now(), replica, is_refusal=was_refused)
                self._handle_disconnected(replica)
                self.wake()
            failures = 0 if self.now() - began > limits.CONNECTION_PATIENCE else failures + 1
            await asyncio.sleep(max(limits.backoff(failures), crowded_pause) * random.uniform(0.5, 1.5))

    def _channel(self, address: str, options: Sequence[tuple[str, object]] = ()) -> grpc.aio.Channel:
        if tls := self._security.tls:
            return grpc.aio.secure_channel(address, tls, [*CHANNEL_OPTIONS, *options])
        return grpc.aio.insecure_channel(address, [*CHANNEL_OPTIONS, *options])

    async def _listen(self, replica: int, connection: Connection, patience: float) -> str:
        """Returns why the connection ended, or raises gRPC's error or `RefusedError`."""
        pump = self._loop.create_task(connection.pump(self._handle_written))
        try:
            first, round_trip = connection.greeting or await self._greet(replica, connection, patience)
            if not (pulse := first.pulse).cluster:
                return "it sent no pulse"
            if self.cluster not in (0, pulse.cluster):
                raise RefusedError(
                    f"it belongs to cluster {pulse.cluster:016x}, and this session to {self.cluster:016x}"
                )
            self.cluster, connection.is_serving = pulse.cluster, pulse.serving
            self._refusals.handle_connected(replica)
            self._note(pulse)
            self._show(replica, connection)
            self.router.handle_connected(self.router_time(), replica, round_trip, pulse)
            self._note_members(first)
            self.losses.handle_gaps(first.lost)
            async for response in connection.responses(partial(self._handle_fragment, replica)):
                if not self.history.admits(response.mark):
                    raise RefusedError(OTHER_HISTORY)
                self.losses.handle_gaps(response.lost)
                connection.is_serving = response.pulse.serving
                # In this order the callers resume first, and one tick also sends their next calls.
                self.router.handle_response(self.router_time(), replica, response)
                self._note(response.pulse)
                self._note_members(response)
            return "it closed the connection"
        except _GarbledError:
            return "it sent an answer that does not parse"
        finally:
            pump.cancel()
            if connection.pipeline:
                connection.pipeline.cancel()
            connection.pipeline = None  # gRPC keeps the socket open for as long as its call is referred to.

    def _handle_fragment(self, replica: int) -> None:
        self.router.handle_fragment(self.router_time(), replica)

    async def _greet(
        self, replica: int, connection: Connection, patience: float
    ) -> tuple[PipelineResponse, float]:
        """Opens the pipeline. Returns its first response, and the round trip."""
        began = self.router_time()
        connection.open(self.history)
        async with asyncio.timeout(patience) as limit:
            fresh = self._loop.create_task(self._try_afresh(replica, patience, limit))
            try:
                return await anext(connection.responses(), PipelineResponse()), self.router_time() - began
            finally:
                fresh.cancel()

    async def _try_afresh(self, replica: int, patience: float, limit: asyncio.Timeout) -> None:
        """Makes short attempts beside a long one, and ends that if one is answered.

        The long one may have begun in an outage that has ended since.
        """
        next_at = self.now() + limits.CONNECTION_PATIENCE
        while patience > limits.CONNECTION_PATIENCE:
            await asyncio.sleep(next_at - self.now())
            next_at = self.now() + limits.CONNECTION_PATIENCE
            if (await self._probe(replica)).cluster and not limit.expired():
                return limit.reschedule(self.now())

    async def _leave_once_renewed(self, replica: int, tls: grpc.ChannelCredentials | None) -> None:
        """Hangs up once there are newer credentials than `tls`, and the replica accepts them."""
        while True:
            await asyncio.sleep(limits.CREDENTIALS_INTERVAL)
            if self._security.tls is not tls:
                # The hurried attempt has failed. The links take turns, so that the others carry the calls.
                await asyncio.sleep(replica * limits.CREDENTIALS_INTERVAL)
                if (await self._probe(replica)).cluster:
                    self._listeners[replica].cancel()
                    return

    async def _leave_if_stranded(self, replica: int) -> None:
        """An address may be a load balancer's, or a name of several replicas.

        So while no connection serves, this tries new ones, and hangs up once one of them does.
        """

        def is_stranded() -> bool:
            connection, favourite = self.connections[replica], self.router.prospect(self.router.favourite)
            return connection is not None and not connection.is_serving and favourite.is_failing

        pause = limits.REDIAL
        while True:
            await asyncio.sleep(pause * random.uniform(0.5, 1.5))
            if not is_stranded():
                pause = limits.REDIAL
            elif (
                (pulse := await self._probe(replica)).serving
                and pulse.cluster == self.cluster
                and is_stranded()
            ):
                self._listeners[replica].cancel()
                return
            else:
                pause = min(2 * pause, limits.STRANDED_PAUSE_MAX)

    async def _probe(self, replica: int) -> Pulse:
        """Makes one short attempt to connect, and hangs up again. The pulse is empty if none has come."""
        with suppress(TimeoutError, grpc.aio.AioRpcError, _GarbledError):
            limit = asyncio.timeout(limits.CONNECTION_PATIENCE)
            async with self._channel(self._addresses[replica]) as channel, limit:
                connection = Connection(channel)
                connection.open(self.history)
                return (await anext(connection.responses(), PipelineResponse())).pulse
        return Pulse()

    async def _keep_quic(self, replica: int) -> None:
        address = self._addresses[replica]
        options = [
            ("grpc.ssl_target_name_override", address),
            ("grpc.http2.lookahead_bytes", limits.STREAM_WINDOW_BYTES),
        ]
        while self.now() < self._quic_until[replica]:
            with suppress(OSError, grpc.aio.AioRpcError, _GarbledError), Tunnel(address) as tunnel:
                async with self._channel(tunnel.address, options) as channel:
                    await self._listen_quic(replica, Connection(channel, is_quic=True))
            await asyncio.sleep(limits.REDIAL)

    async def _listen_quic(self, replica: int, connection: Connection) -> None:
        """Its pipeline carries no calls. It shows that the replica accepts us, and later that it has gone."""
        connection.open(self.history)
        if (await anext(connection.responses(), PipelineResponse())).pulse.cluster != self.cluster:
            return
        ended = asyncio.Event()
        connection.pipeline.add_done_callback(lambda _: ended.set())
        try:
            self.quics[replica] = connection
            self._announce()
            while not ended.is_set() and (left := self._quic_until[replica] - self.now()) > 0:
                with suppress(TimeoutError):
                    await asyncio.wait_for(ended.wait(), left)
        finally:
            self.quics[replica] = None
            self._announce()

    def _note(self, pulse: Pulse) -> None:
        self.position = max(self.position, pulse.position)
        if pulse.serving or pulse.position:
            self._give_position()
        if (pulse.serving or pulse.only_forwards) and not self.served:
            self.served = True
            self._announce()
        self.wake()

    def _note_members(self, response: PipelineResponse) -> None:
        if response.HasField("members"):
            for replica in self._roster.update(self._addresses, response.members):
                if self.connections[replica]:
                    self._listeners[replica].cancel()

    def _show(self, replica: int, connection: Connection | None) -> None:
        self.connections[replica], self.quics[replica] = connection, None
        if keeper := self._quic_keepers.get(replica):
            keeper.cancel()
        self._announce()
        self.wake()

    def _announce(self) -> None:
        self.changed.set_result(None)
        self.changed = self._loop.create_future()


def _is_cancelled() -> bool:
    """A frame that kept its own task would form a cycle, and so keep a closed connection's socket open."""
    task = asyncio.current_task()
    return bool(task and task.cancelling())


def _dialling_order(count: int) -> Sequence[int]:
    """Of equally near replicas, the first to answer becomes the favourite.

    In a fixed order, all idle clients would keep the same one.
    """
    return random.sample(range(count), count) if count > IDLE_CONNECTIONS else range(count)


def refusal_in(error: grpc.aio.AioRpcError) -> Error:
    """A status without details comes from gRPC itself, and is worth another try."""
    refusal = Error(message=error.details())
    if error.code() in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED):
        refusal.code = Error.DENIED
    for name, value in error.trailing_metadata() or ():
        if name == "grpc-status-details-bin":
            for detail in Status.FromString(value).details:
                detail.Unpack(refusal)
    return refusal

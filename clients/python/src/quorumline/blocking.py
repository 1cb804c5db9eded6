"""The client for programs without asyncio: `from quorumline.blocking import Client`.

It has the calls of `quorumline.Client`, and any thread may make them. All blocking clients share one
background thread, which renews locks and fails over while your threads are busy. That thread does not survive
a fork, so make the first client after the last fork. The callbacks of futures run in order on a second
thread, and may make calls.
"""

import asyncio
import atexit
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from functools import wraps
from typing import Any, Concatenate, Generic, NoReturn, ParamSpec, Self, TypeVar
from weakref import WeakSet

import quorumline as aio

from . import _limits as limits
from . import errors
from ._client import environment

# In a forked child, gRPC tries to start its threads again, and can abort the process. A child uses no client.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

__all__ = ["Client", "Consumer", "Election", "Lock", "Mirror", "Observer", "OrderedStream", "Subscription"]

_P = ParamSpec("_P")
_Inner = TypeVar("_Inner")
_Result = TypeVar("_Result")
_Wrapped = TypeVar("_Wrapped")


class _Background:
    """The thread that runs all clients, and another that runs their users' callbacks in order."""

    def __init__(self) -> None:
        self.process = os.getpid()
        self.loop, self.callbacks = asyncio.new_event_loop(), asyncio.new_event_loop()
        self.thread = threading.Thread(target=self.loop.run_forever, name="quorumline", daemon=True)
        self.thread.start()
        self._callbacks_thread = threading.Thread(
            target=self.callbacks.run_forever, name="quorumline callbacks", daemon=True
        )
        self._callbacks_thread.start()
        self._callbacks_begun = 0
        atexit.register(self._handle_exit)

    def call_back(self, callback: Callable[[Any], object], future: Future[Any]) -> None:
        def call() -> None:
            self._callbacks_begun += 1
            callback(future)

        self.callbacks.call_soon_threadsafe(call)

    def finish_callbacks(self) -> None:
        """Waits for those that are due, unless one of them hangs."""
        if self.process == os.getpid() and threading.current_thread() is not self._callbacks_thread:
            done, begun = threading.Event(), -1
            self.callbacks.call_soon_threadsafe(done.set)
            while not done.is_set() and begun < (begun := self._callbacks_begun):
                done.wait(limits.PATIENCE)

    def _handle_exit(self) -> None:
        """A program may never close its client, as when Ctrl-C ends its wait for a lock."""

        async def dismiss_waiters() -> None:
            wanting = [it._calls for it in _clients if it._calls.waiters or it._calls.withdrawals]
            await asyncio.gather(*(calls.dismiss_waiters() for calls in wanting))

        if self.process == os.getpid():
            with suppress(TimeoutError):
                _start(dismiss_waiters()).result(limits.PLACE_TTL)
        self.finish_callbacks()


_starting = threading.Lock()
_background: _Background | None = None
_clients: WeakSet[aio.Client] = WeakSet()


def _start(coroutine: Coroutine[Any, Any, _Result]) -> Future[_Result]:
    global _background
    with _starting:
        _background = _background or _Background()
    if _background.process != os.getpid():
        coroutine.close()
        raise errors.Closed("this process was forked after a blocking client was made; make it afterwards")
    return asyncio.run_coroutine_threadsafe(coroutine, _background.loop)


class _UsersFuture(Future[_Result]):
    """Its callbacks stay off the background thread, where a call of any client would wait for itself."""

    def add_done_callback(self, fn: Callable[[Future[_Result]], object]) -> None:
        def call(future: Future[_Result]) -> None:
            if _background and threading.current_thread() is _background.thread:
                _background.call_back(fn, future)
            else:
                fn(future)

        super().add_done_callback(call)


def _start_for_user(coroutine: Coroutine[Any, Any, _Result]) -> Future[_Result]:
    inner, outer = _start(coroutine), _UsersFuture[_Result]()

    def finish(_: object) -> None:
        with suppress(InvalidStateError):  # The user has cancelled it meanwhile.
            if inner.cancelled():
                outer.cancel()
            elif error := inner.exception():
                outer.set_exception(error)
            else:
                outer.set_result(inner.result())

    def pass_cancellation_on(_: object) -> None:
        if outer.cancelled():
            inner.cancel()
            outer.set_running_or_notify_cancel()  # Wakes `concurrent.futures.wait`.

    Future.add_done_callback(outer, pass_cancellation_on)
    inner.add_done_callback(finish)
    return outer


def _run(coroutine: Coroutine[Any, Any, _Result]) -> _Result:
    future = _start(coroutine)
    try:
        return future.result()
    finally:
        future.cancel()  # After a KeyboardInterrupt.


def _call(function: Callable[_P, _Result], *args: _P.args, **kwargs: _P.kwargs) -> _Result:
    """Calls a plain function on the background thread, which alone may touch the asyncio client."""

    async def call() -> _Result:
        return function(*args, **kwargs)

    return _run(call())


class _Wrapper(Generic[_Inner]):
    def __init__(self, inner: _Inner) -> None:
        self._inner = inner


def _blocking(
    method: Callable[Concatenate[Any, _P], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate[_Wrapper[Any], _P], _Result]:
    @wraps(method)
    def call(self: _Wrapper[Any], /, *args: _P.args, **kwargs: _P.kwargs) -> _Result:
        return _run(method(self._inner, *args, **kwargs))

    return call


def _making(
    wrapper: Callable[[Any], _Wrapped], method: Callable[Concatenate[Any, _P], object]
) -> Callable[Concatenate[_Wrapper[Any], _P], _Wrapped]:
    """For a method whose result must be wrapped too."""

    @wraps(method)
    def call(self: _Wrapper[Any], /, *args: _P.args, **kwargs: _P.kwargs) -> _Wrapped:
        made = _call(method, self._inner, *args, **kwargs)
        return wrapper(_run(made) if asyncio.iscoroutine(made) else made)

    return call


class Lock(_Wrapper[aio.Lock]):
    """A held lock, which the background thread renews. Leaving a `with` block unlocks it.

    A thread cannot be cancelled, so the work must call `valid_until` before each step, which raises once the
    lock is lost. So does the end of the block. Fence each append with `holding`: see `quorumline.Lock`.
    """

    def __init__(self, inner: aio.Lock) -> None:
        super().__init__(inner)
        self.lease, self.fence = inner.lease, inner.fence
        self._is_unlocked = False

    def valid_until(self) -> float:
        """A `time.monotonic()` before which the lease cannot run out. Raises if the lock is lost."""
        return _call(self._inner.valid_until)

    def lost(self, timeout: float | None = None) -> errors.Error | None:
        """Waits until the holder must stop, and returns why. None if the timeout comes first."""
        with suppress(TimeoutError):
            return _run(_within(timeout, self._inner.lost()))
        return None

    def unlock(self) -> None:
        """Releases the lease. It succeeds if that has already ended, and never disturbs a later holder."""
        self._is_unlocked = True
        _run(self._inner.unlock())

    def __enter__(self) -> Self:
        self.valid_until()
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if self._is_unlocked:
            return
        try:
            self.valid_until()
        except errors.Error:
            if kind is None:
                raise
        finally:
            with suppress(errors.Closed):
                _run(self._inner._leave())


def _locking(
    method: Callable[Concatenate[Any, _P], Coroutine[Any, Any, aio.Lock]],
) -> Callable[Concatenate[_Wrapper[Any], _P], Lock]:
    """Wherever an interruption hits the caller, the lock is not kept for nobody."""

    @wraps(method)
    def call(self: _Wrapper[Any], /, *args: _P.args, **kwargs: _P.kwargs) -> Lock:
        task: asyncio.Task[Any] | None = None
        is_wanted = True

        async def take() -> aio.Lock:
            nonlocal task
            if not is_wanted:
                raise asyncio.CancelledError
            task = asyncio.current_task()
            return await method(self._inner, *args, **kwargs)

        def abandon() -> None:
            if task and not task.cancel() and not task.cancelled() and not task.exception():
                task.result()._abandon()

        try:
            return Lock(_run(take()))
        except BaseException:
            is_wanted = False
            if _background and _background.process == os.getpid():
                _background.loop.call_soon_threadsafe(abandon)
            raise

    return call


async def _within(timeout: float | None, waited: Awaitable[_Result]) -> _Result:
    async with asyncio.timeout(timeout):
        return await waited


class _Events(Generic[_Result]):
    """An iterator that waits through any outage. Use it in a `with` block, or call `close`."""

    def __init__(self, inner: Any) -> None:
        self._inner = inner

    def next(self, timeout: float | None = None) -> _Result:
        """Raises `TimeoutError` if nothing comes in time, which loses nothing."""
        event: _Result = _run(_within(timeout, anext(self._inner)))
        return event

    def close(self) -> None:
        _call(self._inner.close)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> _Result:
        return self.next()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Observer(_Events[aio.Leader | None]):
    """Gives the leader, or None if nobody leads, and then each change. See `quorumline.Observer`."""


class Consumer(_Events[list[aio.Entry]]):
    """Gives lists of entries, and keeps its position in a key. See `quorumline.Consumer`.

    After a KeyboardInterrupt in `next`, do not commit: that could count entries which you never got.
    """

    def commit(self, batch: aio.Batch | None = None) -> None:
        _run(self._inner.commit(batch))


class Subscription(_Events[aio.Event]):
    """Gives the events of the log. `quorumline.Subscription` explains the properties."""

    _inner: aio.Subscription

    def __init__(self, inner: aio.Subscription) -> None:
        super().__init__(inner)
        self._position = inner.position
        _run(inner._settle())

    def next(self, timeout: float | None = None) -> aio.Event:
        # After a KeyboardInterrupt, the position must not count an event that the caller never got.
        try:
            event = super().next(timeout)
        except TimeoutError:
            self._position = self._inner.position
            raise
        self._position = self._inner.position
        return event

    @property
    def position(self) -> int:
        return self._position

    @property
    def head(self) -> int:
        return self._inner.head

    @property
    def lag(self) -> int:
        return self._inner.lag

    @property
    def silence_ms(self) -> int:
        return self._inner.silence_ms

    @property
    def staleness_ms(self) -> int | None:
        return self._inner.staleness_ms


class Mirror(_Events[list[aio.Change]]):
    """One thread iterates over the changes, and any may read the copy. See `quorumline.Mirror`."""

    _inner: aio.Mirror

    def __init__(
        self,
        addresses: Iterable[str],
        prefixes: Sequence[str],
        *,
        credentials: aio.Credentials | None = None,
        file: str | os.PathLike[str] | None = None,
    ) -> None:
        # The file is read on the caller's thread, since the background has locks to renew.
        inner = aio.Mirror.__new__(aio.Mirror)
        inner._load(prefixes, file)
        with inner._freeing_the_file_on_error():
            _call(inner._connect, addresses, credentials)
        super().__init__(inner)

    @classmethod
    def from_env(cls, prefixes: Sequence[str], *, file: str | os.PathLike[str] | None = None) -> Self:
        addresses, credentials = environment()
        return cls(addresses, prefixes, credentials=credentials, file=file)

    def close(self) -> None:
        _run(self._inner.aclose())

    def get(self, key: str) -> bytes | None:
        return self._inner.get(key)

    def get_many(self, keys: Iterable[str]) -> list[bytes | None]:
        return self._inner.get_many(keys)

    def to_dict(self, prefix: str = "") -> dict[str, bytes]:
        return self._inner.to_dict(prefix)

    @property
    def is_ready(self) -> bool:
        return self._inner.is_ready

    @property
    def position(self) -> int:
        return self._inner.position

    @property
    def staleness_ms(self) -> int | None:
        return self._inner.staleness_ms


class Election(_Wrapper[aio.Election]):
    """Chooses one leader at a time: whoever holds a key's lock."""

    campaign = _locking(aio.Election.campaign)
    leader = _blocking(aio.Election.leader)
    observe = _making(Observer, aio.Election.observe)


class OrderedStream(_Wrapper[aio.OrderedStream]):
    """Sends appends without waiting for each other's answers. See `quorumline.OrderedStream`."""

    def send(self, batch: aio.Batch) -> Future[int]:
        """Waits only for room. The append is then on its way, and the returned future gives its position."""
        return _start_for_user(_within(None, _run(self._inner.send(batch))))


class Client(_Wrapper[aio.Client]):
    """One session with a cluster. `quorumline.Client` explains the arguments."""

    def __init__(
        self,
        addresses: Iterable[str],
        *,
        credentials: aio.Credentials | None = None,
        patience: float | None = limits.PATIENCE,
        session: aio.Session | None = None,
    ) -> None:
        super().__init__(
            _call(aio.Client, addresses, credentials=credentials, patience=patience, session=session)
        )
        _call(_clients.add, self._inner)

    @classmethod
    def from_env(
        cls, *, patience: float | None = limits.PATIENCE, session: aio.Session | None = None
    ) -> Self:
        """Uses QUORUMLINE_ENDPOINTS and QUORUMLINE_CREDENTIALS as the CLI does, or finds `quorumline dev`."""
        addresses, credentials = environment()
        return cls(addresses, credentials=credentials, patience=patience, session=session)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def session(self) -> aio.Session:
        """Give this to another client, and it will see at least what this one has."""
        return _call(lambda: self._inner.session)

    def keep_alive(self, lease_id: aio.LeaseId) -> Future[NoReturn]:
        """Renews a lease in the background, until the future is cancelled or fails with `LeaseGone`."""
        return _start_for_user(self._inner.keep_alive(lease_id))

    def close(self) -> None:
        """Like `quorumline.Client.aclose`. It then waits for the callbacks of the futures that are done."""
        _run(self._inner.aclose())
        assert _background
        _background.finish_callbacks()

    ready = _blocking(aio.Client.ready)
    request_id = _blocking(aio.Client.request_id)
    append = _blocking(aio.Client.append)
    put = _blocking(aio.Client.put)
    delete = _blocking(aio.Client.delete)
    get = _blocking(aio.Client.get)
    read = _blocking(aio.Client.read)
    list = _blocking(aio.Client.list)
    list_page = _blocking(aio.Client.list_page)
    txn = _blocking(aio.Client.txn)
    do = _blocking(aio.Client.do)
    delete_all = _blocking(aio.Client.delete_all)
    compact = _blocking(aio.Client.compact)
    query = _blocking(aio.Client.query)
    range = _blocking(aio.Client.range)
    count = _blocking(aio.Client.count)
    get_many = _blocking(aio.Client.get_many)
    acquire = _blocking(aio.Client.acquire)
    try_acquire = _blocking(aio.Client.try_acquire)
    renew = _blocking(aio.Client.renew)
    release = _blocking(aio.Client.release)
    force_release = _blocking(aio.Client.force_release)
    grant = _blocking(aio.Client.grant)
    keep_alive_once = _blocking(aio.Client.keep_alive_once)
    keep_each_alive = _blocking(aio.Client.keep_each_alive)
    revoke = _blocking(aio.Client.revoke)
    lease_info = _blocking(aio.Client.lease_info)
    lease_of = _blocking(aio.Client.lease_of)
    leases = _blocking(aio.Client.leases)
    history = _blocking(aio.Client.history)
    roll_back = _blocking(aio.Client.roll_back)
    purge = _blocking(aio.Client.purge)
    retain = _blocking(aio.Client.retain)
    stop_retaining = _blocking(aio.Client.stop_retaining)
    streams = _blocking(aio.Client.streams)
    put_object = _blocking(aio.Client.put_object)
    get_object = _blocking(aio.Client.get_object)
    next_object = _blocking(aio.Client.next_object)
    delete_object = _blocking(aio.Client.delete_object)
    consumer = _making(Consumer, aio.Client.consumer)
    ordered = _making(OrderedStream, aio.Client.ordered)
    subscribe = _making(Subscription, aio.Client.subscribe)
    watch = _making(Subscription, aio.Client.watch)
    lock = _locking(aio.Client.lock)
    try_lock = _locking(aio.Client.try_lock)
    election = _making(Election, aio.Client.election)

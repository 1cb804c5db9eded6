"""A lock: a lease that renews itself, and that tells its holder when to stop.

The holder may act until 0.9 × ttl after it first sent the last acquire or renewal that was acknowledged, by
its own clock, which counts suspensions too. The lease cannot run out before then: see docs/guarantees.md.
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from typing import Any, Self

from . import _limits as limits
from . import errors
from ._calls import Calls
from ._moment import Moment
from ._values import Lease
from .v1.append_pb2 import Acquire, AppendRequest

TRANSIENT = (errors.OutcomeUnknown, errors.Unavailable, errors.IdTooOld)


def acquisition(key: str, value: bytes, ttl: float, *, guarded: bool) -> AppendRequest:
    return AppendRequest(acquire=Acquire(key=key, value=value, ttl_ms=round(ttl * 1e3), guarded=guarded))


async def force_release(calls: Calls, lease: Lease) -> None:
    with suppress(errors.LeaseGone):
        await calls.append(AppendRequest(release=lease, force=True))


class Lock:
    """A held lock, which a background task renews. Do the work inside `async with lock:`.

    If the lock is lost, the block is cancelled and raises the reason, as `asyncio.timeout` does. It is
    cancelled again and again until it ends, and so are the tasks of a `TaskGroup` in it, so clean up after
    it. Other tasks that it has started are yours to stop. Leaving the block unlocks it. Code that blocks the
    event loop stops the renewals and cannot be cancelled.

    A process can be paused between checking the lock and acting. So fence each append with `Batch.holding`,
    and give `lease` as a fencing token to any other system that the work changes. `fence` is like it, but a
    later holder's is greater across restores of the cluster too. Compare fences as strings.
    """

    def __init__(self, calls: Calls, lease: Lease, fence: str, ttl: float, sent_at: Moment) -> None:
        self.lease, self.fence = lease, fence
        self._calls, self._ttl, self._sent_at = calls, ttl, sent_at
        self._loss: errors.Error | None = None
        self._is_lost = asyncio.Event()
        self._is_unlocked = False
        self._block: asyncio.Timeout | None = None  # Cancels the `async with` block when it expires.
        self._task: asyncio.Task[Any] | None = None  # The one that runs the block.
        self._extra_cancellations = 0
        self._keeper = asyncio.create_task(self._keep())
        sent_at.loop.call_soon(self._watch)

    def valid_until(self) -> float:
        """A time of the event loop's clock before which the lease cannot run out. Raises if the lock is lost.

        It reads the clock, so it is right even just after a pause or a suspension. A loss is final.
        """
        until = self._sent_at + self._ttl * limits.LOCK_TRUSTED_SHARE
        if until.has_come():
            self._lose(in_doubt())
        if self._loss:
            raise self._loss
        return until.when()

    async def lost(self) -> errors.Error:
        """Waits until the holder must stop, and returns why.

        `LeaseInDoubt` comes before the lease can have run out. `LeaseGone` says that someone released it or
        wrote its key, as the next renewal found.
        """
        await self._is_lost.wait()
        assert self._loss
        return self._loss

    async def unlock(self) -> None:
        """Releases the lease, so that the next holder need not wait for it to run out.

        It succeeds if the lease has already ended, and never disturbs a later holder.
        """
        self._is_unlocked = True
        self._lose(errors.LeaseGone("the lock was unlocked"), interrupt=False)
        await force_release(self._calls, self.lease)

    async def __aenter__(self) -> Self:
        self.valid_until()
        self._block = await asyncio.timeout(None).__aenter__()
        self._task = asyncio.current_task()
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, _: object
    ) -> None:
        block, self._block = self._block, None
        assert block and self._task
        for _ in range(self._extra_cancellations):
            self._task.uncancel()
        try:
            await block.__aexit__(kind, error, None)
        except TimeoutError:
            raise await self.lost() from None
        else:
            if kind is None and (self._loss is None or block.when() is not None):
                # This raises too if the time ran out while the block kept the event loop from saying so.
                self.valid_until()
        finally:
            await self._leave()

    async def _leave(self) -> None:
        """Unlocks at the end of a block. A lease that someone has revoked reserves its key until then."""
        is_held = self._loss is None
        if self._is_unlocked or not (is_held or isinstance(self._loss, errors.LeaseGone)):
            return
        # If the cluster cannot be reached, the lease runs out by itself. No error may hide a loss.
        with suppress(TimeoutError, errors.Closed if is_held else errors.Error, *TRANSIENT):
            async with asyncio.timeout_at((self._sent_at + self._ttl * limits.LOCK_TRUSTED_SHARE).when()):
                await self.unlock()

    def _abandon(self) -> None:
        """Unlocks in the background, for a caller that never got the lock."""
        self._calls.withdrawals.add(task := asyncio.create_task(self._leave()))
        task.add_done_callback(self._calls.withdrawals.discard)

    async def _keep(self) -> None:
        """It does not release a lost lock: the holder needs the rest of the lease's time to stop."""
        try:
            while True:
                await (self._sent_at + self._ttl / limits.LOCK_RENEWALS_PER_TTL).reached()
                sent_at = await renew_by(self._calls, self.lease, self.valid_until())
                self.valid_until()  # An answer that comes too late does not give the lock back.
                self._sent_at = sent_at
        except errors.Error as error:
            self._lose(error)

    def _watch(self) -> None:
        """Notices that the time is up, whatever the keeper is waiting for."""
        with suppress(errors.Error):
            self.valid_until()
            until = self._sent_at + self._ttl * limits.LOCK_TRUSTED_SHARE
            until.loop.call_at(until.next_check(), self._watch)

    def _lose(self, reason: errors.Error, interrupt: bool = True) -> None:
        if self._loss is None:
            self._loss = reason
            self._is_lost.set()
            self._keeper.cancel()
            if self._block and interrupt:
                self._block.reschedule(0)
                self._plan_cancellation()

    def _plan_cancellation(self) -> None:
        """A cancellation can be swallowed, as by `asyncio.wait_for` in Python 3.11."""
        pause = min(self._ttl / limits.LOCK_CANCELLATIONS_PER_TTL, 1)
        self._sent_at.loop.call_later(pause, self._cancel_again)

    def _cancel_again(self) -> None:
        if self._block and self._task and self._task.cancel():
            self._extra_cancellations += 1
            for task in tasks_in_groups_of(self._task):
                task.cancel()
            self._plan_cancellation()


def tasks_in_groups_of(owner: asyncio.Task[Any]) -> Iterator[asyncio.Task[Any]]:
    """The tasks of the `TaskGroup` that `owner` is waiting to leave, and of theirs in turn.

    A group passes on only its owner's first cancellation, and has no public list of its tasks.
    """
    step: Any = owner.get_coro()
    while frame := getattr(step, "cr_frame", None):
        if frame.f_code is asyncio.TaskGroup.__aexit__.__code__:
            for task in [*getattr(frame.f_locals["self"], "_tasks", ())]:
                yield task
                yield from tasks_in_groups_of(task)
        step = step.cr_await


async def renew_if_late(calls: Calls, lease: Lease, ttl: float, sent_at: Moment) -> Moment:
    """The lease began, or was last renewed, after `sent_at`. Returns the same for a new `Lock`."""
    # After a slow answer there is little time left, or none, so start the lease's time again first.
    if (sent_at + ttl / limits.LOCK_RENEWALS_PER_TTL).has_come():
        try:
            sent_at = await renew_by(calls, lease, calls.driver.now() + ttl * limits.LOCK_TRUSTED_SHARE)
        except errors.Error as error:
            # The key was written, so no error that says "not written" will do.
            raise in_doubt() from error
    return sent_at


async def renew_by(calls: Calls, lease: Lease, deadline: float) -> Moment:
    """Tries until a renewal has a definite outcome. Returns when the successful one was first sent."""
    with suppress(TimeoutError), calls.driver.hurrying(deadline):
        async with asyncio.timeout_at(deadline):
            for failures in count():
                sent_at = Moment.now()
                with suppress(*TRANSIENT):
                    await calls.append(AppendRequest(renew=lease))
                    return sent_at
                await asyncio.sleep(limits.backoff(failures))
    raise in_doubt()


def in_doubt() -> errors.Error:
    return errors.LeaseInDoubt("no renewal was acknowledged in time, so the lease may end at any moment")

"""Where the log stood when a subscription was made.

Making one does not wait, so a node hears of it only later, when others may have appended. It therefore says
where it has stood lately, and we take the last position that it had certainly reached by then. A node
that had no log yet cannot tell, so the subscription then begins at a time, by that node's clock.
"""

import asyncio
from typing import Any

from . import _limits as limits
from . import errors
from ._calls import Calls
from .v1.log_pb2 import Call
from .v1.read_pb2 import Consistency
from .v1.txn_pb2 import QueryRequest, Txn


class Start:
    """`position` resolves to the last position that is not to be delivered, unless `time_ms` is then set."""

    def __init__(self, calls: Calls) -> None:
        self._calls, self._made_at = calls, calls.driver.now()
        self._known = max(calls.driver.position, calls.seen.position)
        self.time_ms = 0
        self._next_pulse = calls.driver.ask_position()
        self.position: asyncio.Future[int] = asyncio.create_task(self._look_back())

    async def settle(self, seconds: float) -> None:
        """For a caller that has yet to return. If the pulse comes in time, that is exact."""
        await asyncio.wait([self._next_pulse], timeout=seconds)
        if self._next_pulse.done():
            self.position.cancel()
            self.position, self.time_ms = self._next_pulse, 0

    async def _look_back(self) -> int:
        query = QueryRequest(txn=Txn(), consistency=Consistency(stale=True), with_recent=True)
        while not self._calls.driver.closed:
            try:
                recent = (await self._calls.ask(Call(query=query))).query.recent
            except errors.Unavailable:
                continue
            except errors.Error:
                break  # The subscription will tell.
            if not recent:
                break  # The node has yet to note any position.
            age_us = (self._calls.driver.now() - self._made_at) * 1.001e6
            reached = max([self._known, *(sample.position for sample in recent if sample.age_us >= age_us)])
            if not reached and (last := recent[-1]).position:
                made_ms = last.time_ms + (last.age_us - age_us) / 1e3
                self.time_ms = max(int(made_ms - limits.CLOCK_SKEW_MAX * 1e3), 1)
            return reached
        while not (self._next_pulse.done() or self._calls.driver.closed):
            waits: list[asyncio.Future[Any]] = [self._next_pulse, self._calls.driver.changed]
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        return self._next_pulse.result() if self._next_pulse.done() else self._known

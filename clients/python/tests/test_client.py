"""What only Python has, against a replica that the test itself plays."""

import asyncio
import time
import unittest
from contextlib import suppress
from unittest.mock import patch

import grpc

from quorumline import Client, errors
from quorumline.v1.append_pb2 import AppendResponse
from quorumline.v1.error_pb2 import Error
from quorumline.v1.log_pb2 import Answer, PipelineRequest, PipelineResponse, Pulse
from quorumline.v1.read_pb2 import Entry, SubscribePacedRequest, SubscribeResponse

PATIENCE = 20


class Replica:
    """Takes every append but renewals, which it never answers."""

    position = 40

    def pulse(self, received, answers=()):
        pulse = Pulse(cluster=1, position=self.position, serving=True, received=received)
        return PipelineResponse(pulse=pulse, answers=answers)

    def answer(self, call):
        if call.HasField("query"):  # As a node that has noted no position does.
            return Answer(tag=call.tag, query={"position": self.position})
        self.position += 1
        return Answer(tag=call.tag, append=AppendResponse(position=self.position, as_of=self.position))

    async def pipeline(self, messages, _):
        yield self.pulse(received := 0)
        async for message in messages:
            answers = [self.answer(call) for call in message.calls if not call.append.renew]
            yield self.pulse(received := received + 1, answers)

    async def subscribe(self, messages, _):
        start = getattr((await anext(aiter(messages))).subscribe, "from") or self.position + 1
        entries = [Entry(position=position) for position in range(start, self.position + 1)]
        yield SubscribeResponse(entries=entries, position=self.position, staleness_ms=5)
        await asyncio.Future()


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.replica, server, handler = Replica(), grpc.aio.server(), grpc.stream_stream_rpc_method_handler
        methods = {
            "Pipeline": handler(
                self.replica.pipeline, PipelineRequest.FromString, PipelineResponse.SerializeToString
            ),
            "SubscribePaced": handler(
                self.replica.subscribe, SubscribePacedRequest.FromString, SubscribeResponse.SerializeToString
            ),
        }
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("quorumline.v1.Log", methods)])
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        self.client = await self.enterAsyncContext(Client([address]))

    async def test_trimmed_history_does_not_speak_for_an_attempt_that_is_in_doubt(self):
        # The first attempt of a rollback may be written, and its history gone by the second.
        codes = iter([Error.OUTCOME_UNKNOWN, Error.TRIMMED, Error.TRIMMED])
        self.replica.answer = lambda call: Answer(tag=call.tag, error=Error(code=next(codes)))
        for expected in errors.OutcomeUnknown, errors.Trimmed:
            with self.assertRaises(expected):
                await self.client.put("key", b"")

    async def test_a_lost_lock_ends_a_block_that_swallows_cancellations(self):
        with self.assertRaises(errors.LeaseInDoubt):
            async with await self.client.lock("job", ttl=3):
                # `asyncio.wait_for` can do this in Python 3.11.
                for _ in range(3):
                    with suppress(asyncio.CancelledError):
                        await asyncio.sleep(PATIENCE / 4)
                await asyncio.sleep(PATIENCE / 4)
                self.fail("the block outlived its lock")
        self.assertEqual(asyncio.current_task().cancelling(), 0)
        await asyncio.sleep(0.1)

    async def test_a_lost_lock_ends_the_task_groups_of_its_block(self):
        async def stubborn():
            for _ in range(3):
                with suppress(asyncio.CancelledError):
                    await asyncio.sleep(PATIENCE / 4)
            await asyncio.sleep(PATIENCE / 4)
            self.fail("a task outlived the lock")

        # A group passes on only the first of its owner's cancellations.
        async def in_group(*work):
            async with asyncio.TaskGroup() as group:
                for each in work:
                    group.create_task(each)

        with self.assertRaises(errors.LeaseInDoubt):
            async with await self.client.lock("job", ttl=3):
                await in_group(stubborn(), in_group(stubborn()))

    @unittest.skipUnless(hasattr(time, "CLOCK_BOOTTIME"), "only Linux has that clock")
    async def test_a_holder_counts_the_time_for_which_its_machine_was_suspended(self):
        checked, working = await self.client.lock("a", ttl=3600), await self.client.lock("b", ttl=3600)
        clock = time.clock_gettime
        with self.assertRaises(errors.LeaseInDoubt):
            async with working:
                with patch("time.clock_gettime", lambda which: clock(which) + 3600):
                    self.assertRaises(errors.LeaseInDoubt, checked.valid_until)
                    await asyncio.sleep(PATIENCE)

    async def test_a_subscription_begins_when_it_is_made(self):
        # The client is not connected at first. The second time, its news of the log is old.
        for _ in range(2):
            with self.client.subscribe() as events:
                position = await self.client.put("k", b"")
                async with asyncio.timeout(PATIENCE):
                    self.assertEqual([entry.position for entry in (await anext(events)).entries], [position])
            # A pulse that is under way would pass for the next one, and "now" may be a round trip early.
            async with asyncio.timeout(PATIENCE):
                while self.client._driver.router._replicas.health[0].unconfirmed:
                    await asyncio.sleep(0.01)
            self.replica.position += 5

    @unittest.skipUnless(hasattr(time, "CLOCK_BOOTTIME"), "only Linux has that clock")
    async def test_a_subscriptions_staleness_counts_a_pause_that_only_the_wall_clock_shows(self):
        with self.client.subscribe(start=1) as events:
            await anext(events)
            clock, step = time.clock_gettime, {time.CLOCK_REALTIME: 3600}
            with patch("time.clock_gettime", lambda which: clock(which) + step.get(which, 0)):
                self.assertGreater(events.staleness_ms, 3_600_000)
            # The step back takes nothing off, and the step forward has counted once.
            self.assertTrue(3_600_000 < events.staleness_ms < 3_700_000)

    @unittest.skipUnless(hasattr(time, "CLOCK_BOOTTIME"), "only Linux has that clock")
    async def test_a_subscriptions_staleness_counts_a_suspension(self):
        with self.client.subscribe(start=1) as events:
            await anext(events)
            self.assertLess(events.staleness_ms, 3_600_000)
            clock = time.clock_gettime
            with patch("time.clock_gettime", lambda which: clock(which) + 3600):
                self.assertGreater(events.staleness_ms, 3_600_000)

"""The client against a replica that the test itself plays."""

import asyncio
import unittest

import grpc

from quorumline import Client, errors
from quorumline._moment import Moment
from quorumline._stream import _date
from quorumline.v1 import log_pb2 as pb
from quorumline.v1.error_pb2 import Error
from quorumline.v1.read_pb2 import Entry, SubscribePacedRequest, SubscribeResponse

PULSE = pb.PipelineResponse(pulse=pb.Pulse(cluster=7, serving=True)).SerializeToString()


class LinkTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_garbled_answer_ends_only_its_own_connection(self):
        scripts, redialled = [[b"\xff"], [PULSE, b"\xff"]], asyncio.Event()

        async def pipeline(requests, context):
            if not scripts:
                redialled.set()
            for message in scripts.pop(0) if scripts else []:
                yield message
            async for _ in requests:
                pass

        server = grpc.aio.server()
        methods = {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline)}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("quorumline.v1.Log", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        with self.assertLogs("grpc", "ERROR"):
            async with Client([f"127.0.0.1:{port}"]), asyncio.timeout(30):
                await redialled.wait()

    async def test_a_handshake_that_gets_no_answer_does_not_keep_the_client_away(self):
        """The outage ends once a second pipeline is opened beside one that waits."""
        waiting, outage_ended, used = set(), asyncio.Event(), asyncio.Event()

        async def pipeline(requests, context):
            await asyncio.sleep(0.5)  # By then we have seen the end of one that the client gave up first.
            if waiting:
                outage_ended.set()
            if outage_ended.is_set():
                yield PULSE
            waiting.add(context)
            try:
                async for _ in requests:
                    used.set()
            finally:
                waiting.remove(context)

        server = grpc.aio.server()
        methods = {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline)}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("quorumline.v1.Log", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        async with Client([f"127.0.0.1:{port}"]), asyncio.timeout(60):
            await used.wait()

    async def serve_subscriptions(self, subscribe):
        async def pipeline(requests, context):
            yield PULSE
            received = 0
            async for _ in requests:
                pulse = pb.Pulse(cluster=7, serving=True, received=(received := received + 1))
                yield pb.PipelineResponse(pulse=pulse).SerializeToString()

        server, handler = grpc.aio.server(), grpc.stream_stream_rpc_method_handler
        methods = {"Pipeline": handler(pipeline), "SubscribePaced": handler(subscribe)}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("quorumline.v1.Log", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        return port

    async def test_a_subscription_goes_on_after_a_garbled_response(self):
        script = [b"\xff", SubscribeResponse(entries=[Entry(position=1)], position=1).SerializeToString()]

        async def subscribe(requests, context):
            yield script.pop(0) if len(script) > 1 else script[0]
            await asyncio.Future()

        port = await self.serve_subscriptions(subscribe)
        with self.assertLogs("grpc", "ERROR"):
            async with Client([f"127.0.0.1:{port}"]) as client, asyncio.timeout(30):
                with client.subscribe(start=1) as events:
                    self.assertEqual([entry.position for entry in (await anext(events)).entries], [1])

    async def test_responses_that_are_read_ahead_end_with_the_last_ones_figures(self):
        has_begun, is_read = asyncio.Event(), asyncio.Event()

        def response(position, **fields):
            entries = [Entry(position=position)]
            return SubscribeResponse(entries=entries, position=position, **fields).SerializeToString()

        async def subscribe(requests, context):
            requests = aiter(requests)
            await anext(requests)
            if not has_begun.is_set():
                yield response(1)
                await has_begun.wait()
            yield response(2, head=2, peers_head=9, revision=5, staleness_ms=1, head_age_ms=1)
            yield response(3, head=3, wants_ack=True)
            await anext(requests)
            is_read.set()
            await asyncio.Future()

        port = await self.serve_subscriptions(subscribe)
        async with Client([f"127.0.0.1:{port}"]) as client, asyncio.timeout(30):
            with client.subscribe(start=1) as events:
                await anext(events)
                has_begun.set()
                await is_read.wait()
                while (tail := await anext(events)).position < 3:
                    pass
                self.assertEqual((tail.revision, events.lag, events._staleness_ms), (0, 0, None))
                self.assertIsNone(events._claim)

    async def test_a_response_of_an_old_stream_is_not_dated_later_than_it_was_made(self):
        # It was 0.2 s on its way. The node's clock is right, or nearly a thousandth fast.
        for clock_ms in 250_000, 250_240:
            made_at = _date(SubscribeResponse(clock_ms=clock_ms), Moment.now() + -250.2)
            self.assertTrue((made_at + 0.2).has_come())

    async def test_only_a_recorded_refusal_settles_an_append_that_is_in_doubt(self):
        """The first attempt is lost with its connection, and the second is refused."""
        script = []

        async def pipeline(requests, context):
            yield PULSE
            received = 0
            async for request in requests:
                calls = pb.PipelineRequest.FromString(request).calls
                if calls and script[0] is None:
                    script.pop(0)
                    return
                pulse = pb.Pulse(cluster=7, serving=True, received=(received := received + 1))
                answers = [pb.Answer(tag=call.tag, error=Error(code=script[0])) for call in calls]
                yield pb.PipelineResponse(pulse=pulse, answers=answers).SerializeToString()

        server = grpc.aio.server()
        methods = {"Pipeline": grpc.stream_stream_rpc_method_handler(pipeline)}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("quorumline.v1.Log", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        self.addAsyncCleanup(server.stop, None)
        async with Client([f"127.0.0.1:{port}"], patience=None) as client, asyncio.timeout(60):
            for code, expected in (
                (Error.INVALID, errors.OutcomeUnknown),
                (Error.LEASE_GONE, errors.LeaseGone),
            ):
                script[:] = None, code
                with self.assertRaises(expected):
                    await client.put("k", b"")

    async def test_an_old_stream_is_opened_again_so_that_its_dates_stay_close(self):
        script = [(1, 299_000), (2, 301_000), (3, 1)]

        async def subscribe(requests, context):
            first = SubscribePacedRequest.FromString(await anext(aiter(requests)))
            start = getattr(first.subscribe, "from")
            for position, clock_ms in script[:2] if start < 3 else script[2:]:
                yield SubscribeResponse(position=position, clock_ms=clock_ms).SerializeToString()
            await asyncio.Future()

        port = await self.serve_subscriptions(subscribe)
        async with Client([f"127.0.0.1:{port}"]) as client, asyncio.timeout(30):
            with client.subscribe(start=1, progress=True) as events:
                while (await anext(events)).position < 3:
                    pass

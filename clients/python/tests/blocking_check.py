"""Uses the blocking client as a threaded program would. The conformance suite runs it against a cluster."""

import os
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from queue import SimpleQueue
from unittest.mock import patch

from quorumline import Batch, Compare, LeaseEnd, PutOp, Txn, errors
from quorumline.blocking import Client, Mirror


class BlockingClient(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(Client.from_env(patience=120))

    def test_threads_share_one_client(self):
        def add_one(_):
            while True:
                (old,) = self.client.get_many(["count"])
                unchanged = Compare.revision("count") == old.meta.revision
                if self.client.txn(Txn(when=[unchanged], then=[PutOp("count", old.value + b"x")])):
                    return

        self.client.put("count", b"")
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(add_one, range(12)))
        self.assertEqual(self.client.get("count", stale=True).entry.value, b"x" * 12)
        with self.assertRaises(errors.ConditionFailed):
            self.client.append(Batch().put("count", b"").if_absent("count"))

    def test_an_object_can_be_anything_like_bytes(self):
        for data in bytearray(b"one"), memoryview(b"t-w-o")[::2]:
            self.client.put_object("object", data)
            self.assertEqual(self.client.get_object("object").data, bytes(data))
        with self.assertRaises(TypeError):
            self.client.put_object("object", "text")

    def test_a_watch_loses_nothing_to_a_timeout(self):
        stream = self.client.ordered()
        with self.client.watch("line") as changes:
            with self.assertRaises(TimeoutError):
                changes.next(timeout=0.05)
            sent = [stream.send(Batch().put("line", b"%d" % number)) for number in range(20)]
            entries = []
            for event in changes:
                if len(entries := entries + event.entries) == 20:
                    break
            self.assertEqual([entry.position for entry in entries], [each.result() for each in sent])
            self.assertGreaterEqual(changes.position, entries[-1].position)

    def test_a_mirror_is_whole_for_other_threads_and_loses_nothing_to_a_timeout(self):
        def write_and_read():
            for number in range(50):
                self.client.append(Batch().put("left/k", b"%d" % number).put("right/k", b"%d" % number))
                self.assertEqual(*mirror.get_many(["left/k", "right/k"]))

        with Mirror.from_env(["left/", "right/"]) as mirror, ThreadPoolExecutor() as threads:
            self.assertEqual(next(mirror), [])
            writing, seen = threads.submit(write_and_read), []
            while mirror.get("left/k") != b"49":
                with suppress(TimeoutError):
                    seen += [int(value) for key, value in mirror.next(timeout=0.001) if key == "left/k"]
            writing.result()
        self.assertEqual(seen, [*range(50)])
        self.assertRaises(errors.Closed, mirror.next)

    def test_leases_and_locks_are_renewed_while_the_thread_is_busy(self):
        lease = self.client.grant(5)
        kept = self.client.keep_alive(lease)
        position = self.client.put("node", b"up", lease_id=lease)
        with self.client.election("leader").campaign(b"me", ttl=5) as lock:
            time.sleep(7)
            self.assertIsNone(lock.lost(timeout=0))
            self.assertEqual(self.client.lease_info(lease).keys, ["node"])
        self.assertIsNone(self.client.election("leader").leader())
        kept.cancel()
        with self.client.watch("node", start=position + 1) as changes:
            self.assertEqual(next(changes).entries[0].meta.lease_end, LeaseEnd.EXPIRED)

    def test_the_block_of_a_lost_lock_raises(self):
        with self.assertRaises(errors.LeaseGone), self.client.lock("job", ttl=5) as lock:
            self.client.force_release(lock.lease)
            self.assertIsInstance(lock.lost(), errors.LeaseGone)

    def test_a_lock_that_its_interrupted_caller_never_got_is_released(self):
        interruption = patch("quorumline.blocking.Lock.__init__", side_effect=KeyboardInterrupt)
        with interruption, self.assertRaises(KeyboardInterrupt):
            self.client.lock("interrupted", ttl=3600)
        with self.client.election("interrupted").observe() as leaders:
            while leaders.next(timeout=30):
                pass

    def test_the_callback_of_a_future_may_make_calls(self):
        lease, positions = self.client.grant(5), SimpleQueue()
        self.client.keep_alive(lease).add_done_callback(
            lambda _: positions.put(self.client.put("again", b""))
        )
        self.client.revoke(lease)
        self.assertEqual(positions.get(timeout=30), self.client.get("again").entry.position)

    def test_closing_waits_for_the_callbacks_of_finished_appends(self):
        stream, futures, noted = self.client.ordered(), [], []
        for _ in range(100):
            futures.append(stream.send(Batch().put("noted", b"")))
            futures[-1].add_done_callback(lambda _: noted.append(time.sleep(0.02)))
        futures[-1].result()
        self.client.close()
        self.assertEqual(len(noted), 100)

    def test_closing_a_subscription_ends_the_wait_of_another_thread(self):
        events = self.client.subscribe("quiet/")
        with ThreadPoolExecutor() as threads:
            waiting = threads.submit(events.next, timeout=30)
            time.sleep(0.2)
            events.close()
            self.assertRaises(errors.Closed, waiting.result)
        self.assertRaises(errors.Closed, events.next, timeout=30)

    def test_a_forked_child_is_told_and_does_not_hang(self):
        self.client.ready()
        if (child := os.fork()) == 0:
            try:
                self.client.get("count")
            except errors.Closed:
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)


unittest.main()

"""A mirror's file: its lock, and the thread that reads it."""

import os
import socket
import tempfile
import threading
import unittest
from unittest.mock import patch

from quorumline import Session, _mirror, blocking
from quorumline._mirror_file import MirrorFile
from quorumline.v1.read_pb2 import Keys


class Lock(unittest.TestCase):
    def test_a_closed_file_opens_again_while_a_child_has_its_descriptors(self):
        path = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "copy")
        for _ in range(2):
            file = MirrorFile(path, Keys())
            self.addCleanup(os.close, os.dup(file._lock.fileno()))
            for _ in range(2):
                self.assertRaisesRegex(OSError, "another mirror", MirrorFile, path, Keys())
            file.close()
            file.close()


class Opening(unittest.TestCase):
    def test_a_blocking_mirror_leaves_the_background_thread_to_the_locks(self):
        path, threads = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "copy"), []

        def giving(result):
            return lambda *_: threads.append(threading.current_thread()) or result

        self.enterContext(patch.object(MirrorFile, "load", giving(Session(7, 1))))
        self.enterContext(patch.object(_mirror, "_changes_between", giving([])))
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        with blocking.Mirror([f"127.0.0.1:{silent.getsockname()[1]}"], ["a/"], file=path) as mirror:
            mirror.next(30)
        self.assertEqual([thread is blocking._background.thread for thread in threads], [False, False])

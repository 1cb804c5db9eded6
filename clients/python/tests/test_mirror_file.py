"""The lock of a mirror's file."""

import os
import tempfile
import unittest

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

"""A mirror's file: its keys as of some position, and then each later event.

clients/PORTING.md has the format. Events are not synced. A crash can cost the last of them, which are then
fetched again. Everything here blocks.
"""

import os
import re
import struct
import zlib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import asdict
from typing import BinaryIO, TypeVar

from google.protobuf.message import DecodeError, Message

from . import _limits as limits
from ._values import Entry, Mark, Session, key_bytes, key_text
from .v1 import read_pb2
from .v1.read_pb2 import Ancestry, Keys, SubscribeRequest, SubscribeResponse

_MAGIC = b"quorumline mirror 1\n"
_HEAD = struct.Struct("<II")
_Record = TypeVar("_Record", bound=Message)
_Row = tuple[str, bytes, bool, int]  # A key, its value, whether it is deleted, and by which purge.


class MirrorFile:
    def __init__(self, path: str | os.PathLike[str], keys: Keys) -> None:
        import fcntl  # Only a mirror with a file needs Unix.

        self._path, self._keys = os.path.abspath(path), keys
        # None while the file must be written afresh before it takes another event.
        self._appending: BinaryIO | None = None
        self._bytes_max = 0
        self._lock = _create(self._path + ".lock")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise OSError(f"cannot use {self._path}: another mirror is using it") from None

    def close(self) -> None:
        import fcntl

        self._stop_appending()
        if not self._lock.closed:
            # A forked child shares the lock, so closing alone might not release it.
            fcntl.flock(self._lock, fcntl.LOCK_UN)
            self._lock.close()

    def _stop_appending(self) -> None:
        if self._appending:
            with suppress(OSError):
                self._appending.close()
        self._appending = None

    def load(self, values: dict[str, bytes], origin: read_pb2.Mark) -> Session | None:
        """Fills both. A file that is absent, damaged at its start or of other prefixes gives None."""
        if not os.path.exists(self._path):
            return None
        with open(self._path, "rb") as file:
            if not _MAGIC.startswith(file.read(len(_MAGIC))):
                raise OSError(
                    f"cannot use {self._path}: it is not a mirror's file; name another, or delete it"
                )
            size = os.fstat(file.fileno()).st_size
            if (header := _read(file, size, SubscribeRequest)) is None or header.keys != self._keys:
                return None
            session, event, end, has_purge = None, [], 0, False
            while (record := _read(file, size, SubscribeResponse)) is not None:
                event.append(record)
                if record.part != SubscribeResponse.TAIL:
                    continue
                for entry in (entry for part in event for entry in part.entries):
                    key = entry.key or key_text(entry.binary_key)
                    if entry.deleted:
                        values.pop(key, None)
                        has_purge |= entry.purged_by != 0
                    else:
                        values[key] = entry.value
                origin.CopyFrom(record.ancestry.origin)
                event, end, mark = [], file.tell(), record.mark
                self._bytes_max = self._bytes_max or 2 * end + limits.MIRROR_SLACK_BYTES
                session = Session(
                    header.cluster, record.position, Mark(mark.first, mark.position, mark.epoch)
                )
        if end == size and not has_purge:
            self._appending = open(self._path, "ab")
        return session

    def needs_rewrite(self) -> bool:
        """Whether to rewrite before the next append. A purged value must leave the file too."""
        return not self._appending or self._appending.tell() > self._bytes_max

    def append(self, entries: list[Entry], session: Session, origin: read_pb2.Mark) -> None:
        assert self._appending
        end = self._appending.tell()
        try:
            rows = ((it.key, it.value, it.deleted, it.purged_by or 0) for it in entries)
            _write_event(self._appending, rows, session, origin)
        except OSError:
            self._stop_appending()
            with suppress(OSError):
                os.truncate(self._path, end)  # Part of an event would keep a full disk full.
            raise
        if any(entry.purged_by for entry in entries):
            self._stop_appending()

    def rewrite(self, values: dict[str, bytes], session: Session, origin: read_pb2.Mark) -> None:
        self._stop_appending()
        self._appending = file = _create(draft := self._path + ".part")
        try:
            file.write(_MAGIC)
            _write(file, SubscribeRequest(keys=self._keys, cluster=session.cluster))
            _write_event(file, ((key, value, False, 0) for key, value in values.items()), session, origin)
            os.fsync(file.fileno())
            os.replace(draft, self._path)
        except OSError:
            self._stop_appending()
            os.remove(draft)
            raise
        self._bytes_max = 2 * file.tell() + limits.MIRROR_SLACK_BYTES


def _create(path: str) -> BinaryIO:
    """The values may be secrets."""
    return open(path, "wb", opener=lambda path, flags: os.open(path, flags, 0o600))


def _write_event(file: BinaryIO, rows: Iterable[_Row], session: Session, origin: read_pb2.Mark) -> None:
    record, held = SubscribeResponse(part=SubscribeResponse.SNAPSHOT), 0
    for key, value, deleted, purged_by in rows:
        if key.isascii() or not re.search("[\ud800-\udfff]", key):
            record.entries.add(key=key, value=value, deleted=deleted, purged_by=purged_by)
        else:
            record.entries.add(binary_key=key_bytes(key), value=value, deleted=deleted, purged_by=purged_by)
        if (held := held + len(key) + len(value)) > limits.MIRROR_RECORD_BYTES:
            _write(file, record)
            record, held = SubscribeResponse(part=SubscribeResponse.SNAPSHOT), 0
    record.part = SubscribeResponse.TAIL
    record.MergeFrom(SubscribeResponse(position=session.position, mark=asdict(session.mark)))
    record.ancestry.CopyFrom(Ancestry(origin=origin))
    _write(file, record)
    file.flush()


def _write(file: BinaryIO, record: Message) -> None:
    body = record.SerializeToString()
    file.write(_HEAD.pack(len(body), zlib.crc32(body)) + body)


def _read(file: BinaryIO, size: int, kind: type[_Record]) -> _Record | None:
    """None at the end and at damage, which includes the zeros that a crash can leave."""
    with suppress(struct.error, DecodeError):
        length, checksum = _HEAD.unpack(file.read(_HEAD.size))
        if (body := file.read(min(length, size))) and zlib.crc32(body) == checksum:
            return kind.FromString(body)
    return None

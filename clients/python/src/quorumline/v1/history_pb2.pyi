from quorumline.v1 import read_pb2 as _read_pb2
from quorumline.v1 import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class HistoryRequest(_message.Message):
    __slots__ = ("key", "at_position", "limit", "consistency", "forwards")
    KEY_FIELD_NUMBER: _ClassVar[int]
    AT_POSITION_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    FORWARDS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    at_position: int
    limit: int
    consistency: _read_pb2.Consistency
    forwards: int
    def __init__(self, key: _Optional[bytes] = ..., at_position: _Optional[int] = ..., limit: _Optional[int] = ..., consistency: _Optional[_Union[_read_pb2.Consistency, _Mapping]] = ..., forwards: _Optional[int] = ...) -> None: ...

class HistoryResponse(_message.Message):
    __slots__ = ("entries", "position", "next_at", "kept_from", "staleness_ms")
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    NEXT_AT_FIELD_NUMBER: _ClassVar[int]
    KEPT_FROM_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[_read_pb2.Entry]
    position: int
    next_at: int
    kept_from: int
    staleness_ms: int
    def __init__(self, entries: _Optional[_Iterable[_Union[_read_pb2.Entry, _Mapping]]] = ..., position: _Optional[int] = ..., next_at: _Optional[int] = ..., kept_from: _Optional[int] = ..., staleness_ms: _Optional[int] = ...) -> None: ...

class RollBack(_message.Message):
    __slots__ = ("keys", "to_position", "to_time_ms", "seen_position", "plan")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    TO_POSITION_FIELD_NUMBER: _ClassVar[int]
    TO_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SEEN_POSITION_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    keys: _read_pb2.Keys
    to_position: int
    to_time_ms: int
    seen_position: int
    plan: _txn_pb2.Txn
    def __init__(self, keys: _Optional[_Union[_read_pb2.Keys, _Mapping]] = ..., to_position: _Optional[int] = ..., to_time_ms: _Optional[int] = ..., seen_position: _Optional[int] = ..., plan: _Optional[_Union[_txn_pb2.Txn, _Mapping]] = ...) -> None: ...

class Retain(_message.Message):
    __slots__ = ("prefix", "bytes", "age_ms")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    bytes: int
    age_ms: int
    def __init__(self, prefix: _Optional[str] = ..., bytes: _Optional[int] = ..., age_ms: _Optional[int] = ...) -> None: ...

class StreamsRequest(_message.Message):
    __slots__ = ("prefix", "forwards", "forwarded_for", "purges_after")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    FORWARDS_FIELD_NUMBER: _ClassVar[int]
    FORWARDED_FOR_FIELD_NUMBER: _ClassVar[int]
    PURGES_AFTER_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    forwards: int
    forwarded_for: str
    purges_after: int
    def __init__(self, prefix: _Optional[str] = ..., forwards: _Optional[int] = ..., forwarded_for: _Optional[str] = ..., purges_after: _Optional[int] = ...) -> None: ...

class StreamsResponse(_message.Message):
    __slots__ = ("streams", "position", "purges")
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PURGES_FIELD_NUMBER: _ClassVar[int]
    streams: _containers.RepeatedCompositeFieldContainer[StreamInfo]
    position: int
    purges: _containers.RepeatedCompositeFieldContainer[PurgedKey]
    def __init__(self, streams: _Optional[_Iterable[_Union[StreamInfo, _Mapping]]] = ..., position: _Optional[int] = ..., purges: _Optional[_Iterable[_Union[PurgedKey, _Mapping]]] = ...) -> None: ...

class PurgedKey(_message.Message):
    __slots__ = ("key", "position")
    KEY_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    position: int
    def __init__(self, key: _Optional[bytes] = ..., position: _Optional[int] = ...) -> None: ...

class StreamInfo(_message.Message):
    __slots__ = ("prefix", "owner", "bytes", "age_ms", "first_position", "kept_since_ms", "entries", "used_bytes")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    KEPT_SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    USED_BYTES_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    owner: str
    bytes: int
    age_ms: int
    first_position: int
    kept_since_ms: int
    entries: int
    used_bytes: int
    def __init__(self, prefix: _Optional[str] = ..., owner: _Optional[str] = ..., bytes: _Optional[int] = ..., age_ms: _Optional[int] = ..., first_position: _Optional[int] = ..., kept_since_ms: _Optional[int] = ..., entries: _Optional[int] = ..., used_bytes: _Optional[int] = ...) -> None: ...

from quorumline.v1 import read_pb2 as _read_pb2
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PutObjectRequest(_message.Message):
    __slots__ = ("upload", "data", "last")
    UPLOAD_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    upload: Upload
    data: bytes
    last: bool
    def __init__(self, upload: _Optional[_Union[Upload, _Mapping]] = ..., data: _Optional[bytes] = ..., last: _Optional[bool] = ...) -> None: ...

class Upload(_message.Message):
    __slots__ = ("key", "if_at", "holding", "id", "claim_only")
    KEY_FIELD_NUMBER: _ClassVar[int]
    IF_AT_FIELD_NUMBER: _ClassVar[int]
    HOLDING_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    CLAIM_ONLY_FIELD_NUMBER: _ClassVar[int]
    key: str
    if_at: int
    holding: int
    id: str
    claim_only: bool
    def __init__(self, key: _Optional[str] = ..., if_at: _Optional[int] = ..., holding: _Optional[int] = ..., id: _Optional[str] = ..., claim_only: _Optional[bool] = ...) -> None: ...

class ObjectInfo(_message.Message):
    __slots__ = ("position", "size", "as_of", "meta")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    META_FIELD_NUMBER: _ClassVar[int]
    position: int
    size: int
    as_of: int
    meta: _read_pb2.Meta
    def __init__(self, position: _Optional[int] = ..., size: _Optional[int] = ..., as_of: _Optional[int] = ..., meta: _Optional[_Union[_read_pb2.Meta, _Mapping]] = ...) -> None: ...

class GetObjectRequest(_message.Message):
    __slots__ = ("key", "consistency", "unless_at", "at_position", "at_time_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    UNLESS_AT_FIELD_NUMBER: _ClassVar[int]
    AT_POSITION_FIELD_NUMBER: _ClassVar[int]
    AT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    consistency: _read_pb2.Consistency
    unless_at: int
    at_position: int
    at_time_ms: int
    def __init__(self, key: _Optional[str] = ..., consistency: _Optional[_Union[_read_pb2.Consistency, _Mapping]] = ..., unless_at: _Optional[int] = ..., at_position: _Optional[int] = ..., at_time_ms: _Optional[int] = ...) -> None: ...

class GetObjectResponse(_message.Message):
    __slots__ = ("info", "data")
    INFO_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    info: ObjectInfo
    data: bytes
    def __init__(self, info: _Optional[_Union[ObjectInfo, _Mapping]] = ..., data: _Optional[bytes] = ...) -> None: ...

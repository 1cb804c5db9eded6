from quorumline.v1 import append_pb2 as _append_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Error(_message.Message):
    __slots__ = ("code", "message", "retry_after_ms", "first_position", "current", "as_of", "current_omitted", "not_kept", "revision", "other_history")
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        OUTCOME_UNKNOWN: _ClassVar[Error.Code]
        INVALID: _ClassVar[Error.Code]
        BUSY: _ClassVar[Error.Code]
        UNAVAILABLE: _ClassVar[Error.Code]
        CONDITION_FAILED: _ClassVar[Error.Code]
        ID_REUSED: _ClassVar[Error.Code]
        ID_TOO_OLD: _ClassVar[Error.Code]
        OUT_OF_ORDER: _ClassVar[Error.Code]
        TRIMMED: _ClassVar[Error.Code]
        FUTURE_POSITION: _ClassVar[Error.Code]
        PAGE_EXPIRED: _ClassVar[Error.Code]
        WRONG_CLUSTER: _ClassVar[Error.Code]
        DENIED: _ClassVar[Error.Code]
        LEASE_GONE: _ClassVar[Error.Code]
        TABLE_FULL: _ClassVar[Error.Code]
        CIRCLE: _ClassVar[Error.Code]
        QUOTA_EXCEEDED: _ClassVar[Error.Code]
        DISK_FULL: _ClassVar[Error.Code]
        COMPACTED: _ClassVar[Error.Code]
        FUTURE_REVISION: _ClassVar[Error.Code]
        KEY_ABSENT: _ClassVar[Error.Code]
        LEASE_EXISTS: _ClassVar[Error.Code]
        TOO_MANY_KEYS: _ClassVar[Error.Code]
    OUTCOME_UNKNOWN: Error.Code
    INVALID: Error.Code
    BUSY: Error.Code
    UNAVAILABLE: Error.Code
    CONDITION_FAILED: Error.Code
    ID_REUSED: Error.Code
    ID_TOO_OLD: Error.Code
    OUT_OF_ORDER: Error.Code
    TRIMMED: Error.Code
    FUTURE_POSITION: Error.Code
    PAGE_EXPIRED: Error.Code
    WRONG_CLUSTER: Error.Code
    DENIED: Error.Code
    LEASE_GONE: Error.Code
    TABLE_FULL: Error.Code
    CIRCLE: Error.Code
    QUOTA_EXCEEDED: Error.Code
    DISK_FULL: Error.Code
    COMPACTED: Error.Code
    FUTURE_REVISION: Error.Code
    KEY_ABSENT: Error.Code
    LEASE_EXISTS: Error.Code
    TOO_MANY_KEYS: Error.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    CURRENT_FIELD_NUMBER: _ClassVar[int]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    CURRENT_OMITTED_FIELD_NUMBER: _ClassVar[int]
    NOT_KEPT_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    OTHER_HISTORY_FIELD_NUMBER: _ClassVar[int]
    code: Error.Code
    message: str
    retry_after_ms: int
    first_position: int
    current: _containers.RepeatedCompositeFieldContainer[_append_pb2.Condition]
    as_of: int
    current_omitted: int
    not_kept: bool
    revision: int
    other_history: bool
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., first_position: _Optional[int] = ..., current: _Optional[_Iterable[_Union[_append_pb2.Condition, _Mapping]]] = ..., as_of: _Optional[int] = ..., current_omitted: _Optional[int] = ..., not_kept: _Optional[bool] = ..., revision: _Optional[int] = ..., other_history: _Optional[bool] = ...) -> None: ...

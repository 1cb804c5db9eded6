from quorumline.v1 import read_pb2 as _read_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Txn(_message.Message):
    __slots__ = ("compares", "then", "otherwise")
    COMPARES_FIELD_NUMBER: _ClassVar[int]
    THEN_FIELD_NUMBER: _ClassVar[int]
    OTHERWISE_FIELD_NUMBER: _ClassVar[int]
    compares: _containers.RepeatedCompositeFieldContainer[Compare]
    then: _containers.RepeatedCompositeFieldContainer[Op]
    otherwise: _containers.RepeatedCompositeFieldContainer[Op]
    def __init__(self, compares: _Optional[_Iterable[_Union[Compare, _Mapping]]] = ..., then: _Optional[_Iterable[_Union[Op, _Mapping]]] = ..., otherwise: _Optional[_Iterable[_Union[Op, _Mapping]]] = ...) -> None: ...

class Compare(_message.Message):
    __slots__ = ("keys", "relation", "value", "version", "create_revision", "revision", "position", "lease_id")
    class Relation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        EQUAL: _ClassVar[Compare.Relation]
        NOT_EQUAL: _ClassVar[Compare.Relation]
        LESS: _ClassVar[Compare.Relation]
        GREATER: _ClassVar[Compare.Relation]
    EQUAL: Compare.Relation
    NOT_EQUAL: Compare.Relation
    LESS: Compare.Relation
    GREATER: Compare.Relation
    KEYS_FIELD_NUMBER: _ClassVar[int]
    RELATION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    keys: _read_pb2.Keys
    relation: Compare.Relation
    value: bytes
    version: int
    create_revision: int
    revision: int
    position: int
    lease_id: int
    def __init__(self, keys: _Optional[_Union[_read_pb2.Keys, _Mapping]] = ..., relation: _Optional[_Union[Compare.Relation, str]] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ..., create_revision: _Optional[int] = ..., revision: _Optional[int] = ..., position: _Optional[int] = ..., lease_id: _Optional[int] = ...) -> None: ...

class Op(_message.Message):
    __slots__ = ("read", "put", "delete", "txn")
    READ_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    read: ReadOp
    put: PutOp
    delete: DeleteOp
    txn: Txn
    def __init__(self, read: _Optional[_Union[ReadOp, _Mapping]] = ..., put: _Optional[_Union[PutOp, _Mapping]] = ..., delete: _Optional[_Union[DeleteOp, _Mapping]] = ..., txn: _Optional[_Union[Txn, _Mapping]] = ...) -> None: ...

class ReadOp(_message.Message):
    __slots__ = ("keys", "limit", "keys_only", "count", "count_only", "at_revision")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    COUNT_ONLY_FIELD_NUMBER: _ClassVar[int]
    AT_REVISION_FIELD_NUMBER: _ClassVar[int]
    keys: _read_pb2.Keys
    limit: int
    keys_only: bool
    count: bool
    count_only: bool
    at_revision: int
    def __init__(self, keys: _Optional[_Union[_read_pb2.Keys, _Mapping]] = ..., limit: _Optional[int] = ..., keys_only: _Optional[bool] = ..., count: _Optional[bool] = ..., count_only: _Optional[bool] = ..., at_revision: _Optional[int] = ...) -> None: ...

class PutOp(_message.Message):
    __slots__ = ("key", "value", "lease", "lease_id", "ttl_ms", "with_previous", "keep_value", "keep_lease", "create_revision", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    WITH_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    KEEP_VALUE_FIELD_NUMBER: _ClassVar[int]
    KEEP_LEASE_FIELD_NUMBER: _ClassVar[int]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    lease: int
    lease_id: int
    ttl_ms: int
    with_previous: bool
    keep_value: bool
    keep_lease: bool
    create_revision: int
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., lease: _Optional[int] = ..., lease_id: _Optional[int] = ..., ttl_ms: _Optional[int] = ..., with_previous: _Optional[bool] = ..., keep_value: _Optional[bool] = ..., keep_lease: _Optional[bool] = ..., create_revision: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class DeleteOp(_message.Message):
    __slots__ = ("keys", "limit", "with_previous")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WITH_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    keys: _read_pb2.Keys
    limit: int
    with_previous: bool
    def __init__(self, keys: _Optional[_Union[_read_pb2.Keys, _Mapping]] = ..., limit: _Optional[int] = ..., with_previous: _Optional[bool] = ...) -> None: ...

class TxnResult(_message.Message):
    __slots__ = ("succeeded", "results")
    SUCCEEDED_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    succeeded: bool
    results: _containers.RepeatedCompositeFieldContainer[OpResult]
    def __init__(self, succeeded: _Optional[bool] = ..., results: _Optional[_Iterable[_Union[OpResult, _Mapping]]] = ...) -> None: ...

class OpResult(_message.Message):
    __slots__ = ("position", "entries", "next_key", "count", "more", "last_key", "expired", "txn")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    LAST_KEY_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    position: int
    entries: _containers.RepeatedCompositeFieldContainer[_read_pb2.Entry]
    next_key: bytes
    count: int
    more: bool
    last_key: bytes
    expired: bool
    txn: TxnResult
    def __init__(self, position: _Optional[int] = ..., entries: _Optional[_Iterable[_Union[_read_pb2.Entry, _Mapping]]] = ..., next_key: _Optional[bytes] = ..., count: _Optional[int] = ..., more: _Optional[bool] = ..., last_key: _Optional[bytes] = ..., expired: _Optional[bool] = ..., txn: _Optional[_Union[TxnResult, _Mapping]] = ...) -> None: ...

class QueryRequest(_message.Message):
    __slots__ = ("txn", "consistency", "at_position", "at_time_ms", "forwards", "is_next_page", "with_recent")
    TXN_FIELD_NUMBER: _ClassVar[int]
    CONSISTENCY_FIELD_NUMBER: _ClassVar[int]
    AT_POSITION_FIELD_NUMBER: _ClassVar[int]
    AT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    FORWARDS_FIELD_NUMBER: _ClassVar[int]
    IS_NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    WITH_RECENT_FIELD_NUMBER: _ClassVar[int]
    txn: Txn
    consistency: _read_pb2.Consistency
    at_position: int
    at_time_ms: int
    forwards: int
    is_next_page: bool
    with_recent: bool
    def __init__(self, txn: _Optional[_Union[Txn, _Mapping]] = ..., consistency: _Optional[_Union[_read_pb2.Consistency, _Mapping]] = ..., at_position: _Optional[int] = ..., at_time_ms: _Optional[int] = ..., forwards: _Optional[int] = ..., is_next_page: _Optional[bool] = ..., with_recent: _Optional[bool] = ...) -> None: ...

class QueryResponse(_message.Message):
    __slots__ = ("txn", "position", "revision", "compacted_revision", "staleness_ms", "recent")
    TXN_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    COMPACTED_REVISION_FIELD_NUMBER: _ClassVar[int]
    STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    RECENT_FIELD_NUMBER: _ClassVar[int]
    txn: TxnResult
    position: int
    revision: int
    compacted_revision: int
    staleness_ms: int
    recent: _containers.RepeatedCompositeFieldContainer[Recent]
    def __init__(self, txn: _Optional[_Union[TxnResult, _Mapping]] = ..., position: _Optional[int] = ..., revision: _Optional[int] = ..., compacted_revision: _Optional[int] = ..., staleness_ms: _Optional[int] = ..., recent: _Optional[_Iterable[_Union[Recent, _Mapping]]] = ...) -> None: ...

class Recent(_message.Message):
    __slots__ = ("position", "age_us", "time_ms")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    AGE_US_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    position: int
    age_us: int
    time_ms: int
    def __init__(self, position: _Optional[int] = ..., age_us: _Optional[int] = ..., time_ms: _Optional[int] = ...) -> None: ...

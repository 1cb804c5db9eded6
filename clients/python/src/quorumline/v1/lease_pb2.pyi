from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Grant(_message.Message):
    __slots__ = ("ttl_ms", "id")
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    ttl_ms: int
    id: int
    def __init__(self, ttl_ms: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class KeepAlive(_message.Message):
    __slots__ = ("ids",)
    IDS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, ids: _Optional[_Iterable[int]] = ...) -> None: ...

class LeasesRequest(_message.Message):
    __slots__ = ("id", "token", "with_keys", "page", "forwarded_for", "snapshot")
    ID_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    WITH_KEYS_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    FORWARDED_FOR_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    id: int
    token: int
    with_keys: bool
    page: bytes
    forwarded_for: str
    snapshot: int
    def __init__(self, id: _Optional[int] = ..., token: _Optional[int] = ..., with_keys: _Optional[bool] = ..., page: _Optional[bytes] = ..., forwarded_for: _Optional[str] = ..., snapshot: _Optional[int] = ...) -> None: ...

class LeasesResponse(_message.Message):
    __slots__ = ("leases", "next_page", "position", "revision", "snapshot")
    LEASES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    leases: _containers.RepeatedCompositeFieldContainer[LeaseInfo]
    next_page: bytes
    position: int
    revision: int
    snapshot: int
    def __init__(self, leases: _Optional[_Iterable[_Union[LeaseInfo, _Mapping]]] = ..., next_page: _Optional[bytes] = ..., position: _Optional[int] = ..., revision: _Optional[int] = ..., snapshot: _Optional[int] = ...) -> None: ...

class LeaseInfo(_message.Message):
    __slots__ = ("id", "token", "key", "ttl_ms", "left_ms", "owner", "keys")
    ID_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    id: int
    token: int
    key: bytes
    ttl_ms: int
    left_ms: int
    owner: str
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, id: _Optional[int] = ..., token: _Optional[int] = ..., key: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., left_ms: _Optional[int] = ..., owner: _Optional[str] = ..., keys: _Optional[_Iterable[bytes]] = ...) -> None: ...

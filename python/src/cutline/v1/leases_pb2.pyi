from cutline.v1 import cutline_pb2 as _cutline_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetLeaseRequest(_message.Message):
    __slots__ = ["id", "with_keys"]
    ID_FIELD_NUMBER: _ClassVar[int]
    WITH_KEYS_FIELD_NUMBER: _ClassVar[int]
    id: int
    with_keys: bool
    def __init__(self, id: _Optional[int] = ..., with_keys: bool = ...) -> None: ...

class GrantLeaseRequest(_message.Message):
    __slots__ = ["id", "options", "ttl_ms"]
    ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    id: int
    options: _cutline_pb2.WriteOptions
    ttl_ms: int
    def __init__(self, ttl_ms: _Optional[int] = ..., id: _Optional[int] = ..., options: _Optional[_Union[_cutline_pb2.WriteOptions, _Mapping]] = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ["expires_at", "id", "keys", "remaining_ms", "restored", "ttl_ms"]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    RESTORED_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    expires_at: int
    id: int
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    remaining_ms: int
    restored: bool
    ttl_ms: int
    def __init__(self, id: _Optional[int] = ..., ttl_ms: _Optional[int] = ..., expires_at: _Optional[int] = ..., remaining_ms: _Optional[int] = ..., keys: _Optional[_Iterable[bytes]] = ..., restored: bool = ...) -> None: ...

class LeaseRenewal(_message.Message):
    __slots__ = ["error", "ttl_ms"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    error: _cutline_pb2.Error
    ttl_ms: int
    def __init__(self, ttl_ms: _Optional[int] = ..., error: _Optional[_Union[_cutline_pb2.Error, _Mapping]] = ...) -> None: ...

class ListLeasesRequest(_message.Message):
    __slots__ = ["page_token"]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    page_token: bytes
    def __init__(self, page_token: _Optional[bytes] = ...) -> None: ...

class ListLeasesResponse(_message.Message):
    __slots__ = ["leases", "next_page_token"]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    leases: _containers.RepeatedCompositeFieldContainer[Lease]
    next_page_token: bytes
    def __init__(self, leases: _Optional[_Iterable[_Union[Lease, _Mapping]]] = ..., next_page_token: _Optional[bytes] = ...) -> None: ...

class QueueForLockRequest(_message.Message):
    __slots__ = ["key"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class QueueForLockResponse(_message.Message):
    __slots__ = ["has_turn"]
    HAS_TURN_FIELD_NUMBER: _ClassVar[int]
    has_turn: bool
    def __init__(self, has_turn: bool = ...) -> None: ...

class RenewLeasesRequest(_message.Message):
    __slots__ = ["ids", "remaining_ms"]
    IDS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    remaining_ms: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., remaining_ms: _Optional[_Iterable[int]] = ...) -> None: ...

class RenewLeasesResponse(_message.Message):
    __slots__ = ["renewals"]
    RENEWALS_FIELD_NUMBER: _ClassVar[int]
    renewals: _containers.RepeatedCompositeFieldContainer[LeaseRenewal]
    def __init__(self, renewals: _Optional[_Iterable[_Union[LeaseRenewal, _Mapping]]] = ...) -> None: ...

class RevokeLeaseRequest(_message.Message):
    __slots__ = ["id", "options"]
    ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    id: int
    options: _cutline_pb2.WriteOptions
    def __init__(self, id: _Optional[int] = ..., options: _Optional[_Union[_cutline_pb2.WriteOptions, _Mapping]] = ...) -> None: ...

from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FencingToken(_message.Message):
    __slots__ = ["key", "lease", "revision"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    lease: int
    revision: int
    def __init__(self, lease: _Optional[int] = ..., key: _Optional[bytes] = ..., revision: _Optional[int] = ...) -> None: ...

class HoldLeaseRequest(_message.Message):
    __slots__ = ["ttl_ms"]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    ttl_ms: int
    def __init__(self, ttl_ms: _Optional[int] = ...) -> None: ...

class HoldLeaseResponse(_message.Message):
    __slots__ = ["lease", "remaining_ms"]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    lease: int
    remaining_ms: int
    def __init__(self, lease: _Optional[int] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class HoldLockRequest(_message.Message):
    __slots__ = ["key", "ttl_ms", "value", "wait_ms"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    ttl_ms: int
    value: bytes
    wait_ms: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class HoldLockResponse(_message.Message):
    __slots__ = ["remaining_ms", "token"]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    remaining_ms: int
    token: FencingToken
    def __init__(self, token: _Optional[_Union[FencingToken, _Mapping]] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

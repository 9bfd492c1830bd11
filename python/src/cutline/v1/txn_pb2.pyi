from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

COMPARISON_EQUAL: Comparison
COMPARISON_GREATER: Comparison
COMPARISON_LESS: Comparison
COMPARISON_NOT_EQUAL: Comparison
DESCRIPTOR: _descriptor.FileDescriptor

class LeaseCheck(_message.Message):
    __slots__ = ["accepts_any_condition", "has_lost_other_lock", "is_keyed", "is_lock", "lease", "live_revision", "recovery_version", "rejects_untracked_key", "tracks_all_keys"]
    ACCEPTS_ANY_CONDITION_FIELD_NUMBER: _ClassVar[int]
    HAS_LOST_OTHER_LOCK_FIELD_NUMBER: _ClassVar[int]
    IS_KEYED_FIELD_NUMBER: _ClassVar[int]
    IS_LOCK_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LIVE_REVISION_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_VERSION_FIELD_NUMBER: _ClassVar[int]
    REJECTS_UNTRACKED_KEY_FIELD_NUMBER: _ClassVar[int]
    TRACKS_ALL_KEYS_FIELD_NUMBER: _ClassVar[int]
    accepts_any_condition: bool
    has_lost_other_lock: bool
    is_keyed: bool
    is_lock: bool
    lease: int
    live_revision: int
    recovery_version: int
    rejects_untracked_key: bool
    tracks_all_keys: bool
    def __init__(self, lease: _Optional[int] = ..., live_revision: _Optional[int] = ..., recovery_version: _Optional[int] = ..., is_lock: bool = ..., has_lost_other_lock: bool = ..., accepts_any_condition: bool = ..., tracks_all_keys: bool = ..., rejects_untracked_key: bool = ..., is_keyed: bool = ...) -> None: ...

class TxnCondition(_message.Message):
    __slots__ = ["comparison", "create_revision", "end", "key", "lease", "revision", "value", "version"]
    COMPARISON_FIELD_NUMBER: _ClassVar[int]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    comparison: Comparison
    create_revision: int
    end: bytes
    key: bytes
    lease: int
    revision: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., end: _Optional[bytes] = ..., comparison: _Optional[_Union[Comparison, str]] = ..., value: _Optional[bytes] = ..., revision: _Optional[int] = ..., create_revision: _Optional[int] = ..., version: _Optional[int] = ..., lease: _Optional[int] = ...) -> None: ...

class TxnDelete(_message.Message):
    __slots__ = ["end", "key", "return_previous"]
    END_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RETURN_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    key: bytes
    return_previous: bool
    def __init__(self, key: _Optional[bytes] = ..., end: _Optional[bytes] = ..., return_previous: bool = ...) -> None: ...

class TxnIncrement(_message.Message):
    __slots__ = ["delta", "key", "max", "min"]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    delta: int
    key: bytes
    max: int
    min: int
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class TxnPut(_message.Message):
    __slots__ = ["expires_at", "keep_expiry", "keep_value", "key", "lease", "lease_owner", "must_exist", "return_previous", "source_principal", "source_revision", "source_version", "ttl_ms", "value"]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    KEEP_EXPIRY_FIELD_NUMBER: _ClassVar[int]
    KEEP_VALUE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LEASE_OWNER_FIELD_NUMBER: _ClassVar[int]
    MUST_EXIST_FIELD_NUMBER: _ClassVar[int]
    RETURN_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    SOURCE_REVISION_FIELD_NUMBER: _ClassVar[int]
    SOURCE_VERSION_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    expires_at: int
    keep_expiry: bool
    keep_value: bool
    key: bytes
    lease: int
    lease_owner: int
    must_exist: bool
    return_previous: bool
    source_principal: int
    source_revision: int
    source_version: int
    ttl_ms: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., return_previous: bool = ..., keep_value: bool = ..., must_exist: bool = ..., ttl_ms: _Optional[int] = ..., lease: _Optional[int] = ..., keep_expiry: bool = ..., expires_at: _Optional[int] = ..., source_revision: _Optional[int] = ..., source_version: _Optional[int] = ..., source_principal: _Optional[int] = ..., lease_owner: _Optional[int] = ...) -> None: ...

class TxnRead(_message.Message):
    __slots__ = ["count_only", "end", "key", "keys_only", "limit"]
    COUNT_ONLY_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    count_only: bool
    end: bytes
    key: bytes
    keys_only: bool
    limit: int
    def __init__(self, key: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ..., keys_only: bool = ..., count_only: bool = ...) -> None: ...

class Comparison(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

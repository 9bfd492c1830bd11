from cutline.v1 import cutline_pb2 as _cutline_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Change(_message.Message):
    __slots__ = ["create_revision", "deleted", "expired", "expires_at", "key", "lease", "previous", "principal", "restored_by", "revision", "source_revision", "value", "version"]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    RESTORED_BY_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SOURCE_REVISION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    create_revision: int
    deleted: bool
    expired: bool
    expires_at: int
    key: bytes
    lease: int
    previous: _cutline_pb2.Row
    principal: str
    restored_by: str
    revision: int
    source_revision: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., revision: _Optional[int] = ..., create_revision: _Optional[int] = ..., version: _Optional[int] = ..., deleted: bool = ..., principal: _Optional[str] = ..., previous: _Optional[_Union[_cutline_pb2.Row, _Mapping]] = ..., source_revision: _Optional[int] = ..., expires_at: _Optional[int] = ..., lease: _Optional[int] = ..., expired: bool = ..., restored_by: _Optional[str] = ...) -> None: ...

class ChangesRequest(_message.Message):
    __slots__ = ["as_reported", "from_cut", "partition", "range", "replica", "resume_token", "to_cut"]
    AS_REPORTED_FIELD_NUMBER: _ClassVar[int]
    FROM_CUT_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    TO_CUT_FIELD_NUMBER: _ClassVar[int]
    as_reported: bool
    from_cut: int
    partition: FeedPartition
    range: _cutline_pb2.KeyRange
    replica: str
    resume_token: bytes
    to_cut: int
    def __init__(self, range: _Optional[_Union[_cutline_pb2.KeyRange, _Mapping]] = ..., from_cut: _Optional[int] = ..., to_cut: _Optional[int] = ..., resume_token: _Optional[bytes] = ..., replica: _Optional[str] = ..., as_reported: bool = ..., partition: _Optional[_Union[FeedPartition, _Mapping]] = ...) -> None: ...

class ChangesResponse(_message.Message):
    __slots__ = ["completed_cut", "cuts", "incomplete", "partition", "resume_token"]
    COMPLETED_CUT_FIELD_NUMBER: _ClassVar[int]
    CUTS_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    completed_cut: int
    cuts: _containers.RepeatedCompositeFieldContainer[CutChanges]
    incomplete: bool
    partition: FeedPartition
    resume_token: bytes
    def __init__(self, cuts: _Optional[_Iterable[_Union[CutChanges, _Mapping]]] = ..., completed_cut: _Optional[int] = ..., resume_token: _Optional[bytes] = ..., incomplete: bool = ..., partition: _Optional[_Union[FeedPartition, _Mapping]] = ...) -> None: ...

class CutChanges(_message.Message):
    __slots__ = ["changes", "cut"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CUT_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    cut: int
    def __init__(self, cut: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ...) -> None: ...

class FeedPartition(_message.Message):
    __slots__ = ["count", "index"]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    count: int
    index: int
    def __init__(self, index: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class HistoryRequest(_message.Message):
    __slots__ = ["after_revision", "key", "key_existed", "replica"]
    AFTER_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_EXISTED_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    after_revision: int
    key: bytes
    key_existed: bool
    replica: str
    def __init__(self, key: _Optional[bytes] = ..., after_revision: _Optional[int] = ..., replica: _Optional[str] = ..., key_existed: bool = ...) -> None: ...

class HistoryResponse(_message.Message):
    __slots__ = ["changes", "complete"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    complete: bool
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., complete: bool = ...) -> None: ...

class StartWatch(_message.Message):
    __slots__ = ["frequent_progress", "from_revision", "id", "ordered", "range", "replica", "resume_token", "with_previous"]
    FREQUENT_PROGRESS_FIELD_NUMBER: _ClassVar[int]
    FROM_REVISION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    ORDERED_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    WITH_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    frequent_progress: bool
    from_revision: int
    id: int
    ordered: bool
    range: _cutline_pb2.KeyRange
    replica: str
    resume_token: bytes
    with_previous: bool
    def __init__(self, id: _Optional[int] = ..., range: _Optional[_Union[_cutline_pb2.KeyRange, _Mapping]] = ..., from_revision: _Optional[int] = ..., resume_token: _Optional[bytes] = ..., ordered: bool = ..., with_previous: bool = ..., replica: _Optional[str] = ..., frequent_progress: bool = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ["cancel", "start"]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    cancel: _containers.RepeatedScalarFieldContainer[int]
    start: _containers.RepeatedCompositeFieldContainer[StartWatch]
    def __init__(self, start: _Optional[_Iterable[_Union[StartWatch, _Mapping]]] = ..., cancel: _Optional[_Iterable[int]] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ["backlogged", "rate_limited", "updates"]
    BACKLOGGED_FIELD_NUMBER: _ClassVar[int]
    RATE_LIMITED_FIELD_NUMBER: _ClassVar[int]
    UPDATES_FIELD_NUMBER: _ClassVar[int]
    backlogged: bool
    rate_limited: bool
    updates: _containers.RepeatedCompositeFieldContainer[WatchUpdate]
    def __init__(self, updates: _Optional[_Iterable[_Union[WatchUpdate, _Mapping]]] = ..., rate_limited: bool = ..., backlogged: bool = ...) -> None: ...

class WatchUpdate(_message.Message):
    __slots__ = ["changes", "error", "id", "incomplete", "lagging", "queued", "resume_token", "revision"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    LAGGING_FIELD_NUMBER: _ClassVar[int]
    QUEUED_FIELD_NUMBER: _ClassVar[int]
    RESUME_TOKEN_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    error: _cutline_pb2.Error
    id: int
    incomplete: bool
    lagging: _containers.RepeatedCompositeFieldContainer[_cutline_pb2.RangePosition]
    queued: bool
    resume_token: bytes
    revision: int
    def __init__(self, id: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., revision: _Optional[int] = ..., resume_token: _Optional[bytes] = ..., lagging: _Optional[_Iterable[_Union[_cutline_pb2.RangePosition, _Mapping]]] = ..., error: _Optional[_Union[_cutline_pb2.Error, _Mapping]] = ..., incomplete: bool = ..., queued: bool = ...) -> None: ...

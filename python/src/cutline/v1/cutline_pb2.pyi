from cutline.v1 import txn_pb2 as _txn_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
ERROR_CODE_CONDITION_FAILED: ErrorCode
ERROR_CODE_EXPIRED: ErrorCode
ERROR_CODE_INTERNAL: ErrorCode
ERROR_CODE_INVALID: ErrorCode
ERROR_CODE_NOT_FOUND: ErrorCode
ERROR_CODE_NO_SPACE: ErrorCode
ERROR_CODE_OUTCOME_UNKNOWN: ErrorCode
ERROR_CODE_OVERLOADED: ErrorCode
ERROR_CODE_PERMISSION_DENIED: ErrorCode
ERROR_CODE_UNAUTHENTICATED: ErrorCode
ERROR_CODE_UNAVAILABLE: ErrorCode
ERROR_CODE_UNSPECIFIED: ErrorCode
ERROR_REASON_ETCD_DELETION_RUNNING: ErrorReason
ERROR_REASON_FOREIGN_LEASE: ErrorReason
ERROR_REASON_KEYED_FENCES_REQUIRED: ErrorReason
ERROR_REASON_KEY_LOCKED: ErrorReason
ERROR_REASON_LEASE_NOT_FOUND: ErrorReason
ERROR_REASON_LEGACY_LOCK_HOLDER: ErrorReason
ERROR_REASON_LEGACY_VERIFIED_KEY: ErrorReason
ERROR_REASON_NO_SUCH_REPLICA: ErrorReason
ERROR_REASON_OPEN_FENCE: ErrorReason
ERROR_REASON_RECOVERED_LEASE: ErrorReason
ERROR_REASON_RETENTION_BOUND: ErrorReason
ERROR_REASON_STALE_LEASE_CHECK: ErrorReason
ERROR_REASON_UNREAD_STREAMS: ErrorReason
ERROR_REASON_UNSPECIFIED: ErrorReason
ERROR_REASON_VOTE_AHEAD: ErrorReason
OPERATION_TYPE_ADVANCE: OperationType
OPERATION_TYPE_DELETE: OperationType
OPERATION_TYPE_DELETE_RANGE: OperationType
OPERATION_TYPE_DESCRIBE_CELL: OperationType
OPERATION_TYPE_GET: OperationType
OPERATION_TYPE_INCREMENT: OperationType
OPERATION_TYPE_LIST: OperationType
OPERATION_TYPE_PUT: OperationType
OPERATION_TYPE_READ_TXN: OperationType
OPERATION_TYPE_RESTORE_ROWS: OperationType
OPERATION_TYPE_SNAPSHOT_GET: OperationType
OPERATION_TYPE_TXN: OperationType
OPERATION_TYPE_UNSPECIFIED: OperationType
OPERATION_TYPE_WRITE_ROWS: OperationType
PIN_PERIOD_DAILY: PinPeriod
PIN_PERIOD_HOURLY: PinPeriod
PIN_PERIOD_MONTHLY: PinPeriod
PIN_PERIOD_UNSPECIFIED: PinPeriod

class BatchRequest(_message.Message):
    __slots__ = ["operations", "response_limit"]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_LIMIT_FIELD_NUMBER: _ClassVar[int]
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    response_limit: int
    def __init__(self, operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., response_limit: _Optional[int] = ...) -> None: ...

class BatchResponse(_message.Message):
    __slots__ = ["cluster_id", "cluster_time", "draining", "lineage", "redirect", "region", "request_interval_us", "request_limit", "results", "slow"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_TIME_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    REDIRECT_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    REQUEST_INTERVAL_US_FIELD_NUMBER: _ClassVar[int]
    REQUEST_LIMIT_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    SLOW_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    cluster_time: int
    draining: bool
    lineage: Lineage
    redirect: str
    region: str
    request_interval_us: int
    request_limit: int
    results: _containers.RepeatedCompositeFieldContainer[Result]
    slow: bool
    def __init__(self, results: _Optional[_Iterable[_Union[Result, _Mapping]]] = ..., cluster_time: _Optional[int] = ..., draining: bool = ..., redirect: _Optional[str] = ..., slow: bool = ..., request_limit: _Optional[int] = ..., cluster_id: _Optional[str] = ..., region: _Optional[str] = ..., request_interval_us: _Optional[int] = ..., lineage: _Optional[_Union[Lineage, _Mapping]] = ...) -> None: ...

class ChangeId(_message.Message):
    __slots__ = ["change_count", "random"]
    CHANGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    RANDOM_FIELD_NUMBER: _ClassVar[int]
    change_count: int
    random: bytes
    def __init__(self, random: _Optional[bytes] = ..., change_count: _Optional[int] = ...) -> None: ...

class CreatePinRequest(_message.Message):
    __slots__ = ["name", "range", "snapshot", "temporary", "ttl_ms"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TEMPORARY_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    range: KeyRange
    snapshot: Snapshot
    temporary: bool
    ttl_ms: int
    def __init__(self, name: _Optional[str] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., ttl_ms: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., temporary: bool = ...) -> None: ...

class Cut(_message.Message):
    __slots__ = ["horizon", "lagging", "number", "ranges", "sealed_at", "snapshot_ranges", "watermark"]
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    LAGGING_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    SEALED_AT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_RANGES_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_FIELD_NUMBER: _ClassVar[int]
    horizon: int
    lagging: _containers.RepeatedCompositeFieldContainer[RangePosition]
    number: int
    ranges: _containers.RepeatedCompositeFieldContainer[RangePosition]
    sealed_at: int
    snapshot_ranges: _containers.RepeatedCompositeFieldContainer[RangePosition]
    watermark: int
    def __init__(self, number: _Optional[int] = ..., watermark: _Optional[int] = ..., sealed_at: _Optional[int] = ..., lagging: _Optional[_Iterable[_Union[RangePosition, _Mapping]]] = ..., ranges: _Optional[_Iterable[_Union[RangePosition, _Mapping]]] = ..., horizon: _Optional[int] = ..., snapshot_ranges: _Optional[_Iterable[_Union[RangePosition, _Mapping]]] = ...) -> None: ...

class DeletePinRequest(_message.Message):
    __slots__ = ["name"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DeletePinResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ["if_revision", "key", "options"]
    IF_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    if_revision: int
    key: bytes
    options: WriteOptions
    def __init__(self, key: _Optional[bytes] = ..., if_revision: _Optional[int] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ...) -> None: ...

class DigestResponse(_message.Message):
    __slots__ = ["digest", "next_key", "row_count", "snapshot"]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    digest: bytes
    next_key: bytes
    row_count: int
    snapshot: Snapshot
    def __init__(self, digest: _Optional[bytes] = ..., row_count: _Optional[int] = ..., next_key: _Optional[bytes] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["code", "key", "lease", "lease_end_revision", "message", "node_wide", "reason", "retry_after_ms", "revision"]
    CODE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_END_REVISION_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    NODE_WIDE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    code: ErrorCode
    key: bytes
    lease: int
    lease_end_revision: int
    message: str
    node_wide: bool
    reason: ErrorReason
    retry_after_ms: int
    revision: int
    def __init__(self, code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., revision: _Optional[int] = ..., node_wide: bool = ..., lease_end_revision: _Optional[int] = ..., reason: _Optional[_Union[ErrorReason, str]] = ..., lease: _Optional[int] = ..., key: _Optional[bytes] = ...) -> None: ...

class Fork(_message.Message):
    __slots__ = ["end", "id", "lost_after", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LOST_AFTER_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    id: int
    lost_after: int
    start: bytes
    def __init__(self, id: _Optional[int] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., lost_after: _Optional[int] = ...) -> None: ...

class GetCutRequest(_message.Message):
    __slots__ = ["complete_through", "containing", "number", "ranges", "require_current", "sealed_by"]
    COMPLETE_THROUGH_FIELD_NUMBER: _ClassVar[int]
    CONTAINING_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_CURRENT_FIELD_NUMBER: _ClassVar[int]
    SEALED_BY_FIELD_NUMBER: _ClassVar[int]
    complete_through: int
    containing: WriteReference
    number: int
    ranges: KeyRange
    require_current: bool
    sealed_by: int
    def __init__(self, number: _Optional[int] = ..., complete_through: _Optional[int] = ..., containing: _Optional[_Union[WriteReference, _Mapping]] = ..., sealed_by: _Optional[int] = ..., ranges: _Optional[_Union[KeyRange, _Mapping]] = ..., require_current: bool = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["key", "max_staleness_ms", "min_revision", "replica", "snapshot"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_REVISION_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    max_staleness_ms: int
    min_revision: int
    replica: str
    snapshot: Snapshot
    def __init__(self, key: _Optional[bytes] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., replica: _Optional[str] = ..., max_staleness_ms: _Optional[int] = ..., min_revision: _Optional[int] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ["revision", "row"]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    ROW_FIELD_NUMBER: _ClassVar[int]
    revision: int
    row: Row
    def __init__(self, row: _Optional[_Union[Row, _Mapping]] = ..., revision: _Optional[int] = ...) -> None: ...

class IncrementRequest(_message.Message):
    __slots__ = ["delta", "key", "max", "min", "options"]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    delta: int
    key: bytes
    max: int
    min: int
    options: WriteOptions
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ...) -> None: ...

class IncrementResponse(_message.Message):
    __slots__ = ["revision", "value"]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    revision: int
    value: int
    def __init__(self, value: _Optional[int] = ..., revision: _Optional[int] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ["end", "prefix", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    prefix: bytes
    start: bytes
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class Lineage(_message.Message):
    __slots__ = ["forks", "root_recovered_at", "version"]
    FORKS_FIELD_NUMBER: _ClassVar[int]
    ROOT_RECOVERED_AT_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    forks: _containers.RepeatedCompositeFieldContainer[Fork]
    root_recovered_at: int
    version: int
    def __init__(self, root_recovered_at: _Optional[int] = ..., version: _Optional[int] = ..., forks: _Optional[_Iterable[_Union[Fork, _Mapping]]] = ...) -> None: ...

class ListPinSchedulesRequest(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ListPinSchedulesResponse(_message.Message):
    __slots__ = ["schedules"]
    SCHEDULES_FIELD_NUMBER: _ClassVar[int]
    schedules: _containers.RepeatedCompositeFieldContainer[PinSchedule]
    def __init__(self, schedules: _Optional[_Iterable[_Union[PinSchedule, _Mapping]]] = ...) -> None: ...

class ListPinsRequest(_message.Message):
    __slots__ = ["name", "with_disk_bytes"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    WITH_DISK_BYTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    with_disk_bytes: bool
    def __init__(self, with_disk_bytes: bool = ..., name: _Optional[str] = ...) -> None: ...

class ListPinsResponse(_message.Message):
    __slots__ = ["pins", "unreachable_nodes"]
    PINS_FIELD_NUMBER: _ClassVar[int]
    UNREACHABLE_NODES_FIELD_NUMBER: _ClassVar[int]
    pins: _containers.RepeatedCompositeFieldContainer[Pin]
    unreachable_nodes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, pins: _Optional[_Iterable[_Union[Pin, _Mapping]]] = ..., unreachable_nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ["limit", "max_staleness_ms", "min_revision", "range"]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_REVISION_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    limit: int
    max_staleness_ms: int
    min_revision: int
    range: KeyRange
    def __init__(self, range: _Optional[_Union[KeyRange, _Mapping]] = ..., limit: _Optional[int] = ..., max_staleness_ms: _Optional[int] = ..., min_revision: _Optional[int] = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ["next_key", "revision", "rows"]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    next_key: bytes
    revision: int
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_key: _Optional[bytes] = ..., revision: _Optional[int] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ["after_revision", "deadline", "delta", "end", "id", "if_revision", "key", "limit", "max", "max_staleness_ms", "min", "min_revision", "principal", "request_id", "timeout_ms", "type", "value"]
    AFTER_REVISION_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    IF_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MIN_REVISION_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    after_revision: int
    deadline: int
    delta: int
    end: bytes
    id: int
    if_revision: int
    key: bytes
    limit: int
    max: int
    max_staleness_ms: int
    min: int
    min_revision: int
    principal: int
    request_id: bytes
    timeout_ms: int
    type: OperationType
    value: bytes
    def __init__(self, id: _Optional[int] = ..., type: _Optional[_Union[OperationType, str]] = ..., principal: _Optional[int] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., if_revision: _Optional[int] = ..., after_revision: _Optional[int] = ..., request_id: _Optional[bytes] = ..., deadline: _Optional[int] = ..., delta: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., min_revision: _Optional[int] = ..., max_staleness_ms: _Optional[int] = ...) -> None: ...

class Pin(_message.Message):
    __slots__ = ["created_at", "disk_bytes", "expires_at", "name", "range", "schedule", "snapshot", "temporary"]
    CREATED_AT_FIELD_NUMBER: _ClassVar[int]
    DISK_BYTES_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    SCHEDULE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TEMPORARY_FIELD_NUMBER: _ClassVar[int]
    created_at: int
    disk_bytes: int
    expires_at: int
    name: str
    range: KeyRange
    schedule: str
    snapshot: Snapshot
    temporary: bool
    def __init__(self, name: _Optional[str] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., created_at: _Optional[int] = ..., expires_at: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., temporary: bool = ..., schedule: _Optional[str] = ..., disk_bytes: _Optional[int] = ...) -> None: ...

class PinSchedule(_message.Message):
    __slots__ = ["change_id", "name", "next_time", "period", "range", "time_zone", "ttl_ms"]
    CHANGE_ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEXT_TIME_FIELD_NUMBER: _ClassVar[int]
    PERIOD_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    TIME_ZONE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    change_id: ChangeId
    name: str
    next_time: int
    period: PinPeriod
    range: KeyRange
    time_zone: str
    ttl_ms: int
    def __init__(self, name: _Optional[str] = ..., period: _Optional[_Union[PinPeriod, str]] = ..., ttl_ms: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., time_zone: _Optional[str] = ..., next_time: _Optional[int] = ..., change_id: _Optional[_Union[ChangeId, _Mapping]] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ["fence_lease", "if_revision", "key", "lease", "options", "ttl_ms", "value"]
    FENCE_LEASE_FIELD_NUMBER: _ClassVar[int]
    IF_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    fence_lease: int
    if_revision: int
    key: bytes
    lease: int
    options: WriteOptions
    ttl_ms: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., if_revision: _Optional[int] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ..., ttl_ms: _Optional[int] = ..., lease: _Optional[int] = ..., fence_lease: _Optional[int] = ...) -> None: ...

class RangePosition(_message.Message):
    __slots__ = ["end", "nodes", "position", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    nodes: _containers.RepeatedScalarFieldContainer[str]
    position: int
    start: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., position: _Optional[int] = ..., nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class RenewPinRequest(_message.Message):
    __slots__ = ["name"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class Result(_message.Message):
    __slots__ = ["counter", "error", "id", "next_key", "revision", "row", "rows"]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    ROW_FIELD_NUMBER: _ClassVar[int]
    counter: int
    error: Error
    id: int
    next_key: bytes
    revision: int
    row: Row
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, id: _Optional[int] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., revision: _Optional[int] = ..., row: _Optional[_Union[Row, _Mapping]] = ..., counter: _Optional[int] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_key: _Optional[bytes] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ["create_revision", "expires_at", "key", "lease", "principal", "revision", "source_revision", "value", "version"]
    CREATE_REVISION_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    PRINCIPAL_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SOURCE_REVISION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    create_revision: int
    expires_at: int
    key: bytes
    lease: int
    principal: int
    revision: int
    source_revision: int
    value: bytes
    version: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., revision: _Optional[int] = ..., create_revision: _Optional[int] = ..., version: _Optional[int] = ..., source_revision: _Optional[int] = ..., expires_at: _Optional[int] = ..., lease: _Optional[int] = ..., principal: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ["current_deadlines", "estimates_outage", "includes_leases", "range", "replica", "snapshot", "timeout_ms"]
    CURRENT_DEADLINES_FIELD_NUMBER: _ClassVar[int]
    ESTIMATES_OUTAGE_FIELD_NUMBER: _ClassVar[int]
    INCLUDES_LEASES_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    current_deadlines: bool
    estimates_outage: bool
    includes_leases: bool
    range: KeyRange
    replica: str
    snapshot: Snapshot
    timeout_ms: int
    def __init__(self, range: _Optional[_Union[KeyRange, _Mapping]] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ..., replica: _Optional[str] = ..., timeout_ms: _Optional[int] = ..., current_deadlines: bool = ..., estimates_outage: bool = ..., includes_leases: bool = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ["next_key", "rows", "snapshot"]
    NEXT_KEY_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    next_key: bytes
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    snapshot: Snapshot
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_key: _Optional[bytes] = ..., snapshot: _Optional[_Union[Snapshot, _Mapping]] = ...) -> None: ...

class Snapshot(_message.Message):
    __slots__ = ["as_of", "as_reported", "cut", "pin"]
    AS_OF_FIELD_NUMBER: _ClassVar[int]
    AS_REPORTED_FIELD_NUMBER: _ClassVar[int]
    CUT_FIELD_NUMBER: _ClassVar[int]
    PIN_FIELD_NUMBER: _ClassVar[int]
    as_of: int
    as_reported: bool
    cut: int
    pin: str
    def __init__(self, cut: _Optional[int] = ..., as_of: _Optional[int] = ..., pin: _Optional[str] = ..., as_reported: bool = ...) -> None: ...

class TxnOperation(_message.Message):
    __slots__ = ["delete", "increment", "put", "read", "txn"]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    delete: _txn_pb2.TxnDelete
    increment: _txn_pb2.TxnIncrement
    put: _txn_pb2.TxnPut
    read: _txn_pb2.TxnRead
    txn: TxnRequest
    def __init__(self, read: _Optional[_Union[_txn_pb2.TxnRead, _Mapping]] = ..., put: _Optional[_Union[_txn_pb2.TxnPut, _Mapping]] = ..., delete: _Optional[_Union[_txn_pb2.TxnDelete, _Mapping]] = ..., increment: _Optional[_Union[_txn_pb2.TxnIncrement, _Mapping]] = ..., txn: _Optional[_Union[TxnRequest, _Mapping]] = ...) -> None: ...

class TxnRequest(_message.Message):
    __slots__ = ["conditions", "failure", "fence_lease", "home_key", "lease_checks", "options", "success"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    FENCE_LEASE_FIELD_NUMBER: _ClassVar[int]
    HOME_KEY_FIELD_NUMBER: _ClassVar[int]
    LEASE_CHECKS_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    SUCCESS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[_txn_pb2.TxnCondition]
    failure: _containers.RepeatedCompositeFieldContainer[TxnOperation]
    fence_lease: int
    home_key: bytes
    lease_checks: _containers.RepeatedCompositeFieldContainer[_txn_pb2.LeaseCheck]
    options: WriteOptions
    success: _containers.RepeatedCompositeFieldContainer[TxnOperation]
    def __init__(self, conditions: _Optional[_Iterable[_Union[_txn_pb2.TxnCondition, _Mapping]]] = ..., success: _Optional[_Iterable[_Union[TxnOperation, _Mapping]]] = ..., failure: _Optional[_Iterable[_Union[TxnOperation, _Mapping]]] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ..., fence_lease: _Optional[int] = ..., lease_checks: _Optional[_Iterable[_Union[_txn_pb2.LeaseCheck, _Mapping]]] = ..., home_key: _Optional[bytes] = ...) -> None: ...

class TxnResponse(_message.Message):
    __slots__ = ["results", "revision", "succeeded"]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SUCCEEDED_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[TxnResult]
    revision: int
    succeeded: bool
    def __init__(self, succeeded: bool = ..., results: _Optional[_Iterable[_Union[TxnResult, _Mapping]]] = ..., revision: _Optional[int] = ...) -> None: ...

class TxnResult(_message.Message):
    __slots__ = ["count", "counter", "rows", "txn"]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    count: int
    counter: int
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    txn: TxnResponse
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., count: _Optional[int] = ..., counter: _Optional[int] = ..., txn: _Optional[_Union[TxnResponse, _Mapping]] = ...) -> None: ...

class WatchCutsRequest(_message.Message):
    __slots__ = ["ranges"]
    FROM_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    ranges: KeyRange
    def __init__(self, ranges: _Optional[_Union[KeyRange, _Mapping]] = ..., **kwargs) -> None: ...

class WriteOptions(_message.Message):
    __slots__ = ["after_revision", "deadline", "request_id"]
    AFTER_REVISION_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    after_revision: int
    deadline: int
    request_id: bytes
    def __init__(self, after_revision: _Optional[int] = ..., request_id: _Optional[bytes] = ..., deadline: _Optional[int] = ...) -> None: ...

class WriteReference(_message.Message):
    __slots__ = ["key", "revision"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    revision: int
    def __init__(self, key: _Optional[bytes] = ..., revision: _Optional[int] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ["revision"]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    revision: int
    def __init__(self, revision: _Optional[int] = ...) -> None: ...

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ErrorReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class OperationType(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class PinPeriod(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

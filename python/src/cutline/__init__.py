"""The client of the Cutline metadata store, for use with `cutline proxy`. docs/python.md is its manual."""

from cutline._clients import AsyncClient, Client
from cutline._errors import (
    ConditionFailedError,
    CutlineError,
    ExpiredError,
    InternalError,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    RefusedError,
    UnauthenticatedError,
)
from cutline._holds import Lease, Lock
from cutline._operations import Counter
from cutline._requests import (
    FencingToken,
    build_delete,
    build_increment,
    build_put,
    build_read,
    compare_revision,
    compare_value,
    require_absent,
    require_present,
)
from cutline.v1.cutline_pb2 import Cut, Row, TxnOperation, TxnResponse
from cutline.v1.feed_pb2 import Change, WatchUpdate
from cutline.v1.txn_pb2 import TxnCondition

__all__ = [
    "AsyncClient",
    "Change",
    "Client",
    "ConditionFailedError",
    "Counter",
    "Cut",
    "CutlineError",
    "ExpiredError",
    "FencingToken",
    "InternalError",
    "InvalidRequestError",
    "Lease",
    "Lock",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "RefusedError",
    "Row",
    "TxnCondition",
    "TxnOperation",
    "TxnResponse",
    "UnauthenticatedError",
    "WatchUpdate",
    "build_delete",
    "build_increment",
    "build_put",
    "build_read",
    "compare_revision",
    "compare_value",
    "require_absent",
    "require_present",
]

"""Builds the parts of requests from Python values."""

import math
from dataclasses import dataclass
from typing import Literal

from cutline.v1 import cutline_pb2 as api
from cutline.v1 import txn_pb2

Text = str | bytes
"""A key or a value. A str is encoded as UTF-8."""

Operator = Literal["=", "!=", "<", ">"]

_COMPARISONS = {
    "=": txn_pb2.COMPARISON_EQUAL,
    "!=": txn_pb2.COMPARISON_NOT_EQUAL,
    "<": txn_pb2.COMPARISON_LESS,
    ">": txn_pb2.COMPARISON_GREATER,
}


@dataclass(frozen=True)
class FencingToken:
    """Identifies one acquisition of a lock. revision is above that of every earlier holder."""

    key: bytes
    lease: int
    revision: int


def encode_text(text: Text) -> bytes:
    if isinstance(text, str):
        return text.encode()
    if not isinstance(text, bytes):
        # Protocol Buffers would take None for an empty value.
        raise TypeError(f"a key or a value must be str or bytes, not {type(text).__name__}")
    return text


def convert_duration(name: str, seconds: float | None) -> int:
    """Return seconds in milliseconds, rounded up, and 0 for None. name is that of the parameter."""
    if seconds is None:
        return 0
    if not 0 < seconds < math.inf:
        raise ValueError(f"{name} is {seconds!r}; it must be a positive number of seconds")
    return math.ceil(seconds * 1000)


def _convert_operator(operator: Operator) -> txn_pb2.Comparison:
    if operator not in _COMPARISONS:
        raise ValueError(f"operator is {operator!r}; it must be one of {list(_COMPARISONS)}")
    return _COMPARISONS[operator]


def build_range(prefix: Text, start: Text = b"", end: Text = b"") -> api.KeyRange:
    return api.KeyRange(prefix=encode_text(prefix), start=encode_text(start), end=encode_text(end))


def build_snapshot(cut: int | None, as_of: int | None, pin: str | None) -> api.Snapshot | None:
    selector_count = sum(selector is not None for selector in (cut, as_of, pin))
    if selector_count > 1:
        raise ValueError(f"cut={cut!r}, as_of={as_of!r} and pin={pin!r} exclude each other")
    return api.Snapshot(cut=cut, as_of=as_of, pin=pin) if selector_count else None


def compare_revision(key: Text, operator: Operator, revision: int) -> txn_pb2.TxnCondition:
    """Return a condition on the revision of key, which is 0 if key is absent."""
    return txn_pb2.TxnCondition(key=encode_text(key), comparison=_convert_operator(operator), revision=revision)


def compare_value(key: Text, operator: Operator, value: Text) -> txn_pb2.TxnCondition:
    """Return a condition that compares the bytes of the value of key. It is false if key is absent."""
    return txn_pb2.TxnCondition(key=encode_text(key), comparison=_convert_operator(operator), value=encode_text(value))


def require_absent(key: Text) -> txn_pb2.TxnCondition:
    """Return the condition that key does not exist."""
    return compare_revision(key, "=", 0)


def require_present(key: Text) -> txn_pb2.TxnCondition:
    """Return the condition that key exists."""
    return compare_revision(key, ">", 0)


def build_read(key: Text, *, end: Text = b"") -> api.TxnOperation:
    """Return an operation that reads key, or the range [key, end). Its result has `rows`."""
    return api.TxnOperation(read=txn_pb2.TxnRead(key=encode_text(key), end=encode_text(end)))


def build_put(key: Text, value: Text, *, ttl: float | None = None, lease: int = 0) -> api.TxnOperation:
    """Return an operation that stores value, with a ttl in seconds or the ID of a lease."""
    ttl_ms = convert_duration("ttl", ttl)
    return api.TxnOperation(
        put=txn_pb2.TxnPut(key=encode_text(key), value=encode_text(value), ttl_ms=ttl_ms, lease=lease)
    )


def build_delete(key: Text, *, end: Text = b"") -> api.TxnOperation:
    """Return an operation that deletes key, or the range [key, end). Its result has `count`, which may be 0."""
    return api.TxnOperation(delete=txn_pb2.TxnDelete(key=encode_text(key), end=encode_text(end)))


def build_increment(
    key: Text, delta: int = 1, *, minimum: int | None = None, maximum: int | None = None
) -> api.TxnOperation:
    """Return an operation that adds delta to a counter. Its result has `counter`."""
    return api.TxnOperation(increment=txn_pb2.TxnIncrement(key=encode_text(key), delta=delta, min=minimum, max=maximum))

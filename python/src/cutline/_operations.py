"""The operations of both clients. docs/python.md describes their guarantees."""

import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager
from typing import NamedTuple, TypeVar

from cutline._connection import Connection
from cutline._errors import ConditionFailedError, NotFoundError, convert_error
from cutline._holds import Lease, Lock, keep_lease, open_hold
from cutline._requests import (
    FencingToken,
    Text,
    build_delete,
    build_increment,
    build_range,
    build_read,
    build_snapshot,
    compare_revision,
    convert_duration,
    encode_text,
)
from cutline._transport import Metadata
from cutline.v1 import cutline_pb2 as api
from cutline.v1 import feed_pb2, proxy_pb2, txn_pb2

_STORE = "/cutline.v1.Store/"
_FEED = "/cutline.v1.Feed/"
_PROXY = "/cutline.v1.Proxy/"
_MAX_PAGE_ROW_COUNT = 10_000

Key = TypeVar("Key", str, bytes)


class Counter(NamedTuple):
    """The result of an increment."""

    value: int
    revision: int


def _build_fence_metadata(fence: FencingToken | None) -> Metadata:
    if fence is None:
        return ()
    return (("cutline-fence-key-bin", fence.key), ("cutline-fence-revision", str(fence.revision)))


class Operations:
    """The methods of AsyncClient. Client runs the same methods on a BlockingTransport. Durations are in seconds."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def close(self) -> None:
        """End all calls, leases and locks of this client."""
        await self._connection.transport.close_channel()

    async def get(
        self,
        key: Text,
        *,
        cut: int | None = None,
        as_of: int | None = None,
        pin: str | None = None,
        max_staleness: float | None = None,
        min_revision: int = 0,
    ) -> api.Row | None:
        """Return the row of key, or None if it is absent. Without an option, the read is linearizable."""
        request = api.GetRequest(
            key=encode_text(key),
            snapshot=build_snapshot(cut, as_of, pin),
            max_staleness_ms=convert_duration("max_staleness", max_staleness),
            min_revision=min_revision,
        )
        response = await self._connection.call_read(_STORE + "Get", request, api.GetResponse)
        self._connection.observe_revision(response.revision)
        if not response.HasField("row"):
            return None
        response.row.key = request.key
        return response.row

    async def put(
        self,
        key: Text,
        value: Text,
        *,
        if_revision: int | None = None,
        ttl: float | None = None,
        lease: int = 0,
        fence: FencingToken | None = None,
    ) -> int:
        """Store value, and return the revision of the write. An if_revision of 0 requires that key is absent."""
        request = api.PutRequest(
            key=encode_text(key),
            value=encode_text(value),
            if_revision=if_revision,
            ttl_ms=convert_duration("ttl", ttl),
            lease=lease,
            fence_lease=fence.lease if fence else 0,
        )
        metadata = _build_fence_metadata(fence)
        response = await self._connection.call_write(_STORE + "Put", request, api.WriteResponse, metadata)
        self._connection.observe_revision(response.revision)
        return response.revision

    async def delete(self, key: Text, *, if_revision: int | None = None, fence: FencingToken | None = None) -> int:
        """Delete key, and return the revision of the write. Raise NotFoundError if key is absent."""
        if fence:
            conditions = [] if if_revision is None else [compare_revision(key, "=", if_revision)]
            transaction = await self._commit_transaction(conditions, [build_delete(key)], None, fence)
            if transaction.results[0].count == 0:
                raise NotFoundError(f"key {key!r} does not exist")
            return transaction.revision
        request = api.DeleteRequest(key=encode_text(key), if_revision=if_revision)
        response = await self._connection.call_write(_STORE + "Delete", request, api.WriteResponse)
        self._connection.observe_revision(response.revision)
        return response.revision

    async def increment(
        self,
        key: Text,
        delta: int = 1,
        *,
        minimum: int | None = None,
        maximum: int | None = None,
        fence: FencingToken | None = None,
    ) -> Counter:
        """Add delta to a counter, which starts at 0. Raise ConditionFailedError if the result would exceed a bound."""
        if fence:
            operation = build_increment(key, delta, minimum=minimum, maximum=maximum)
            transaction = await self._commit_transaction([], [operation], None, fence)
            return Counter(transaction.results[0].counter, transaction.revision)
        request = api.IncrementRequest(key=encode_text(key), delta=delta, min=minimum, max=maximum)
        response = await self._connection.call_write(_STORE + "Increment", request, api.IncrementResponse)
        self._connection.observe_revision(response.revision)
        return Counter(response.value, response.revision)

    async def run_transaction(
        self,
        operations: Sequence[api.TxnOperation],
        *,
        conditions: Sequence[txn_pb2.TxnCondition] = (),
        otherwise: Sequence[api.TxnOperation] | None = None,
        fence: FencingToken | None = None,
    ) -> api.TxnResponse:
        """Run operations atomically if all conditions hold. If not, run otherwise or raise ConditionFailedError."""
        return await self._commit_transaction(conditions, operations, otherwise, fence)

    async def _commit_transaction(
        self,
        conditions: Sequence[txn_pb2.TxnCondition],
        success: Sequence[api.TxnOperation],
        failure: Sequence[api.TxnOperation] | None,
        fence: FencingToken | None,
    ) -> api.TxnResponse:
        request = api.TxnRequest(conditions=conditions, success=success, failure=failure)
        if fence is None and all(operation.HasField("read") for operation in (*request.success, *request.failure)):
            response = await self._connection.call_read(_STORE + "Txn", request, api.TxnResponse)
        else:
            request.fence_lease = fence.lease if fence else 0
            metadata = _build_fence_metadata(fence)
            response = await self._connection.call_write(_STORE + "Txn", request, api.TxnResponse, metadata)
        self._connection.observe_revision(response.revision)
        if failure is None and not response.succeeded:
            detail = api.Error(code=api.ERROR_CODE_CONDITION_FAILED, revision=response.revision)
            raise ConditionFailedError("a condition of the transaction does not hold", detail)
        return response

    async def update_keys(
        self,
        keys: Sequence[Key],
        build_operations: Callable[[Mapping[Key, api.Row]], Sequence[api.TxnOperation]],
        *,
        fence: FencingToken | None = None,
    ) -> api.TxnResponse:
        """Read keys at one revision, and run the operations that build_operations returns for their rows.

        Absent keys have no entry. If one of keys has changed meanwhile, nothing is written and build_operations is
        called again, so it must have no other effect. Its exceptions end the call.
        """
        if isinstance(keys, str | bytes):
            raise TypeError(f"keys is {keys!r}; it must be a list of keys")
        backoff = self._connection.start_backoff()
        while True:
            current = await self._commit_transaction([], [build_read(key) for key in keys], None, None)
            rows = {key: result.rows[0] for key, result in zip(keys, current.results, strict=True) if result.rows}
            conditions = [compare_revision(key, "=", rows[key].revision if key in rows else 0) for key in keys]
            response = await self._commit_transaction(conditions, build_operations(rows), [], fence)
            if response.succeeded:
                return response
            conflict = api.Error(code=api.ERROR_CODE_OVERLOADED, message="the keys have changed in each attempt")
            await backoff.wait_for_retry(convert_error(conflict))

    async def list_rows(
        self, prefix: Text, *, start: Text = b"", end: Text = b"", limit: int | None = None
    ) -> AsyncGenerator[api.Row, None]:
        """Yield up to limit current rows in key order. Unlike those of scan, they need not have existed together."""
        request = api.ListRequest(range=build_range(prefix, start, end))
        remaining_count = math.inf if limit is None else limit
        while remaining_count > 0:
            request.limit = int(min(remaining_count, _MAX_PAGE_ROW_COUNT))
            page = await self._connection.call_read(_STORE + "List", request, api.ListResponse)
            self._connection.observe_revision(page.revision)
            for row in page.rows:
                yield row
            remaining_count = remaining_count - len(page.rows) if page.next_key else 0
            request.range.start = page.next_key

    async def get_cut(self, *, complete_through: int | None = None) -> api.Cut:
        """Return the latest cut, or wait for the first that has all writes through the revision complete_through."""
        request = api.GetCutRequest(complete_through=complete_through)
        return await self._connection.call_read(_STORE + "GetCut", request, api.Cut)

    async def scan(
        self,
        prefix: Text,
        *,
        start: Text = b"",
        end: Text = b"",
        cut: int | None = None,
        as_of: int | None = None,
        pin: str | None = None,
    ) -> AsyncGenerator[api.Row, None]:
        """Yield the rows of one snapshot in key order. The default is the latest cut."""
        request = api.ScanRequest(range=build_range(prefix, start, end), snapshot=build_snapshot(cut, as_of, pin))

        def advance_request(page: api.ScanResponse) -> bool:
            request.range.start = page.next_key
            request.snapshot.CopyFrom(page.snapshot)
            return bool(page.next_key)

        connection = self._connection
        pages = connection.read_stream(_STORE + "Scan", request, api.ScanResponse, advance_request, connection.timeout)
        async with aclosing(pages):
            async for page in pages:
                connection.observe_revision(max((row.revision for row in page.rows), default=0))
                for row in page.rows:
                    yield row

    async def watch(
        self,
        prefix: Text,
        *,
        start: Text = b"",
        end: Text = b"",
        from_revision: int | None = None,
        resume_token: bytes = b"",
        ordered: bool = False,
        with_previous: bool = False,
    ) -> AsyncGenerator[feed_pb2.WatchUpdate, None]:
        """Yield each write once, and an update without changes about every second. It outlasts any outage.

        Without from_revision or resume_token, the watch has the writes that start after its first update.
        """
        watch = feed_pb2.StartWatch(
            range=build_range(prefix, start, end),
            from_revision=from_revision,
            resume_token=resume_token,
            ordered=ordered,
            with_previous=with_previous,
        )
        request = feed_pb2.WatchRequest(start=[watch])

        def advance_request(response: feed_pb2.WatchResponse) -> bool:
            token = request.start[0].resume_token
            for update in response.updates:
                if update.HasField("error"):
                    # No update of this response is yielded, so request keeps the token of the previous one.
                    raise convert_error(update.error)
                token = update.resume_token or token
                self._connection.observe_revision(max((change.revision for change in update.changes), default=0))
            request.start[0].resume_token = token
            return True

        responses = self._connection.read_stream(
            _FEED + "Watch", request, feed_pb2.WatchResponse, advance_request, math.inf
        )
        async with aclosing(responses):
            async for response in responses:
                for update in response.updates:
                    yield update

    @asynccontextmanager
    async def hold_lease(self, *, ttl: float = 10) -> AsyncIterator[Lease]:
        """Hold a new lease during a `with` block. Its exit deletes the keys of the lease."""
        request = proxy_pb2.HoldLeaseRequest(ttl_ms=convert_duration("ttl", ttl))
        connection, response_type = self._connection, proxy_pb2.HoldLeaseResponse
        stream, response = await open_hold(
            connection, _PROXY + "HoldLease", lambda: request, response_type, connection.timeout
        )
        lease = Lease(response.lease, response.remaining_ms)
        async with keep_lease(connection, lease, stream, response_type):
            yield lease

    @asynccontextmanager
    async def hold_lock(
        self, key: Text, value: Text = b"", *, ttl: float = 10, wait: float = math.inf
    ) -> AsyncIterator[Lock]:
        """Hold the lock key during a `with` block. Raise ConditionFailedError if another holder outlasts wait.

        By default it waits without a limit, also through outages.
        """
        if not wait >= 0:
            raise ValueError(f"wait is {wait!r}; it must be at least 0")
        request = proxy_pb2.HoldLockRequest(
            key=encode_text(key), value=encode_text(value), ttl_ms=convert_duration("ttl", ttl)
        )
        end_time = time.monotonic() + wait

        def build_request() -> proxy_pb2.HoldLockRequest:
            if wait < math.inf:
                request.wait_ms = max(int((end_time - time.monotonic()) * 1000), 0)
            return request

        connection, response_type = self._connection, proxy_pb2.HoldLockResponse
        stream, response = await open_hold(
            connection, _PROXY + "HoldLock", build_request, response_type, wait + connection.timeout
        )
        token = FencingToken(response.token.key, response.token.lease, response.token.revision)
        lock = Lock(token, response.remaining_ms)
        async with keep_lease(connection, lock, stream, response_type):
            yield lock

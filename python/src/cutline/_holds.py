"""Leases and locks, which the proxy holds while a stream is open. proxy.proto defines those streams."""

import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from google.protobuf.message import Message

from cutline._connection import Backoff, Connection, encode_request, logger
from cutline._errors import CutlineError, NoResponseError
from cutline._requests import FencingToken
from cutline._transport import Stream
from cutline.v1 import leases_pb2, proxy_pb2

HoldResponse = TypeVar("HoldResponse", proxy_pb2.HoldLeaseResponse, proxy_pb2.HoldLockResponse)

# It is short, because a lease also expires by itself.
_REVOCATION_TIMEOUT = 2.0


class Lease:
    """A lease that the proxy renews. Pass id as the `lease` of a put."""

    def __init__(self, lease_id: int, remaining_ms: int) -> None:
        self.id = lease_id
        self._end_time = time.monotonic() + remaining_ms / 1000
        self._has_ended = False

    @property
    def is_held(self) -> bool:
        """Whether the proxy still confirms the lease. Once it is False, it stays so."""
        if time.monotonic() >= self._end_time:
            self._has_ended = True
        return not self._has_ended


class Lock(Lease):
    """A lease with the key of a lock. Pass token as the `fence` of each write that the lock protects."""

    def __init__(self, token: FencingToken, remaining_ms: int) -> None:
        super().__init__(token.lease, remaining_ms)
        self.token = token


async def open_hold(
    connection: Connection,
    method: str,
    build_request: Callable[[], Message],
    response_type: type[HoldResponse],
    timeout: float,
) -> tuple[Stream, HoldResponse]:
    """Call method until a stream has its first response."""
    backoff = Backoff(connection.transport, timeout)
    is_failure_logged = False
    while True:
        stream = connection.transport.open_stream(method, encode_request(build_request()))
        try:
            encoded = await stream.receive_message(backoff.get_remaining_time())
            if encoded is None:
                raise NoResponseError("the stream has ended without a response")
            return stream, response_type.FromString(encoded)
        except BaseException as failure:
            stream.cancel_call()
            if not isinstance(failure, CutlineError | NoResponseError):
                raise
            await backoff.wait_for_retry(failure)
            if not is_failure_logged:
                logger.warning("repeating %s after an error: %s", method, failure)
                is_failure_logged = True


@contextlib.asynccontextmanager
async def keep_lease(
    connection: Connection, lease: Lease, stream: Stream, response_type: type[HoldResponse]
) -> AsyncIterator[None]:
    """Keep lease.is_held current with the responses of stream, and revoke lease at the exit."""

    async def read_confirmations() -> None:
        try:
            with contextlib.suppress(CutlineError, NoResponseError):
                while (encoded := await stream.receive_message(lease._end_time - time.monotonic())) is not None:
                    # After a pause of this process, the stream has old responses, which prove nothing.
                    if not lease.is_held:
                        break
                    lease._end_time = time.monotonic() + response_type.FromString(encoded).remaining_ms / 1000
        finally:
            lease._has_ended = True

    try:
        connection.transport.start_task(read_confirmations())
        yield
    finally:
        lease._has_ended = True
        try:
            # Canceling the stream would also revoke the lease, but only after the return of this function.
            with contextlib.suppress(CutlineError, NoResponseError):
                request = leases_pb2.RevokeLeaseRequest(id=lease.id).SerializeToString()
                await connection.transport.call_method(
                    "/cutline.v1.Leases/RevokeLease", request, _REVOCATION_TIMEOUT, ()
                )
        finally:
            stream.cancel_call()

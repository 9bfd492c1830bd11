"""Repeats calls and resumes streams, so that they survive a restart of the proxy."""

import logging
import os
import random
import threading
import time
from collections.abc import AsyncGenerator, Callable
from typing import TypeVar

from google.protobuf.message import Message

from cutline._errors import (
    CutlineError,
    InternalError,
    InvalidRequestError,
    NoResponseError,
    OutcomeUnknownError,
    RefusedError,
)
from cutline._transport import Metadata, Transport
from cutline.v1 import cutline_pb2 as api

Response = TypeVar("Response", bound=Message)
WriteRequest = api.PutRequest | api.DeleteRequest | api.IncrementRequest | api.TxnRequest

# All durations are in seconds.
MAX_TIMEOUT = 55.0
# The deadline of a write is this much later than its timeout, because the time of a cell can lead that of the proxy.
_DEADLINE_MARGIN = 2.0
_MAX_CLOCK_SAMPLE_AGE = 5.0
_MIN_BACKOFF = 0.01
_MAX_BACKOFF = 0.25
_MAX_RESPONSE_MARGIN = 0.5
# No valid request is larger. gRPC rejects a much larger one with an error that looks like a lost response.
_MAX_REQUEST_BYTES = 3 << 20

_RETRYABLE_CODES = (api.ERROR_CODE_UNAVAILABLE, api.ERROR_CODE_OVERLOADED, api.ERROR_CODE_OUTCOME_UNKNOWN)

logger = logging.getLogger("cutline")


def encode_request(request: Message) -> bytes:
    encoded = request.SerializeToString()
    if len(encoded) > _MAX_REQUEST_BYTES:
        message = f"the request has {len(encoded)} bytes; a value may have 1 MiB, and a transaction 2 MiB"
        raise InvalidRequestError(message, api.Error(code=api.ERROR_CODE_INVALID, message=message))
    return encoded


class Backoff:
    """Spaces the attempts of one request, and ends them after timeout."""

    def __init__(self, transport: Transport, timeout: float) -> None:
        self._transport = transport
        self._timeout = timeout
        self._end_time = time.monotonic() + timeout
        self._delay = _MIN_BACKOFF

    def get_remaining_time(self) -> float:
        return self._end_time - time.monotonic()

    async def wait_for_retry(self, failure: CutlineError | NoResponseError) -> None:
        """Wait before the next attempt. Raise failure if it is final, and RefusedError at the timeout."""
        detail = failure.detail if isinstance(failure, CutlineError) else None
        if detail is not None and detail.code not in _RETRYABLE_CODES:
            raise failure
        delay = max(self._delay, detail.retry_after_ms / 1000 if detail else 0) * random.uniform(1, 1.5)
        # An attempt without time for its response would turn a refusal into an unknown outcome.
        if delay + min(self._timeout / 4, _MAX_RESPONSE_MARGIN) >= self.get_remaining_time():
            raise RefusedError(f"no success within the timeout of {self._timeout:g} s: {failure}", detail) from None
        self._delay = min(2 * self._delay, _MAX_BACKOFF)
        await self._transport.sleep_for(delay)


class Connection:
    """The calls of one client to its proxy. It is safe for concurrent use."""

    def __init__(self, transport: Transport, timeout: float) -> None:
        if not 0 < timeout <= MAX_TIMEOUT:
            raise ValueError(f"timeout is {timeout!r}; it must be above 0 and at most {MAX_TIMEOUT:g} s")
        self.transport = transport
        self.timeout = timeout
        self.highest_revision = 0
        self._revision_mutex = threading.Lock()
        # A cluster time in microseconds, and the monotonic time of its arrival.
        self._clock_sample: tuple[int, float] | None = None

    def observe_revision(self, revision: int) -> None:
        """Order all later writes after revision. The proxy does the same, but forgets it in a restart."""
        with self._revision_mutex:
            self.highest_revision = max(self.highest_revision, revision)

    def start_backoff(self) -> Backoff:
        return Backoff(self.transport, self.timeout)

    async def _send_attempt(
        self, method: str, request: Message, response_type: type[Response], backoff: Backoff, metadata: Metadata = ()
    ) -> Response:
        encoded = encode_request(request)
        try:
            response = await self.transport.call_method(method, encoded, backoff.get_remaining_time(), metadata)
        except NoResponseError:
            # Later writes first ask for the time again. While the proxy is down they are thus never sent, and end
            # as refused instead of unknown.
            self._clock_sample = None
            raise
        return response_type.FromString(response)

    async def call_read(self, method: str, request: Message, response_type: type[Response]) -> Response:
        """Repeat a request without effects until it has a final result."""
        backoff = self.start_backoff()
        while True:
            try:
                return await self._send_attempt(method, request, response_type, backoff)
            except (CutlineError, NoResponseError) as failure:
                await backoff.wait_for_retry(failure)

    async def _estimate_cluster_time(self, backoff: Backoff) -> int:
        sample = self._clock_sample
        while sample is None or time.monotonic() - sample[1] > _MAX_CLOCK_SAMPLE_AGE:
            try:
                response = await self._send_attempt(
                    "/cutline.v1.Store/Batch", api.BatchRequest(), api.BatchResponse, backoff
                )
                if response.cluster_time == 0:
                    raise NoResponseError("the proxy has no cluster time yet")
                sample = self._clock_sample = (response.cluster_time, time.monotonic())
            except (CutlineError, NoResponseError) as failure:
                await backoff.wait_for_retry(failure)
        return sample[0] + int((time.monotonic() - sample[1]) * 1e6)

    async def call_write(
        self, method: str, request: WriteRequest, response_type: type[Response], metadata: Metadata = ()
    ) -> Response:
        """Repeat a write under one request ID, so that it takes effect at most once. See "Safe retries" in api.md."""
        backoff = self.start_backoff()
        cluster_time = await self._estimate_cluster_time(backoff)
        request.options.request_id = os.urandom(16)
        request.options.deadline = cluster_time + int((backoff.get_remaining_time() + _DEADLINE_MARGIN) * 1e6)
        request.options.after_revision = max(request.options.after_revision, self.highest_revision)
        is_uncertain = False
        try:
            while True:
                try:
                    return await self._send_attempt(method, request, response_type, backoff, metadata)
                except (CutlineError, NoResponseError) as failure:
                    is_uncertain |= isinstance(failure, NoResponseError | OutcomeUnknownError | InternalError)
                    await backoff.wait_for_retry(failure)
        except CutlineError as error:
            # Only the cell knows the result of an earlier attempt, and only its errors have a revision.
            if is_uncertain and (error.detail.revision == 0 or isinstance(error, RefusedError | InternalError)):
                raise OutcomeUnknownError(f"the write may have taken effect: {error}", error.detail) from None
            self.observe_revision(error.detail.revision)
            raise

    async def read_stream(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        advance_request: Callable[[Response], bool],
        resume_timeout: float,
    ) -> AsyncGenerator[Response, None]:
        """Yield the responses of request, and send it again after a failure.

        advance_request changes request so that it continues after a response, and returns False after the last one.
        The first response may take the timeout of the connection, and each later one resume_timeout.
        """
        backoff = self.start_backoff()
        is_failure_logged = True
        while True:
            stream = self.transport.open_stream(method, encode_request(request))
            try:
                while (encoded := await stream.receive_message(backoff.get_remaining_time())) is not None:
                    response = response_type.FromString(encoded)
                    has_more = advance_request(response)
                    yield response
                    if not has_more:
                        return
                    backoff = Backoff(self.transport, resume_timeout)
                    is_failure_logged = False
                raise NoResponseError("the stream has ended before its last response")
            except (CutlineError, NoResponseError) as error:
                failure = error
            finally:
                stream.cancel_call()
            await backoff.wait_for_retry(failure)
            if not is_failure_logged:
                logger.warning("resuming %s after an error: %s", method, failure)
                is_failure_logged = True

"""All input, output and waiting of the package, once for threads and once for asyncio.

The rest of the package consists of coroutines that await only a Transport. The coroutines of BlockingTransport block
their thread and never suspend, so run_blocking runs the same code without an event loop.
"""

import asyncio
import contextlib
import functools
import math
import os
import queue
import threading
import time
import weakref
from collections.abc import Awaitable, Coroutine
from typing import Any, Protocol, TypeVar

import grpc
from google.protobuf import any_pb2, empty_pb2, unknown_fields

from cutline._errors import InvalidRequestError, NoResponseError, RefusedError, convert_error
from cutline.v1 import cutline_pb2 as api

Result = TypeVar("Result")
Metadata = tuple[tuple[str, str | bytes], ...]

_CHANNEL_OPTIONS = (
    # By default, gRPC waits up to 120 s before it connects to a restarted proxy.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    # A new client must not inherit the backoff of another.
    ("grpc.use_local_subchannel_pool", 1),
    # The variable http_proxy must not divert plaintext calls to another machine.
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", 32 << 20),
)
# The number of the field `details` in google.rpc.Status.
_DETAILS_FIELD_NUMBER = 3


class Stream(Protocol):
    """The responses of one streaming call."""

    async def receive_message(self, timeout: float) -> bytes | None:
        """Return the next response, or None after the last. After an exception, only cancel_call is valid."""

    def cancel_call(self) -> None:
        """End the call, and with it a concurrent receive_message."""


class Transport(Protocol):
    """A connection to the proxy. A failed call raises CutlineError or NoResponseError. Times are in seconds."""

    async def call_method(self, method: str, request: bytes, timeout: float, metadata: Metadata) -> bytes: ...

    def open_stream(self, method: str, request: bytes) -> Stream: ...

    async def sleep_for(self, duration: float) -> None: ...

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None: ...

    async def close_channel(self) -> None: ...


def run_blocking(awaitable: Awaitable[Result]) -> Result:
    """Return the result of awaitable, which may wait only in a BlockingTransport."""
    try:
        next(awaitable.__await__())
    except StopIteration as completion:
        result: Result = completion.value
        return result
    raise AssertionError(f"{awaitable!r} has suspended without an event loop")


def _convert_rpc_error(error: grpc.RpcError) -> Exception:
    for name, value in error.trailing_metadata() or ():
        if name != "grpc-status-details-bin":
            continue
        # Reading google.rpc.Status as unknown fields saves two dependencies.
        fields: Any = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(value))
        for field in fields:
            detail = api.Error()
            if field.field_number == _DETAILS_FIELD_NUMBER and any_pb2.Any.FromString(field.data).Unpack(detail):
                return convert_error(detail)
    if error.code() == grpc.StatusCode.UNIMPLEMENTED:
        return InvalidRequestError(f"the server is not `cutline proxy`, or is of an older release: {error.details()}")
    return NoResponseError(f"{error.code().name}: {error.details()}")


class _ForkGuard:
    """Refuses calls in a process whose parent has used gRPC through this package before the fork.

    gRPC does not survive a fork. With grpcio 1.83, each call of the child ignores its timeout and never returns, even
    on a new channel. On an inherited channel, the child also writes to the connection of the parent.
    """

    def __init__(self) -> None:
        self._process_id: int | None = None

    def is_forked(self) -> bool:
        return self._process_id not in (None, os.getpid())

    def record_use(self) -> None:
        """Precede each use of gRPC. Raise RuntimeError if an ancestor of this process has called it."""
        if self.is_forked():
            raise RuntimeError(
                f"process {self._process_id} has called the proxy before its fork, which gRPC does not support; "
                "make the first call after the fork, or use the start method 'spawn' of multiprocessing"
            )
        self._process_id = os.getpid()


_fork_guard = _ForkGuard()


def _create_closed_error() -> RefusedError:
    return RefusedError("the client is closed")


def _create_silence_error(timeout: float) -> NoResponseError:
    return NoResponseError(f"the stream has been silent for {timeout:.3g} s")


class _BlockingStream:
    """A read of a gRPC stream has no timeout, so a thread reads one response each time that the consumer asks."""

    def __init__(self, call: Any) -> None:
        self._call = call
        self._demands: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._results: queue.SimpleQueue[bytes | Exception | None] = queue.SimpleQueue()
        threading.Thread(target=self._read_messages, name="cutline-stream", daemon=True).start()

    def _read_messages(self) -> None:
        while self._demands.get():
            try:
                self._results.put(next(self._call, None))
            except grpc.RpcError as error:
                self._results.put(_convert_rpc_error(error))
            except ValueError:  # The channel is closed.
                self._results.put(_create_closed_error())
        self._results.put(NoResponseError("the call was canceled"))

    async def receive_message(self, timeout: float) -> bytes | None:
        _fork_guard.record_use()
        self._demands.put(True)
        try:
            result = self._results.get(timeout=None if math.isinf(timeout) else max(timeout, 0))
        except queue.Empty:
            raise _create_silence_error(timeout) from None
        if isinstance(result, Exception):
            raise result
        return result

    def cancel_call(self) -> None:
        if not _fork_guard.is_forked():
            self._call.cancel()
            self._demands.put(False)


class BlockingTransport:
    """The Transport for any number of threads."""

    def __init__(self, address: str) -> None:
        self._address = address
        # The first call opens the channel, so a process can create its client and then fork.
        self._channel: Any = None
        self._is_closed = False
        self._channel_mutex = threading.Lock()
        self._get_unary_method = functools.cache(lambda method: self._channel.unary_unary(method))

    def _open_channel(self) -> None:
        _fork_guard.record_use()
        with self._channel_mutex:
            if self._is_closed:
                raise _create_closed_error()
            if self._channel is None:
                self._channel = grpc.insecure_channel(self._address, _CHANNEL_OPTIONS)

    async def call_method(self, method: str, request: bytes, timeout: float, metadata: Metadata) -> bytes:
        self._open_channel()
        try:
            response: bytes = self._get_unary_method(method)(request, timeout=timeout, metadata=metadata)
        except grpc.RpcError as error:
            raise _convert_rpc_error(error) from None
        except ValueError as error:  # Another thread has closed the channel.
            raise NoResponseError(str(error)) from None
        return response

    def open_stream(self, method: str, request: bytes) -> Stream:
        self._open_channel()
        return _BlockingStream(self._channel.unary_stream(method)(request))

    async def sleep_for(self, duration: float) -> None:
        """Sleep, and meanwhile let the channel connect.

        In grpcio 1.51, a new connection progresses only while a call waits for it, and otherwise once in 5 s.
        An attempt without a connection fails at once, so this waits with a request that has no effect.
        """
        end_time = time.monotonic() + duration
        with contextlib.suppress(grpc.RpcError, ValueError):  # The next attempt reports the failure.
            self._get_unary_method("/cutline.v1.Store/Batch")(b"", timeout=duration, wait_for_ready=True)
        time.sleep(max(end_time - time.monotonic(), 0))

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        threading.Thread(target=run_blocking, args=(coroutine,), name="cutline-task", daemon=True).start()

    async def close_channel(self) -> None:
        if _fork_guard.is_forked():
            return
        with self._channel_mutex:
            self._is_closed = True
        if self._channel is not None:
            self._channel.close()


async def _await_call(awaitable: Awaitable[Result]) -> Result:
    try:
        return await awaitable
    except grpc.RpcError as error:
        raise _convert_rpc_error(error) from None
    except asyncio.CancelledError:
        # gRPC also raises this in a task that nobody has canceled, if its call or its channel was closed.
        task = asyncio.current_task()
        if task is None or task.cancelling():
            raise
        raise NoResponseError("the call was canceled") from None


class _AsyncioStream:
    def __init__(self, call: Any) -> None:
        self._call = call

    async def receive_message(self, timeout: float) -> bytes | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if math.isinf(timeout) else timeout):
                message = await _await_call(self._call.read())
                return message if isinstance(message, bytes) else None
        raise _create_silence_error(timeout)

    def cancel_call(self) -> None:
        self._call.cancel()


class AsyncioTransport:
    """The Transport for the event loop of its first call."""

    def __init__(self, address: str) -> None:
        self._address = address
        self._channel: Any = None
        self._is_closed = False
        # Closing a channel does not end its streams.
        self._streams: weakref.WeakSet[Stream] = weakref.WeakSet()
        # An event loop has only weak references to its tasks.
        self._tasks: set[asyncio.Task[None]] = set()

    def _get_channel(self) -> Any:
        _fork_guard.record_use()
        if self._is_closed:
            raise _create_closed_error()
        if self._channel is None:
            self._channel = grpc.aio.insecure_channel(self._address, _CHANNEL_OPTIONS)
        return self._channel

    async def call_method(self, method: str, request: bytes, timeout: float, metadata: Metadata) -> bytes:
        call: Awaitable[bytes] = self._get_channel().unary_unary(method)(request, timeout=timeout, metadata=metadata)
        return await _await_call(call)

    def open_stream(self, method: str, request: bytes) -> Stream:
        stream = _AsyncioStream(self._get_channel().unary_stream(method)(request))
        self._streams.add(stream)
        return stream

    async def sleep_for(self, duration: float) -> None:
        await asyncio.sleep(duration)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def close_channel(self) -> None:
        self._is_closed = True
        for stream in list(self._streams):
            stream.cancel_call()
        if self._channel is not None:
            await self._channel.close()

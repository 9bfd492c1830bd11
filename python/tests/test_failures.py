"""Tests the handling of failures against a scripted server."""

import asyncio
import os
import tempfile
import threading
import unittest
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
from google.protobuf import any_pb2
from google.protobuf.message import Message

import cutline
from cutline._operations import Operations
from cutline.v1 import cutline_pb2 as api
from cutline.v1 import feed_pb2, proxy_pb2

# Ends a call as a killed proxy does, without a cutline.v1.Error.
DISCONNECT = "disconnect"
# Keeps a call open without a response, as a paused proxy does.
STALL = "stall"

Step = Message | str


class ScriptedProxy:
    """Answers call i with the steps of script[i], and further calls like the last. Batch returns a time."""

    def __init__(self, address: str, script: Sequence[Sequence[Step]]) -> None:
        self.requests: list[bytes] = []
        self._script = script
        self.server = grpc.server(ThreadPoolExecutor(4), handlers=[self])
        self.server.add_insecure_port(address)
        self.server.start()

    def service(self, details: Any) -> Any:
        if details.method.endswith(("/Batch", "/RevokeLease")):
            return grpc.unary_unary_rpc_method_handler(lambda *_: api.BatchResponse(cluster_time=1).SerializeToString())
        return grpc.unary_stream_rpc_method_handler(self._run_steps)

    def _run_steps(self, request: bytes, context: Any) -> Iterator[bytes]:
        self.requests.append(request)
        for step in self._script[min(len(self.requests), len(self._script)) - 1]:
            if isinstance(step, api.Error):
                detail = any_pb2.Any()
                detail.Pack(step)
                status = b"\x1a" + bytes([detail.ByteSize()]) + detail.SerializeToString()
                context.set_trailing_metadata([("grpc-status-details-bin", status)])
                context.abort(grpc.StatusCode.UNKNOWN, "scripted")
            elif isinstance(step, Message):
                yield step.SerializeToString()
            elif step == DISCONNECT:
                context.abort(grpc.StatusCode.UNAVAILABLE, "scripted")
            else:
                has_ended = threading.Event()
                if context.add_callback(has_ended.set):
                    has_ended.wait()


class AsyncioFailuresTest(unittest.IsolatedAsyncioTestCase):
    def create_store(self, timeout: float) -> Operations:
        return cutline.AsyncClient(self.address, timeout=timeout)

    def setUp(self) -> None:
        self.address = "unix:" + os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "proxy.sock")

    def start_proxy(self, *script: Sequence[Step], timeout: float = 50) -> Operations:
        self.proxy = ScriptedProxy(self.address, script)
        self.addCleanup(lambda proxy: proxy.server.stop(None).wait(), self.proxy)
        store = self.create_store(timeout)
        self.addAsyncCleanup(store.close)
        return store

    async def test_attempts_of_a_write_are_equal(self) -> None:
        overloaded, unknown = api.Error(code="ERROR_CODE_OVERLOADED"), api.Error(code="ERROR_CODE_OUTCOME_UNKNOWN")
        store = self.start_proxy([DISCONNECT], [overloaded], [unknown], [api.WriteResponse(revision=7)])
        self.assertEqual(await store.put("key", "value"), 7)
        await store.put("key", "value")
        *attempts, later = (api.PutRequest.FromString(request).options for request in self.proxy.requests)
        self.assertEqual(attempts, [attempts[0]] * 4)
        self.assertEqual(len(attempts[0].request_id), 16)
        self.assertNotEqual(later.request_id, attempts[0].request_id)
        self.assertEqual(later.after_revision, 7)

    async def test_write_is_unknown_until_its_cell_answers(self) -> None:
        unavailable = api.Error(code="ERROR_CODE_UNAVAILABLE", retry_after_ms=60_000, revision=7)
        denied = api.Error(code="ERROR_CODE_PERMISSION_DENIED")
        evaluated = api.Error(code="ERROR_CODE_CONDITION_FAILED", revision=7)
        cases: list[tuple[list[Step], type[Exception]]] = [
            ([unavailable], cutline.RefusedError),
            ([api.Error(code="ERROR_CODE_NO_SPACE")], cutline.RefusedError),
            ([denied], cutline.PermissionDeniedError),
            ([api.Error(code="ERROR_CODE_INTERNAL")], cutline.OutcomeUnknownError),
            ([DISCONNECT, unavailable], cutline.OutcomeUnknownError),
            ([DISCONNECT, denied], cutline.OutcomeUnknownError),
            ([DISCONNECT, api.Error(code="ERROR_CODE_CONDITION_FAILED")], cutline.OutcomeUnknownError),
            ([DISCONNECT, evaluated], cutline.ConditionFailedError),
        ]
        store = self.start_proxy(*([step] for steps, _ in cases for step in steps))
        for steps, expected in cases:
            with self.subTest(steps=steps), self.assertRaises(expected):
                await store.put("key", "value")

    async def test_write_without_a_proxy_is_refused(self) -> None:
        store = self.create_store(timeout=0.1)
        self.addAsyncCleanup(store.close)
        with self.assertRaises(cutline.RefusedError):
            await store.put("key", "value")

    async def test_scan_resumes_at_its_snapshot(self) -> None:
        first = api.ScanResponse(rows=[api.Row(key=b"a")], next_key=b"b", snapshot=api.Snapshot(cut=9))
        store = self.start_proxy([first, DISCONNECT], [], [api.ScanResponse(rows=[api.Row(key=b"b")])])
        self.assertEqual([row.key async for row in store.scan("")], [b"a", b"b"])
        expected = api.ScanRequest(range=api.KeyRange(start=b"b"), snapshot=api.Snapshot(cut=9))
        self.assertEqual(api.ScanRequest.FromString(self.proxy.requests[2]), expected)

    async def test_stalled_scan_is_refused(self) -> None:
        store = self.start_proxy([STALL], timeout=0.2)
        with self.assertRaises(cutline.RefusedError):
            await anext(store.scan(""))

    async def test_watch_resumes_after_its_last_update(self) -> None:
        first, second = (feed_pb2.WatchUpdate(resume_token=token) for token in (b"1", b"2"))
        unavailable = feed_pb2.WatchUpdate(error=api.Error(code="ERROR_CODE_UNAVAILABLE"))
        store = self.start_proxy(
            [feed_pb2.WatchResponse(updates=[first]), feed_pb2.WatchResponse(updates=[second, unavailable])],
            [feed_pb2.WatchResponse(updates=[second]), api.Error(code="ERROR_CODE_EXPIRED")],
        )
        updates = store.watch("")
        self.assertEqual([await anext(updates), await anext(updates)], [first, second])
        self.assertEqual(feed_pb2.WatchRequest.FromString(self.proxy.requests[1]).start[0].resume_token, b"1")
        with self.assertRaises(cutline.ExpiredError):
            await anext(updates)

    async def test_lock_ends_with_its_confirmations(self) -> None:
        for remaining_ms, last_step in ((100, STALL), (600_000, DISCONNECT)):
            response = proxy_pb2.HoldLockResponse(token=proxy_pb2.FencingToken(revision=7), remaining_ms=remaining_ms)
            store = self.start_proxy([DISCONNECT], [response, last_step])
            async with store.hold_lock("key") as lock, asyncio.timeout(60):
                self.assertEqual(lock.token.revision, 7)
                while lock.is_held:
                    await asyncio.sleep(0.01)
            self.proxy.server.stop(None).wait()


class BlockingFailuresTest(AsyncioFailuresTest):
    """Runs the same tests on the transport of Client."""

    def create_store(self, timeout: float) -> Operations:
        return cutline.Client(self.address, timeout=timeout)._operations

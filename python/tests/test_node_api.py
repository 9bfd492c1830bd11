"""Calls a node without the proxy, so that a gRPC and TLS library other than that of Go tests its port.

TestPythonPackage sets CUTLINE_TEST_NODE to the address of the node, and the variables of the TLS files.
"""

import os
import unittest
from pathlib import Path

import grpc
from google.protobuf.message import Message

from cutline.v1 import cutline_pb2 as api


class NodeApiTest(unittest.TestCase):
    def setUp(self) -> None:
        files = (Path(os.environ[f"CUTLINE_TLS_{name}"]).read_bytes() for name in ("CA", "KEY", "CERT"))
        credentials, options = grpc.ssl_channel_credentials(*files), [("grpc.enable_http_proxy", 0)]
        self.channel = self.enterContext(grpc.secure_channel(os.environ["CUTLINE_TEST_NODE"], credentials, options))

    def call_method(self, method: str, request: Message) -> list[bytes]:
        """Return the responses of a unary or streaming method of Store."""
        return list(self.channel.unary_stream(f"/cutline.v1.Store/{method}")(request.SerializeToString(), timeout=50))

    def test_repeated_increment_counts_once(self) -> None:
        key = f"test/{os.urandom(8).hex()}".encode()
        cluster_time = api.BatchResponse.FromString(*self.call_method("Batch", api.BatchRequest())).cluster_time
        options = api.WriteOptions(request_id=os.urandom(16), deadline=cluster_time + 55_000_000)
        request = api.IncrementRequest(key=key, delta=1, options=options)
        first, repeated = (api.IncrementResponse.FromString(*self.call_method("Increment", request)) for _ in range(2))
        self.assertEqual((first.value, repeated), (1, first))

        cut = api.Cut.FromString(*self.call_method("GetCut", api.GetCutRequest(complete_through=first.revision)))
        scan = api.ScanRequest(range=api.KeyRange(prefix=key), snapshot=api.Snapshot(cut=cut.number))
        pages = map(api.ScanResponse.FromString, self.call_method("Scan", scan))
        self.assertEqual([(row.key, row.value) for page in pages for row in page.rows], [(key, b"1")])

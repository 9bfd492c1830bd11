"""Tests that a blocking client connects without the backup poller of gRPC, which runs only every 5 s."""

import os
import subprocess
import sys
import tempfile
import unittest

# The socket appears after the first attempt has failed, as in a restart of the proxy.
PROGRAM = """
import os, sys, threading
import cutline

threading.Timer(0.5, os.symlink, (os.environ["CUTLINE_TEST_PROXY"].removeprefix("unix:"), sys.argv[1])).start()
print(cutline.Client("unix:" + sys.argv[1], timeout=50).get("test/absent"))
"""


class ReconnectionTest(unittest.TestCase):
    def test_blocking_client_connects_without_backup_poller(self) -> None:
        socket_path = os.path.join(self.enterContext(tempfile.TemporaryDirectory()), "proxy.sock")
        environment = os.environ | {"GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS": "0"}
        output = subprocess.check_output([sys.executable, "-c", PROGRAM, socket_path], env=environment, text=True)
        self.assertEqual(output, "None\n")

"""Tests clients in forked processes, on the proxy of test_operations. Each test has its own interpreter."""

import subprocess
import sys
import unittest

PROGRAM = """
import asyncio, os, signal, sys
import cutline

address, key = os.environ["CUTLINE_TEST_PROXY"], "test/" + os.urandom(8).hex()
store = cutline.Client(address, timeout=50)
{parent}
if os.fork() == 0:
    signal.alarm(60)
    try:
        print({child}, flush=True)
    except RuntimeError as error:
        print("refused" if "fork" in str(error) else error, flush=True)
    store.close()
    os._exit(0)
print(os.wait()[1], store.increment(key).value)
"""


def run_forking_program(parent: str, child: str) -> list[str]:
    """Return the result of the expression child, the exit status of its process, and the final counter."""
    program = PROGRAM.format(parent=parent, child=child)
    return subprocess.check_output([sys.executable, "-c", program], text=True).split()


class ForkTest(unittest.TestCase):
    def test_client_without_calls_works_in_both_processes(self) -> None:
        self.assertEqual(run_forking_program("", "store.increment(key).value"), ["1", "0", "2"])

    def test_child_is_refused_after_call_of_parent(self) -> None:
        for child in (
            "store.increment(key)",
            "next(updates)",
            "cutline.Client(address).increment(key)",
            "asyncio.run(cutline.AsyncClient(address).increment(key))",
        ):
            with self.subTest(child=child):
                output = run_forking_program("updates = store.watch(key); next(updates)", child)
                self.assertEqual(output, ["refused", "0", "1"])

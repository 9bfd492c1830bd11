"""Runs `cutline server` processes on loopback, from port $BASE_PORT (16000) on."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.path.abspath(os.environ.get("CUTLINE_BINARY", "bin/cutline"))
REGIONS = ["r00", "r01", "r02"]
ROUND_TRIPS = [[0 if row == column else int(os.environ.get("ROUND_TRIP_MS", "200")) for column in REGIONS] for row in REGIONS]


def run_cutline(nodes, *arguments, timeout="10s", binary=None):
    endpoints = ",".join(node.endpoint for node in nodes)
    return subprocess.run([binary or BINARY, "--endpoints", endpoints, "--timeout", timeout, *map(str, arguments)], capture_output=True, text=True)


def read_lines(nodes, *arguments, **options):
    result = run_cutline(nodes, "--output", "json", *arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(f"cutline {arguments} exited {result.returncode}: {result.stderr}")
    return [json.loads(line) for line in result.stdout.splitlines()]


def read_json(nodes, *arguments, **options):
    return read_lines(nodes, *arguments, **options)[-1]


class Node:
    def __init__(self, testbed, region, index):
        port = int(os.environ.get("BASE_PORT", "16000")) + 2 * len(testbed.nodes)
        self.testbed, self.name, self.region, self.zone = testbed, f"{region}-n{index}", region, f"z{index % 3}"
        self.endpoint, self.peer_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        self.data_directory = os.path.join(testbed.directory, self.name)
        self.environment, self.process, self.binary = {"GOMAXPROCS": "2"}, None, BINARY
        self.set_isolated([])

    def start_server(self, *flags):
        others = ",".join(node.endpoint for node in self.testbed.nodes if node is not self)
        command = [self.binary, "server", "--name", self.name, "--region", self.region, "--zone", self.zone, "--listen", self.endpoint,
                   "--peer-listen", self.peer_address, "--data-dir", self.data_directory, "--join", others,
                   "--link-file", self.data_directory + ".links", *flags]
        with open(self.data_directory + ".log", "a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, **self.environment})

    def set_isolated(self, names):
        with open(self.data_directory + ".tmp", "w") as file:
            json.dump({"regions": REGIONS, "round_trip_ms": ROUND_TRIPS, "isolated": names}, file)
        os.rename(self.data_directory + ".tmp", self.data_directory + ".links")


class Testbed:
    def __init__(self):
        self.directory, self.nodes = tempfile.mkdtemp(prefix="cutline-testbed-"), []

    def add_region(self, region, node_count=3):
        for index in range(node_count):
            self.nodes.append(Node(self, region, index))
        return self.nodes[-node_count:]

    def create_cluster(self, *flags, server_flags=()):
        for node in self.nodes:
            node.start_server(*server_flags)
        result = run_cutline(self.nodes, "init", *flags, timeout="40s", binary=self.nodes[0].binary)
        if result.returncode != 0:
            raise RuntimeError(f"cutline init exited {result.returncode}: {result.stderr}")

    def remove_all(self):
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
        if os.environ.get("KEEP"):
            print("logs are in", self.directory)
        else:
            shutil.rmtree(self.directory)


def run_scenario(scenario):
    """Calls scenario(testbed, is_control), which returns (has_bug, summary)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    testbed = Testbed()
    try:
        has_bug, summary = scenario(testbed, "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"harness error: {error}")
        sys.exit(2)
    finally:
        testbed.remove_all()
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)


def log_message(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def run_logged(nodes, *arguments, **options):
    result = run_cutline(nodes, *arguments, **options)
    log_message(f"cutline {' '.join(arguments)} exited {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def kill_nodes(nodes):
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()

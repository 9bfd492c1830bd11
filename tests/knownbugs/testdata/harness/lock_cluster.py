"""Starts a local cluster with `cutline dev`, and runs client commands against it.

CUTLINE_BINARY overrides bin/cutline. BASE_PORT is the first port; the default of 0 selects free ports.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Optional

BINARY = os.path.abspath(os.environ.get("CUTLINE_BINARY", "bin/cutline"))
JsonObject = dict[str, Any]


class HarnessError(Exception):
    pass


def log_message(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(condition: Callable[[], Any], timeout_s: float, description: str, interval_s: float = 0.1) -> None:
    deadline = time.time() + timeout_s
    while not condition():
        if time.time() > deadline:
            raise HarnessError(f"timeout after {timeout_s} s: {description}")
        time.sleep(interval_s)


def is_running(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/stat") as stat_file:
            is_zombie = stat_file.read().rsplit(")", 1)[1].split()[0] == "Z"
        return not is_zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


class Cluster:
    def __init__(self, *dev_flags: str) -> None:
        self.directory = tempfile.mkdtemp(prefix="cutline-")
        self.nodes: dict[str, JsonObject] = {}
        self.processes: list[subprocess.Popen] = [subprocess.Popen(
            [BINARY, "dev", "--dir", self.directory, "--base-port", os.environ.get("BASE_PORT", "0"), *dev_flags],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]

    def __enter__(self) -> "Cluster":
        try:
            wait_until(lambda: os.path.exists(self.directory + "/cluster.json"), 60, "cluster start")
            with open(self.directory + "/cluster.json") as cluster_file:
                self.nodes = {node["name"]: node for node in json.load(cluster_file)["nodes"]}
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        time.sleep(0.5)
        shutil.rmtree(self.directory, ignore_errors=True)

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in names:
            if self.nodes[name]["pid"]:
                os.kill(self.nodes[name]["pid"], signal_number)

    def kill_node(self, name: str) -> None:
        self.send_signal(signal.SIGKILL, name)
        wait_until(lambda: not is_running(self.nodes[name]["pid"]), 10, f"exit of {name}", 0.01)
        self.nodes[name]["pid"] = 0

    def start_node(self, name: str) -> None:
        node = self.nodes[name]
        with open(node["log_file"], "a") as log_file:
            self.processes.append(subprocess.Popen(node["command"], stdout=log_file, stderr=log_file))
        node["pid"] = self.processes[-1].pid

    def build_command(self, arguments: tuple[object, ...], via: Optional[str]) -> list[str]:
        endpoints = [node["endpoint"] for node in self.nodes.values()
                     if node["pid"] and via in (None, node["name"], node["region"])]
        if not endpoints:
            raise HarnessError(f"no running node matches via={via}")
        return [BINARY, "--endpoints", ",".join(endpoints), *map(str, arguments)]

    def run_command(self, *arguments: object, via: Optional[str] = None, check: bool = False,
                    verbose: bool = False) -> subprocess.CompletedProcess:
        result = subprocess.run(self.build_command(arguments, via), capture_output=True, text=True, timeout=120)
        if verbose:
            output = (result.stdout + result.stderr).rstrip()
            log_message(f"cutline {' '.join(map(str, arguments))} -> exit {result.returncode}\n{output}")
        if check and result.returncode != 0:
            raise HarnessError(f"{arguments} exited {result.returncode}: {result.stderr.strip()}")
        return result

    def start_command(self, *arguments: object, via: Optional[str] = None) -> subprocess.Popen:
        self.processes.append(subprocess.Popen(self.build_command(arguments, via), stdout=subprocess.DEVNULL))
        return self.processes[-1]

    def get_json(self, *arguments: object, via: Optional[str] = None) -> JsonObject:
        return json.loads(self.run_command(*arguments, "-o", "json", via=via, check=True).stdout.splitlines()[0])

    def wait_until_healthy(self) -> None:
        wait_until(lambda: all(cell["state"] == "healthy" for cell in self.get_json("status")["cells"]), 40, "healthy cells")


def run_main(run_scenario: Callable[[bool], tuple[bool, str]]) -> None:
    """run_scenario(is_control) returns (has_bug, summary)."""
    try:
        has_bug, summary = run_scenario("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)


def build_program(output_directory: str) -> str:
    """Builds the Go files beside this module against the checkout in the working directory."""
    module_directory = tempfile.mkdtemp(dir=output_directory)
    source_directory = os.path.dirname(os.path.abspath(__file__))
    for name in os.listdir(source_directory):
        if name.endswith(".go"):
            shutil.copy(os.path.join(source_directory, name), module_directory)
    shutil.copy("go.sum", module_directory)
    with open("go.mod") as module_file:
        module = module_file.read().replace("module github.com/muralto/cutline", "module reproduction", 1)
    module += f"\nrequire github.com/muralto/cutline v0.0.0\nreplace github.com/muralto/cutline => {os.getcwd()}\n"
    with open(os.path.join(module_directory, "go.mod"), "w") as module_file:
        module_file.write(module)
    subprocess.run(["go", "build", "-mod=mod", "-o", "program", "."], cwd=module_directory, check=True)
    return os.path.join(module_directory, "program")


def run_program(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    """Runs the Go scenario against cluster, and returns (has_bug, summary)."""
    command = [build_program(cluster.directory), cluster.directory + "/cluster.json", str(is_control)]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=240)
    if result.returncode not in (0, 1):
        raise HarnessError(f"the program exited {result.returncode}: {result.stdout}")
    return result.returncode == 1, result.stdout.strip()

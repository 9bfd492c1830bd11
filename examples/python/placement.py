"""A placement service on `cutline proxy`. It has no retry or failover code.

Start `cutline dev` and a proxy, as in docs/python.md, and make the keys of the service one key group:

    cutline rule set placement/ --group-depth 1
    python placement.py unix:/tmp/cutline.sock

It answers one command for each line of standard input. "Client conformance" in docs/testing.md lists the commands.
"""

import sys
from collections.abc import Iterator

import cutline

PREFIX = "placement/"
COUNT_KEY = PREFIX + "count"
VM_PREFIX = PREFIX + "vm/"
MAX_VM_COUNT = 1_000_000


def place_vm(store: cutline.Client, name: str) -> str:
    """Creates the record of a VM and charges the quota in one transaction."""
    key = VM_PREFIX + name
    try:
        response = store.run_transaction(
            [cutline.build_increment(COUNT_KEY, maximum=MAX_VM_COUNT), cutline.build_put(key, "placed")],
            conditions=[cutline.require_absent(key)],
        )
    except cutline.ConditionFailedError:  # The VM exists, or the quota is exhausted.
        return "rejected"
    return f"{response.results[0].counter} {response.revision}"


def compute_bill(store: cutline.Client) -> str:
    """Returns the used quota and the number of rows, both at the latest cut."""
    vm_count = row_count = 0
    for row in store.scan(PREFIX):
        row_count += 1
        if row.key == COUNT_KEY.encode():
            vm_count = int(row.value)
    return f"{vm_count} {row_count}"


def print_changes(store: cutline.Client) -> None:
    for update in store.watch(PREFIX, from_revision=0):
        for change in update.changes:
            print(change.key.decode(errors="backslashreplace"), change.revision, flush=True)


def write_as_leader(store: cutline.Client, key: str, lock: cutline.Lock) -> str:
    """The fence rejects the write if the lock is lost, even if this process has not noticed the loss."""
    try:
        return str(store.put(key, str(lock.token.revision), fence=lock.token))
    except cutline.ConditionFailedError:
        return "fenced"
    except cutline.OutcomeUnknownError:
        return "unknown"


def serve_as_leader(store: cutline.Client, lock_key: str, commands: Iterator[list[str]]) -> None:
    """Holds the lock until the command `unlock`, or the end of the commands."""
    with store.hold_lock(lock_key, ttl=2) as lock:
        print(lock.token.revision, flush=True)
        for command in commands:
            match command:
                case ["write", key]:
                    print(write_as_leader(store, key, lock), flush=True)
                case ["unlock"]:
                    break
                case _:
                    print("usage: write KEY | unlock", flush=True)
    print("unlocked", flush=True)


def serve_commands(store: cutline.Client, commands: Iterator[list[str]]) -> None:
    for command in commands:
        match command:
            case ["increment", key]:
                print(store.increment(key).value, flush=True)
            case ["place", name]:
                print(place_vm(store, name), flush=True)
            case ["bill"]:
                print(compute_bill(store), flush=True)
            case ["watch"]:
                print_changes(store)
            case ["lock", key]:
                serve_as_leader(store, key, commands)
            case _:
                print("usage: increment KEY | place NAME | bill | watch | lock KEY", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: placement.py PROXY_ADDRESS")
    with cutline.Client(sys.argv[1], timeout=50) as client:
        serve_commands(client, (line.split() for line in sys.stdin))

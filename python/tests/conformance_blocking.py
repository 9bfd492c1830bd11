"""The program of TestClientConformance on cutline.Client. docs/testing.md defines its commands."""

import sys

import cutline


def write_token(store: cutline.Client, key: str, lock: cutline.Lock) -> int | str:
    try:
        return store.put(key, str(lock.token.revision), fence=lock.token)
    except cutline.ConditionFailedError:
        return "fenced"
    except cutline.OutcomeUnknownError:
        return "unknown"


def run_command(store: cutline.Client, command: str) -> None:
    match command.split():
        case ["increment", key]:
            print(store.increment(key).value)
        case ["place", name]:
            response = store.run_transaction(
                [cutline.build_increment("placement/count"), cutline.build_put(f"placement/vm/{name}", "")]
            )
            print(response.results[0].counter, response.revision)
        case ["bill"]:
            rows = list(store.scan("placement/"))
            print(sum(int(row.value) for row in rows if row.key == b"placement/count"), len(rows))
        case ["watch"]:
            for update in store.watch("placement/", from_revision=0):
                for change in update.changes:
                    print(change.key.decode(), change.revision, flush=True)
        case ["lock", key]:
            with store.hold_lock(key, ttl=2) as lock:
                print(lock.token.revision, flush=True)
                while (line := sys.stdin.readline().strip()).startswith("write "):
                    print(write_token(store, line.removeprefix("write "), lock), flush=True)
            print("unlocked")
        case _:
            raise ValueError(f"unknown command {command!r}")
    sys.stdout.flush()


def run_commands(address: str) -> None:
    with cutline.Client(address, timeout=50) as store:
        for command in sys.stdin:
            run_command(store, command)


run_commands(sys.argv[1])

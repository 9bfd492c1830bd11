"""The program of TestClientConformance on cutline.AsyncClient. docs/testing.md defines its commands."""

import asyncio
import sys

import cutline


async def read_line() -> str:
    line: str = await asyncio.to_thread(sys.stdin.readline)
    return line.strip()


async def write_token(store: cutline.AsyncClient, key: str, lock: cutline.Lock) -> int | str:
    try:
        return await store.put(key, str(lock.token.revision), fence=lock.token)
    except cutline.ConditionFailedError:
        return "fenced"
    except cutline.OutcomeUnknownError:
        return "unknown"


async def run_command(store: cutline.AsyncClient, command: str) -> None:
    match command.split():
        case ["increment", key]:
            print((await store.increment(key)).value)
        case ["place", name]:
            response = await store.run_transaction(
                [cutline.build_increment("placement/count"), cutline.build_put(f"placement/vm/{name}", "")]
            )
            print(response.results[0].counter, response.revision)
        case ["bill"]:
            rows = [row async for row in store.scan("placement/")]
            print(sum(int(row.value) for row in rows if row.key == b"placement/count"), len(rows))
        case ["watch"]:
            async for update in store.watch("placement/", from_revision=0):
                for change in update.changes:
                    print(change.key.decode(), change.revision, flush=True)
        case ["lock", key]:
            async with store.hold_lock(key, ttl=2) as lock:
                print(lock.token.revision, flush=True)
                while (line := await read_line()).startswith("write "):
                    print(await write_token(store, line.removeprefix("write "), lock), flush=True)
            print("unlocked")
        case _:
            raise ValueError(f"unknown command {command!r}")
    sys.stdout.flush()


async def run_commands(address: str) -> None:
    async with cutline.AsyncClient(address, timeout=50) as store:
        while command := await read_line():
            await run_command(store, command)


asyncio.run(run_commands(sys.argv[1]))

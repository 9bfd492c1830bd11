"""The two clients. Each operation is written once, in Operations."""

import functools
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Iterator
from contextlib import AbstractAsyncContextManager, AbstractContextManager, contextmanager
from typing import Concatenate, ParamSpec, Self, TypeVar

from cutline._connection import Connection
from cutline._operations import Operations
from cutline._transport import AsyncioTransport, BlockingTransport, run_blocking

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def _check_address(address: str) -> str:
    if not address.startswith("unix:") and not address.rpartition(":")[2].isdigit():
        raise ValueError(f"address is {address!r}; it must be unix:PATH or HOST:PORT")
    return address


class AsyncClient(Operations):
    """The client of one `cutline proxy` for the tasks of one event loop. Its arguments are those of Client."""

    def __init__(self, address: str, *, timeout: float = 10) -> None:
        super().__init__(Connection(AsyncioTransport(_check_address(address)), timeout))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _convert_call(
    method: Callable[Concatenate[Operations, Parameters], Awaitable[Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    @functools.wraps(method)
    def call(client: "Client", /, *arguments: Parameters.args, **keywords: Parameters.kwargs) -> Result:
        return run_blocking(method(client._operations, *arguments, **keywords))

    return call


def _convert_iterator(
    method: Callable[Concatenate[Operations, Parameters], AsyncGenerator[Result, None]],
) -> Callable[Concatenate["Client", Parameters], Generator[Result, None, None]]:
    @functools.wraps(method)
    def iterate(
        client: "Client", /, *arguments: Parameters.args, **keywords: Parameters.kwargs
    ) -> Generator[Result, None, None]:
        items = method(client._operations, *arguments, **keywords)
        try:
            while True:
                yield run_blocking(anext(items))
        except StopAsyncIteration:
            return
        finally:
            run_blocking(items.aclose())

    return iterate


def _convert_context_manager(
    method: Callable[Concatenate[Operations, Parameters], AbstractAsyncContextManager[Result]],
) -> Callable[Concatenate["Client", Parameters], AbstractContextManager[Result]]:
    @contextmanager
    @functools.wraps(method)
    def hold(client: "Client", /, *arguments: Parameters.args, **keywords: Parameters.kwargs) -> Iterator[Result]:
        manager = method(client._operations, *arguments, **keywords)
        held = run_blocking(manager.__aenter__())
        try:
            yield held
        finally:
            run_blocking(manager.__aexit__(None, None, None))

    return hold


class Client:
    """The client of one `cutline proxy` for any number of threads.

    address is the --listen of the proxy. timeout, in seconds, limits each call with all its attempts.
    """

    def __init__(self, address: str, *, timeout: float = 10) -> None:
        self._operations = Operations(Connection(BlockingTransport(_check_address(address)), timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    close = _convert_call(Operations.close)
    get = _convert_call(Operations.get)
    put = _convert_call(Operations.put)
    delete = _convert_call(Operations.delete)
    increment = _convert_call(Operations.increment)
    run_transaction = _convert_call(Operations.run_transaction)
    update_keys = _convert_call(Operations.update_keys)
    get_cut = _convert_call(Operations.get_cut)
    list_rows = _convert_iterator(Operations.list_rows)
    scan = _convert_iterator(Operations.scan)
    watch = _convert_iterator(Operations.watch)
    hold_lease = _convert_context_manager(Operations.hold_lease)
    hold_lock = _convert_context_manager(Operations.hold_lock)

# The Python package and the conformance test

## The problem

A correct Python client of release 0.5 needed 180 lines for cluster time, request IDs, error details, failover, watches and sessions. `cutline proxy` takes over all that concerns nodes.
One failure remains that no sidecar can hide: its own. If the proxy dies after a commit, only the caller can repeat the write under the same request ID, and only the caller knows the last row or token that it has received.
The package is that remainder, plus types.

All figures are from a machine with a load average of 120 to 200 on 32 cores, so compare them only with each other. Three nodes had four cores, and the proxy and Python one each. Versions were grpcio 1.71 and Python 3.11.

## One implementation for threads and asyncio

| Option | Result |
| --- | --- |
| Two clients, or one generated from the other by removing `await` | Not built. The rules for unknown outcomes would exist twice, or in generated source. |
| Generators that yield effects to two drivers | Not built. Streams need two kinds of `yield`, and the type of each effect's result is lost. |
| The blocking client submits coroutines to a loop in a thread | A median get of 940, 963 and 753 µs. In a process that also ran its own loop, `grpc.aio` logged a `BlockingIOError` for many completions, because all loops share one socket. |
| **Coroutines over a transport; the blocking transport never suspends** | 737, 765 and 545 µs, against 718, 619 and 577 µs for a bare gRPC call. Three alternating runs of 2,000 gets. |

With the last, `next(coroutine.__await__())` runs a whole operation. Three adapters with `ParamSpec` turn calls, iterators and context managers into blocking ones, so `mypy --strict` checks callers of both clients against one signature.

Its cost is in iterators, where each row passes through that adapter. A scan of 500,000 rows of 200 bytes took 0.82, 0.88 and 0.90 s blocking, and 1.39, 0.45 and 0.48 s with asyncio. The process peaked at 82 MiB.
With 64 tasks and 12.5% puts, `AsyncClient` made 5,270 to 5,420 calls/s at 122 to 141 µs of CPU each. That is the rate of unary grpcio against a node in release 0.5. The proxy saves server CPU, not Python's.

A read of a blocking gRPC stream has no timeout, so a paused proxy would hang a scan, and keep `is_held` true. Each blocking stream therefore has a thread, and the consumer waits on a queue.

## Refused or unknown

gRPC does not say whether a failed call was sent. The text "failed to connect to all addresses" would, but is no interface. A write needs the cluster time anyway, for its deadline, and the client keeps a sample for 5 s.
It drops that sample after any call without a response. While the proxy is down, each later write thus fails at the request for the time, before it is sent, and is truthfully refused. Only the writes that met the failure first are unknown.

After an attempt without a response, only an error with a revision settles the write, as in the Go client. A fenced write whose lock was lost between two attempts is therefore unknown.

## What outlasts an outage

Calls and scans end at the timeout. A running watch and a wait for a lock do not, because their caller could only call again, which is retry code. They log one warning instead.
A held lock ends with its proxy. The package could renew the lease through the next proxy, but that would be a second implementation of sessions, and a holder must handle a loss anyway.

## Generated code

The modules of `protoc` are committed, so `pip install ./python` needs no compiler. Code from `protoc` 29 requires a runtime of 5.29, and Debian 12 has 4.21. Code from `protoc` 3.21 loads on both, so `make generate-python` insists on that version.
No check ties the modules to the `.proto` files: a new field is unknown to Python until they are generated again, which is harmless.

`grpcio` has no type annotations, and neither Debian nor conda-forge offered stubs. One module imports it, and passes only bytes.

## The conformance test

Programs answer commands on standard input, and the test holds the workload and all checks. A program is then about 60 lines, and a service in any language can join with a flag.

Each check was tried with a copy of the package that has one fault:

| Fault | Failure |
| --- | --- |
| A new request ID for each attempt | A scan has a count that exceeds its VMs. |
| A scan resumes without its snapshot | A scan has 162 rows and a count of 104, where 129 rows are expected. |
| A watch resumes at the current time | It has 863 of 886 keys. |
| A watch resumes at its start | It never catches up. |
| A put omits its fence | The former holder's write succeeds. |

The first version took 74 to 116 s. There were three causes, and each guess explained only a part:

1. Connections were cut after 4 MiB on both sides of the proxy. Removing that between proxy and nodes gave 79 s, so it was not the main cause.
2. gRPC discards the unread messages of a failed connection, so a cut right after a burst can leave a slow reader without any page. A delay of 100 ms before the cut gave 42 s, but other runs took 64 s and more.
3. A trace of the pages showed the rest: on a busy machine the nodes sent one row of 64 KiB every 10 to 200 ms. With 1.5 MiB instead of 6 MiB in each scan, the test takes 43 s under that load, and 60 s with the race detector.

## Mistakes

- `grpc.aio.Channel.close` does not end open streams. A watch of a closed client continued forever, until the transport tracked and canceled them.
- CI probed for its tools with `import pip, setuptools`, which fails in that order, and so skipped Python with only a line in its summary. It now skips only if it has no way to install them.
- A request above the message limit of gRPC fails without a `cutline.v1.Error`, and so looks like a lost response. The package rejects requests above 3 MiB itself.

## Two faults that depend on the version of grpcio

A placement service that was written from the manual alone passed the conformance test at its first run. Tests with both Debian's grpcio 1.51 and conda-forge's 1.83 then found two bugs.

**Reconnection.** The log of that run showed 8 to 10 s for the blocking client after each restart of the proxy. In 1.51, only a waiting call or a backup poller, once in 5 s, completes a new connection, and each attempt failed at once.

| Time from the new proxy's socket to a result, in 12 restarts | 1.51 | 1.83 |
| --- | --- | --- |
| The backoff sleeps | 4.3-9.6 s | 0.21-0.33 s |
| The backoff waits in an empty `Batch` with `wait_for_ready` | 0.16-0.37 s | 0.01-0.36 s |

`wait_for_ready` on the attempts themselves was not built: a wrong socket path would end as "Deadline Exceeded", and more unsent writes would be unknown. The test disables the backup poller, so it needs no time limit, but it detects the bug only on the older version.

**Fork.** With 1.83, every call in a forked child hung beyond its timeout once the parent had created a channel, even an unused or closed one, and also with `GRPC_ENABLE_FORK_SUPPORT=1`. An inherited client wrote to the connection of the parent,
which the proxy closed for an illegal stream ID. With 1.51, all of those cases worked. The blocking client now opens its channel at the first call, and a child of a process that has made a call raises `RuntimeError` on every version.

## Left out

The package has no change feed, history, pins or administration. The Node.js example asks for the time before each write, and a paused proxy stalls its scans until it continues.

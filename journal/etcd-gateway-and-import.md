# etcd: the HTTP gateway, locks and the import

## Problem

Patroni uses only etcd's HTTP/JSON gateway, and `GET /version` got no response. Clients without a lock library use `v3lock` and `v3election`. No command moved an existing etcd into a namespace.

## Gateway

The routes come from `go.etcd.io/etcd/api/v3`. These ways to connect them were compared by reasoning; only the last was built.

| Option | Result |
| --- | --- |
| Call the service directly | The generated handlers then support no streams, and skip every interceptor: the guard, the cluster check, the restore gate and the memory accounts. |
| One gRPC connection to the node itself, as in etcd | The node's certificate replaces that of the client, and a header that carries the principal must be trusted. |
| **One gRPC connection over a pipe for each HTTP connection** | The pipe carries the TLS state and the address of the client, so no check is written twice. Each connection costs the goroutines and buffers of a gRPC client. |

ALPN still prefers `h2`, because a gRPC client may offer both protocols. `curl` therefore needs `--http1.1` under TLS.

Patroni 3.0.2 with PostgreSQL 15 and two members kept its leader through the kill of a node, and promoted its replica 20 s after the kill of the primary, with a `ttl` of 20 s. That was one run without TLS, and is no test of this repository.

## Locks and elections

`go.etcd.io/etcd/server/v3` has both services, but raises the Raft library to 3.7, and `go install MODULE@VERSION` refuses the `exclude` or `replace` that would prevent that. So the two
wire formats are declared here, and the logic comes from `client/v3/concurrency`, as in etcd. That library has two faults for a server, which `sessions_test.go` shows:

- `Campaign` succeeds once the earlier keys are gone, even if its own lease has ended. The service now reads the owner afterwards.
- A canceled `Lock` deletes its key, even if a retry through another node owns the lock by then. The service deletes it only in a transaction that finds an earlier key.

## Import

It reuses the load of a conversion, so it needed no command and no feature level. The revision jumps, as after a conversion. Continuing at the revision of the source would save
watchers one list, but the source goes on issuing revisions as its leases end, and those would get a second meaning.
Requiring an unchanged source revision would fail whenever a lease ends, so the import reads the later events and accepts only the ends of leases.

The first test failed on a value of 1.4 MiB, because the request had the native limit of 1 MiB.

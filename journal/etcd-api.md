# The etcd API

The problem: etcd clients assume one revision counter, and send one unary gRPC call per operation. Cutline has a revision per cell,
and gets its speed from batched streams.

## Revisions

This was the first design. Its headers went backwards across cells; [Header revisions](etcd-header-revisions.md) has the correction.

| Request | Header revision |
| --- | --- |
| A key, or a range that one cell returns in one page | That cell's revision, from one linearizable read. |
| Any other range | The highest revision of its cells, read linearizably. The range is then read as of it, which advances the other cells and so closes it. |

The node's current time would save the first round, but a cell may be up to a second ahead of it, and the range would then miss an
acknowledged write. The latest cut needs the root, and is not one revision.

A range of 2,048 rows in 10 idle cells took 43 ms, because a scan advances three cells at a time. Advancing all of them first gave 19 ms.

etcd clients cannot send `after_revision`, so each node sends the highest revision that it has returned to any of them.

A progress request is answered per watch. etcd's single response for the whole stream sets the resume point of every watch, so it has
to be at or above each watch's last event and at or below each one's closed revision. Watches of different cells need not have such a
revision.

## Compatibility

Reading etcd's source gave the rules that its API documentation omits: nested comparisons see the state before the transaction, a
comparison of values fails for an absent key, `count` ignores filters, and overlapping deletes are allowed. A differential test against
etcd 3.7.4 then passed at once. Against 3.4.16 it failed on the order of ties in a sort, which etcd does not define; for old servers it
now sorts only by key.

## Throughput

Three nodes of 4 cores, 24 connections, 3,072 or 4,096 calls in flight, thousands of operations/s, one run each. Only figures of one
series are comparable: the same binary gave 345 in series 2 and 224 in series 3, and the cause was not found.

| Series | Variant | read-mostly | write-only |
| --- | --- | --- | --- |
| 1 | A goroutine and a gateway batch per call | 184 | 160 |
| 1 | Calls that are runnable together share a batch (one `Gosched`) | 185 | |
| 1 | That, and 1,024 reused goroutines | 217 | 197 |
| 2 | Reused goroutines only | 246 | |
| 2 | Reused goroutines; batches wait 0.5 ms after one of 8 or more; reads do not select on the shared stop channel | 345 | |
| 2 | The same with 12 and 6 connections | 291, 295 | |
| 3 | The same binary again | 224 | |
| 3 | Batches wait 0.5 ms above 8,000 calls/s per core (kept) | 204 | |
| 3 | That, without the stop channel | 213 | |
| 4 | The kept variant, two runs | 258, 259 | 218, 195 |
| 4 | Alternating with it: no waiting | 259, 236 | 191, 190 |

- Stack growth was 12% of the first profile, which is what reused goroutines remove.
- Yielding gained nothing, so the batches were not forming by themselves.
- Commit 3e7d44c waited only with 256 calls in progress. That reached 211 and 196 in a series of its own. Reads end so soon that the
  count probably stayed lower, so 7b7a4d3 uses the rate, as the event loops do.
- Waiting gains 6% on average in series 4, far less than series 2 had suggested.
- The stop channel stays: its 5% is within the noise, and it lets a stopping node refuse reads at once.

The target of 3 times etcd is missed; [the last section](#rates-before-the-surveys) has the figures. The profile is flat. Per call,
gRPC decodes headers, creates a stream, a context and a timer, and switches goroutines several times. Cutline's handler is 15% of the
samples, and its executors 11%.

Not built: an HTTP/2 server for `Range` and `Put` that feeds the pollers without a goroutine per call. It would have to share each
connection with gRPC, including HPACK state, flow control and the last stream ID of `GOAWAY`, where a mistake repeats a write. The client
takes about 65 µs per call, so even a free server would end near 300 on this machine, about 3.4 times etcd for read-mostly.

## Rates before the surveys

These precede the [surveys of clocks](bugs/etcd-header-omits-write-to-other-cell.md) and the limit of transactions per cell, so later versions are slower. The machine had 32 cores.
`clientv3` ran against Cutline at 7b7a4d3 and against etcd 3.7, alternately, with three nodes of four cores. Reads did not yet advance their cell.

```sh
for store in cutline-etcd-api etcd; do
	comparison/run.sh $store workloads/read-mostly.json --keys 20000 --warmup 1 --duration 3 --in-flight 3072 --connections 24
done
```

| Thousands of operations/s | Cutline | etcd | Worst ratio of a pair | Target |
| --- | --- | --- | --- | --- |
| `read-mostly.json` | 206, **204**, 209 | 87, 89, **87** | 2.3 | 3 (missed) |
| `write-only.json` | 154, **152**, 175 | 61, **58**, 69 | 2.5 | 3 (missed) |

The limit is gRPC's cost of one HTTP/2 stream per operation: about 50 µs of server CPU per call, of which Cutline's own code takes about
a quarter. The generator needs about 65 µs per call, so its 20 cores would end near 300,000. One etcd run failed 1,237 puts.
At ed0d89d, `write-only.json` reached 221, **219** and 225 without a run of etcd in between. Commit 7b7a4d3 reached 218 and 195 in that way, so compare only runs that alternate.

One caller's range in one cell took 0.6 ms, one of 2,048 rows in 10 cells 19 ms, and creating a watch 9 ms (`make bench-txn`).

One kube-apiserver 1.34.3 reached these rates per second at ce75acb, with three members of each store and no CPU limits. The command is
`go test -C comparison -v -run KubernetesRates . -kubernetes-rates`.

| Request | etcd 3.4.16 | Cutline |
| --- | --- | --- |
| Create a ConfigMap, 1 client | 348; 359 | 363; 354 |
| Create a ConfigMap, 64 clients | 6,643; 6,712 | 9,661; 10,153 |
| Create an Event, 64 clients | 6,249; 6,340 | 8,183; 8,123 |
| List 500 unchanged ConfigMaps, 64 clients | 1,372; 1,508 | 614; 615 |

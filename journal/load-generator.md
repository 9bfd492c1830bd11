# Load generator

## Problem

The generator must offer about 1M requests/s from 8 cores, check every answer without a key table, and be repeatable on one
load. A false wrong answer is as harmful as a missed one, because it fails the run.

## Cost per request

A request is one struct and a callback, with no goroutine or timer. A worker issues all arrivals that are due after each
sleep, so the 1 ms granularity of `time.Sleep` delays sends but does not limit the rate. Spinning would remove that delay at
the cost of a core per worker; it was not built. The delay is reported as `send_delay` instead.

`go test -bench Generator -cpu 2 ./internal/tools/bench` measured 1,617 and 1,654 ns and 4 allocations per put (Zipf 1.2, 200-byte
median, no client library) on a shared machine. The largest single item, 13% of the profile, is locking mutexes, most likely
the cache miss in the revision table.

## How many workers

An open loop had one worker for each 50,000 requests/s of the base rate. In a survey of ten untuned workloads, two had a tail that was the generator's own:
a worker fell behind in a burst, and when each request was a message of its own, because the client writes to an idle connection on the caller's goroutine.
The count now follows the highest phase and the message rate. One run each, on three nodes of four cores:

| Workload | Send delay p99, ms | Write p99, ms |
| --- | --- | --- |
| 100,000 requests/s with bursts of 6 times that | 25.5 before, 0.9 after | 31 before, 8.7 after |
| 100,000 requests/s on 8,000 connections | 32 before, 0.9 after | 123 before, 5.9 after |

The other eight had no error and no late scan: lists of 100 and 1,000 rows under churn, 8 kB values, Zipf 1.3 counters, 1,000 scans/s, ascending inserts,
230-byte keys on one connection, and half the requests to other regions.

## Resuming transient keys

An earlier run has inserted and deleted keys, so a later run cannot assume the initial FIFO queue. Options:

| Option | Objection |
| --- | --- |
| Assume the initial queue and tolerate conflicts | Every insert and delete is a no-op until the run passes the earlier one, which falsifies the write rate. |
| Keep the queue's position in a key | An interrupted run loses it, and it depends on the process count. |
| List all keys | Exact, but reads a whole region in each process. |
| Probe a geometric sequence of positions, then bisect the edges | Chosen: about 1,600 gets per class at any scale. It can miss short runs of keys, so an insert conflict is not a wrong answer. |

## Write outage

The longest gap between acknowledgements hides one dead cell behind the others. The longest latency saturates at the 5 s
timeout. The chosen definition, the time until the write or a later one to the same cell is answered, has neither problem. A
`cas` counts from its `get`, because no write is sent while the `get` fails.

## What failed

- A list that reached its limit was first checked only for the drawn key. The test that drops one row from such lists found no
  wrong answer in a whole run. The check now counts the tenant's stable IDs up to the last row.
- The load first slept once per burst of failures, judged by the time since the last sleep. When failures came back inline it
  never slept again, and spun. A pipeline now drains, sleeps and repeats the failed operations.

# Load generator

## Problem

The generator must offer about 1M requests/s from 8 cores, check every answer without a key table, and be repeatable on one
load. A false wrong answer is as harmful as a missed one, because it fails the run.

## Cost per request

A request is one struct and a callback, with no goroutine or timer. A worker issues all arrivals that are due after each
sleep, so the 1 ms granularity of `time.Sleep` delays sends but does not limit the rate. Spinning would remove that delay at
the cost of a core per worker; it was not built. The delay is reported as `send_delay` instead.

`go test -bench Generator -cpu 2 ./internal/bench` measured 1,617 and 1,654 ns and 4 allocations per put (Zipf 1.2, 200-byte
median, no client library) on a shared machine. The largest single item, 13% of the profile, is locking mutexes, most likely
the cache miss in the revision table.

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

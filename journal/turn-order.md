# Reordering the turns of a busy node

## Problem

At 1.84M requests/s, the three loops of a four-core node work for 87-93% of their time. A read took 6 ms and a write 10 ms, although a round trip takes
under 0.1 ms. We suspected the order of the work in a turn, and a read's wait for apply. **Two changes gained; the target p99 of 10 ms is still missed.**

## Method

Commit dbd23ce5 has the last switches as a patch. Variants alternated every 500 ms within a run of 24-42 s, with 192 cells and 3M keys. A run gives the median of each variant's
periods. The table has the median of six such runs, as the p50 in ms. Rows ran on different hosts, with up to 3.3 CPUs of steal, so compare only within a row.

| Variant | Writes without; with | Reads without; with | Decision |
| --- | --- | --- | --- |
| Client loops no longer share the apply of followers | 11.5; 10.6 | 7.1; 5.4 | **Kept** (c838a86d). Both fell in all six runs. |
| Leaders return their results before followers apply | 9.1; 8.4 | 4.7; 4.6 | **Kept** (9f9886d9). Writes fell in all six runs. |
| A cell spaces its small entries by up to 2.5 ms while its loop is over 80% busy | 10.6; 10.0 | 5.4; 5.1 | Removed; 050116da has it. At half the rate, writes rose from 3.6 to 3.9. |
| A busy loop polls for 1 ms before it blocks | 9.1; 8.7 | 4.7; 4.6 | Writes fell in only three runs, and it uses idle CPU time. |
| Messages to peers leave before reads are evaluated | 9.1; 9.1 | 4.7; 4.5 | No clear gain |
| A fixed client interval of 2.5 ms | 9.6; 9.7 | 6.1; 5.9 | No clear gain |
| Results are never held | 9.6; 10.5 | 6.1; 6.7 | Worse |
| A turn reads at most eight client sockets, so that peers are answered sooner | 15.8; 21.6 | 9.9; 11.4 | Worse |
| Reads do not wait for apply | 9.6; 11.2 | 6.1; 6.2 | Incorrect on purpose; the generator reported wrong answers in each run. |

A further series tried windows of one and four uncommitted entries, an apply worker from 32 KiB, and the entry interval from a busy share of 92%. Its host withheld 9-18 CPUs in four runs,
in which a quarter to over half of the requests failed. The other two runs showed no consistent difference.

## Wrong guesses

- **The last row bounds the gain of tracking the keys of unapplied entries,** which would let most gets skip their wait. There is none, probably because an earlier result lets the client send its
  next frame sooner, and the loops spend the saved time on frames.
- **Both kept changes reverse earlier decisions.** [Sharing the apply](tail-causes.md#changes) rested on one run on a shared machine, and the
  [removal of early results](write-results.md) on runs whose generator was late. Differences of 5-10% need several runs on a machine without other work.

## What remains

The loops batch whatever has arrived, so their latency follows the cost per request. No reordering gave more than a quarter. On the client loops, requests and reads take 37%,
sending responses 19%, peer messages 13% and receiving 3%. Apply takes 41% of the consensus loop. That profile precedes these changes.

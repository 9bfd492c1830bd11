# Peer transport

## Problem

A system call costs far more than a message, and the callers are event loops that must not block. A dead peer must be noticed
at once, a restarted one reached quickly, and no message may reach two processes.

## Choices

- **The queue is the next frame.** `Send` copies into one pooled buffer under a mutex; a goroutine checksums and writes it whole.
  Batching needs no timer: what arrives during a write forms the next frame. The receiver makes one allocation per frame, so a
  retained message retains its frame. Writing from `Send` when idle would save a goroutine wakeup, but put a system call on the
  event loop and split its burst into several frames; that was not built.
- **A reader on each outbound connection** sees a close while there is nothing to write.
- **Failed dials expire.** `Send` refuses while the last dial has failed, but a rarely used lane would then refuse the first message
  long after its peer came back. A sender redials while there is demand, and forgets the failure after 25 dials without any.
- **An inbound connection becomes current at its first frame**, not at its handshake. A process that resumes from a pause accepts
  abandoned dials in any order, and one of them would otherwise close the live connection.
- **Emulated delay is applied by the receiver**, which already owns the message. Disconnects pass through the same queue, and a
  message outlives its sender as on a real link.

## Measurements

On loopback of a busy, shared AMD EPYC machine. `go test ./internal/network/transport -run none -bench . -cpu 2 -count 3 -benchtime 0.5s`
sends 256-byte messages; the time includes the receiver and a channel handoff.

| Messages in flight | Time per message |
| --- | --- |
| 1 | 31-34 µs |
| 16 | 2.4-2.5 µs |
| 1,024 | 0.61-0.67 µs |

In five runs within one process, `HandleDisconnect` came 0.36-0.45 ms after the peer began to close, and a peer that returned after
about 300 ms and sent nothing was reached in 53-64 ms.

Not measured: abandoning a connection whose packets are lost (`TCP_USER_TIMEOUT`, 4 s), because the kernel had no `netem`.
Tests cover only the write deadline and the handshake timeout.

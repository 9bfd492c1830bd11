# TLS on the pollers

**Problem.** Mutual TLS may cost at most 10% of the main job's throughput. Plain frame connections are read and written by pollers with raw
non-blocking calls, and peers write without waking a goroutine ([client-stream](client-stream.md), [peer-transport](peer-transport.md)).
`crypto/tls` expects a blocking connection.

## Options

| Option | Result |
| --- | --- |
| Goroutines with a blocking `tls.Conn` | Not built. It gives up the pollers, and with them batching across connections and the reads that they serve. |
| Kernel TLS | Not built. `crypto/tls` exports no keys, so the key schedule would be written by hand, and it needs a kernel module. |
| `tls.Conn` over memory after a blocking handshake | Chosen: `frames.TLSConn`. |

What the source of `crypto/tls` allows:

- A read error is permanent unless it is a temporary `net.Error`, and a partial record survives that. So a poller passes in what it has read,
  and the adapter returns a timeout when that is used up.
- Every write error is permanent. So the adapter never fails a write: it collects at most 128 KiB of ciphertext, and the caller repeats the
  same data until that is sent. All three existing writers already repeated their unwritten rest.
- It reads ahead. The first request can arrive with the end of the handshake, and epoll would never report it. During the handshake the
  adapter therefore reads no byte beyond the current record.

## Measurements

Saturated control-plane workload: three nodes of 4 cores, 96 cells, 4,000 clients, `--in-flight 40000`, 3 s of warm-up, thousands of requests/s.
With TLS, the generator is a principal with one grant and a rate limit that it never reaches.

| Commit | Keys, seconds | Without TLS | With TLS | Cost |
| --- | --- | --- | --- | --- |
| 03213ee | 3M, 10 | 1,885 | 1,657, while one node was profiled | 12% |
| d30ae17 | 3M, 10 | 2,160, 2,301 | 1,842, 1,923 | 15%, 16% |
| d30ae17, as `admin`, all nodes profiled | 1M, 6 | 2,445 | 2,035 | 17% |
| 5db7ee2 | 2M, 8 | 2,184, 2,321, 2,303 | 2,111, 2,144, 2,115 | 3%, 8%, 8% |

The profile at d30ae17, in shares of the servers' CPU:

| Part | Share |
| --- | --- |
| AES-GCM | 4.2% |
| The rest of `crypto/tls` and the adapter: copies, and cache misses on the state of each connection | about 3.8% |
| Grants and the hash of request IDs | 1.1% |

The loss of throughput exceeded these 9%. A likely reason is that costs per poller round and per second do not fall with the request rate:
system calls took nearly the same time in both modes.

| Change | Gain by itself |
| --- | --- |
| No read that would only find no input (d30ae17) | Not measured; it saves one allocation per read. |
| One `tls.Config` for all connections (5db7ee2) | `maxPayloadSizeForWrite`, which reads it, fell from 0.14% to 0.03% of the profile. |
| A prefetch of the connection's state (5db7ee2) | None was visible in a profile on a busy machine. |

These are too small to explain the step from 16% to 8%. The same interval changed the pacing of the pollers, the number of event loops and the
page size of the heap, and the shares were not separated. **The margin to the target is therefore small and depends on the rest of the hot
path**: each gain there raises the share of AES-GCM. Measure again after such a change.

A further copy, 0.3%, could be saved by writing single records straight to the socket. It was left, because a key update on the reading
goroutine would then share the socket with the writer.

## Rotation

A connection must end when its certificate expires or its authority is removed, or a rotation after a stolen key would not lock that key out.
But a closed peer connection starts elections. So a dialer that has loaded new files first opens a new connection and sends a frame on it, and
the acceptor replaces the old one without reporting a disconnect. By the last step of a rotation no peer connection has the old authority.
Clients are simply disconnected, after their accepted operations are answered, since they retry anyway.

A list of authorities that is cut off between two certificates is valid. A node therefore loads only contents that two reads, 250 ms apart,
have returned, and only if they still verify its own certificate. Session tickets are off, since a resumed session keeps its old certificate.

# Transport

## Problem

Searches, read barriers, log entries and 10 GB file copies cross the same pairs of nodes. A node may
have 160 peers and must stay under 50 threads. The write path also needs one thing that RPC libraries
rarely promise: to know that a failed request was *not* delivered, because a refusal must be final (I4).

## Choices

| Question | Choice | Why |
|---|---|---|
| Library | Netty 4.2 with our own framing | gRPC reports `UNAVAILABLE` both before and after delivery, and would add a second, shaded Netty. It was not built. |
| When is a request "not delivered"? | It is written only after the peer's handshake, and never twice | Everything that fails earlier, such as a refused connection, a paused peer or a wrong node, is then a safe refusal. |
| Who is the peer? | The handshake names both node ids | A node with an emptied disk returns at its old address with a new id. Without the check it would answer for both ids and count twice. |
| Head-of-line blocking | Three connections a peer, opened lazily | A 1 MiB chunk takes 8 ms at 1 Gbit/s, which a barrier must not wait for. |
| Batching | Senders encode on their own thread and queue the bytes; the event loop drains the queue into one buffer | No added latency: batches form only while the loop is busy. |
| Batching of responses | While two drains are under 100 µs apart, a 250 µs timer drains instead | Workers finish one at a time and the loop keeps up, so `sendto` was 26% of a node at 50,000 sub-requests a second. `SubRequestCostIT`, last two of three periods in four alternated runs: 14.8 to 19.9 µs (mean 17.3) became 11.7 to 16.5 (14.8). 500 µs gave no more (15.3). Requests and log messages never wait. |
| Timeouts | One timer for each connection, set to the earliest deadline | A timer for each request would re-arm the kernel's timer at the request rate. |
| Message type ids | The hash of the type's name, with a collision check at registration | No central list. |

## What dominates

Waking a thread, not copying bytes. On this virtual machine a barrier round trip with nothing else to
do costs 60 to 120 µs of CPU, for a request and a response of about 20 bytes each, and passes through
three sleeping threads. At 50,000 requests a second, the serving side spends 8.3 / 8.0 / 8.0 µs on each
when they are sent one by one, 5.3 / 5.7 / 5.5 µs in bursts of 10, and 1.8 / 2.0 / 1.8 µs in bursts of 50.
Every gain on this path came from sending fewer, fuller messages: see
read-barrier.md.

## Details that were not obvious

- A handler's own `TransportException` must not reach the sender as it is. It could say "not delivered"
  about a nested request, and the sender would take that for its own.
- After a network cut, TCP's retransmission backoff keeps a connection silent long after the network has
  healed. `TCP_USER_TIMEOUT` of 3 s closes it instead. Closing on a request timeout was rejected, because
  a slow search would then fail every other request on the connection.
- The first frame is limited to 512 bytes, so a stray HTTP client cannot make a node allocate the
  hundreds of megabytes that `GET ` means as a length.

## Polling at intervals

In a wide cluster each connection carries a few hundred messages a second, so nothing batches on a connection, and the
loop wakes for every message. A busy loop now sleeps between polls for a quarter of a delay that its messages have anyway:
the round trip of the fastest eighth of calls, or the workers' queue. The limit is 1 ms. On loopback with idle workers the
interval is 0.

Its gain is not established, and it was not compared on a slow network. On three saturated 2-core nodes on loopback,
in alternating periods of 6 s on a busy machine, a search with its updates took 1,217 to 1,453 µs without polling, 1,021
to 1,410 with it, and 1,162 to 1,373 at a fixed 1 ms.

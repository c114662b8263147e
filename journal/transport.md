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

## Polling by the kind of traffic

That policy never polled on a fast network, and polled on a small saturated cluster, where it gained nothing. Variants then took turns every 4 s on
twelve virtual machines of 3 cores, with 4 shards, 800,000 listings and 5,000 searches a second. Merges add noise of about 40 µs.

| Poll interval | Barrier interval | Outside query and fetch, µs a sub-request | Mean latency, ms |
|---|---|---|---|
| None | Half a round trip | 364, 327, 363 | 12.4 |
| Up to 1 ms | Half a round trip | 350, 297, 366 | 13.4 |
| 2 ms | Half a round trip | 377, 246, 329 | 18.2 |
| 1 ms | 4 ms | 335, 274, 306 | 15.7 |
| 2 ms | 4 ms | 263, 247, 262 | 18.8 |

Polling gains little alone. It gains with rarer barrier rounds, each of which hands the workers several searches at once. The last row was not
chosen, because writes share the loop, and their p99 on that network was already 50 ms.

A loop now polls every millisecond while it receives 500 sub-requests a second. A connection sends once in each poll, which replaces the 250 µs timer
of responses. Barrier rounds are nearly a round trip apart, so they follow. Three alternating runs on an idle machine, with twelve nodes of 2 cores,
4 shards and 400,000 listings (cca1f4ee and e5af07de):

| | Before | After |
|---|---|---|
| CPU a search at 9,000 a second, µs | 1,737 / 1,720 / 1,696 | 1,078 / 1,290 / 1,158 |
| Search p50, ms | 2.0 / 2.2 / 1.9 | 6.8 / 7.7 / 6.9 |
| Search p99, ms | 9 / 14 / 9 | 13 / 26 / 13 |
| Write p50, ms | 6.8 / 7.9 / 6.9 | 13.4 / 16.1 / 13.9 |
| Search p99 at 15,000 a second, ms | 71 / 676 / 96 | 51 / 121 / 48 |
| Searches with 429 at 15,000 | 0 / 358 / 1,375 | 0 / 1,829 / 0 |

`SubRequestCostIT` fell from 19.8 to 22.5 µs to 14.6 to 16.6 with polling, and gave 13.5, 13.8 and 18.5 with one send in each poll. Those were single runs
on a busy machine, the first two with a profiler attached for one period.
A later run gave 12.6, 10.6 and 9.0.

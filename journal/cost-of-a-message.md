# The cost of a message on the test network

## Question

[At full size](full-size-with-frames.md) the test network's tunnel took 220 cores at any rate of searches. What does it charge for a message and for a byte, and how much can one node send?
The answers decide how many nodes should coordinate searches, and how large a frame may be. One machine cannot answer, because loopback has no tunnel. 18 machines of 8 cores can, at the message rates that a node has at full size.

## Result

**A request with its reply costs about 280 µs of CPU at both ends together, and a byte 2 to 5 ns.** So one message costs as much as 30 KB or more, and as one sub-request's query.
The latency rises steeply once every node sends more than about 6,500 messages a second.

One run of 5 s for each row, with `benchmark/multi-host/fan_out.c` on 18 idle, shared virtual machines. A round is one frame to each of the 17 peers. Cores are a sender's mean, and include the kernel and the test program.

| Senders | Frames a second for each | Request / reply bytes | Cores | Reply p50 / p99, ms | Round p50 / p99, ms |
|---|---|---|---|---|---|
| All | 100 | 200 / 200 | 0.08 | 2.6 / 5.5 | 3.8 / 9.1 |
| All | 800 | 200 / 200 | 0.36 | 2.1 / 5.5 | 3.6 / 10 |
| All | 800 | 4,000 / 4,000 | 0.39 | 2.3 / 6.0 | 4.1 / 12 |
| All | 800 | 8,000 / 30,000 | 0.45 | 2.8 / 7.6 | 4.6 / 15 |
| All | 1,600 | 4,000 / 4,000 | 0.67 | 2.3 / 8.7 | 5.4 / 19 |
| All | 3,250 | 200 / 200 | 0.90 | 1.8 / 5.9 | 3.7 / 12 |
| All | 3,250 | 1,200 / 8,000 | 1.06 | 2.1 / 10 | 5.7 / 22 |
| All | 6,500 | 200 / 200 | 1.61 | 2.1 / 15 | 7.5 / 54 |
| All | 12,000 | 200 / 200 | 2.00 | 3.0 / 15 | 8.4 / 41 |
| 3 of 18 | 3,250 | 8,000 / 8,000 | 0.59 | 2.1 / 5.6 | 3.6 / 12 |
| 3 of 18 | 6,500 | 3,000 / 3,000 | 1.05 | 1.7 / 4.4 | 3.4 / 11 |
| 3 of 18 | 6,500 | 8,000 / 8,000 | 1.26 | 1.9 / 7.0 | 4.0 / 81 |
| 3 of 18 | 12,000 | 1,200 / 1,200 | 1.62 | 1.9 / 5.2 | 3.7 / 9.9 |

A coordinator can therefore send a frame to 52 shards every 8 ms, as long as it stays under about 30 MB a second each way.

# Overload of the main job

## Problem

At 1.5 to 5 times the search capacity, accepted searches waited 4 to 10 s. At ten times the write capacity a node was silent for 6 s
and sent no 429. Admission watched the workers' queue and the latency of finished writes, and the requests waited elsewhere.

All runs are `--scenario overload` on one node with 2 cores, one copy and 1M listings, on a host whose other cores were saturated. One run each.

## Where requests waited

| Queue | Evidence | Change |
|---|---|---|
| The listening socket | In the first second of a surge, p99 was 3.7 s at 3 times the rate and 9 s at 10, with few 429s | A thread that only accepts. The first second at 3 times then had 216 ms. |
| Client sockets, behind a busy event loop | No queue of the node shows them | The length of a loop's iteration is the delay that is shed |
| The queue of large bodies | It had no limit but memory | 429 after 250 ms |
| The workers, behind the write path, which outranks them | At 10 times the rate the node took 25,000 to 94,000 updates a second | While searches are refused, writes keep twice their usual rate |

Netty accepts one connection in each iteration of its loop. We first raised the listener's `maxMessagesPerRead` from 16 to 512, which changed nothing:
the first second still had 2.5 s and 10.7 s.

Writes were first refused only at the moments at which a search would be. Searches then filled the queue less, and 12,000 to 90,000 updates a second still
passed, so the state now lasts a second. The first guarantee, 1.5 times the usual number of requests, refused half of the writes on a cold cluster after
a node was killed. It is now in bytes, with a floor for each core.

## Surge or pause

A second of tolerance at ten times the capacity queues many seconds of work. A fixed cap on the delay would instead turn every long pause into 429s.
After a pause the mean arrival rate over 0.4 s is unchanged, and in a surge it is not, so a node sheds at once only when that rate has doubled. With a
threshold of 40 ms, a cold node whose load doubled refused searches at a p99 of 37 ms. The threshold is 80 ms.

## Limits

A refusal is mostly two system calls. With 45,000 requests a second, the one event loop was saturated, 58% of it in the kernel, and searches waited
2 s in the client. That was ten times the node's saturation throughput, and 17 times the peak that it sustains within the latency limit.

The first second of a surge still has a p99 of 144 to 375 ms, which lifts the p99 of a 15 s overload above 100 ms.

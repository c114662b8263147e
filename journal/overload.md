# Overload of the main job

## Problem

At 1.5 to 5 times the search capacity, accepted searches waited 4 to 10 s. At ten times the write capacity a node was silent for 6 s
and sent no 429. Admission watched the workers' queue and the latency of finished writes, and the requests waited elsewhere.

Unless a section names another scenario, runs are `--scenario overload` on one node with 2 cores, one copy and 1M listings, on a host whose other cores were saturated. One run each.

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

## With reserved cores for the load generator

One node with 2 reserved cores, a 3 GB heap and 1M listings, at c614b81b with `--seconds 15`. The host's other 24 cores had a load average of 40 to 120.
Each cell has the figures at 1.5 / 3 / 10 times the peak. One more run of `overload` confirmed no peak in a rate search of 55 s.
The scenario then ran at a rate of 0 and threw `ArrayIndexOutOfBoundsException`, which is not fixed.

| Scenario | Generator's cores | Peak a second | Accepted / peak | p99 of the run, ms | Generator's lag at p99, ms | Recovery, s |
|---|---|---|---|---|---|---|
| `overload` | 4 reserved | 3,200, by `--rate` | 1.07 / 1.27 / 0.41 | 107 / 106 / 602 | 1.2 / 0.7 / 17 | 2 / 1 / 1 |
| `search-overload` | 6 shared | 5,431 | 1.21 / 1.38 / 1.11 | 289 / 569 / 4,555 | 202 / 15 / 2,310 | 0 / 1 / 2 |
| `search-overload` | 4 reserved | 4,801 | 1.50 / 1.84 / 0.72 | 16 / 219 / 348 | 0.3 / 0.4 / 1.9 | 0 / 1 / 1 |
| `write-overload` | 6 shared | 53,438 | 1.50 / 3.03 / 5.32 | 38 / 360 / 13,763 | 6 / 82 / 13,500 | 0 / 1 / none |
| `write-overload` | 4 reserved | 80,000 | 1.48 / 2.42 / 2.18 | 110 / 492 / 1,229 | 0.6 / 1.3 / 324 | 3 / 1 / 1 |

With shared cores the generator fell behind, and at 10 times the search peak it left 305,655 searches unsent. In the runs with reserved cores:

- At 1.5 times either peak nothing was refused, so that row does not test shedding.
- At 3 times the search peak, only the first second missed 100 ms, with 287 ms. The others had 41 to 79 ms.
- At 10 times, 10 of 15 seconds missed it, so the start of the surge is not the only cause. The node refused 44,446 searches a second, and in
  its worst second answered 422.
- At 10 times the write peak, at least 36,000 of the updates of every second were accepted.
- The recovery of 3 s is one second with a write p99 of 88 ms, after two within 50 ms.

The scenario has a lenient check: "p99 of the run" includes the 13 s at the base rate, which were a fifth to two fifths of the accepted searches.
It also observed recovery for only 8 s, so it missed errors that came later. Versions 0.1.0 and 0.3.0 observe 20 s.

## Judged by the overload alone

The scenario's p99 now covers only the overload. With a peak of 5,121 a second, which used 80% of the 2 cores, it read 440 / 758 / 2,261 ms, with
1.19 / 0.81 / 0.08 of the peak answered. That build had a [fault in its queues](scheduler.md#three-queues-for-simple-searches), which made the first second worse.

| Cause | Change |
|---|---|
| A mean over 0.4 s took that long to show a surge, and a baseline over 20 s still held the rate search | A leaky bucket above 1.7 times a baseline of 5 s, with credit for the requests that a pause delays |
| The first second took 90,000 updates, whose indexing starved the next, and raised the writes' usual rate | A token bucket at 1.5 times the usual rate, which leaves out the last 0.5 s |
| The workers' queue refused a search only after its body was stored, through a failed future | The check runs on the head |
| One iteration after a pause admitted hundreds before the queue showed any | At most 64 while the node sheds |
| At 1.5 times, shedding ended for a second, and its tolerance began again: p99 127 ms | A long queue within 4 s is shed at once |

The first four came together, and gave 58 and 53 ms at 1.5 and 3 times.

### Ten times the peak

The event loop was saturated at about 37,000 refusals a second, and refused everything. Of the 27 µs of a refusal, 17 were in the kernel, most of them delivering the response over loopback
and waking the client. At 45,000 a second that alone is 38% of 2 cores. A peak that needs 80% of them can therefore keep at most about 0.75 of its rate, and
0.9 is out of reach on this machine.

| Option | Answered / peak | p99, ms |
|---|---|---|
| Decode and refuse | 0.09 | 2,163 |
| Spare event loops for the connections that open during overload (a3236fb6) | 0.17, 0.01 | 578, 274 |
| **Compare the bytes with the connection's last refused head, and write a prepared 429** | 0.38 | 93 |

The spare loop got a fourteenth of the work: the generator opens its connections before the overload is detected. Delaying each 429 would slow clients that
wait for answers, but not independent users, and was not built.

That was the best run. The delay at which a surge is shed then rose from 60 ms, and 30 ms in an event loop, to 70 ms, because one young collection can reach 30.
Four further runs answered 0.11 to 0.17 of the peak with a p99 of 173 to 1,999 ms, so the loop is still at its limit, and the gain is smaller than the table suggests.

Two of the four also missed at 1.5 times. In the one that we examined, the node kept up for 5 s, which made that rate its usual one, and then slowed down. Shedding sooner would turn every
short slowdown of an ordinary load into 429s, so the tolerance of a second stays.

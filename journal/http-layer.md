# The HTTP and JSON layer

The main job allows about 450 µs of CPU for one search and two updates, of which 35 µs was budgeted for
HTTP and JSON. Price updates alone must reach 500,000 a second on 12 cores, which is 24 µs each for the
whole system.

All figures are CPU µs of the HTTP threads, kernel time included, from
`bin/test --long RestLayerCpuTest`: 32 loopback connections, coordinators that answer at once, 4 cores
of an AMD EPYC virtual machine whose other cores were busy. Each cell gives three rounds of 2 s. The
first round of the search often still includes compilation.

## The roofline

A request needs one `recv`, one `writev` and a share of an `epoll_wait`. On loopback the `writev` also
runs the receiver's TCP input. In the profile of searches and single updates these three calls are 55%
of the time (38%, 6% and 11%), so the floor is about 12 µs for a page of 20 hits (22 KB) and about 8 µs for an
update. A bulk item has almost no kernel cost: it is 70 bytes in, 170 bytes out and five small objects,
or roughly 0.2 µs.

## Design

- **Netty's decoder and encoder, without its aggregator.** The head is authenticated, routed and checked
  before any of the body is stored, and the body is copied once into a `byte[]`. Decoding and encoding
  are 9% of the profile, so a hand-written HTTP parser could gain about 1 µs and was not tried.
- **Streaming parsers, no tree.** A search costs about 3 µs to parse. URL parameters that change the
  search take a slow path through a tree, so that a search is always one JSON document and sub-requests
  need no second codec.
- **Responses are functions** that write into a pooled buffer on the event loop, with `_source` copied
  as bytes. Rendering on the thread that completes the future was rejected: for writes that is the one
  coordinator thread.
- **Bodies over 32 KB and responses over 256 KB** go to a separate pool, so that a 10 MB bulk does not
  stall the searches that share its event loop.
- **Pipelined writes run one at a time**, reads concurrently. Otherwise a large bulk on that pool could
  be overtaken by a later small write to the same id.

## What each change gained

| Version | Search, 20 hits | Single update | Bulk item |
|---|---|---|---|
| First version | 42.2, 29.0, 29.2 | 17.0, 14.5, 19.8 | 2.56, 3.16, 2.70 |
| Thread-local Jackson buffers | 35.2, 25.7, 24.1 | 15.0, 17.7, 16.3 | 1.40, 1.53, 1.57 |
| Compact bulk lines scanned by hand | 37.6, 25.0, 24.0 | 14.6, 15.3, 17.2 | 0.77, 0.81, 0.73 |
| Write results by one concatenation | 46.1, 31.2, 27.5 | 15.5, 15.4, 15.6 | 0.66, 0.45, 0.52 |

The last two changes do not touch searches, so that column shows the noise.

1. **Jackson's buffer pool.** The guess was that creating a parser for each line would dominate a bulk.
   It did, but half of that was compare-and-set traffic: Jackson 3 recycles buffers through one
   `ConcurrentLinkedDeque` for the whole process. A thread-local pool is safe here, since nodes use a
   fixed set of platform threads, and it also serves document parsing and source merging.
2. **`CompactLineScanner`** reads `{"update":{"_id":"..."}}` and `{"doc":{...}}` as bytes, and hands any
   other line to the JSON parser. A seeded test checks that both agree on mutated lines. One parser for
   the whole body was rejected without measuring: after a syntax error it cannot resume, and a bad item
   must fail alone.
3. **One string concatenation for a write's result** replaces a dozen generator calls. The JVM sizes and
   fills the string in one pass.

## Response buffers

A buffer that starts at 256 bytes grows and is copied five times for a page of hits. These runs
alternate, with Netty's leak detection off as on a node; each cell is the median round.

| Initial buffer | Search | Single update |
|---|---|---|
| 256 bytes | 24.1, 23.2, 22.6 | 12.5, 13.1, 12.2 |
| Always 32 KB | 22.5, 18.9, 20.8 | 15.4, 14.0, 14.6 |

A large buffer gained about 2.5 µs for a search and lost about 2 µs for an update. So each response
now carries an estimate of its length, which also decides whether it is rendered off the event loop.

## On a running cluster

In the main job at 5,000 searches a second (three nodes on six cores, 200,000 listings), the HTTP thread
of one node had 20% of that node's samples. Of the thread's time, 26% was the search coordinator, which
runs on it, about 30% `writev` and `epoll_wait`, 14% rendering and 8% parsing. At this low rate each
request wakes the thread and finds its caches cold, so the costs are several times those above. Rendering
hits by concatenation could gain at most 2% of the node's CPU, and was not tried.

## Rendering a read where it completes

At 25,000 searches a second, rendering was 4% of a node's CPU, and a quarter of that was charged to
formatting a float: really the first load of a hit that another core had just written. A read is now
rendered by the thread that completes it, usually the search worker. Writes still are not.

One cluster switched between the two at random, every 100 or 400 ms. CPU a search in µs, on the
event loop and then on the worker: 402 and 390, and 444 and 428, in the main job; 624 and 597, 551
and 518, 207 and 196, and 301 and 310 with searches alone in a closed loop.

## Polling in batches while searches queue

Near saturation, 11% of a node's CPU was in wake-ups and context switches. The HTTP threads outrank the
workers, so each request and each response preempted one. The event loop can pause before it polls, as
a network card coalesces interrupts. One cluster switched between pauses at random every 100 ms.

| Pause | Main job at 25,000/s, µs of CPU | Closed loop, searches/s at 8 and 48 connections a node |
|---|---|---|
| None (two samples) | 439, 435 | 17,150 and 32,605; 17,580 and 32,730 |
| The queue delay, at most 1 ms | 417 | 15,480 and 32,140 |
| Three times the delay, at most 2 ms | 422 | 15,810 and 29,730 |
| Always 0.5 ms | 429 | 11,500 and 30,875 |
| Always 1.5 ms | 421 | 6,300 and 28,160 |

We expected 8%, and got 4.5%. A pause of the whole queue delay cost clients with few connections 10%,
because the workers ran dry while the next requests passed their barrier. So the pause is the queue delay
less 0.5 ms, at most 1 ms, which a few connections never reach. That exact rule was not in the comparison.

## Collectors

G1 pauses for 13 to 18 ms about once a second in the main job, to copy the write buffer. The three nodes
of one cluster ran different settings at the same time, on a contended host, for three periods of 18 s.

| Collector | CPU a search, µs | Mean pause, ms |
|---|---|---|
| G1 as shipped, on the leader | 534, 693, 688 | 18 |
| G1 with a goal of 8 ms and no survivor space | 577, 718, 743 | 12 |
| ZGC | 623, 820, 804 | Not read |

Neither alternative lowered the mean latency, so G1 stays as it is.

## Limits on bytes do not bound the heap

The first limits were on body size (1/16 of the heap) and on bytes in flight. Sending the most wasteful
valid bodies to a node with a 512 MB heap showed that they were not enough.

| Request | Result | Change |
|---|---|---|
| A 14 MB document with one array of `1,1,1,...` | The node exited, out of memory: each 2-byte value became several objects | At most 300,000 tokens in a document or request |
| An `_msearch` of 500 searches that each return a 14 MB document | The node exited | No search starts after 32 MB of results |
| An `_mget` of that document 10,000 times | 500, from a failed 2 GB allocation | A response past the in-flight limit gets 413 |

## Not done

- **Compressing responses.** The Java client offers gzip, but deflating 22 KB costs several hundred µs,
  more than the search.
- **io_uring.** It would save system call entries, but the kernel time here is TCP processing.

## What is left

At 2,500 searches a second on 12M listings, HTTP with coordination was 11% of a node's CPU: 5.9% in the kernel, 3.1% coordination,
1.3% rendering and about 1% parsing. Encoding headers by hand and writing hits by concatenation could gain under 1% together, and were not built.

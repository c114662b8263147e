# Warming up a restarted node

## The problem

A restarted node opened HTTP at once and interpreted its read path. Its p99 reached 7 s, and the manual told operators
to leave a minute between restarts.

## Options

| Option | Outcome |
|---|---|
| Synthetic searches on a built-in index | Rejected: they fill no cache, train the compiler on other branches, and delay every start. |
| Store recent searches on disk | At first rejected: keeps users' queries, and delays a start when nobody is searching. |
| Replay sub-requests, as for a move | Leaves the HTTP server and the coordinator cold. |
| Run the peers' current searches through the node's own HTTP code | Chosen. It costs nothing if the peers are idle, and new nodes skip it unless they get a search replica. |

The first version ran as many searches as a peer serves in 10 to 20 s. That added 6 to 12 s to each restart of the fault
test, so the count now starts from 200 searches a second.

The write endpoints were not warmed at first, because a write has effects.

## Result

Three nodes of 2 cores on an idle machine (0f20e15), 2M listings, 2,900 searches and 5,800 updates a second, which was 60% of the
peak. Clients used HAProxy with a TCP check. The leader and then a follower were restarted, with no wait beyond green.
One run; there is no run without the warm-up in this set-up.

| | |
|---|---|
| SIGTERM to open HTTP port, and to green | 36 s and 51 s, for each node |
| Searches of the warm-up | 19,044, ended by the limit of 30 s |
| Search p99 of each 5 s window | 5 to 12 ms, and 47 ms in the window in which the first node opened HTTP |
| Slowest write | 87 ms |
| Failed requests | 0 |

## The compiler sets the duration

That run did not stop a second node while the first was still compiling. On 2 cores, the optimizing compiler needed 50 s of CPU, and a search
cost twice as much until it was done. It has a low priority, so a saturated node gave it 15 to 25% of a core and stayed saturated.

The longest compilations, about a second each, were of coordinator, barrier and write code, inlined through chains of futures. Three nodes ran side by side
with different options, at 4,000 searches a second. One run:

| Options | Compiler CPU, s | Until CPU a search was steady, s | Steady µs a search, in HTTP threads and workers |
|---|---|---|---|
| The JVM's defaults | 50 | 75 | 497 to 513 |
| `FreqInlineSize=120`, `InlineSmallCode=1000`, `MaxInlineLevel=9` (chosen) | 28 | 35 | 490 to 528 |
| No uncommon traps (`PerMethodTrapLimit=0`), to avoid deoptimization at a fault | 49 | 135 | 539 to 587 |

In one pair of runs of `kavra bench engine` and `storage`, the chosen options changed nothing beyond the noise: a query took 105 to 127 µs against
109 to 141, a mixed update 5.2 to 7.4 against 5.4 to 7.9, and a new listing 33 against 30.

If a peer serves 1,000 searches a second, the warm-up now ends when the compiler is idle, or after 45 s. The node then opens HTTP, and stays
yellow until the compiler is idle again, because clients reach code that the warm-up cannot.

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

## When no peer has searches

One node of 2 cores, 1M listings, 2,400 searches and 4,800 updates a second, from `kavra bench small --nodes 1 --scenario ramp-after-load,cluster-crash`.
The host was busy, with a load average of 12 to 56, and the peak was not measured. Only two old runs alternated with a new one.

**After a load**, the compilers took about 20 s of CPU while the ramp needed the same cores. Synthetic searches on the loaded documents move that work into the load.

| Variant | Synthetic searches | Load, s | Failed searches | Worst window's search p99, ms |
|---|---|---|---|---|
| None | | 23; 24 | 12%; 30% | 440; 4,554 |
| 8 connections for up to 45 s | 12,864; 6,633 | 68; 41 | 0; 7% | 94; 371 |
| 1 connection, paused while the write buffer is full | 606 in another run | 28 | 21% | 4,816 |
| 8 connections, with that pause | 808 | 41 | Not run to its end | |
| 8 connections, up to 10,000 searches (chosen) | 10,100 | 50 | 0 | 173 |
| The same, with the admission by cost levels | 5,757 | 38 | 0 | 99 |

The pause was a wrong guess: a saturating load keeps the buffer full. So the first load of a process takes 14 to 27 s longer on 2 cores.
The ramp still misses 50 ms in four windows of nine, in which the compiler and the deferred merges run.

Release 0.6.0 runs these searches only after [the load and its merges](bulk-load.md). In a load of 4M listings on one node they, their HTTP client and the compiler took 22% of the CPU samples while they ran.
In a cluster, the searches of the nodes that began later also counted as traffic, and the batch pacer cut the rate to a third. A client that searches at full rate within
seconds of a first load now meets the "None" row again. That case was not measured again.

**After a crash**, the node opened HTTP at once. Its transport, HTTP and control threads then spent most of a core, apparently on the retries of waiting requests,
and the node needed up to 48 s to become ready. It now keeps the port closed until its replicas serve and it has run its stored searches for 10 s.
A longer warm-up would lengthen the outage.

| | Failed searches from 30 s after the kill | Within 50 ms from |
|---|---|---|
| Before | 62%; 84% | Not within 50 s; 70 s |
| Stored searches | 37%; 0 | 45 s; 35 s |
| The same, with the admission by cost levels | 0 | 25 s |

## The bulk endpoint

In a rolling restart of three one-core nodes, the write p99 was 134, 241 and 125 ms in the windows in which a node became ready. The warm-up now
updates random ids, pinned to the index so that it cannot create one. Those windows then had 155, 65 and 28 ms, in one run each.

## On an idle machine

[Another entry](earlier-measurements.md#cold-and-slow-nodes) has the set-up and the figures.

**Rolling restart.** At first 8 to 13 windows of 48 missed, and 0.18 to 0.38% of the searches failed. Health turned green in the second in which a node
became ready. The wait for an idle compiler had run during the ramp, when `/_ready` still kept the clients away, so the next node stopped while this one
spent 40% of a core compiling. The wait now starts after the ramp, and takes 8 to 24 s. Then 0 to 3 windows missed, and nothing failed. That run also had
faster probes for a new leader, a warmer start and a quieter host, so the gain is not this change's alone. In the remaining misses, two nodes use 80 to 95% of their cores.

**All nodes cold.** A saturated node gave its compilers 30 to 50% of a core, and stayed saturated. One run each, side by side:

| Optimizing compiler | Ramp: failed searches, % | Holds from, s | Crash: failed searches after 30 s, % | Holds from, s after the kill |
|---|---|---|---|---|
| Nice 5 from the start | 5.7 | 45 | 18 | 50 |
| Nice 0 (chosen, until the node is warm) | 1.1 | 50 | 3.2 | 50 |
| Nice 0, two threads | 0.15 | 50 | 1.0 | 40 |

The measured variants never lowered the priority. Two threads are the JVM's default from 4 cores on, and a fixed `CICompilerCount` would lower it on large nodes.
Three earlier runs at nice 5 failed 82 to 87% of the ramp's searches and 29 to 34% after the crash, and needed about 110 s to recover from the ramp. Their host
was contended, and their load a quarter slower; the difference was not traced further. After a crash, no node is ready for 21 s.

## Where a cold cluster's CPU goes

In one ramp on a [busy machine](admission.md#the-same-policy-on-a-busy-machine), the optimizing compiler took 1.6 to 2.0 of 6 cores for 25 s, and about 65 s of CPU in the first 50 s, despite the synthetic searches.
Merges took 0.6 to 2.2 cores, and the search workers got at most 2.5. So that warm-up slows the load without making such a ramp hold. Running it only on idle cores is unmeasured.

## Three cold nodes of one core

A variant of `cluster_restart.py` killed three one-core nodes under traffic. The host had a load average of 30 to 60, and each row is one run. The target of 30 s is missed.

| Variant | Searches a second | Recovered after |
|---|---|---|
| Before | 2,100 | Not within 90 s |
| Searches stored from 200 a second, and a checkpoint each minute (chosen) | 1,400 | 51 s |
| With the JVM's AOT cache and method profiles | 1,400 | 63 s |
| With the cache, without the vector module | 1,400 | 72 s |
| Only the first-tier compiler | 1,400 | Not within 90 s |

The first two rows differ in rate, so they do not measure the gain. Before, no node had reached the 1,000 searches a second from which it stored any, so HTTP opened at once.
The log took 7.5 s to replay, the shard went through 9 to 12 terms, and it was unavailable for about 30 s. Afterwards the cores were the limit, and the optimizing compiler took 18 s of each.

The AOT cache was not adopted. The incubating vector module disables its linked classes, and it holds no compiled code. Next, make a refusal cheaper on a cold node.

## Many cold nodes in a busy cluster

A growth from 6 to 24 machines under 18,000 searches a second had windows with a p99 of 416 and 614 ms. Reading the code for it found two further faults.

| Fault | Change |
|---|---|
| A new node without a replica was ready at once, and its first searches spent 200 ms loading classes | It coordinates its peers' searches first, and stays unready through its download |
| The warm-up after a download ran 1,500 to 2,800 single queries in 17 to 41 s, so the code of frames and the caches stayed cold. A sample had only the eighth of the searches that carry their JSON. | Samples have all searches, which are replayed in frames and through the codecs. A node of 2 cores ran 114,000 in 45 s. |
| With over six copies, frames spared the voters. The first warm search replica therefore got all frames of its shard, and three of twelve copies would have idled. | Frames use every copy |
| The wait for a replica ended after 5 minutes, also during a download | It lasts as long as the download |
| Each restarted voter sent up to 350 searches a second for each core to all shards. On 12 nodes with a zone down, that overloaded the warm copies. | All cold nodes share one rate, which falls while a shard is busy |

Mirroring the coordinators' frames to cold replicas would warm exactly the right code. It was not built, since nine cold copies of twelve would add three quarters to the coordinators' messages.

`cluster_restart.py`'s case, three nodes of one core at 2,100 searches a second, still misses 30 s. On a machine with a load average of 37, HTTP opened after 25 s, and 97% were answered after 116 s.
For the first minute most answers were later than the client's 2 s, because cold code is allowed a queue of seconds.

### The AOT cache, again

One node of 2 cores with 100,000 listings wrote a cache with `-XX:AOTCacheOutput` after 30 s of the main job, so its method profiles were those of the real traffic. It then started three times with and without the cache, in turn, on a busy machine.

| | CPU until ready, s | CPU after 15 s at 500 searches a second, s |
|---|---|---|
| Without | 11.2; 9.5; 10.4 | 45.6; 44.7; 45.8 |
| With | 4.4; 6.6; 7.4 | 30.6; 46.6; 50.6 |

The cache saves about 4 s of the start, and no measurable part of the compilation, which is what a cold node lacks. It stays off for ordinary nodes.

# Capacity of the first release

The figures of release 0.1.0 (a4a4688), with an easier generator than today's. `baseline` is commit 7f0c9ce.

What the target of 2 billion listings, 300,000 updates a second and 150,000 searches a second needs,
with three copies and 64 cores a node.

| | 40 nodes | 160 nodes |
|---|---|---|
| Listings and updates | Fit | Fit |
| Searches | **Do not fit.** About 15 to 60% of the rate. | **Not shown to fit.** About 65 to 210% of the rate. 128 cores a node would fit on either estimate. |

These verdicts are extrapolated. The largest index measured had 20M listings, and the largest shard
searched had 7.8M.

## Measured costs

| Cost | Value | Source |
|---|---|---|
| A search on one shard of 7.8M listings, of which 17% is the fetch | 310 to 450 µs | `kavra bench partition` at 8,000 a second, [search.md](../docs/internals/search.md) |
| The query alone on 2M listings | 124 to 155 µs, and 65 to 73 on a quiet machine | `kavra bench engine`, the same page |
| Transport, barrier, merge and scheduling for one sub-request, at 50,000 a second | 12 to 17 µs, against a target of 10 | `bin/test --long SubRequestCostIT`: three nodes and the sender on one 8-core machine |
| Everything but query and fetch for one sub-request, with HTTP and the two updates of each search | 168 µs at 4,000 a second on each node | 48 machines at 12,000 searches a second, below. It falls as the rate rises. |
| One update, on all three copies | 41 to 66 µs | The updates below |
| Heap for one listing on one replica, with the search cache | 71 B | The 7.8M shard |
| Disk for one listing on one replica | 1,200 B, and up to twice that during a full merge | The same |

## Extrapolation

The planner keeps shards near 50 GB or less, so there are about 48 shards on 40 nodes and 56 on 160,
of 42M and 36M listings. The high estimate of query time is linear in listings, from the slowest run: 256
times 375 µs. The low one starts from the fastest run, 256 µs, and continues the growth from 2M to 7.8M,
about a square root, to under 0.6 ms a shard. **The low estimate is optimistic:** it uses the 2M figure from
an overloaded machine. From the quiet machine's figure, the growth is close to linear.

| | 40 nodes | 160 nodes |
|---|---|---|
| Query time for one search, all shards | 29 to 96 ms | 31 to 96 ms |
| Cores for queries | 4,300 to 14,400 | 4,600 to 14,400 |
| Cores for fan-out, at 15 to 168 µs a shard | 110 to 1,210 | 130 to 1,410 |
| Cores for fetches and updates | 30 | 30 |
| **Cores needed** | **4,400 to 15,600** | **4,800 to 15,800** |
| Cores available | 2,560 | 10,240 |
| Listing replicas a node | 150M | 37.5M |
| Live heap a node | 11 GB | 2.7 GB |
| Disk a node, and page cache if searches must not read it | 180 GB | 45 GB |
| Network out of each node | 1.6 Gbit/s | 0.6 Gbit/s |

The network row assumes 20 hits of 1 KB, sent to the coordinator and then to the client, and 800 bytes
for each node that a search visits. Expensive searches are extra, and get only the CPU that simple ones leave.

Query time is about 90% of the total or more, and adding nodes does not reduce it. On the linear
estimate, fitting 40 nodes needs about 63 µs for a partition of 7.8M listings, and 160 nodes 260 µs.

## Growing under load

```sh
bin/kavra bench stand-in-local    # 2M listings, 150 searches and 300 updates a second; 9 minutes, 80 GB of memory
bin/kavra bench stand-in          # 20M listings, 1,500 and 3,000
```

Both grow from 40 to 160 processes, roll over once, and shrink to 40, with 2% expensive searches. Each
column is one run. **Both miss the limit of 50 ms for simple p99.**

| | `stand-in-local` | `stand-in` |
|---|---|---|
| Machines | One of 32 cores, AMD EPYC | 20 of 8 cores, as [below](#separate-machines), with `--url` |
| Faults during the growth | None | 2 kills and 2 pauses of 10 s |
| Wrong answers | 0 | 0 in the checks of each response; the naive model was skipped |
| Failed simple searches and writes | 0 | 0 |
| Expensive searches answered | All | 77%; the rest got 429 |
| Simple p50 / p99, ms | 17 / 80 | 117 / 590 |
| Simple p99 of a 30 s window on 40 nodes, ms | 16 to 34, and 97 while 120 processes stopped | 55 to 83 |
| The same while the data is on more nodes | 55 to 113 | 225 to 848 |
| Balanced after the last join | 144 s | 262 s |
| Fullest node to the mean; bytes copied to the minimum | 1.05; 1.00 | 1.05; 1.00 |

![Latency, nodes and partitions moved in stand-in-local](../docs/images/scaling.svg)

On one machine the limit is CPU. A process that serves 50 sub-requests a second finds its caches empty each
time, so a search over 56 shards costs about 100 ms of CPU, two thirds of it in the transport. At 160 nodes
that is 14 cores, expensive searches take 6 and moves 5, and searches queue behind each other. In `stand-in`
the machines were 55 to 95% busy during the moves, and a round trip through their tunnel took 4 to 15 ms.

On one machine, 3 to 12 to 4 processes with three rollovers had no wrong answer and no failed request.
It copied 1.00 times the minimum and left the fullest node at 1.005 times the mean or less:

```sh
bin/kavra bench stand-in-local --nodes 3 --peak-nodes 12 --final-nodes 4 --rollovers 3 \
  --listings 200000 --rate 200 --variant main
```

## Separate machines

One node on each AMD EPYC virtual machine of 4 cores, with a 6 GB heap. Their traffic passes through a
user-space tunnel that uses the same cores: a round trip takes 1 to 8 ms, and more under load. Processors
differ between machines. Each figure is from one or two periods of 12 to 14 s, and no response failed its checks.

```sh
bin/kavra bench small --url URL,URL,... --listings 4000000 --skip-model \
  --rate 4000,4000,1000,8000,12000,18000 --seconds 14 --warm-up-seconds 25
```

### 4M listings

These are the highest rates tried that had no error and no growing queue. Each search comes with two updates.

| Nodes | Searches a second | Cores used a node | Search p50 / p99, ms | Updates alone a second | Cores used a node | Write p99, ms |
|---|---|---|---|---|---|---|
| 3 | 8,000 | 1.9 | 13 / 43 | 100,000 | 1.7 | 82 |
| 12 | 12,000 | 1.4 | 25 / 90 | 400,000 | 1.4 | 313 |
| 48 | 12,000 | 1.1 | 65 / 121 | 800,000 | 1.1 | 277 |

Updates scale with the nodes: 20,000, 24,000 and 15,000 a second for each core used. Searches on fixed
data do not: 1,400, 720 and 230 for each core used, because each added shard has a fixed cost for every
search. More nodes serve more data, not many more searches of the same data. At 18,000 a second a queue
grew with 12 and with 48 nodes, although the nodes used under half their cores; the one client's tunnel
may be that limit.

### 1M listings for every three nodes, 1,000 searches a second

| Nodes | Listings | CPU a search on each node, µs | Query and fetch on each shard, µs | Search p50 / p99, ms | Bulk write p50, ms |
|---|---|---|---|---|---|
| 3 | 1M | 400 | 300 | 5 / 10 and 11 | 12 |
| 12 | 4M | 410 | 315 | 14 / 29 and 29 | 17 |
| 48 | 16M | 310 | 270 | 20 / 63 and 46 | 18 |

CPU on each node does not rise, so capacity is linear in the nodes. Latency does: a search waits for the
slowest of its shards.

| Where one node's CPU went at 48 nodes and 4,000 searches a second, in an earlier build | Share |
|---|---|
| Query and fetch | 28% |
| Transport, including 3% for read barriers | 23% |
| JIT compiler | 22% |
| Parsing, merging and scheduling on the search workers | 11% |
| HTTP | 8% |
| Timers, garbage collection and the rest | 5% |
| Applying writes | 2% |
| The replicated log, including fsync | 1.4% |

## Many processes

160 idle nodes on one machine, with the launcher's defaults, 40 s after a load of 2M listings and 15 s of searches:

| | Median | Most | Limit |
|---|---|---|---|
| Resident memory | **303 MiB** | **374 MiB** | 300 MB |
| Of which anonymous. The rest is mapped files: the index, and the JVM's cache that all nodes share. | 193 MiB | 272 MiB | |
| Threads | 24 | 28 | 50 |
| Share of a core | 0.7% | 1.7%, and **2.1%** for the controller | 2% |

With 20,000 listings the resident memory was 183 and 210 MiB, and the controller used 1.9%.

320 processes on 20 machines of 8 cores formed one cluster of 110 shards. With 2M listings and 150 searches a
second, no request failed and every check passed, scores included; p50 / p99 was 44 / 187 ms.

Planning 1,000 nodes and 100 generations takes 0.3 to 0.6 s on a busy machine (`PlacementTest`).

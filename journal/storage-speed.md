# Speed of the write path

All figures come from a 32-core virtual machine that other work kept busy, often at a load average of 40 to 100. CPU time is mostly cache misses, so neighbors change it by 20% or more. Comparisons were therefore run at the same time, on the same cores. Most were run once, not three times, and a difference under 15% is not evidence.

## Roofline

A listing has about 120 tokens from a vocabulary of 250,000 words, so its term table and postings do not fit any private cache. A random access costs about 100 ns here when nothing overlaps it, and 15 to 25 ns in a batch.

| Work | Random accesses | Floor, µs | Measured, µs |
|---|---|---|---|
| Price update: id table, row, live bit, value, version, their block heads | about 12 | 0.3 | 0.9 |
| Document into the buffer: term slot, list header and list tail for each token, plus JSON | 360 | 10 | 18 |
| Flush, and about two merges | | not derived | 40 |

## Changes, in order

`kavra bench storage --listings 500000` (at first a test with the same phases), µs of CPU a write, four processes at once:

| Version | Load: apply | Load: flush and merge | Price and stock | Mixed: apply |
|---|---|---|---|---|
| First version | 41.4 | 76.6 | 1.48 | 6.99 |
| 1. Batched lookups | 21.6 | 39.6 | 1.50 | 5.74 |
| 2. 2 MiB writes, word-at-a-time lowercasing | 18.1 | 38.7 | 1.28 | 4.60 |
| 3. Prefetching for batches of writes (with the profiler attached) | 18.6 | 38.0 | 1.32 | 4.62 |

At 1M listings on reserved cores, the first version against all three steps: load 36.8 to 18.3 and 62.5 to 42.8, price and stock 1.78 to 1.13 (0.90 once compiled), mixed 8.3 to 3.8.

1. Looking tokens up was 39% of the writer's time: one miss for the slot, and two more to compare a word longer than 8 bytes. Slots now hold 12 bytes, and 128 tokens are looked up together. The same commit added a parser for UTC instants (5.5% of the time before), a term sort on packed prefixes and a rank bit set for renumbering in merges, and fixed the quadratic training in journal/source-store.md. These were not timed one by one.
2. Lucene writes 8 KiB at a time, which was 12% of flush time in the kernel; with 2 MiB blocks it is 3 to 6%, and the kernel caches the files in huge pages. The tokenizer's own loops were 20% of the apply time, and under 5% once it lowercased 8 bytes at a time.
3. Prefetching showed no gain at this size under this load, against our expectation. It stays because it is also how a batch finds each id's leaf (step 7), and because the profile without it put 52% of a price update on serial misses in id lookup. It deserves a run on a quiet machine.

On 3 nodes with 12 cores and 2M listings (`kavra bench small --variant updates-alone`):

| Change | Before | After |
|---|---|---|
| 4. Analysis on a second thread in large batches | At most 139,000 updates/s, on 7.5 cores. Load 25,600/s. | At most 173,000, on 11.2 cores. Load 30,100/s. |
| 5. A heap that never shrinks, touched at start, with tenuring after one collection | Longest pause 198 ms | 24 ms |
| 6. Six full log entries in flight instead of two | Load 30,100/s, with a quarter of the cores idle | 38,000/s. The log library changed between these runs too. |
| 7. Larger chunks and no merges while a flush is behind; one probe sequence for a batch, largest leaf first | Load 38,000/s; merges 2.2 of each node's 3.6 busy cores | 43,000/s. CPU for the load fell from 521 s to 408 s, partly because merges are left for afterwards. |

After step 7, price and stock updates alone held 160,000 a second with a p99 of 16 ms. They kept pace with 500,000 a second for 12 s on 4.6 cores, but with a p99 of 193 ms. The benchmark bursts to 1.5 times its rate, which is probably more than one writer thread applies.

Step 4 moves only the work that no outcome depends on. The writer still merges the patch and parses the result, 29% of its time, because a failure must be known before anything changes. Doing that ahead on another thread, and checking the version afterwards, is the next step for updates alone. It would not help the main job, where the writer should be only a third busy.

## Syncing a segment stalls the log

Write latency had spikes of several hundred milliseconds that no collection explained. A script appended and synced 8 KB every 3 ms while three threads wrote 500 MB each:

| The large files are synced | Longest small sync, ms | Time to write them, s |
|---|---|---|
| Once, at the end | 609, 439, 266 | 1.5, 1.4, 0.8 |
| Every 8 MiB (chosen) | 17, 28, 31 | 1.3, 0.9, 1.1 |
| Every 2 MiB | 28, 26 | 1.7, 1.5 |

Deleting three 700 MB files at once held the small syncs for 57 and 70 ms, against 18 and 14 ms when they were truncated in steps first. That was not built: a segment file has hard links and may be mapped, and truncating the wrong one destroys data.

## Checkpoints

Encoding each value as a variable-length integer took 600 ns a document, and a checkpoint is due every few seconds under heavy writes. Columns are now written in packed groups of 64. A checkpoint of 1M listings with a full buffer chunk takes 550 ms of CPU, against 640 ms: less gain than we expected, and the rest was not profiled.

## Second round: the writer thread, merges and stalls

A profile of `updates-alone` at 120,000 a second (3 nodes, 12 cores, 2M listings, a busy machine) gave 60 µs of CPU an update. Flushes and merges were 31%, the writer 24% and the analysis thread 15%. The writer needed 4.8 µs an update, and a burst at the target rate leaves it 2.4. GC pauses were 10 to 20 ms, and no log sync took over 40 ms. So the misses were queueing behind the writer, not one stall.

The host's other guests change these figures more than most steps below do: the same build took 30 and 41 µs an update in two consecutive runs.

### Preparing writes ahead

Half of the writer's time went to finding ids and half to patching and parsing documents, and neither changes anything. Options:

| Option | Verdict |
|---|---|
| More shards | Each gives a node another writer, and makes every search dearer. |
| Prepare on the coordinator, once for three replicas | It does not have the document that a patch applies to, and tokens are three times the size of their text in the log. |
| Defer patching and parsing, as analysis was | The outcome (`noop`, or a 400) depends on them, and it only moves the limit to the other thread. |
| Prepare when the entry is appended, during its sync | Needs a hook through the log, and hot ids would change more often in between. |
| Prepare slices of an entry on helpers, and check each result when it is applied | Chosen. |

A patched document is used if the id is still at the same place with the same `_seq_no`; otherwise the writer patches it again. A lookup stays valid because a document never becomes current again. The writer never waits for a helper: if its next slice is not ready it prepares another, and at the end it repeats the helper's. `WriteSequenceTest` compares helpers that run first, never, and concurrently with writes applied one by one.

Helpers start only for an entry of 16 slices. The main job's entries have about 10, and its cores are busy, so there a wake-up would add CPU and a wait for the scheduler.

Term lookup and inversion then limited a bulk load: 9 of each entry's 14.5 ms were spent waiting for them. They are now two stages on two threads, which cut that wait to 5.5 ms.

More helpers are not better on four cores. Four settings took turns of 5 s for 80 s at 260,000 updates a second, above the sustained rate. Each had only four turns, and merges differed between them, so this is weak evidence:

| Preparing helpers | Postings stage | Median of each second's mean / slowest request, ms |
|---|---|---|
| Two | A helper | 65 / 153 |
| Two, all helpers at nice 5 | A helper | 63 / 156 |
| One | The writer | 54 / 124 |
| One (chosen) | A helper | 39 / 90 |

The last three rows also woke the term stage after 48 tasks instead of 128, which was kept.

### A title change still rewrites the document

Title changes are 10% of updates and about 45% of the CPU, and the title is a tenth of the tokens. Keeping the document in its segment with an overlay of title postings would remove most of that. It was not built. Every title term of every search would have to merge the overlay and mask the replaced postings, and the stored impact tiers and cached rankings of the segment would no longer hold. That charges the main job, where all write work is 16% of the CPU, to speed up a workload without searches.

### Merges link source files

Sources are 60% of a segment and a merge only copied them. A segment now has several source files, and a row names the file of its record. A merge links a file that has 16,384 selected records and at most 20% dead bytes. A bulk load then writes each source once. Under updates, large merges start at 30% dead and still rewrite everything, which is what frees the space.

### Smaller steps

| Step | Before | After |
|---|---|---|
| Own postings format (journal/query-execution.md), together with linked sources and prepared writes. `kavra bench storage --listings 1000000`, µs a listing to apply / to flush and merge | 24 / 66 | 17 / 24 |
| Source compression with one probe and no branch; share of the CPU of a load | 9.8% of the in-process load | 6.3% of the cluster's; not timed alone |
| Chunks of up to four times the size while they are under 3 s old. Share of flushes and merges in `updates-alone`, with the step above | 30% | 20% |
| `retry_on_conflict` of more than one digit stays on the fast path of the bulk parser | 1.2% of the CPU | 0 |

### Deleting log files stalled the log

After a checkpoint the log's own thread deleted 16 files. The file system discards blocks inside `unlink`, and a script measured 137 ms for those 16 files. All replicas reach the checkpoint at the same entry, so no majority hid it. That was the stall every 10 s at 300,000 price updates a second. The log's thread now only renames them. While another thread deleted them, the script's slowest sync took 23 ms.

Reusing log files would also avoid zeroing new ones. It was not built, because the log would keep its peak size on disk.

### The disk figure was wrong

The benchmark reported 12 to 19 GB after a load, and we had explained that by merges and checkpoints. `du` said 7.8 GB when the benchmark said 14.3: it counted each segment twice, once for the checkpoint's hard link.

### Tried without a gain

- Longer kernel time slices for background threads (`sched_setattr`, 20 and 100 ms), so that waking threads preempt them. In a test of three spinning and four waking threads on three cores, the p99 wake-up delay of a 1.5 ms task stayed at 5.6 to 6.0 ms.
- A checkpoint that waits for a running flush instead of storing its chunk. The chunk files were 3.2% of the CPU of a load, too little for the coupling, so it was not built.
- `SCHED_IDLE` for flushes and merges, and a deeper log pipeline (8 entries from 48 KB instead of 2 from 32 KB, applied in runs of 192 KB instead of 512). The four combinations took turns of 5 s for 100 s at 220,000 updates a second. The median over seconds of the slowest request was 39 ms as shipped, 44 with the idle class, 47 with the deeper pipeline and 51 with both.
- Fewer leaves. Three `kavra bench engine` processes ran at the same time on 2M listings, for about 1.4M searches each:

  | Merge factor, chunk documents | Mean leaves | Search, µs | Flushes and merges for its two updates, µs |
  |---|---|---|---|
  | 4, 32,768 (kept) | 5.6 | 184 | 7.9 |
  | 2, 32,768 | 4.2 | 186 | 19.1 |
  | 3, 16,384 | 5.7 | 184 | 8.0 |

  We had expected each leaf to cost every search several microseconds. With postings that are searched in place, a small leaf is too cheap to see.

### A merged segment is warmed before it is installed

Searches took a new segment's page faults and rebuilt its column indexes, on all three replicas in the same second. The merge thread now does both, for the indexes that its inputs had. Each node also draws its own dead share, 25.5% to 34.5%, at which it rewrites a segment, so that replicas drift apart. This followed a guess about episodes of slow searches in the main job, and its gain was not measured by itself.

### Merges sleep while searches queue

At 24,000 and 27,000 searches a second the main job had one episode of 35 s with a search p99 of 200 to 400 ms, and most windows over 45 ms had background work. A merge's kernel priority leaves it a quarter of a core, which a node that is nine tenths busy does not have. A lower priority would guarantee nothing, and a thread cannot raise its own again. So a merge now sleeps 20 ms after each millisecond of work while simple searches would queue for over 1 ms. Flushes never sleep.

The first version had no other limit, which left a merge about 4% of a core under lasting overload, where the main job's merges need about 10%. In one run, after 120 s of overload at 27,000 searches a second, a search cost 385 µs on the shard instead of 268, and only 17,300 a second were answered. Segments were not counted and the host was contended, so starved merges are the likely cause, not a proven one. A merge now earns 4 ms of sleep for each millisecond of work, and saves at most 1 s. With that, 90 s at 36,000 offered searches a second took a replica from 7 segments to 18 and back to 7 to 12 while still overloaded. Only 18,500 searches a second were answered, at 632 µs of CPU each with the updates and the rejections.

### Heap over time

One node with 2M listings, 2,000 searches and 20,000 updates a second, sampled each minute after a full collection. The run was stopped after 21 of its 30 minutes, because the machine was needed. In bytes a listing:

| | Minutes 1 to 7 | 8 to 14 | 15 to 21 |
|---|---|---|---|
| Whole heap | 85 to 139 | 107 to 141 | 98 to 162 |
| Without the write buffer and the search cache | 67 to 87 | 72 to 88 | 72 to 91 |

The second row is a sawtooth that follows the dead documents. The buffer adds 7 to 51 bytes, by the phase of its flush cycle, and the cache 5 to 26.

### Results

Commit 1f5592d, 3 nodes on 12 cores with 8 GB heaps, 2M listings, a new cluster and seed for each run. Other tests used the other 16 cores and the same disk. The host took up to 14% of the nodes' CPU time in runs 1 and 2, and almost none in run 3.

```sh
bin/kavra bench small --cores 16-27 --load-cores 28-31 --heap 8g --variant VARIANT --rate RATE --seconds SECONDS
```

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Bulk load, listings a second | 48,584 | 47,168 | 58,135 |
| Disk when the load ends, GB | 9.9 | 10.0 | 9.8 |
| Disk after the price and stock run that followed the load, with its log, GB | | 7.1 | 7.6 |
| Price and stock at 500,000 a second: p99, ms | 44 (60 s) | 49 (120 s) | 24 (60 s) |
| Updates alone: rate and p99, ms | 180,000: 123 (60 s) | 140,000: 101 (120 s) | 140,000: 52 (60 s) |
| Single-document updates at 45,000 a second: p99, ms | | 22 (60 s) | |

Updates alone kept pace in every run, with no error, but missed the p99 of 50 ms in all three, so no sustained rate is established. Commit 8d476fe had a p99 of 133 ms at 120,000 a second. An update takes 30 to 42 µs of CPU on three replicas, down from 55 to 60. At 282,000 a second that is 8.5 to 12 cores before bursts of 1.5 times the rate. A profile at 200,000 a second:

| Work | Share |
|---|---|
| Flushes and merges | 20% (33% averaged over a longer run at 260,000, which includes the large merges) |
| HTTP, coordination and transport | 19% |
| Term lookup and inversion | 15% |
| The writer's own work | 13% |
| Patching, parsing and analysing documents | 14% |
| Finding ids | 7% |
| Compilation, garbage collection, the log and the rest | 12% |

About half of it is the reindexing that a title change causes, which only an overlay of the changed field would remove.

A load ends with a merge in flight, whose output is the difference between the two disk rows. Under updates alone the disk cycled between 9 and 17 GB, because each replica rewrote its largest segment about every 30 s.

## Third round: title changes and short listings

Profiles of one node on a machine with a load average of 35 to 60. Each is one run, so only shares within a profile are evidence.

### Why a title change still rewrites the document

At 200,000 updates a second, rewriting took about 40% of the CPU without the large merges: patching, parsing and analysis 10%, the
buffer's terms and postings 12%, storing 2%, and flushes 15%. Three designs would keep the other fields where they are. None was
built, and the costs below are estimates.

| Design | Why not |
|---|---|
| The document stays, and an overlay holds its title postings | A title change would cost about a fifth. But every search needs a second pass over each segment, the quarter that reads descriptions does that work twice, and block bounds and cached rankings no longer hold. |
| The document moves, and borrows its description postings from its old segment | Each description term must be intersected with the borrowed documents and renumbered: 100 µs or more a term. |
| A flush writes only the title field of the old segments again | For 2M listings and a chunk of 100,000, that is 10 µs a document, as much as the flush it replaces. |

Each charges searches for a gain in a workload without them. Applying writes, flushes and merges together are 16% of the main job.

### What was built

| Change | Before, µs | After, µs |
|---|---|---|
| Flat ASCII documents and patches are parsed without Jackson. Bulk load of 340-byte listings, µs a listing on the replica | 3.0 | 2.0 |
| A Bloom filter of each segment's ids; the same load | 2.7 | 0.8 |
| One prefetch loop for the tokens of all fields, with hashes computed in advance; the same load | 3.2 | 2.8 |
| [Collector options](pauses.md); the same load | 5.4 | 1.3 |
| All four, CPU of the whole node, coordinator included | 46 | 36 |

We expected three times from the scanner. What remains is creating two strings and a value for each member.

Ids are now looked up from the newest leaf to the oldest. Largest first had been right without filters, but it reads a dead document
of each hot id in most leaves. Slices are 64 writes whatever their kind: six documents were too few to overlap their lookups. Neither
was timed by itself.

### Checkpoints of a large shard

A bulk load fills the log's 256 MB every few seconds, and each checkpoint wrote all columns, about a gigabyte on a full shard. A
segment whose columns have not changed now gets a hard link to its last file.

Under updates every segment changes. A file of changed documents on top of a base was considered. At 6,250 updates a second a
checkpoint is due only every six minutes or so, which makes the rewrite 3 MB a second, so the remaining harm is the burst. Column files
are written at 96 MiB a second instead.

A node with 12M short listings and a 4 GB heap answered 10 s after `kill -9`, with its files in the page cache. Opening the checkpoint took 3 s
of CPU, of which columns were a third.

### Results

`small` on an idle 32-core virtual machine, 12 cores for the nodes, 8 GB heaps. The old engine (5c56949, which has the new
generator) alternated with 454f9bd. Updates alone ran once, for 15 s at each rate.

| | 5c56949 | 454f9bd |
|---|---|---|
| Bulk load, listings a second | 47,816 / 51,374 / 52,114 | 63,097 / 62,576 / 56,315 (24 GB heaps) |
| Updates alone at 120,000 a second: p99, ms | 66 | 15 |
| 160,000 | 45 | 27 |
| 200,000 | 155 | 27 |
| 240,000 | 219 | 179 |
| 280,000 | 557, with 429s | 418, with 429s |

The target of 280,000 is missed. The new build leaves more merging for after a load, which flatters its load rate.

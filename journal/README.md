# Journal

Each entry records a design decision, with the options that failed. Each `bug-*.md` records a bug that lost data, gave a wrong answer or stopped a node.
[Open work](open-work.md) lists what is not done.

## Benchmarks and capacity

- Figures of earlier releases: [the main job](performance-runs.md), [many nodes](capacity-runs.md), [each feature](feature-speed.md), [snapshots](snapshot-speed.md) and [components](earlier-measurements.md)
- [The baseline, and the comparison with OpenSearch](baseline.md)
- [Benchmark design](benchmark-design.md)
- [Capacity of the first release](capacity-of-first-release.md)
- [Performance of the first release](performance-of-first-release.md)
- [What the changes of releases 0.3.0 to 0.5.0 cost](cost-of-fixes.md)
- [A load generator for two billion listings](distributed-benchmark.md)
- [The first run with two billion listings](full-size.md)
- [A quarter of the target on separate machines](quarter-size.md)
- [Where the time goes, beside the limit of the hardware](where-the-time-goes.md)
- [The run on 40 machines](forty-machines.md)
- [Release 0.5.0 at full size](full-size-of-release-050.md)
- [40 machines with live counts and frames](forty-machines-with-frames.md)
- [Full size with frames and the flat executor](full-size-with-frames.md)
- [The cost of a message on the test network](cost-of-a-message.md)
- [Growth from 40 to 160 machines](growth-to-160-machines.md)
- [Power loss on separate machines](power-loss.md)
- [Bottlenecks that appeared with scale](scale-bottlenecks.md)
- [What limits the main job over minutes](sustained-rate.md)
- [One node under a full-size cluster's load](node-benchmark.md)
- [Storefront pages](storefront.md)
- [Isolation runs of version 0.1.0](isolation-runs.md)
- [Collector pauses](pauses.md)

## One shard's search

- [Query execution](query-execution.md)
- [Where a leaf search spends its time](leaf-search-cost.md)
- [The flat executor](flat-executor.md)
- [Sorted leads, and the cost of a query on real nodes](sorted-leads.md)
- [The forward index as a file](forward-index-file.md)
- [Leads from signatures, and builds ahead of searches](prebuilt-leads.md)
- [Vector search](vector-search.md), [hybrid search](hybrid-search.md), [ranking models](ranking-models.md)
- [Postings format](postings-format.md)
- [Block postings](block-postings.md)
- [An index of co-occurring terms](cooccurrence-index.md)
- [Co-occurrence indexes under a byte budget](cooccurrence-budget.md)
- [Ordering documents by topic](clustering.md)
- [Search caches](search-caches.md)
- [Stored ordinals, and element data after a merge](stored-ordinals.md)
- [Sparse and nested columns in files](stored-columns.md)
- [Sorting on a column that is being updated](sorting.md)
- [Range filters on columns that are being updated](range-filters.md)
- [Looking numbers up](numeric-lookups.md)
- [Timing each feature with new values](feature-benchmark.md)
- [The cost of a new fuzzy text](fuzzy-expansion.md)
- [The search indexes on real titles](search-indexes-on-real-titles.md)

## Search across shards

- [Statistics as a function of the documents](statistics-of-the-documents.md)
- [A table of live term counts on each replica](live-counts.md)
- [Guessing the statistics of a search](guessed-statistics.md)
- [Frames: a search as one batched round](frames.md)
- [Forwarding searches to a few coordinators](forwarding.md)
- [Routing by measured speed](replica-weights.md)
- [Fan-out and exact cover](fan-out.md)
- [Three round trips for a two-wave search](round-trips.md)
- [Point in time](point-in-time.md)
- [Hedging](hedging.md)
- [Read barrier](read-barrier.md)
- [Cluster-wide term statistics](statistics.md)
- [Exact terms aggregations over millions of values](terms-aggregation.md)
- [Unreachable is not dead](unreachable-nodes.md)

## Writes and storage

- [The write path under sustained load](write-path.md)
- [A bulk load on uneven machines](bulk-load.md)
- [Write batching](write-batching.md)
- [Write latency: round trips, feeds and slow leaders](write-latency.md)
- [Aggregators for write batches](write-aggregation.md)
- [Bounding a log entry](write-budget.md)
- [Write buffer](write-buffer.md)
- [Retry state](retry-state.md)
- [Id location](id-location.md)
- [Columns](columns.md)
- [Updates in place, field by field](updates-in-place.md)
- [Checkpoints of changed columns](column-deltas.md)
- [Source store](source-store.md)
- [Sources that are not in memory](source-reads.md)
- [Speed of the write path](storage-speed.md)
- [How many segments a shard keeps](merge-policy.md)
- [One segment of 150M listings](large-merges.md)
- [The merge after a bulk load](final-merge.md)
- [One large merge of a shard at a time](merge-lease.md)
- [A day of updates on a small disk](a-day-of-updates.md)
- [Checksums for ids and sources](segment-checksums.md)
- [Checksums for postings](postings-checksums.md)
- [Finding a missing fsync of a directory](directory-fsync.md)
- [Damaged and hung disks](disk-faults.md)

## Replication and recovery

- [Replication library](replication-library.md)
- [Removing Ratis](ratis-removal.md)
- [Slow followers and log retention](slow-followers.md)
- [Failover, cut links and packet loss](failover.md)
- [Copying large files beside searches](file-copies.md)
- [Membership and disk epochs](membership.md)
- [Recovery from a lost majority](lost-majority.md)
- [Replicas that differ went unnoticed](replica-comparison.md)
- [Snapshots](snapshots.md), and [in S3](s3-repositories.md)
- [Limited keys, and reloading keys and certificates](access-control.md)
- [Containers](containers.md)
- [Feature versions and rolling upgrades](feature-versions.md)
- [Rolling from one release only](one-rolling-release.md)
- [Transport](transport.md)

## Layout and growth

- [Placement](placement.md)
- [Placement on uneven machines](uneven-machines.md)
- [Moving partitions in batches](batched-moves.md)
- [A cutover under traffic](cutover-under-traffic.md)
- [Shard layout](shard-layout.md)
- [Copies or partitions](copies-or-partitions.md)
- [Search replicas](search-replicas.md)
- [Growing under load](growth.md)
- [The cutover protocol](cutover.md)
- [Making growth cheap](partition-export.md)

## Overload and node health

- [Ending a request that fills the heap without reserving](allocation-guard.md)
- [Testing every request at its limits](request-limits-test.md)
- [The search scheduler](scheduler.md)
- [One model for admission](admission.md)
- [Credit: admitting a search once](credit.md)
- [Overload of the main job](overload.md)
- [Request budgets](request-budgets.md)
- [Charging an update for what it indexes](costly-updates.md)
- [The limits on a node's heap](memory-limits.md)
- [Taking a slow node out of service](node-health.md)
- [Warming up a restarted node](restart-warm-up.md)
- [Showing outages and slow searches](outage-visibility.md)
- [Blocking calls on event loops](blocking-calls.md)
- [The HTTP and JSON layer](http-layer.md)

## Features and clients

- [Checking compatibility with OpenSearch](api-compatibility.md)
- [Assumptions about clients, load balancers and the platform](client-and-platform-assumptions.md)
- [The features that shops send](shop-features.md)
- [Nested fields](nested.md)
- [Templates, alias options and the wrapper query](templates-and-alias-options.md)
- [Update scripts](update-scripts.md)
- [By-query jobs and live reindexing](jobs.md)
- [Points in a column](geo-points.md)
- [One handler for each field type](field-types.md)
- [Scripts in searches, similar listings and more languages](search-scripts.md)
- [Composite and percentiles aggregations](composite-and-percentiles.md)
- [What the importer may infer](importer.md)

## Testing

- [Simulation](simulation.md)
- [One simulation of all operations](combined-simulation.md)
- [Two symptoms of recoveries that were seen once](recovery-symptoms.md)
- [Fault testing on real processes](fault-testing.md)
- [Reviews of the tests that releases 0.4.0 and 0.6.0 changed](test-review.md)
- [Suspected bugs that did not appear](refuted-suspicions.md)
- [The evidence behind each deletion](deletions.md)

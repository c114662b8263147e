# Exact terms aggregations over millions of values

## Problem

Every shard returned every bucket, so that counts were exact, and a search failed beyond a million buckets. A
marketplace has several million sellers, and a top-10 facet over them got 400.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A higher limit | The coordinator holds about 100 bytes for each bucket of each shard: 5 GB for 3 million sellers on 16 shards. |
| OpenSearch's `shard_size` | Counts and order then depend on placement (I7). |
| Each shard's most frequent buckets, with a bound on the rest, then exact counts of the candidates | One or two passes for skewed values. It decides nothing when the values are about equally frequent, or for an order by a metric, and a shard still holds all its buckets. |
| One pass for each hash range of the values | Works for every order, and bounds the shards' memory too. It sends every bucket, in many scans. |
| **The bound first, and hash ranges where it decides nothing** | Chosen. Each range gets the bound again. |

A shard also leaves out the buckets with under a quarter of its own tenth count, for a `size` of 10. On 54 shards a brand
facet had sent every brand of every shard to one coordinator, whose transport thread decoded them between the replies
of simple searches.

Candidates are named by their 64-bit hashes, which avoids turning keys of every type back into an `include` list. A
collision only adds an exact bucket.

The passes read the pinned snapshots of the query, so counts, `sum_other_doc_count` and hits belong to one state. If a
node is lost, its shards are searched again and the passes start over.

`SearchPropertyTest` compares the passes with the naive model at limits of 2 to 256 buckets.

A top 10 over 2,870,666 sellers on four shards equalled a separate count. It took 15 s, on a busy machine with the C1
compiler and heaps of 1.2 GB, and an immediate repeat got 429 for lack of heap.

## No buckets for rare values

A shard with over a million distinct values stopped collecting, so even a skewed facet needed nine scans. A plain keyword
facet now keeps each leaf's counts by term id until the end. The highest tenth count of any leaf is a lower bound of the
shard's. That bound, or a quarter of it on one of several shards, is divided among the leaves by their sizes, and a term that
reaches it must exceed its share in some leaf. Only those terms get a bucket, and one hash probe for each other term
completes their counts.

Top 10 of 2,643,378 sellers in 4 million listings on two shards of one node, on shared cores: 5.5 to 8.8 s before and
0.11 to 0.15 s after, in five searches each. The first search after a start took 2.1 s, since it builds the ordinals.

A threshold from each leaf's own tenth count would be higher. It was rejected because sellers upload their listings together,
so each leaf has other frequent sellers, and the sum of the thresholds can exceed the shard's tenth count.

## The limit on hash bits

Seed 100 of the long `SearchPropertyTest` got "too many buckets" for a `terms` of size 1 on 12,000 documents. The test lowers a pass's limit
from 250,000 buckets to between 2 and 256, while the resolver allowed 12 hash bits whatever that limit, so a few keys with equal low bits
exhausted them. A node, with the real limit, would need about a billion keys. The bound is now on the buckets of all parts together, 2^30,
which still gives a node 12 bits. `TermsResolverTest` failed before.

## Left open

Over a million values on a shard still need nine scans if they are numbers, are about equally frequent, or have
sub-aggregations.

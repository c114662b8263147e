# Cluster-wide term statistics

## Problem

BM25 needs a document frequency for each query term and two totals for each field. I7 requires that a
score not depend on the shard or replica, and that pages agree whichever node serves them. Three more
conditions came from the main job: no cost on the hot path, no dependence on the controller or any one
node, and scores close to OpenSearch's right after a load, also on an index of three documents.

Lucene's own `docFreq` fails the first condition twice. It is per shard, and it counts deleted documents,
so it differs between replicas that merged at different times. Everything below counts live documents.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| A statistics round before every search | Doubles the fan-out and the barriers, and counts live postings for each term each time. Scores also drift with every write, so `search_after` on a score skips or repeats hits. |
| A per-term cache on each coordinator | With 200,000 terms and 160 coordinators, most searches miss and pay that round. Entries of different ages disagree between nodes. |
| The same with values rounded to 1% steps | Nodes still disagree whenever a count is near a step. |
| Each shard pins a snapshot at a log index, and terms are counted on it lazily | Exact and shared, but has the same misses, keeps old segments on disk, and loses the pin at a restart. |
| A table in the metadata log | Megabytes through the controller's log, and no new version while the controller is down. |
| A whole table in every node's memory, and searches wait for a rebuild | A bulk load makes the table stale continuously, so searches during a load would wait for seconds. |
| **A whole table, and the statistics round as the fallback** | Chosen. |

The two halves cover each other's weakness. The table makes the steady state free. The round is always
right, so nothing ever has to wait for a table, and the table needs no consensus: any node may build one,
and the higher number wins. Both are reads with exact cover and count the same things, so for an unchanged
corpus they give identical scores and the switch between them is invisible.

## Noticing that the table is stale

The first idea was to compare document counts. That misses a title edit on a tiny index, where one edit
changes a frequency from 0 to 1. So each shard counts the writes that create, delete or re-analyse a
document. The counter is replicated state, moves do not change it, and it rides on every search reply. A
coordinator learns from the search itself that its table was wrong, and runs that one search again.

A single threshold of 1% does not work for large indices: the main job on 2M listings edits titles at
7,800 a second at its target rate, which would be a new version every 2.6 s. Edits that leave the size alone
barely move frequencies, so above 50,000 documents the trigger is 1% net growth or 50% edits.

A two-level rule (rebuild at 1%, fall back at 10%) does not work for small ones. The first page after a write
would use the old table and trigger a rebuild, and the second page would use the new one, with no write in
between. With one threshold, scores change only at a write.

During a move the target's document count includes a hidden partition, which looked like growth. Replies now
say whether the count is exactly that of the searched partitions, and other counts are ignored.

## Size

A missing term counts as 1, so dropping the terms that occur once is exact. The first table held 524,288 hashes,
and counted every further term as 1 too. That was wrong twice on a real vocabulary. At 2 billion documents a term
with 500 occurrences weighed 21.0 in place of 15.2. And a term near the limit was summed over only the shards that
had kept it, so its weight depended on placement.

| Option | Verdict |
|---|---|
| A larger table | Moves the limit, at the cost of memory on every node. |
| The mean frequency of the dropped terms | Halves the error, and still cannot order two rare terms. |
| Fingerprints with rounded counts for the tail | About 3 bytes a term, but every shard must send its whole vocabulary, single occurrences included. |
| **List only exact counts, and count the rest in the statistics round** | Chosen. A rare term has few postings, so the round costs only its messages. |

Each field of a table records the highest frequency that an unlisted term can have. A sum drops a term that either
side may have dropped. The memory is shared so that small fields stay complete; otherwise every `multi_match` over a
brand field would need the round. Results of the round are not cached, because entries of different ages would make
coordinators disagree.

The first version bounded the builder's memory by letting all shards together report 2M terms. That was exact up
to a few shards and wrong at scale: with 107 shards each reported only its 19,600 most frequent terms, and the
benchmark's model found a median score error of 11.5%. The builder now reads up to 16 shards at a time, each in full,
and adds them to a running sum. Exact cover is by partition, so it holds across the batches.

The limit was first for each index alone, so many indices could fill a small heap. A builder now trims a version to what the
others leave of a sixteenth of its heap. Receivers do not trim, or nodes would disagree.

## Fuzzy terms

A fuzzy word had the frequency of the text as typed, so `blak` in `blak rolex` was the rarest possible term and socks
came first. Lucene gives all expansions the highest frequency among them. That maximum is not a sum over shards, so
the table now holds terms in place of hashes, in a sorted array that an automaton walks as a trie. The statistics round
returns a small table of the same kind, and one function computes the value from either. The frequency of the union of
the expansions would have been additive, but no table can give it, so every fuzzy search would have needed the round.

NDCG@10 with exponential gain, over the 116 Chorus queries that have a relevant Icecat product (rated by Supahands).
The misspelled queries lack one letter, at three seeded positions each. All use `fuzziness: AUTO`.

| Queries and fields | Typed frequency | Highest expansion | OpenSearch 3.5 |
|---|---|---|---|
| As rated; title | 0.624 | 0.623 | 0.588 |
| Misspelled; title | 0.568 | 0.571 | 0.557 |
| As rated; title, description and brand | 0.698 | 0.685 | 0.667 |
| Misspelled; the same three | 0.648 | 0.639 | 0.626 |

So this set shows no gain, and a loss of 0.01 over several fields. The change stays because the old weights
were wrong in the way that a shopper notices.

## Large indices

The 10% rule made every search take the extra round during a fast load, and at 2 billion documents for the minutes of
a build. Weights are ratios, which uniform growth leaves alone, so a version of a million documents now serves until
its successor arrives.

Cached rankings are keyed by their weights, so each new version emptied the cache on all replicas at once. The builder
now keeps the previous value of each field total and frequency whose effect on a weight is under 0.5%. The comparison is
with the new exact count, so errors do not accumulate.

## Left open

- After a restart of the whole cluster there is no table until one is built, which took over 16 s for 2M
  listings on a busy machine. Searches were answered meanwhile, with the extra round.

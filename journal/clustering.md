# Ordering documents by topic

## Problem

A query on 42M listings cost 1,125 µs, mostly in cache misses, because its matches were spread over the
whole segment. A prototype with 4,096-document blocks took 233 µs when documents were ordered by category,
title length and tie key. Real catalogues have no reliable category, so the order has to come from the text.

## How orders were compared

The block engine did not exist yet, so a throwaway program counted blocks for 1,500 generated searches on
8M generated titles (1,953 blocks; 10% of titles have three off-topic words):

- **Candidates:** blocks that hold every term of the query. A count or a sort has to open these.
- **Visited:** candidates whose shortest title could still enter the best four hits.

The check on real data used 19,406 Icecat titles in blocks of 32, with the 126 judged queries whose words all occur.

| Order | Generated: candidates | Visited | Icecat: candidates | Visited |
|---|---|---|---|---|
| Arrival | | | 50.9 | 47.8 |
| Length | 1,235 | 264 | 41.4 | 9.4 |
| True topic, length | 624 | 141 | | |
| Learned cluster, length | 635 | 142 | 10.0 | 5.9 |
| With a tail of 6%, in the same order | 229 | 106 | 10.3 | 5.6 |
| With the tail by length first | 234 | 65 | 11.2 | 5.5 |
| With titles of up to five words in a section of their own | 235 | 59 | 11.7 | 3.9 |
| The same with six words and a tail of 8% (about what was chosen) | 238 | 58 | 12.1 | 4.2 |

## The model

Hard EM on a naive Bayes mixture, on a sample of 125,000 to 250,000 titles.

- **Seeds** are the 1,024 terms that best predict their neighbours.
- **Each term votes** for at most seven clusters, weighted by how concentrated it is. One occurrence is
  subtracted from every count, or a title's own rare words would hold it in its first cluster.
- **Similar clusters are joined** after every second iteration, by average linkage. The leaves of that tree also
  give the clusters their order.

It found 199 clusters for the generator's 200 topics, with 93.6% of titles in the cluster of their topic.

| Variant, with a tail of 12% | Clusters | Candidates | Visited | Training, s |
|---|---|---|---|---|
| 10 iterations, 200,000 titles | 199 | 255 | 130 | 3.2 |
| 6 iterations (chosen) | 199 | 255 | 131 | 1.6 |
| 6 iterations, 60,000 titles | 170 | 255 | 122 | 0.6 |
| 600,000 titles | 194 | 257 | 130 | 8.2 |
| No joining | 939 | 461 | 251 | 2.6 |
| Joining from similarity 0.3, not 0.5 | 83 | 268 | 95 | 2.8 |
| No weight for concentration | 202 | 255 | 132 | 2.4 |

## What we guessed wrong

- **That the clusters would be the hard part.** Learned ones equalled the true topics at the first attempt. The
  tail was worth 2.7 times, because one stray word makes a whole block a candidate.
- **That a larger tail is safe.** 3, 4.5, 6, 8, 12 and 25% gave 444, 294, 235, 238, 266 and 330 candidates (the last
  without the length sections). Too small is far worse than too large, hence 8%.
- **That one order suits all sections.** Every cluster has one block with its shortest titles, and a top-k search
  visits that block in every cluster that has its words. Putting length first in the tail, and the short titles
  together, halved the visits.

## Tried and dropped

| Idea | Result |
|---|---|
| Alternating ascending and descending lengths, so that short titles of neighbours share a block | 130 to 97 visits alone, but only 58 to 55 beside length sections |
| Ten length sections | 61 to 52 visits, for 20% more candidates on Icecat |
| Storing the model and each document's cluster | Not built. Classifying again is a tenth of a merge, and needs no format, no export and no handling of inputs with different models. |

## Cost

The first version made a merge of 2M listings 14.6 µs a listing on a busy machine: 2.2 for training, 1.6 for
classifying, and 1.6 for sorting postings. [merge-policy.md](merge-policy.md) has what was done about it.
A bulk load leaves its intermediate segments unordered.

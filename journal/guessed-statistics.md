# Guessing the statistics of a search

## Problem

Even with [live counts](live-counts.md), a round that only counts doubles a search's messages and its latency. At full size that round took 74 of 175 ms.

## Design

From feature version 6, a coordinator scores with rounded counts from `StatisticsHints`. Each reply carries the true counts of its snapshot. If their rounded sum
differs from the guess, the search repeats with that sum. So a hint never decides a score, and `HintTable` can be lossy: it keeps 40 bits of a key's hash, a value and a time, without locks.

| Part | Why |
|---|---|
| The only shard of an index scores with its own counts | It needs no guess, so such an index never repeats or counts first. The hints still give the cost class. |
| A coordinator sends the hints that it had to count to all nodes (`HintExchange`) | A search reaches a third of the nodes, so each new word was counted several times. |
| A node learns from the repeats that it serves, and from its first 3M served guesses | That warms a restarted node; 3M are a minute of a replica's traffic. Statistics whose totals are those of other documents are ignored. |
| A search counts first if guesses of its risk class were mostly wrong (`GuessOutcomes`) | A wrong guess costs a round of queries, and counting about half of one. |
| While under an eighth of the guesses are unreliable, such a guess is first refreshed by counts that need no barrier and no frame | It is only a hint, so any replica's newest snapshot will do. That costs one bare round trip in place of a tick, a barrier and a round trip. A replica that lacks a partition or the schema passes its barrier first, or it could redirect for ever. |
| A word without a hint is guessed to be absent, in a class of its own | That is right for misspellings. Where new words mostly exist, the class is refreshed or counted. |
| A fuzzy word is guessed too | Its reply carries the counts of the expansions. |

**The risk class** is the logarithm of count × age ÷ step², summed over the keys, where the step is that of the rounding. A count is a random walk, so this predicts how
likely it has crossed a step. One rate for a whole index was the first plan. But in a small, busy index the common words are nearly always right and the rare ones
nearly always wrong, so either choice would be wrong for many of its searches.

## Results

A simulation drove the real `StatisticsHints` of every node with the benchmark's searches. Each count was a random walk at the main job's rate of text changes, and a correction
took 20 ms. Figures are shares of all searches: repeated after a wrong guess / counted first. All nodes start without hints, and after 3M searches the stream repeats, so that no word is new.

| 2 billion listings, 39 nodes, 150,000 searches a second | First 1.5M searches | Next 1.5M | With no new word |
|---|---|---|---|
| A node learns only from its own searches | 0.18% / 24.7% | 0.09% / 14.4% | 0.17% / 8.6%, and falling |
| It also learns from those that it serves | 0.17% / 8.4% | 0.08% / 3.8% | 0.13% / 1.4%, and falling |
| It learns from its own and from the exchange | 0.23% / 5.6% | 0.11% / 2.2% | 0.15% / 0.06% |
| All three | 0.19% / 5.2% | 0.09% / 2.2% | 0.13% / 0.05% |

With the exchange, served guesses add almost nothing, and they cost each sub-request a cache miss for each key. That is why a warm node ignores them.

| Other sizes, all three sources, before refreshes existed | Repeated | Counted first |
|---|---|---|
| 500M listings, 37,500 searches a second, simulated | 0.25 to 0.44% | 5.7% at first, 0.06% with no new word |
| 500M listings on 40 machines, within the first 2M searches | 0.4%, on the one node that was read | 5.5 to 7.4% |
| 2M listings, 7,000 a second, simulated | 5.9 to 6.5% | 22 to 25% |
| 600,000 listings in 4 shards on 4 real nodes, 500 a second, from a cold start | 6% | 33% |

## What remains

- A word that no search has had before still costs one round trip to every shard. On 40 machines, the counting rounds of such words were 125 ms of the slowest 1%, and the barrier was over 40% of a round. The refresh was built for that, and is not yet measured there.
- Two ways to avoid even that round trip were rejected by analysis. Counting the whole vocabulary ahead fails because a rare word's hint is outdated within minutes. Rescoring on the coordinator needs each hit's
  frequencies and lengths, and a proof that no omitted hit overtakes, which ties defeat unless a shard has returned all its matches. For rare words it mostly has, so that is the next thing to try.
- Counts under 256 are not rounded, so in a small, busy index of several shards a quarter of the searches take two rounds. Coarser rounding would change scores.

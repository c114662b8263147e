# The cost of a new fuzzy text

## Problem

On 4M listings, two new words took 16 to 24 ms with `fuzziness: AUTO`, and 0.5 to 0.8 ms without. For each word, 0.3.0 built two automata,
walked the dictionary of each leaf and the statistics table with them, and then added up the frequencies of all expansions, the exact
word included, in pages that span the leaf. The goal is three times the cost of the plain text.

## Finding the expansions

Only the last option was built. The other figures are estimates for 250,000 terms and a word of six letters with two edits.

| Option | Time | Bytes a term | Verdict |
|---|---|---|---|
| A table of deletions of the first seven letters | 15 µs | 120 | Too large, and too slow to build for each small segment |
| Hashes of parts of a word | 50 µs or more | 25 | A short word's parts select thousands of candidates |
| Forward and backward tries | 70 µs | 30 to 70 | Sublinear, but each node is a dependent cache miss, and a trie in arrays cannot grow |
| Expanding once, on the coordinator | | | The statistics table lacks rare and new terms, so answers would be stale |
| **A bitmap for each length, position and letter** | 35 µs | 56 | Chosen |

`TileMatcher` runs the nondeterministic automaton on those bitmaps, 512 terms an instruction. It reads about 350 KB, so memory bandwidth
is its limit. Its time is linear in the terms of similar length. Adding a term sets one bit for each letter, so the growing buffer chunk has
the same index. Searches build it in steps, and it is an ordinary cache entry. Nested fields, and vocabularies that the cache cannot hold, keep the
deterministic automaton.

## Each change

`kavra bench features`, 20M listings as one of 13 shards, mean CPU µs of `all words, fuzzy`, the coordinator's part included. Each row is one run
on a shared machine, where the plain text took 130 to 240 µs once the code was compiled.

| Change | Before | After |
|---|---|---|
| [Scoring by the best expansion](bug-expansion-outranks-typed-word.md): frequent expansions are read in place, and rare ones merged | 30,579 | 11,184 |
| The index of the vocabulary | 11,184 | 1,055 to 1,488 |
| The highest frequency from the table's most frequent sixteenth; the coordinator's part alone | 166 | 76 |
| Merging terms of up to 2 documents a block, not 0.5; p99 | 6,488 | 4,833 |
| Not kept: up to 8 documents a block | 6.1 times the plain text | 6.4 times |
| Not kept: a sum's threshold as a condition on the exact word of each clause; the shard's part | 5.0 times | 5.05 times |

A tenth of one profile was the allocation of a slice in `CheckedFile.readLine`. Without it, the main job at 20M took 173, 199 and 218 µs,
against 230, 215 and 225.

## Result

One node of 3 cores, 4M titles, two random words of a title, mean ms with the client, in three alternating runs. All hit counts agreed.

| | 0.3.0 | Now |
|---|---|---|
| Any word | 0.77, 0.61, 0.56 | 0.71, 0.55, 0.55 |
| Any word, fuzzy | 24.1, 19.4, 20.6 | 1.63, 1.07, 1.05 |
| All words | 0.75, 0.47, 0.49 | 0.53, 0.44, 0.47 |
| All words, fuzzy | 20.1, 16.0, 17.8 | 1.15, 1.13, 1.10 |

That meets the goal. The engine's CPU alone at 20M does not: the main job's new texts take 3.2 to 3.4 times as long with fuzziness, any word
2.9 to 3.1, all words 4.9 to 5.4, and two random title words 7.4 to 7.7 times.

In the last two, a sixth is the index, a quarter decodes and sorts rare expansions, and over 40% intersects and ranks the unions. Every expansion
matches, so an exact count must read them. Untried: leaving the expansions of all but the rarest word unsorted, loading two edits only when
the page or the count needs them, and bitmaps on the heap for frequent expansions.

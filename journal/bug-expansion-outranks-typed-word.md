# An expansion ranked above the word as typed

**Symptom.** On the Icecat titles, `iphone cse` with `fuzziness: AUTO` and `operator: and` returned four "Case Logic mobile phone case" first.
The three iPhone cases had ranks 5, 6 and 8. OpenSearch 3.5 returns them first.

**Cause.** The first guess was that expansions were not weighed by their edits. They were, by 1 − edits / length, as in Lucene. But that
takes a sixth from `phone`, and BM25 gives more than that for a title that is a few words shorter. The frequencies of all expansions were
also added, so repeating one outweighed the exact word. All expansions share one idf, so the rarity of `iphone` counted for nothing.

OpenSearch has the same weakness. It passes this example only because it adds the scores of expansions, and each iPhone title also has `phone`.

**Options.** A model of each formula, with a simpler tokenizer, ranked the 116 Chorus queries that have a relevant Icecat product (rated by
Supahands). The cells are NDCG@10 with exponential gain. A misspelled query lacks one letter, at three seeded positions. The three fields are
title, description and brand. tf is BM25's factor between 0 and 1, and the idf is that of the most frequent expansion.

| Score / idf | Title | Misspelled | Three fields | Misspelled | Fewer edits always win |
|---|---|---|---|---|---|
| 0.3.0: tf × (1 − edits / length) | 0.622 | 0.498 | 0.679 | 0.542 | No |
| Lucene: the sum of that over the expansions | 0.588 | 0.485 | 0.658 | 0.529 | No |
| The best expansion; the exact word has its own idf | 0.645 | 0.513 | 0.717 | 0.553 | No, and a misspelled listing counts as rare |
| tf, halved for each edit | 0.635 | 0.494 | 0.711 | 0.534 | No |
| tf × (1 − edits / length), plus 1 if exact | 0.640 | 0.505 | 0.715 | 0.537 | Only no edit |
| **(2 − edits + tf) / 3** | 0.647 | 0.525 | 0.713 | 0.556 | Yes |
| The same, also for words too short for an edit | 0.640 | 0.518 | 0.708 | 0.549 | Yes |
| (2 − edits + tf) / 5 | 0.640 | 0.518 | 0.709 | 0.551 | Yes |
| (3 − edits + tf) / 4 | 0.647 | 0.530 | 0.706 | 0.556 | Yes |

The formula was chosen on these queries, so differences of 0.01 mean little. The guarantee decided. It holds for each word in each field:
another word or a field's boost can still outweigh an edit.

**Fix.** Each number of edits has its own third of the word's weight. Within it, a document has the highest frequency of any expansion.
A maximum, unlike a sum, needs no merged frequencies, so frequent expansions are read in place. Disjoint ranges also let a threshold exclude
all expansions at once. Until an upgrade is finalized, the old formula applies, since 0.3.0 may answer for other shards.

**Test.** `FuzzyRankingTest` has every query type with fuzziness, and the scores that 0.3.0 returned. `SearchPropertyTest` scores each term
of each document by itself.

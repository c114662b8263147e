# Speed of each feature

These runs are of release 0.4.0. [The manual](../docs/reference/performance.md) has the current figures.

    bin/kavra bench compare --node KAVRA_URL=PID --node OPENSEARCH_URL=PID --listings 2000000 --warm-up-rounds 6 --rounds 5

This loads the same listings into one node of each system, with its default settings. The nodes take turns of 100 ms, one request at a time.
Every text is new, and the other values are those of a random listing. Once a second, both nodes get the same 500 updates and a refresh.
[features.txt](../benchmark/src/main/resources/com/kavra/search/benchmark/workload/features.txt) has the requests.

The table has the CPU µs of the whole process for a request, on 2M listings with descriptions at 10% of their length. Growth is the CPU on 4M listings over that on 2M.
The goal for each ratio is 2. The geometric mean is 6.0 on 2M and 6.2 on 4M; **bold** ratios miss the goal.

Each size had one run, on an idle 32-core AMD EPYC virtual machine, with 7 cores and an 8 GB heap for each node. The rounds were divided among commands with `--reuse`,
and only three were measured on 4M. Compilation still took 10% of Kavra Search's CPU and 12 to 14% of OpenSearch's. **A single row can be off by a factor of two or more**
([runs](feature-benchmark.md#on-an-idle-machine)). Hit counts were equal, except where [the systems differ](../docs/reference/compatibility.md#differences)
in their expansions (fuzzy words, `match_phrase_prefix`) or scores (`min_score`).

| Feature | Kavra Search | OpenSearch 3.5 | Ratio | Ratio on 4M | Growth: Kavra Search | Growth: OpenSearch |
|---|---|---|---|---|---|---|
| main job | 747 | 7,554 | 10.1 | 5.2 | 1.2 | 0.6 |
| main job, fuzzy | 1,721 | 27,232 | 15.8 | 16.5 | 1.4 | 1.4 |
| match, all words | 478 | 2,542 | 5.3 | 2.2 | 1.9 | 0.8 |
| match, all words, fuzzy | 1,134 | 24,444 | 21.6 | 15.8 | 1.1 | 0.8 |
| match, all words, typo | 1,240 | 21,444 | 17.3 | 12.7 | 1.1 | 0.8 |
| match, any word | 608 | 3,384 | 5.6 | 6.1 | 1.2 | 1.3 |
| match, any word, fuzzy | 1,579 | 18,642 | 11.8 | 17.9 | 0.8 | 1.3 |
| match, any word, typo | 1,528 | 23,462 | 15.4 | 13.1 | 1.1 | 0.9 |
| match, title words | 447 | 1,392 | 3.1 | 4.6 | 0.6 | 0.9 |
| match, title words, fuzzy | 1,246 | 18,358 | 14.7 | 10.2 | 1.2 | 0.8 |
| match, minimum_should_match | 620 | 3,524 | 5.7 | 9.0 | 1.0 | 1.5 |
| match, exact count | 621 | 8,414 | 13.5 | 19.6 | 0.9 | 1.3 |
| multi_match, best_fields | 1,014 | 20,792 | 20.5 | 41.6 | 1.2 | 2.4 |
| multi_match, most_fields | 1,396 | 10,926 | 7.8 | 11.5 | 1.1 | 1.6 |
| multi_match, cross_fields | 550 | 4,409 | 8.0 | 9.9 | 0.9 | 1.1 |
| match_phrase | 502 | 1,617 | 3.2 | 3.0 | 1.7 | 1.6 |
| match_phrase, slop | 525 | 1,262 | 2.4 | 2.8 | 1.5 | 1.7 |
| match_phrase_prefix | 907 | 4,106 | 4.5 | 5.3 | 1.1 | 1.3 |
| match_bool_prefix | 534 | 1,786 | 3.3 | 2.8 | 1.2 | 1.0 |
| simple_query_string | 704 | 2,866 | 4.1 | 4.9 | 0.8 | 1.0 |
| query_string | 1,172 | 13,916 | 11.9 | 17.8 | 1.2 | 1.8 |
| prefix | 844 | 2,822 | 3.3 | 3.1 | 1.1 | 1.0 |
| wildcard | 32,618 | 98,333 | 3.0 | **1.9** | 0.8 | 0.5 |
| regexp | 1,232 | 2,466 | 2.0 | **1.9** | 1.3 | 1.2 |
| term, keyword | 360 | 1,292 | 3.6 | 2.6 | 1.3 | 1.0 |
| terms, keywords | 1,052 | 3,069 | 2.9 | 2.3 | 1.3 | 1.0 |
| ids | 421 | 2,422 | 5.8 | 5.5 | 1.0 | 1.0 |
| numeric term | 339 | 998 | 2.9 | 2.9 | 1.0 | 1.0 |
| numeric terms | 687 | 20,833 | 30.3 | 25.6 | 1.3 | 1.1 |
| numeric terms in bool | 648 | 25,992 | 40.1 | 31.9 | 1.1 | 0.9 |
| numeric range of an hour | 430 | 1,808 | 4.2 | 4.0 | 1.0 | 0.9 |
| numeric range of a day | 811 | 1,861 | 2.3 | 2.2 | 1.4 | 1.3 |
| numeric range of a week | 1,325 | 2,080 | **1.6** | 2.2 | 1.0 | 1.4 |
| numeric range of a cent | 372 | 1,249 | 3.4 | 5.4 | 1.2 | 1.9 |
| numeric range, open | 441 | 1,589 | 3.6 | 5.3 | 1.0 | 1.5 |
| bool, must_not | 509 | 2,618 | 5.1 | 8.8 | 0.8 | 1.4 |
| bool, should | 440 | 2,690 | 6.1 | 7.4 | 0.9 | 1.0 |
| boosting | 382 | 2,189 | 5.7 | 6.3 | 1.2 | 1.3 |
| category by date | 496 | 5,413 | 10.9 | 11.1 | 1.3 | 1.3 |
| category by price | 576 | 6,227 | 10.8 | 14.6 | 1.1 | 1.5 |
| seller by price | 349 | 1,440 | 4.1 | 4.8 | 1.0 | 1.2 |
| sort by keyword | 536 | 2,658 | 5.0 | 6.3 | 0.8 | 1.1 |
| from | 706 | 4,554 | 6.5 | 7.5 | 1.0 | 1.1 |
| search_after | 581 | 6,512 | 11.2 | 9.2 | 1.4 | 1.2 |
| field_value_factor | 766 | 16,068 | 21.0 | 19.5 | 1.2 | 1.1 |
| decay function | 1,127 | 16,498 | 14.6 | 27.8 | 0.9 | 1.7 |
| random_score | 1,377 | 7,196 | 5.2 | 4.3 | 1.6 | 1.3 |
| script_score | 1,024 | 2,664 | 2.6 | 4.7 | 0.8 | 1.4 |
| script sort | 1,190 | 9,333 | 7.8 | 9.5 | 1.3 | 1.6 |
| named queries | 714 | 2,148 | 3.0 | 7.0 | 0.6 | 1.5 |
| more_like_this | 3,614 | 11,937 | 3.3 | 3.0 | 1.2 | 1.1 |
| search_as_you_type | 798 | 2,524 | 3.2 | 2.8 | 1.2 | 1.1 |
| min_score | 1,012 | 6,310 | 6.2 | 6.0 | 1.5 | 1.4 |
| rescore | 1,022 | 5,112 | 5.0 | 4.9 | 1.2 | 1.2 |
| collapse | 532 | 6,756 | 12.7 | 16.5 | 1.1 | 1.4 |
| collapse, inner_hits | 1,647 | 8,742 | 5.3 | 4.8 | 1.4 | 1.2 |
| highlight | 1,006 | 3,482 | 3.5 | 3.0 | 1.1 | 0.9 |
| post_filter | 762 | 7,175 | 9.4 | 11.4 | 1.1 | 1.3 |
| explain | 704 | 3,979 | 5.7 | 4.5 | 1.1 | 0.9 |
| docvalue_fields | 768 | 2,656 | 3.5 | 3.9 | 0.9 | 1.0 |
| terms aggregation | 452 | 6,360 | 14.1 | 12.7 | 1.0 | 0.9 |
| terms aggregation, category | 1,056 | 23,846 | 22.6 | 16.1 | 1.6 | 1.1 |
| terms aggregation, scan | 8,065 | 34,123 | 4.2 | 4.8 | 2.1 | 2.3 |
| range aggregation | 672 | 7,271 | 10.8 | 17.5 | 1.1 | 1.8 |
| date_range aggregation | 692 | 7,390 | 10.7 | 14.5 | 1.1 | 1.5 |
| histogram aggregation | 928 | 10,402 | 11.2 | 11.2 | 1.3 | 1.3 |
| date_histogram aggregation | 895 | 9,044 | 10.1 | 8.9 | 1.4 | 1.2 |
| date_histogram aggregation, scan | 42,444 | 70,500 | **1.7** | 2.1 | 1.4 | 1.8 |
| stats aggregation | 717 | 8,416 | 11.7 | 6.9 | 2.0 | 1.2 |
| stats aggregation, scan | 11,314 | 53,571 | 4.7 | 7.0 | 1.5 | 2.3 |
| cardinality aggregation | 1,476 | 8,992 | 6.1 | 6.1 | 1.6 | 1.6 |
| percentiles aggregation | 2,797 | 8,907 | 3.2 | 2.3 | 1.7 | 1.2 |
| composite aggregation | 1,715 | 12,414 | 7.2 | 9.2 | 1.4 | 1.7 |
| composite aggregation, all documents | 62,083 | 240,833 | 3.9 | 3.3 | 1.9 | 1.6 |
| filters aggregation | 774 | 8,424 | 10.9 | 10.4 | 1.6 | 1.5 |
| sub-aggregations | 1,616 | 20,766 | 12.9 | 9.4 | 1.1 | 0.8 |
| top_hits aggregation | 756 | 4,708 | 6.2 | 6.5 | 1.0 | 1.1 |
| term suggester | 950 | 4,582 | 4.8 | 5.7 | 0.8 | 1.0 |
| phrase suggester | 1,480 | 8,354 | 5.6 | 5.0 | 0.9 | 0.8 |
| nested filter | 540 | 3,491 | 6.5 | 7.1 | 1.0 | 1.1 |
| nested filter, category | 1,026 | 5,752 | 5.6 | 5.6 | 1.4 | 1.3 |
| nested, inner_hits | 780 | 4,059 | 5.2 | 6.5 | 1.0 | 1.3 |
| nested sort | 1,112 | 7,909 | 7.1 | 4.4 | 1.4 | 0.9 |
| nested aggregation | 732 | 11,333 | 15.5 | 14.9 | 1.2 | 1.1 |
| geo_distance, nearest first | 1,334 | 8,058 | 6.0 | 3.2 | 1.6 | 0.9 |
| geo_distance, all words | 440 | 2,948 | 6.7 | 5.7 | 1.1 | 1.0 |
| geo_distance, no text | 1,628 | 5,563 | 3.4 | 3.6 | 1.5 | 1.6 |
| geo_distance aggregation | 1,358 | 9,134 | 6.7 | 8.2 | 1.4 | 1.7 |
| decay by distance | 565 | 2,382 | 4.2 | 7.4 | 1.2 | 2.2 |
| `_count` | 330 | 1,156 | 3.5 | 7.0 | 0.9 | 1.9 |
| `_explain` | 509 | 1,028 | 2.0 | **1.3** | 1.0 | 0.7 |
| `_mget` | 640 | 4,962 | 7.8 | 7.2 | 0.9 | 0.8 |
| get | 242 | 351 | **1.5** | **1.0** | 1.2 | 0.9 |
| update | 788 | 1,829 | 2.3 | 2.5 | 0.9 | 0.9 |
| scripted update | 1,138 | 2,050 | **1.8** | **1.0** | 1.6 | 0.9 |

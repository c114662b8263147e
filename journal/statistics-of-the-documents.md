# Statistics as a function of the documents

## Problem

A [statistics version](statistics.md) lagged behind writes. Scores thus depended on when it was built, on which nodes had it, and on the
counters that judged its age. Two rounds of fixes left eight ways to a wrong ranking, or to a score that changed without a write.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Verdict |
|---|---|
| Store versions, carry counts through retirements, and judge each field's age | Three new mechanisms. A node that is cut from the builder can only refuse, since exact counts differ from its peers' version. No term has an error bound: one that is new in half of the titles still counts as 1. |
| Exact counts below a million documents, and versions above | Passes the reported cases, and keeps each bug for large indices. |
| Exact counts | Cached rankings are keyed by their weights, so each change of text invalidates all of them. |
| Guess rounded counts, and let each search reply carry the true ones | The same scores as the next option, in one round when the guess is right. It needs new query messages and a repeat for each wrong guess, and 30% of the main job's texts are new. It is the next step for speed, and changes no score. |
| **Exact counts, rounded in large fields, and cached while no text changes** | Chosen. |

## Design

From feature version 5 on, `ExactStatistics` counts a search's keys in a round before the query. `CountRounding` keeps 8 significant bits
in fields of at least 100,000 documents. For a term in most documents it rounds the number of those that lack it. A count is off by at
most 0.4%, a weight by about 1.1%, and a term's score by under 2% (`CountRoundingTest`). The difference from a freshly loaded index is 0.

The cache never decides a value. It is valid for one map version and one count of text changes for each shard, and a search that reads
another state runs again. It is unused for 250 ms after a change of text, so under steady writes [no search runs twice](bug-searches-refused-after-counting.md).

Release 0.6.0 deleted the code of versions, and replaced the scans by [live counts](live-counts.md) and most counting rounds by [guesses](guessed-statistics.md).

## Cost

The main job writes text continuously, so each of its scored searches takes the counting round. One run of each build, on a busy host,
with three nodes on one core each:

```sh
bin/kavra bench small --cores 0-2 --load-cores 3 --heap 1500m --listings 300000 --warm-up-seconds 35 --rate 700 --seconds 15 --seed 1
```

| Build | CPU a search, µs | Search p50, ms | Search p99, ms |
|---|---|---|---|
| 0.4.0 | 2,103 | 3.6 | 12.0 |
| With exact counts | 2,441 | 4.8 | 20.7 |

Fixed costs dominate at this rate. At the peak, where 0.4.0 needs about 550 µs, the share of the round is probably larger; that was not measured.

A `rank_feature` without a `pivot` scans its column in each search, and a text field in a nested object scans its lengths in each round.

# `_stats` counted a moving partition twice

Found by an independent tester (a model).

## Symptom

During moves, `docs.count` of 100 unchanged documents was 120 to 156 in some responses.

## Cause

It summed the shards' reports, which are of different moments and both include a partition during its cutover.

## Fix

An index that had a move during the polls is counted by a search, in `_stats`, `_cat/indices` and `/_kavra/cluster`.

## Elsewhere

During moves on three nodes, `_cat/indices` was right in 300 responses. `/_kavra/cluster`, which the console and `kavra cluster status`
show, was wrong for the index in 5 and for its one generation in 84. It now uses the search too. It must answer during faults,
so it waits 500 ms, and then shows the reports with `"exact_count": false`. Sizes, and the counts of a shard, a node or one of
several generations, remain reports: a search does not count those.

## Cost

One count search for each such index. Other indices still need none.

## Test

`IndexStatsIT`.

# `_stats` counted a moving partition twice

Found by an independent tester (a model).

## Symptom

During moves, `docs.count` of 100 unchanged documents was 120 to 156 in some responses.

## Cause

It summed the shards' reports, which are of different moments and both include a partition during its cutover.

## Fix

An index that had a move during the polls is counted by a search, in `_stats` and `_cat/indices`. Sizes, and the per-shard figures
of `/_kavra/cluster`, remain the reports.

## Cost

One count search for each such index. Other indices still need none.

## Test

`IndexStatsIT`.

# `_stats` counted an unreachable shard as empty

Found by an independent tester (a model).

## Symptom

With the only copy of one shard unreachable, `_stats` gave 746 of 1,000 documents and called every shard successful.

## Cause

A missing report counted as 0, and `_shards.failed` was a constant.

## Fix

A shard that no serving majority has reported is in `_shards.failed`, and its cells of `_cat/indices` and `_cat/shards` are empty.

## Cost

None known.

## Test

`IndexStatsIT`.

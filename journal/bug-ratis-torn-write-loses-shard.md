# With Ratis, a torn write made a shard unavailable

Found by an independent tester (a model).

## Symptom

SIGKILL during a log write left logs that failed with `ChecksumException`. With two of them, the shard stayed red.

## Cause

Ratis preallocates its files with zeros, so an incomplete record fails its checksum and does not end the file.

## Fix

`RatisSegment` checks each file before Ratis starts. It drops an invalid tail of the open segment if that follows the last
acknowledged entry. Logs of earlier releases do not record that entry, so there the tail must be one record followed only by
zeros. The library's `WARN_AND_RETURN` policy was rejected, because it also drops damage in the middle of a log.

## Cost

Each log is read twice at a start.

## Test

`RatisRecoveryTest` opens a torn log, and zeroes the last record from every offset.

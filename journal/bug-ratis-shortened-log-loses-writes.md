# With Ratis, a shortened log erased acknowledged writes

Found by an independent tester (a model).

## Symptom

One voter lost its newest log file while another was behind. The two elected a leader, and 50 acknowledged writes vanished, also
from the intact third voter.

## Cause

Ratis takes the end of its files for the end of the log.

## Fix

`AcknowledgedIndex` is a file beside the log. A follower syncs it before it answers an append, and any member before it applies an
entry. It is lowered before a truncation. A log that ends before it, has a gap, or lacks its vote file does not open, and the
replica is replaced. A periodically stored index would have missed the last writes.

## Cost

With `ratis`, each member syncs one more file for each batch of entries, and a write waits for two more fsyncs in sequence.

## Test

`LogContract.refusesToOpenALogWhoseNewestFileIsShortenedOrMissing`, for both logs.

# Indexing filled the followers' disks

Found by an independent tester (a model).

## Symptom

Leadership moved to the one node with space, which accepted writes until both followers had none. They stopped, and every search
got 503.

## Cause

The leader checked only its own disk.

## Fix

Followers report their space. Writes need the reserve on a responding majority. A follower under a quarter of the reserve gets no
entries unless the majority needs it, and a joiner without the reserve is not promoted. Appended entries count against the last
measurement. An existing group test expected a write to succeed with two of three disks almost full; it now expects the refusal.

## Cost

With one disk under the reserve, writes are refused while another voter of three is down.

## Test

`DiskSpaceScenarioTest.writesAreRefusedWhileMostVotersLackTheReserve` and
`logDoesNotFillTheDiskOfAFollowerThatTheMajorityCanSpare`.

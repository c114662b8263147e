# A full disk counted as damage of a checkpoint

Found by an independent tester (a model).

## Symptom

The tester read this in the code. A unit test confirmed it: an intact checkpoint was reported as damaged if the engine could not
write its working directory.

## Cause

Every I/O error while opening the engine was taken for damage, which can get a replica replaced.

## Fix

After an error of the operating system, the files are verified. If they pass, the opening fails and is repeated.

## Cost

Each such failure reads the checkpoint once.

## Test

`CheckpointOpeningTest`.

# An edited scroll id exhausted the heap

Found by an independent tester (a model).

## Symptom

One id of 4.7 MB, from a key that may only search, ended a node with 512 MB.

## Cause

Decoding reserved twice the decoded length, but its list of indices took twelve times that. An empty or very long document id in it
also made a page divide by zero or repeat for ever.

## Fix

`ScrollIds` reserves each of its three lists before it allocates an element. Names, alias filters and document ids have their usual limits.

## Cost

None known.

## Test

`ScrollIdsTest`.

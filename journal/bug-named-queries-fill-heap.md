# Named queries copied `terms` lists without reserving them

Found by an independent tester (a model).

## Symptom

A search of 3.9 MB with 27 named levels filled the whole heap.

## Cause

Each name compiles its subtree again, and a list counted as one clause.

## Fix

`QueryCompiler` reserves each compiled list, also for `inner_hits`, and polls for each query.

## Cost

Such a search gets 413.

## Test

`SearchAllocationTest.productOfLimitsIsReserved`.

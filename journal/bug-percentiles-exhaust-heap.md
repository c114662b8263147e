# Aggregation results were reserved without their values

Found by an independent tester (a model).

## Symptom

A search of 10 KB with `percentiles` below a histogram ended a node that had one document.

## Cause

A result reserved 64 bytes, whatever its number of percents or the length of its formatted keys.

## Fix

`AggregationReducer` reserves each percentile and each formatted key or bound, and polls for each result.

## Cost

Such a search gets 413.

## Test

`SearchAllocationTest.productOfLimitsIsReserved`.

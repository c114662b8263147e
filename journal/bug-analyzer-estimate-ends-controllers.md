# Built-in tables of analyzers were not estimated

Found by an independent tester (a model).

## Symptom

One `PUT /{index}` of 70 KB ended one controller after another.

## Cause

A copy of a component was estimated by the length of its settings, but `_greek_`, `type_table`, `unicode_set_filter` and a counted
repetition expand to tables.

## Fix

`TableSizes` adds those tables for each use. Settings that the estimate already refuses are no longer built for a measurement.

## Cost

Such definitions count for more towards the limit, and may get 400.

## Test

`AnalyzerMemoryTest.retainedHeapIsWithinASmallMultipleOfTheEstimate`.

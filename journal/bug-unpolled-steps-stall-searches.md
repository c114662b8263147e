# `more_like_this` and `_analyze` outlived their clients

Found by an independent tester (a model).

## Symptom

30 `more_like_this` searches with absent examples on 1,000 text fields, or 300 `_analyze` requests with 32 ICU filters, kept all cores busy after their clients had left.
Simple searches then took 20 s.

## Cause

A step can be paused or ended only at a poll. `ExampleTerms` scanned all fields for each field and example, and polled only in a source. `ChainDefinition` built all
components without a poll. The statistics keys were deduplicated without one, in a hash table that terms with equal hash codes made quadratic.

## Fix

Polls for each example of each field, each component, and each key. The source paths of a field are listed once. `StatisticsKey` is comparable, which keeps colliding
lookups logarithmic. One component is still built in one step.

## Cost

One more task for each `more_like_this` clause.

## Test

`PreemptionTest` counts the polls of a step on a detached thread, bounds its allocation between two polls, and cancels it halfway. It covers listed products of two
sizes, not generated requests.

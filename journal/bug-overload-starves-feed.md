# An overload of searches nearly stopped a feed of updates

Found by an independent tester (a model).

## Symptom

At 1.2 times the peak, acknowledged updates fell to 1 or 2% of those offered, with a p99 of 4 to 8 s.

## Cause

A bulk of about 400 small updates is a batch write, and congested searches lowered the rate of those to 128 KB a second. That suits a loader, which waits for its responses, but a feed's requests accumulate and get 429.

## Fix

`FeedRate` learns the rate of batch requests while at most three are pending, and guarantees 1.25 times that while more are. A loader with few connections never has more, and one with many never has a usual rate.
The first version left a feed that had run for only 5 s with a write p99 of 8 s, since it had no usual rate yet. Over 12 pending requests now get 1.5 MB a second.

In one run with bulks of 500 and only 5 s of usual traffic before each overload, the worst 5 s at 1.2, 3 and 10 times the peak had 1.1 to 1.5 times the rate of those 5 s, with a write p99 of 1.7 to 4.9 s.

## Cost

A loader with over 12 connections, or one that joins a slower loader, slows down less for searches. A feed with at most three connections still counts as a loader.

## Test

`BatchPacerTest.feedKeepsItsRateInEveryWindowWhileSearchesQueue` and `loaderKeepsNoRateWhileSearchesQueue`.

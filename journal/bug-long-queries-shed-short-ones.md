# A flood of long queries shed the short queries of its template

Found by a developer (a model), in an attempt to show the known flood of searches that look simple on a real node.

## Symptom

150 clients sent `match` queries for any of 12 common words to a node of 2 cores. Of 300 searches a second for 1 to 3 words, 45 to 70% got 429.

## Cause

Both had the same keys, and the estimated cost counts postings but not terms. So searches of both kinds had one shape, and shared a queue and its shedding.

## Fix

The shape includes the number of a search's statistics keys, rounded down to a power of two. The serving node computes it, so no message changes.

A flood with the same keys, about as many terms and about the same estimate [still shares the queue](admission.md#what-is-still-missed).

## Cost

A template has more shapes, each of which needs its first samples.

## Test

`SearchShapeTest.separatesSearchesOfManyTermsFromThoseOfFew`.

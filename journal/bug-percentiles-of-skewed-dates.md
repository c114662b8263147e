# Percentiles of skewed dates had any rank

Found in the project's own records. With 70% of 60,000 dates in one day, the 50th, 75th and 95th percentiles were one value, of rank 31%.

## Cause

`ValueDistribution` drops the same low bits of all values until 8,192 keys remain, so the sparse decades decided the resolution of the dense day.

## Fix

If a rounded key has over 0.5% of a distribution's values, the coordinator repeats the search with samples. `ValueSample` keeps the 16,384 values with the lowest hash
of value and document id, which merges exactly. The counts still select the key, and the sample locates the rank within it. So the result depends on no placement, and keeps the bound on its value.
The bound on the rank is probabilistic: its standard error is at most 0.4 percentage points.

| Not chosen | Why |
|---|---|
| t-digest or KLL | They depend on the order of the values. |
| Always sample | A bucket with five distinct values would grow from 360 bytes to as much as 490 KB. |
| Sample the distinct values, which needs no id | It can miss a frequent value. |
| Narrow down the key in further passes | Exact, but each bucket needs its own ranges in the request. |

## Cost

Such a search runs twice, and the second run keeps up to 490 KB more for each bucket. Other searches are unchanged. The flags in the request and the reply need feature version 5.

## Test

`ValueDistributionTest` and `FacetsIT.percentilesOfSkewedDatesHaveTheirRanks`.

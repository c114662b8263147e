# A `scaled_float` on a bucket's boundary was counted in the bucket below

**Found by** an independent tester (a model).

**How it showed.** With `scaling_factor` 100 and `interval` 0.05, the value 1.15 was in bucket 1.1. OpenSearch 3.5 has it in bucket 1.15.

**Cause.** `115 / 100.0 / 0.05` is just under 23. OpenSearch's value, 1.1500000000000001, is `115 * 0.01`.

**Fix.** `HistogramAggregator` uses the higher of the two. The product alone would make 1 less than 1 with a factor of 49.
Buckets are still computed with doubles: as in OpenSearch, a scaled 0.15 is in bucket 0.1, and a `double` 1.15 in bucket 1.1.

**Cost.** One more division for each scaled value, not measured.

**Test.** `SearchFeaturesTest.scaledFloatOnAHistogramBoundaryStartsItsBucket`.

## Against `range`

With every cent from -5 to 5 on a node, 30 of 200 buckets of 0.05 had another count than the `range` of their bounds, and 16 of 100 buckets of 0.1. OpenSearch 3.5 gave
the same figures. A shopper who selects such a bucket gets other listings than it counted.

From feature version 4 on, the interval and the offset are converted to the field's units by a decimal multiplication, so the division is one of integers. Both counts fell to 0.
The test has the cases 0.15 and 0.3. A bound between two units still differed, because `range` rounds it like a stored value.
Rounding the buckets' bounds likewise was rejected at first: with a factor of 1 and an interval of 0.1, the value 5 would be in bucket 5.4.
They are now rounded if the interval has at least one unit (`histogramBoundBetweenTwoUnitsAgreesWithARangeQuery`).
An independent tester (a model) then sent each returned key to `range`. Of 240 histograms, most with fractional units, 54 differed, since a bound at half a unit
has a key such as 0.38499999999999995. The key itself is now rounded (`histogramKeyJustBelowHalfAUnitAgreesWithARangeQuery`).
`extended_bounds` is still divided as a double, as in OpenSearch, so a `min` of 0.15 adds the empty bucket 0.1.

A `missing` of 0.149 moved the stored 0.15 back to bucket 0.1, because such a value makes the aggregation read doubles. They are now converted back to units.
The test is `missingValueBetweenTwoUnitsMovesNoScaledFloatToAnotherBucket`.

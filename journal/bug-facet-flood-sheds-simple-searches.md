# A flood of facets made other clients' searches get 429

**Found by.** The project's own records, and an independent tester (a model).

**Symptom.** Beside 300 histograms of 16 ms a second, half of the keyword searches were refused. Twelve `_msearch` clients had a similar effect.

**Cause.** `FloodDetector` saw only first slices, which stayed under its quarter of the time. The flood's later slices filled the queue by whose length all shapes are shed.

**Fix.** Full later slices are reported too, so the flooding shape is deferred and shed alone. Short slices are not, or the ordinary shape would be deferred on a busy node. In the facet reproduction no keyword search failed, at a p99 of 9 ms. Beside the `_msearch` flood none failed, but the p99 was still 156 ms.

**Test.** `CoreSchedulerTest.floodOfLongLaterSlicesIsDeferred`.

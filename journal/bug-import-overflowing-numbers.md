# The importer rejected long integers, and codes under numeric detection

**Found by** an independent tester (a model).

**How it showed.** A JSON integer of 20 digits in a new field was rejected. Under `numeric_detection`, so were `XL` after `00952` in a CSV column, and `12E999`.
`_bulk` rejects the same values, but the importer promises a type that holds every value. The exit status was 1.

**Cause.** A field was examined only if its values inferred different types, and an overflowing number infers the same type as any other. CSV cells were
sampled by the type that they infer without the index's options.

**Fix.** An overflow counts as a difference, and cells are sampled with the index's options. Integers beyond `long` give `text`, as in CSV,
because a `double` would make different codes equal. Codes that `_bulk` accepts as numbers under `numeric_detection` are still mapped as it maps them.

**Cost.** Each number of a new field is parsed once more.

**Test.** `ImportMappingTest.mapsAFieldWhoseFirstValueWouldExcludeALaterOne` and `mapsCodesAsTextIfNumericDetectionWouldRejectOne`.

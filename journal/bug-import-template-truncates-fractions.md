# The importer truncated fractions under a dynamic template for integers

**Found by** an independent tester (a model).

**Symptom.** Under a template from `long` to `integer`, the prices 5, 5.99 and 0.99 were indexed as integers, with exit status 0. One `_bulk` of the same rows gave `double`.

**Cause.** `NewFields` widened a field only if its first value got the default type. Otherwise it stored the first row alone, which hid the fraction from the server.

**Fix.** `NewFields` selects the mapping that one request with all the values would give, for JSON and CSV alike, and widens a template's number type as it does an inferred one.
It does the same for an unmapped `copy_to` target. A first value that its own template rejects is not counted as the first. A field with `ignore_malformed` is not widened to text.

A first attempt let text that the source field rejects make the target `text`; the generated test found that.

**Cost.** Widening a template's type needs an `admin` key, as widening an inferred type does.

**Tests.** `ImportEquivalenceIT` compares generated imports with one `_bulk`; `-Dimport.case.count` runs more seeds. Its first version differed from the fixed importer in 3 of 200 cases
without a fault of the importer: the JSON type of a CSV cell depends on its field, and a bulk [did not look ahead](bug-bulk-misses-fractions-of-template-copy-to.md) for fractions in the target of a template's `copy_to`. The generator
now keeps that target out of the templates, and `ImportMappingTest.unmappedCopyTargetHoldsTheValuesOfEverySource` covers it.

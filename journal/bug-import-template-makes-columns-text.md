# A template from integers to keywords made every CSV column text

**Found by** an independent tester (a model).

**Symptom.** Prices and booleans were mapped as `text`, so a range returned wrong rows. Under a template with `geo_point`, the cell `52,13` was sent as 52.13.

**Cause.** `CsvRowReader` declared a column from the field that the integer 1 would get. The prediction also failed if that field refused 1, or had a type newer than feature version 3.

**Fix.** A column is declared a string or a boolean only if an integer, a fraction and a string select the same field. The prediction uses the latest rules, and stops before it validates the sample.

**Cost.** None known.

**Tests.** `ImportEquivalenceIT` and `ImportMappingTest.templateForEveryValueTypeDeclaresAColumn`.

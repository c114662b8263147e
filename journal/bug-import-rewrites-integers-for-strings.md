# The importer indexed 9 as "9.0" in string sub-fields and copies

**Found by** an independent tester (a model).

**Symptom.** In a field with 9 and 9.5, a search for `9` in a `keyword` sub-field or a `copy_to` target found nothing.

**Cause.** `CsvColumn` and `NewFields` each appended `.0` to steer dynamic mapping, whatever else indexed the value. The first did so for mapped fields too.

**Fix.** Only `NewFields` rewrites, and only in a new field whose mapping has number types alone and no `copy_to`. Otherwise it adds the mapping for fractions and sends the values unchanged.

**Not chosen.** Always adding the mapping needs an `admin` key for any price column. Sending a row with a fraction first reorders the rows of an id.

**Cost.** The added mapping needs an `admin` key. Without one, the import continues if a fraction comes first or one template covers both kinds of number, and otherwise stops before the file's first row.
A CSV cell `9` in an already mapped field is now `9` in `_source`, not `9.0`.

**Tests.** `ImportEquivalenceIT` and `ImportMappingTest.fractionsWithAKeywordNeedAnAdminKeyOnlyIfWideningGivesAnotherMapping`.

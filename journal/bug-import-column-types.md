# Rejected rows decided the outcome of valid ones

**Found by** an independent tester (a model).

**How it showed.** A row of totals without an id made prices text. At the field limit, one new field of mixed values stopped the import before any row.
`104 110 116` became one number without a note.

**Cause.** The first pass observed rows that the second rejects. Every refused mapping change was fatal.

**Fix.** A row without a valid id, or with a value in an unnamed column, is not observed. After a 400 for a new field the importer prints a note and
continues. Grouped integers get a note; asking would refuse ordinary prices such as `1 250`.

**Cost.** None.

**Test.** `ImportDamagedFileTest`, and `ImportFailureTest.storesOtherRowsIfTheIndexRefusesANewField`.

# Valid rows were rejected because of other rows

**Found by** an independent tester (a model).

**How it showed.** Of two zip entries with one name, one was skipped. A large last price, one fractional id or one huge row rejected other rows. A field with numbers and strings got its
type from whichever of four concurrent requests arrived first.

**Cause.** The JDK's `ZipFile` opens entries by name. Only dates and fractions were reconciled, for each file alone. A 413 for a whole request ended the import.

**Fix.** Commons Compress reads the archive. `NewFields` observes every value of every input, and maps a field as `double` or `text` if the type of its first value cannot hold a
later one. Otherwise it stores the first value of a mixed field before it sends another. A request that gets 413 is halved.

**Cost.** Several files or an archive are scanned once more. More imports need a key that may change mappings.

**Test.** `ImportMappingTest`, `ImportFailureTest`, and `ImportDamagedFileTest.readsZipEntriesWithOneNameAndSkipsHiddenDirectories`.

# A stored zone offset stopped every replica

**Found by** an independent tester (a model).

**How it showed.** A document held `+20:00` in an unmapped field, the field was mapped as a date, and the document was updated. Every replica failed at every replay.

**Cause.** `DateFormat` read the zone outside its `try`, and the applier turns only a `KavraException` into the failure of an item.

**Fix.** The zone is read inside the `try`, and `ValueCollector` treats any exception from encoding a value as a malformed value. Encoding is a pure
function, so replicas agree. No entry after such a one was acknowledged, so the fix applies to all versions.

**Rejected.** A wider catch in `OperationApplier`: it would turn one replica's damaged file into a refused write.

**Cost.** None.

**Test.** `EntryVersionTest.storedOffsetPast18HoursFailsOnlyItsUpdate`, and `MalformedWritesTest` for the kind.

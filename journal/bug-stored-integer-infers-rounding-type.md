# An update mapped a stored integer to a type that rounds

**Found by.** An independent tester (a model).

**How it showed.** After `dynamic` became true, an update mapped the stored `user_id` as `double`, or through a template as
`float`. A deletion by one id then removed two or three documents. No release had this bug.

**Cause.** An attempt to fix [stored fractions](bug-stored-fraction-blocks-updates.md) inferred `double` from a stored
integer of up to nine digits.

**Fix.** That attempt is undone. A stored integer gives `long`.

**Cost.** The other bug was open again, until [widening](bug-inferred-long-refuses-fraction.md) fixed it.

**Test.** `InferenceContextTest.storedIntegerGivesAnExactType`.

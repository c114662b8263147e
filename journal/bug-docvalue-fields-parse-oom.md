# `docvalue_fields` parsed whole documents outside the memory budget

**Found by.** An independent tester (a model).

**Symptom.** 32 concurrent searches for one field of a document with 870,000 values exhausted a 512 MB heap.

**Cause.** Every value of the source became an object before anything was reserved, and the parse did not poll.

**Fix.** `DocumentParser.parseStoredFields` keeps only the requested fields. Each value polls, and is reserved before it is created. A hit also reserves four times its source while it is parsed.

**Test.** `SearchMemoryTest.docValueFieldsNeedOnlyTheMemoryOfTheRequestedFields`.

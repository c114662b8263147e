# Searches that the HTTP layer refused were not counted

**Found by.** An independent tester (a model).

**Symptom.** 96,947 searches from 9,000 connections got 429, while `kavra_search_rejected_total` stayed 0 and its alert did not fire.

**Cause.** `RequestAdmission` refuses a request of an overloaded event loop before the search coordinator, which held the only counter.

**Fix.** Routes say whether they are searches, and the metric adds their refusals. It costs one counter increment for each.

**Test.** `RequestAdmissionTest.shedSearchesAreCounted`.

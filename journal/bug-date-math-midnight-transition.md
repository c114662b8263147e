# Date math rounded to 01:00 after a day without a midnight

**Found by** an independent tester (a model).

**Symptom.** `2026-09-06T12:00||/M` in America/Santiago was 01:00 on 1 September, so `date_range` missed the first hour.

**Cause.** `DateMath` truncated to the day before it changed the date, and that day starts at 01:00.

**Fix.** From feature version 5 it truncates again on the new date.

**Test.** `DateRulesTest.monthStartsAtMidnightAlthoughTheAnchorsDayDoesNot`.

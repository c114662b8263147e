# The prefix `8` of a date format was a literal

**Found by** an independent tester (a model).

**Symptom.** Under `8yyyy-MM-dd`, every date got 400, and keys read `82026-03-05`.

**Cause.** OpenSearch strips that prefix, and `DateTimeFormatter` takes a digit as a literal.

**Fix.** [The rules of version 5](bug-named-date-formats-differ.md) read and print the pattern without it. A name with the prefix, such as `8date`, still gets 400.

**Tests.** `DateFormatTest.onlyVersion5ReadsText` and `DateRulesTest.compositeReadsAfterAsItRendersKeys`.

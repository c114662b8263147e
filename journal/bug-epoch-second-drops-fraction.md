# `epoch_second` omitted milliseconds in responses

**Found by** an independent tester (a model).

**How it showed.** `docvalue_fields` returned `1775001599` where OpenSearch 3.5 returns `1775001599.999`. Aggregations used the same code.

**Cause.** `DateFormat` divided integers.

**Fix.** Responses have the exact quotient, also before 1970, where OpenSearch shows -1 ms as `-1.999`. The overload that rebuilds stored sources
from columns is unchanged, because existing segments depend on its text.

**Cost.** A client that parses the text as an integer must accept a fraction.

**Test.** `FieldMappingTest.epochSecondHasAFractionInResponsesButNotInStoredLiterals`.

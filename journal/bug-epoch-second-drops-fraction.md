# `epoch_second` omitted milliseconds in responses

**Found by** an independent tester (a model).

**How it showed.** `docvalue_fields` returned `1775001599` where OpenSearch 3.5 returns `1775001599.999`. Aggregations used the same code.

**Cause.** `DateFormat` divided integers.

**Fix.** Responses have the exact quotient, also before 1970, where OpenSearch shows -1 ms as `-1.999`. The overload that rebuilds stored sources
from columns is unchanged, because existing segments depend on its text.

**Cost.** A client that parses the text as an integer must accept a fraction.

**Test.** `FieldMappingTest.epochSecondHasAFractionInResponsesButNotInStoredLiterals`.

**Through `search_after`.** Twelve values from -2 to 1775001600, with fractions such as -0.001, and a missing one were paged singly on a node, in both orders. Each came once,
whether a page continued from `sort` or from the text of `docvalue_fields`. As in OpenSearch 3.5, a number there is milliseconds and a string has the field's format.

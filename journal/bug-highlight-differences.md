# Highlights split n-gram matches and marked the terms of filters

**Found by.** An independent tester (a model).

**Symptom.** N-grams gave `[ta][b][l][e]`. Inner hits marked the terms of `post_filter`, and every value for `exists`. Long
texts gave other fragments than in OpenSearch, and a stored `copy_to` target gave none.

**Cause.** Overlapping tokens got their own tags. Both filters reached the highlighter as positive term clauses. Fragments
were ranked by their distinct terms alone, and only the field's own path was read.

**Fix.** Overlapping tokens share their tags, and neither filter is collected. Fragments are ranked by BM25, and the rest of
a cut sentence ends its fragment. Then all 2,912 highlights of 200 random searches in long texts equalled OpenSearch's.

The wider grammar then found that a phrase with `slop` marked only its closest occurrence. Marking all of them differed
from OpenSearch too, so it marks those that OpenSearch visits.

**Elsewhere.** Random searches of long texts found three more differences, now fixed ("fragment ends"). A fragment ended too early after a match of one letter, a shingle extended its fragment, and a phrase prefix marked the whole shingle. About 20,000 highlights then equalled those of OpenSearch 3.5, except 65 of 182 with a phrase prefix on shingles. There OpenSearch marks now the word and now the shingle. It can also repeat text in two fragments if a match is the last character of a sentence.

**What stays.** Copying these would give wrong answers or break a promise of 0.2.0.

| OpenSearch 3.5 | Reason |
|---|---|
| For the phrase `red sofa` with `slop: 1`, or inside `function_score`, it also marks `sofa is red`. | The query does not match those words. |
| The terms `allinone` and `in` give `<em>all-in</em>-one`. | `allinone` alone marks the whole word, so a second match removes part of the first. |
| The phrase prefix `oak be` on shingles marks `top` in `oak bench top`, but not `frame` in `oak bed frame`. | The query has neither word, and equal cases differ within one value. |
| Two fragments can repeat text. | The document has that text once. |
| With `store`, a nested field loses its highlights outside `inner_hits`. | The match exists and is marked without `store`, which 0.2.0 documents as having no effect. |
| With `store`, a field that the mapping excludes from `_source` is highlighted. | 0.2.0 documents that field as hidden from reads, so an upgrade would disclose it. |

**Test.** `ReferenceResponsesIT`: "highlights", "fragment selection".

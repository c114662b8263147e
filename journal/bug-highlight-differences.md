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

**Test.** `ReferenceResponsesIT`: "highlights", "fragment selection".

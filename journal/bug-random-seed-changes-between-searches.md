# An unseeded random score changed within one request

**Symptom.** The inner hits of `collapse` had other scores than their hits, the scores of a scroll did not descend, and a job with `min_score` processed another sample than it had counted.

**Cause.** The default seed is the time of the search, and each of these runs several searches. The value of `now` changed in the same way.

**Fix.** `ParsedSearch.nowMillis` carries one time: that of the request, of the scroll's first page, or of the job's start. A scroll id holds it from feature version 4 on.

**Tests.** The three tests of unseeded scores in `RankingIT`.

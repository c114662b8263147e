# Ranking with aliases and widened fields

| Symptom | Cause | Fix | Test in `RankingIT` |
|---|---|---|---|
| `more_like_this` had 77 hits through a filtered alias, and none in its point in time | The point in time applied the filter to the example too | Examples are read from its snapshots without the filter | `aliasFilterOfAPointInTimeDoesNotRestrictTheExample` |
| Hits listed the `_name` of an alias filter in `matched_queries` | The filter becomes a part of the query | Such a filter gets 400 | `aliasFilterRefusesAName` |
| The first fraction in an inferred `long` field changed its seeded `random_score` for other documents | `1` and `1.0` had different hashes | A whole number is hashed as a `long` | `seedKeepsItsOrderWhenTheFieldIsWidened` |

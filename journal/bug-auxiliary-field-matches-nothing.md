# A query on `FIELD._index_prefix` matched nothing

**How it showed.** A `term` query on the `._index_prefix` of a `search_as_you_type` field got 200 with no hits, where OpenSearch has hits. So did `._index_prefix` and `._index_phrase` of a text field
with `index_prefixes` or `index_phrases`.

**Cause.** Prefixes are expanded in the term dictionary, so those sub-fields are not indexed. An unmapped field matches nothing.

**Fix.** From feature version 6, `AuxiliaryFields` gives 400 for such a name below any text field, in every query and aggregation, and names the query to use. The mapping does not store
the two options, so it cannot tell whether OpenSearch would have the sub-field. A `multi_match` of a prefix type may still list the prefix field beside its parent, as many clients do: the parent has all its matches.

**Not chosen.** Translating each query to the parent. OpenSearch's results depend on its shingles, fillers and gram sizes, so a translation would differ silently.

**Tests.** `ClientRequestsTest.searchOfAnAuxiliaryFieldOfOpenSearchIsRefused` and `prefixQueryMayNameThePrefixFieldBesideItsParent`.

# Templates were parsed on the control thread

Found in a review of the code, and by `RequestLimitsIT`.

## Symptom

A change of a component template delayed all other index changes by seconds. With 8 users that each named it 100 times, it was one step of 173 million loop iterations.
The creation of an index from such a template held 16 to 23 MB in no account, for a component of 130 KB.

## Cause

The controller composed and parsed each user of the component, and the receiving node each template of a new index, on the control thread. The hash of an
index's templates buffered all of their encodings.

## Fix

Both parse on the file executor first, one request at a time. The control thread parses only what has changed since. From feature version 5 on, the hash combines
a cached fingerprint of each template.

## Cost

Changes of templates no longer share a commit. Before version 5 the hash keeps its form, since other releases compare it; a buffer that does not fit gets 429.

## Test

`TemplatePlannerTest`, and `RequestLimitsIT.everyEndpointIsBounded`.

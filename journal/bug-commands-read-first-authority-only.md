# Commands read only the first authority of `ca.crt`

Found by an independent tester (a model).

## Symptom

While `ca.crt` held two authorities, commands with `--ca-cert` could not connect, and `security init` issued a certificate that nodes refused.

## Cause

Both parsed one PEM object, and `security init` did not compare it with `ca.key`.

## Fix

Commands trust every certificate of the file. `security init` uses the one that belongs to `ca.key`, and fails if there is none.

## Test

`AuthorityReplacementTest`.

# Commands printed a key file that had two lines

Found by an independent tester (a model).

## Symptom

`kavra import`, `recover` and `reindex` printed `invalid header value: "Bearer OLD_KEY\nVALID_KEY"`. A password in `--url` was printed too.

## Cause

The JDK quotes a header that it refuses, and nothing checked the key before.

## Fix

`ConnectionOptions` requires one line of printable ASCII, and names only the file. It refuses a URL with `@`, whose password was never sent.
The audit log now also omits an S3 credential that has an escaped quote, single quotes, no quotes, or is in an array.

## Cost

None known.

## Test

`ConnectionOptionsTest` and `HttpSecurityTest.credentialInAnAdminBodyIsNotAudited`.

# A revoked key ran the requests that it had begun earlier

Found by an independent tester (a model).

## Symptom

10 s after its revocation, an admin key deleted two indices: with a request behind a waiting one, and with one whose body came late.

## Cause

A key was checked only when the head of its request arrived.

## Fix

A `Caller` keeps the digest of its key. `Exchange` looks it up again just before the handler runs, and uses the role and the indices that the key has then.

## Cost

One map lookup for each request.

## Test

`HttpSecurityTest.keyIsCheckedAgainWhenItsRequestStarts`.

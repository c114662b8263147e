# A node closed the connection of an applied bulk request

Found by an independent tester (a model).

## Symptom

A JavaScript client that read nothing for a second lost its response and sent the request again. 450,000 stock scripts applied up to
628,924 times. Beside that load, a pause of 1.5 s in a small upload got 408, which no client retries.

## Cause

With a quarter of the request budget in use, one second under 256 KB ended any transfer, also that of a write's only record.

## Fix

`ResponseSender` never closes early while a connection has a running write or its unsent response. New requests get 429 instead.
A slow upload now ends early only if another request was refused meanwhile, and, if it holds at most 64 KB, only at 87.5% of the budget.
It gets 429, and its connection stays open. 408 comes only at the timeout.

## Cost

A client with the role `write` can hold its responses in the budget for 60 s.

## Test

`HttpServerTest.responseOfAWriteOutlastsContention` and `slowUploadKeepsItsMemoryUntilAnotherRequestIsRefused`.
`incompleteHeadIsChargedToTheBudget` required the early 408, and now requires a 429 after another request's refusal.

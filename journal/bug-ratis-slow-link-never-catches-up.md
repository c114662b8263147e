# A Ratis follower behind a slow link never caught up

**Found by** an independent tester (a model).

**How it showed.** A follower behind 50 Mbit/s had missed 21 MB. It received 700 MiB in 130 s, and health stayed yellow.

**Cause.** One request carried up to 16 MiB with a timeout of 1.5 s, and `NotifyingAppender` repeated it unchanged.

**Fix.** A failed request limits the next to a quarter of its size, down to 256 KiB, and a quick answer doubles the limit. A request's first entry cannot be
split, so it extends the timeout by 1 s for each MB.

**Cost.** If a request with a large entry is lost, the leader waits up to 18 s before it repeats it.

**Test.** `RatisSlowLinkTest`.

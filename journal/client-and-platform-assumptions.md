# Assumptions about clients, load balancers and the platform

A review compared 0.3.0 with what its clients and its environment really do. [blocking-calls.md](blocking-calls.md) has the findings on name lookups.

## The status of a search timeout

On a 503, opensearch-js marks the node dead for 60 s and retries at once: a mock server saw 4 attempts in 7 ms, and 1 for a 429. So one slow search ran four times, and took healthy nodes out of rotation.

| Option | Verdict |
|---|---|
| 200 with `timed_out`, as in OpenSearch | A partial result that most callers never check for. |
| 504 | Retried like 503. |
| 408 | Browsers and several HTTP libraries resend on it. |
| 500 | Outside the statuses that searches promise, so existing programs would treat it as a bug. |
| **429 with type `timeout_exception`** | Chosen. Programs already back off on it. |

A timeout stays 503 if a replica failed meanwhile, and so does an unavailable shard: the coordinator may be the node that is cut off, and then another one can answer. Only the REST layer creates the new error type, so no message changes. A timeout still counts as a failed search, not a rejected one.

The first rule missed that a cut-off node sees silence, not failures. With `timeout=1s`, such a node answered 7 of 18 searches with 429 while another answered 200. A timeout is now also 503 if, at the deadline, a sub-request is stalled or the read waits for the controller. An earlier stall does not count, because short ones are common under overload, when a retry does most harm. `FanOutTest` has the three cases.

## Resent writes

The same client resends after its own timeout of 30 s, or a reset. One `index()` without an id stored three documents while the node was paused. The default deadline was also 30 s, so the client's timer always fired first; it is now 25 s. A server cannot tell a resent request without an id from a new one, so the API reference advises ids.

## Alerts

The bounds around 50 ms were 33.6 and 67.1 ms, and `histogram_quantile` interpolates: if every search took 34 ms, the p99 read 67 ms. The histograms of `/metrics` now have a bound at 50 ms, which makes the comparison exact. The JSON statistics keep their documented buckets. The write alert compares with an existing bound. `KavraNodeDown` waits two minutes and keeps `instance`. Connections, file descriptors and certificate expiry have metrics.

## Smaller findings

| Finding | Outcome |
|---|---|
| Arm nodes had no epoll, and so no `TCP_USER_TIMEOUT` | The Arm library now ships. It was not run on Arm. |
| Behind a layer 4 balancer, a restarted node got few connections | After 5 to 10 minutes, drawn at random, a response carries `Connection: close`, which loses no request. Connections that pipeline are exempt, because there it could. One that was idle for a whole such period is closed. |
| An absolute request target got 400, and `OPTIONS /_ready` 405 | Both work. The target's authority passes the same check as `Host`. |
| Sniffing got 400 | `/_nodes/http` lists the active, reachable nodes. opensearch-js with `sniffOnStart` replaced its address with the listed one. |
| A client that half-closes gets no search response | Kept. A server sees the same FIN for a close, which must cancel the search. OpenSearch 3.5 answered 0 of 20 such requests too. |
| Jackson limits names and numbers | Kept, and listed with the limits. They are quick refusals that name the cause. |
| In a container, page cache counts as used, so preloading stops | As intended, and the same on a host: the JDK reported 26.4 GB free, with `MemFree` at 26.4 and `MemAvailable` at 77.6 GB. The check asks whether a read would evict other pages. |
| Nice values do not protect searches from a CPU quota | True, and a process cannot change how its quota is spent without a delegated cgroup. The deployment guide asks for whole cores. Not measured. |
| `InitiatingHeapOccupancyPercent` is being renamed | JDK 25 refuses to start with `G1IHOP`, so the old name stays. |
| Snapshots assume that a `stat` sees another host's change | NFS caches lookups by default, so the docs require `lookupcache=none`. Not tested: the machine's kernel lists no NFS client. |
| A JSON number as query text keeps its spelling | Kept, and listed as a difference. OpenSearch indexes `7.10` but searches for `7.1`, which is [another document's](bug-scroll-number-text.md). |

# Blocking calls on event loops

## Problem

With one dead peer whose name lookup failed after 5 s, 89 of 300 searches and 95 of 300 writes on a healthy node took over 1 s, and up to 6 s. Netty's default resolver calls `InetAddress` on the event loop, which also carries the traffic to healthy peers.

## Name lookups

| Option | Verdict |
|---|---|
| Netty's asynchronous DNS resolver | Needs no thread, but bypasses the system's resolver, so a name could resolve differently for the node and for `ping`. |
| Virtual threads | `getaddrinfo` is native, and would hold every carrier. |
| A small fixed pool | Dead peers would fill it, and delay connections to healthy ones. |
| **A cached pool behind an `AddressResolverGroup`** | Chosen. A connection has one lookup at a time, so peers times lanes bounds the threads. |

The lookup has no timeout of its own. Requests have theirs, and a resolver that always needs 5 s must still lead to a connection.

The JDK also kept an address for 30 s and a failure for 10 s. A node now keeps both for 1 s, and a known address for 30 s more while lookups fail. That is safe because the handshake checks the node's id. One of three nodes was killed and started on another loopback address, three times in a row, with `jdk.net.hosts.file` as the resolver:

| Build | Seconds from its start until health was green |
|---|---|
| 0.3.0 | 28.2, 29.9, 29.8 |
| Lifetimes of 1 s | 1.9, 2.6, 1.9 |

## Other calls

| Call | Fix |
|---|---|
| Every log line was written by its own thread, so a full pipe or a slow disk stopped the loop. The slow log writes most when the node is slowest. | `EventLoopAppender` queues the lines of event loops, and drops them if 4,096 wait, or those below `WARN` at 80% of that. Queueing all lines was rejected: a crash would lose the ones that explain it. |
| The audit line must be written before its request runs. | Administrative handlers run on their own thread. |
| `/metrics` and `/_kavra/stats` called `statvfs` on the data directory, and read `/proc`. | They run on a file thread, one at a time. |

Flight recordings of four nodes from the acceptance tests then held 88,314 blocking events. Those on event loops were the first loading of a class, and one wait for Jackson to build a deserializer. Both happen once in a process, and were left. Page faults on mapped files are invisible to this method.

## Tests

`NettyTransportTest.slowLookupOfOnePeerDelaysNoOther` and `EventLoopIT`. The second traces file access, lookups, sleeps and waits for futures with the flight recorder's method tracing, which needs no agent.

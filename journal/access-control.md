# Limited keys, and reloading keys and certificates

A storefront's key could read every index, and revoking it took a rolling restart.

## What a key is limited to

| Option | Verdict |
|---|---|
| Check the path in the router | Misses the names in `_bulk`, `_mget` and `_msearch` bodies, and in scroll and point-in-time ids. |
| Concrete indices only | A write resolves its alias again at every retry, so the check would race with alias changes or have to travel through the write path. Each reindexing would need a new key. |
| Names, of indices or aliases | Chosen. Only an administrator changes aliases, so the name is the grant. |

`IndexScope` is checked at three points: where a search, a get and a write have resolved their indices. Scroll ids
are unsigned and both kinds of id name indices, so they pass the first point like any other search. A route must be registered
as scoped, so a new one is refused until someone has checked it.

A filtered alias looks like a tenant boundary, but gets and writes ignore the filter, and a scroll id carries it in a form that the
client can change. It therefore grants nothing. That needs the scope in the get and write paths after all: [a check before them raced](bug-limited-key-passes-filtered-alias.md).

Not built: limited administrators. The controller resolves their patterns, and creating an index or restoring one can add aliases.

The first plan was a list `indices` beside `role`. Release 0.3.0 ignores unknown fields, so during an upgrade that key would have
been unlimited on old nodes. A limited entry has no `role`, and 0.3.0 refuses the file.

## Reloading

| Option | Verdict |
|---|---|
| An endpoint or a signal | One more step on each node, which a mounted secret cannot trigger. |
| `WatchService`, or modification times | Kubernetes swaps a symbolic link to a directory, and copies can keep their times. |
| Hash the four files twice a second | Chosen. Content applies once two polls agree. |

Netty builds a context from a key that does not fit its certificate. New files therefore first complete a handshake with
themselves in memory, which also finds an expired certificate or a missing authority. Keys are checked at each request, so a
revocation reaches open connections. Certificates are checked only at a handshake. `AccessControlIT` tests both.

# Ending a request that fills the heap without reserving

## Problem

Reservations are opt-in, so each product of two limits that nobody foresaw can end a node. The existing check waits for a full
collection that leaves the old generation 92% full. If a search retains all that it allocates, `OutOfMemoryError` may follow that
collection at once.

## Options

| Option | Verdict |
|---|---|
| Charge a search for the bytes that its thread allocates | Not tried: that includes garbage, so it would refuse long searches that retain little. |
| Only catch `OutOfMemoryError` in the search | Not tried: without `ExitOnOutOfMemoryError`, futures and executors would also catch it in a state machine. |
| Check the length of each array, by rewriting bytecode | Not tried: it would cost every search, and miss the arrays of the JDK's collections. |
| Keep 8 MB in reserve, and free them when a request's small allocation fails | Tried and left out. A loop without polls got 429 in 10 of 10 runs alone, but in 5 of 10 beside one or eight threads that allocate every 10 ms, as heartbeats do. Their allocation fails first, and cannot be repeated. |
| Stop the thread with JVMTI's `StopThread` | Not tried: the exception could arrive in a `finally` block, or in shared code that holds no lock. |
| Decide in JVMTI's `ResourceExhausted` event whether the error may be thrown | Kept, for large arrays. |
| Combine the thread's allocation with the growth of the old generation | Kept. |

## The rule at a poll

Every 256th poll reads the allocation of its thread, and runs `AllocationGuard` after each megabyte. So do the earlier checks of the
heap: every 5 ms in a step that has overrun, and before each slice of a search that has used 10 ms. With only those, six concurrent
searches exhausted the heap in 7 of 8 runs on a busy machine. The search gets 429 if all of these hold:

- It has allocated 1/128 of the heap more than it has reserved.
- The old generation is 70% full.
- Since the search's first check, the part of the old generation that no account counts has grown by an eighth of the heap, and by
  half of what was free.

A heap of up to 768 MB is collected first, so that garbage does not count. A larger one is not, because the pause would stall
elections.

## The rule at a failed allocation

A node runs without `ExitOnOutOfMemoryError`, and registers `OutOfMemoryHandler` through the foreign function API. The JVM calls it on the
allocating thread, before it throws. It exits with status 3, as the option does, unless all of these hold. The request then gets 429, and the log has the stack.

- The thread runs a search task or a `GuardedStep`, and no class initializer.
- It holds no lock of the product. Searches extend fuzzy indexes, column indexes and nested columns under a lock, and an error would leave them half changed.
- 4 MB can still be allocated, so the other threads can continue.

A first version called `Runtime.halt`, which allocates. On a full heap it recursed until the JVM aborted. The handler now calls `_exit`.
Another counted the lock that a Netty event loop always holds, and so exited for every small request. `LargeArrayTest` covers each HTTP thread.

## Work outside the search workers

Both rules apply in a `GuardedStep`: each HTTP handler with its parsing, the rendering of a read, a controller's plan and its builds of analyzers,
the application of templates, a job's script, and a snapshot's file operations. No code of a state machine runs in one.

## Limits

- Small objects from a loop without a poll still end the node. So does an array that just fits, if another thread then finds the heap full.
- It cannot tell which search retains the memory. Another long search that runs meanwhile may get 429 too.
- No log entry depends on it.

## Test

`AllocationGuardTest`: on a heap of 256 MB, one or six searches that retain without reserving get 429, and one that allocates 2 GB of
garbage succeeds. `OutOfMemoryHandlerTest` checks which errors fail a request and which end the process, under G1, Serial and ZGC.

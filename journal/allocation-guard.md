# Ending a search that fills the heap without reserving

## Problem

Reservations are opt-in, so each product of two limits that nobody foresaw can end a node. The existing check waits for a full
collection that leaves the old generation 92% full. If a search retains all that it allocates, `OutOfMemoryError` may follow that
collection at once.

## Options

| Option | Verdict |
|---|---|
| Charge a search for the bytes that its thread allocates | Not tried: that includes garbage, so it would refuse long searches that retain little. |
| Catch `OutOfMemoryError` in the search | Not tried: the error may strike any thread, also one that applies a log entry. |
| Combine the thread's allocation with the growth of the old generation | Kept. |

## Rule

Every 256th poll reads the allocation of its thread, and runs `AllocationGuard` after each megabyte. So do the earlier checks of the
heap: every 5 ms in a step that has overrun, and before each slice of a search that has used 10 ms. With only those, six concurrent
searches exhausted the heap in 7 of 8 runs on a busy machine. The search gets 429 if all of these hold:

- It has allocated 1/128 of the heap more than it has reserved.
- The old generation is 70% full.
- Since the search's first check, the part of the old generation that no account counts has grown by an eighth of the heap, and by
  half of what was free.

A heap of up to 768 MB is collected first, so that garbage does not count. A larger one is not, because the pause would stall
elections.

## Limits

- It acts only at polls on search workers. It cannot stop one large array, a loop without a poll, or work on other threads.
- It cannot tell which search retains the memory. Another long search that runs meanwhile may get 429 too.
- No log entry depends on it.

## Test

`AllocationGuardTest`: on a heap of 256 MB, one or six searches that retain without reserving get 429, and one that allocates 2 GB of
garbage succeeds.

# The cost of a message on the test network

## Question

[At full size](full-size-with-frames.md) the test network's tunnel took 220 cores at any rate of searches. What does it charge for a message and for a byte, and how much can one node send?
The answers decide how many nodes should coordinate searches, and how large a frame may be. One machine cannot answer, because loopback has no tunnel. 18 machines of 8 cores can, at the message rates that a node has at full size.

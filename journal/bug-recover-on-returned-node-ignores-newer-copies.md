# A recovery on a returned node ignores a node with newer copies

- **Found by:** an independent tester (a model).
- **Symptom:** A node failed and was replaced. After the loss of the other two it returned, and ran `kavra recover`. The plan omitted the running replacement, and 100 of 1,000 documents remained. In one run the replacement deleted its replicas.
- **Cause:** The survey asks the members of the local map. The replacement's join requests reached the returned node, but failed without a controller and taught it nothing. A join that the forced controller accepted before the new lineage also hid that the node was a lost member.
- **Fix:** `JoinHandler` exchanges maps with a sender of the same cluster that its map lacks. The controller refuses such a node until the recovery is recorded, so that it keeps its data in `quarantine/`.
- **Second attempt:** Another tester showed the same loss when the returned node was no seed. A node without a controller now also contacts the last 16 members that it saw removed.
- **Limit:** A restart forgets those addresses, and two nodes that know neither each other's address nor a common member cannot meet. The plan therefore names the remaining nodes, and an omitted one keeps its data in `quarantine/`.
- **Test:** `UnknownSurvivorRecoveryTest`. It failed without either part.

# Substitute voters ignored zones

**Found by** an independent tester (a model).

**How it showed.** One of six nodes in three zones had a full disk for 30 s. Its voters were replaced from any zone, although its own had a node with space. Health was green, and stopping the zone that then had two of three voters gave 503.

**Cause.** `VoterPlanner.findSubstitute` took the next node that could receive a copy.

**Fix.** A substitute comes from an eligible zone with the fewest remaining voters, and waits if that zone's nodes are receiving other copies. If the zone has no eligible node, another zone still supplies the copy. Search replicas do not vote, so their substitutes are unchanged.

**Test.** `VoterPlannerTest.substitutesForAFullNodeStayInItsZone`.

**Cost.** Fewer nodes share the copying, so it can take longer.

# An internal retry of a creation revived the deleted index

**Found by.** An independent tester (a model).

**How it showed.** A node lost its connection after forwarding `PUT /listings-1`. Another client used and deleted the
index, and the retry created it again, with its id and alias.

**Cause.** The controller recognized a repeat only by finding the index in the map.

**Fix.** Every request to the controller has an id, which is committed with its changes. The map keeps the latest
4,000, and a repeat only waits for the first attempt. A request also carries the next operation id of its sender, so
one whose record may have been dropped gets 503. No clock is involved. An index id is therefore never reused, and a
repeated deletion cannot hit another index. A node also acknowledges a change only once its own map has it; before, it
did so after a failed fetch too.

**Not chosen.** Keeping deleted index ids for some time: a paused node can deliver its attempt after any delay.

**Cost.** Up to about 100 KB in the map, and a log entry for a request that changes nothing.

**Elsewhere.** With the same fault, a repeated deletion, alias or block does not undo a later change. A write that created its index goes to the index or alias that has the name afterwards, or creates an index with a new id.

**Test.** `ControllerRequestScenarioTest` and `RequestIdTest`.

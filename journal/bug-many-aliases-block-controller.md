# 1,000 aliases on 100 indices blocked the controller for 80 s

Found by an independent tester (a model). Health and searches of patterns got 503 meanwhile.

## Cause

For each action and index, the planner sorted and copied all aliases of the index several times, on the control thread.

## Fix

`AliasEdits` collects the actions in one sorted map for each index, and the planner builds each successor once. A live reindex moves its aliases the same way.

Not changed: a change of a component template still composes every template that uses it on that thread. The tester measured 2.3 s for 450 templates of 20 components.

## Cost

None.

## Test

`SchemaChangePlannerTest` bounds the allocation for each edit.

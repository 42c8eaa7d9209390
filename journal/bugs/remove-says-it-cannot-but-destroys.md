+++
status = "fixed"
+++

# `remove` said that it could not remove a tree, and then destroyed it

## How it showed

A model, as a tester of 0.7.0, found it. It printed "cannot remove: Input/output error" on a node that had once crashed. The name was gone, and the timer's run deleted the tree.

## The cause

The sync after the rename was the folder's first on that mount, so it reported what the dead daemon may have lost. Any failure after the rename was worded as a refusal.

## The fix

A folder's sync is repeated once, and the name is then checked. `hide` fails only if the tree stays. A failure after that says that the outcome is unknown, and a worker is started all the same.

## The cost

Nothing in a task.

## The test

`remove-says-it-cannot-but-destroys`.

A second model attacked the fix with 12 kills and fencings in the middle of 30 removals. No tree went that it had said it could not remove.

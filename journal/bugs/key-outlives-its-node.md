+++
status = "fixed"
+++

# A key with no member was never preempted

## How it showed

A node was killed after it had registered its key, and before a master had admitted it. From then on `format --force` refused the volume as mounted, and neither its advice nor
`fsck --repair --fence-crashed` helped.

## The cause

The cluster fences only members, and this node never became one. The repair preempted keys only when it had damage to mend.

## The fix

`fsck --repair --fence-crashed` preempts the keys of a sound volume too, after the same wait for signs of life, and `format` names that command. A running cluster still leaves such a key
alone: it cannot tell it from that of a node which is about to join, and it does no harm there.

## The test

`tests/bugs/wrong/key-outlives-its-node.py`.

## The cost

None.

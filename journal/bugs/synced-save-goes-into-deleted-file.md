+++
status = "fixed"
+++

# A late lookup lent its timeout to a renamed entry, and a synced save went into a deleted file

## How it showed

A model found it, as a tester of 0.7.0. With no fault, a file that was created, synced and closed existed on no node. After a pause of another node, a replaced file was read for 1.7 s.

## The cause

A rename of `a` to `b` let the directory go while it waited for the file. A `stat` of `a` found the name, queued behind the rename, and was answered after it. Only a demote took its timeout away, and not a change that was made here.
The kernel put the timeout on the entry, which was now `b`. We had recorded it for `a`, so no recall expired it.

## The fix

A reply gets a timeout only if nothing that it describes has changed since its request came. [One table](../timeouts-of-overtaken-replies.md) knows that, for names and attributes, and for changes here and recalls alike.

It adds no message, wake or system call to a task. A request that a change has overtaken is asked again by the next walk.
The story `a_lookup_that_a_rename_has_overtaken_lends_no_timeout_to_the_new_name` plays it with a pause.

A second model attacked it with racing calls on four nodes, under pauses. Some order of the calls explained every answer.

## The test

[`synced-save-goes-into-deleted-file`](../../tests/bugs/lost/synced-save-goes-into-deleted-file.py), [`late-lookup-keeps-renamed-name`](../../tests/bugs/lost/late-lookup-keeps-renamed-name.py).

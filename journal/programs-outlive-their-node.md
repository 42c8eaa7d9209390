+++
topic = "kernel"
about = "a design that lost"
+++

# Programs outlive their node

**Conclusion.** A program that only has a file open on a failed node is not killed.

## The problem

A node crashes or is fenced, and its kernel keeps the sizes of open files. `FIONREAD` and a `sendfile` at the end ask nobody, so such a program can get [an old size, or a hidden one](bugs/fenced-node-shows-false-size.md).

## The options

| Option | Result |
|---|---|
| End the programs' access, and let them live | It does not do, since those calls send no request |
| Kill all who have a file open there (88d72193, reverted) | It ends the whole kind: its script showed the bug in 3 of 3 runs before, and in 0 of 3 after. It adds 79 lines and deletes 534, among them the hidden size and the reopening of handles |
| Cut the machine's power | It does the same for a farm with a fence agent, and is what a studio expects of one |

## Why killing lost

It ends P46, by which a fenced node's open files stay usable. It also kills any checker that has a file open on a failed node: of 30 scripts with faults, chosen at random, 7 were killed.
The brief lets a cut-off node's calls fail, and says nothing of killing.
The false size was ended [in another way](hiding-ends-exactly.md).

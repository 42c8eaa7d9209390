+++
status = "fixed"
+++

# A rename that was judged by a directory which had moved

## How it showed

One node moved a directory away from a name, and then made a file. On another node, a rename of that file to that name gave `EISDIR`, though the two had never existed together. The simulator found it, in `moves`.

## The cause

A lookup that overlaps a directory's rename is [told that the old name stands](../directories-that-move.md#keeping-the-entry), so that the kernel keeps the entry. That was true during its call,
but a rename has two names, which must have been true together. The kernel compared their types, and gave the error by itself.

## The fix

The rename is still told so, and the entry is kept. But it starts over when the kernel checks the directory's permissions, which comes before it judges the types.
`session::pairs` did that already for other names that change under a rename.

## The test

`tests/bugs/wrong/rename-onto-moved-directory-gives-eisdir.py`.

## The cost

By reading: such a rename takes a second pass. That pass is told the truth, so if the entry has not moved by then, the kernel discards it until we bring it back.

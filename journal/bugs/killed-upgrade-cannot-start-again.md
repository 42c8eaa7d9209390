+++
status = "fixed"
+++

# An upgrade that was killed while it made the copy's folder could not be run again

## How it showed

A second reader killed `upgrade` at its system calls. After a kill between the first file of the copy's folder and its manifest, every later run failed with
`stripes-000: File exists`, though the manual says that it can be interrupted at any time. Nothing was lost. A first `format` or `up` had the same gap.

## The cause

The store overwrites nothing when it creates a disk, so that a folder which has lost only its manifest is not made blank. It could not tell that folder from one that never had a manifest.
The test of power cuts judges the requests to the new disk, which come after this.

## The fix

The manifest is now written first, under the name `unfinished`, and gets its own name last. So the files beside that name have never been served, and the next creation deletes them.
Without it, a `log` or a `stripes` file in the folder is refused before anything is written.

A separate marker would have needed two steps at the end. A crash between them would leave it in a folder that is then used.

## The tests

[`killed-upgrade-cannot-start-again`](../../tests/bugs/wrong/killed-upgrade-cannot-start-again.py), and `only_a_creation_that_was_cut_short_is_made_again` in `crates/store/src/volume/tests.rs`.

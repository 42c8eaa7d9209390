+++
status = "fixed"
+++

# A directory stayed removed on one node after a fencing had brought it back

## How it showed

An `rmdir` gave `EIO` behind a commit that did not end, a `stat` saw the directory as removed, and a fencing then undid the removal. The node went on taking the directory for dead.
When it was really removed, during a later fencing, `getcwd` there kept its path for good.

## The cause

The removal stays in memory when its commit times out. The `stat` marked the directory as removed in the mount's tree, and nothing cleared that mark. So its entry was no longer looked after.

## The fix

After a fencing the mount already looks at each directory that the kernel has. It now clears the mark of each that it finds alive.

## The test

`a_directory_is_like_any_other_once_a_fencing_has_undone_its_removal` in `crates/sim/tests/scripts/outages.rs`.

## The cost

None.

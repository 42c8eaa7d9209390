+++
status = "fixed"
+++

# Any user can take the set-id bits off another's file

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

A user who does not own a file, and may not even read it, calls `chown(path, -1, -1)`, as `chown : FILE` does. It succeeds, and takes the file's set-user-id and set-group-id bits away on every node.
Right: EPERM, and the mode stays, as in a local folder. Only the owner may change a mode (P35, P91). With CONTROL=1 the user names the file's own group, and is refused.

## The cause

`set_attributes` in crates/mount/src/session/attributes.rs turns this call into a change of group. The kernel has judged no such change, but `on_behalf_of` says that it has,
so `Credentials::require` in crates/fs/src/access/rules.rs lets it pass.

## The fix

The change that the daemon makes up comes with no pass from the kernel, so the rules judge it. `Credentials::chown_of_nothing` asks for a change only if a bit would go, and for any inode but a directory.

Every other caller of `on_behalf_of` was read. Each passes only inodes that the kernel judged for that same request, and the one other change that the daemon makes up, `drop_privileges`, passes none.

## The cost

None.

## The test

[`stranger-clears-set-id`](../../tests/bugs/wrong/stranger-clears-set-id.py) showed it on release 0.5.0, and passes now. It now compares twelve cases with a local folder.

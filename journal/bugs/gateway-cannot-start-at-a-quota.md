+++
status = "fixed"
+++

# A gateway cannot start if a published folder is at its quota of files, or immutable

## How it showed

A model, as a tester of 0.7.0, found it.

Artists fill a published folder to its quota of files. The gateway is then restarted, as after a crash or a reboot, and ends with "cannot publish: Disk quota exceeded". It does so at every try.
So no workstation can read anything, or delete a file to make room. The farm can neither delete one nor raise the quota: both give `EROFS`.
A published folder that root has frozen with `chattr +i` does the same, with "Operation not permitted", and the farm cannot thaw it.
The way out, which no page gives, is to start the gateway without `--publish`, and use root on its mount.

Right: the gateway starts. At a limit, reads and deletions work (P461, P373, P453).

It takes plain use, and a restart.

## The cause

`publish` in crates/cli/src/gateway/mod.rs learns the folder's side by making an `O_TMPFILE` in it. It forgives `ENOSPC`, but not `EDQUOT` or `EPERM`.

## The fix

The node judges the side before the quota and the flags, so their refusals show too that the folder is the gateway's.

## The cost

Nothing in a task.

## The test

[`gateway-cannot-start-at-a-quota`](../../tests/bugs/stuck/gateway-cannot-start-at-a-quota.py).

A second model attacked the fix with a frozen folder of the farm's, which is still refused.

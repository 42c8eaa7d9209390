+++
status = "fixed"
+++

# A restored `certified.json` lets a revoked server back into etcd

## How it shows

A model found it, as a tester of release 0.7.0. After a restore by the manual, the next `revoke` wrote a list for etcd that lacked an earlier server.

## The cause

`revoke` dropped what it had read from etcd, and wrote the list from the file's own flags. So did `certify`.

## The fix

Both now take etcd's serials into the file first (`list::exchange`). A serial that the file has never had counts as a server's. `certify --server` goes on if etcd does not answer, since servers are certified before it runs.

## The cost

Nothing in a task.

## The test

[`restored-register-unrevokes-server`](../../tests/bugs/users/restored-register-unrevokes-server.py)

A second model read the fix for ways to break it, and found none.

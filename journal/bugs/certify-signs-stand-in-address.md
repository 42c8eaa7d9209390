+++
status = "fixed"
+++

# `certify --server` signs the stand-in for an unknown name

## How it shows

One of three machines with etcd dies, and its name goes. `certify --server` for its successor says that it goes on without one server, and exits with 0. The name then comes back, and the member is started with the new folder.
Its certificate is valid for 239.255.255.2 and not for its own address, so its peers and every client refuse it. etcd stays one failure from losing its quorum, and `status` calls the member `down`.

It showed in 3 runs of 3, and in none of 2 in which the name stayed. Release 0.5.0 does not have it: there `certify` refuses until the name is back.

It was found by an independent tester of the fix for [a name that does not resolve](one-unknown-name-stops-every-command.md).

## The promise

P354: the documented steps, with `certify`, give a working cluster, and take machines' names. P114: a member of etcd can be replaced.

## The cause

`address::list` gives an unknown name a multicast address, and `issue` (`crates/cli/src/certify.rs`) signs every address of etcd without asking `is_known`.

## The fix

`certify --server` refuses until every member of etcd is known.

## The cost

None.

## The test

[`certify-signs-stand-in-address`](../../tests/bugs/answers/certify-signs-stand-in-address.py) showed it before the fix, and passes now.

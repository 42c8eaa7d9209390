+++
status = "fixed"
+++

# A lock's holder in a `chroot` escaped by using a descriptor again during the look

## How it showed

An independent tester of [the fix for dead descriptors](dead-descriptor-is-taken-for-lost-lock.md) found it, and that fix had caused it.
A holder in a `chroot` kept using one descriptor for a file and for a socket in turn. After some hundreds of refusals, it renamed over the new holder's synced file.

## The cause

The device behind one descriptor was remembered for its whole mount. If that descriptor had become a socket meanwhile, the lock's own descriptor was passed over.

## The fix

The kernel is asked about each descriptor on a mount that is not listed.

## The test

`jailed-holder-escapes-lost-lock` failed without the fix.

## The cost

One more call, on a worker, for each such descriptor of a suspect, and those include its sockets and pipes.
A tester's server with 18,000 of those had its longest write take 1.8 to 2.0 s, against 1.0 to 1.2 s before, while its user had a lost lock.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The case `jailed` of [`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces the script.

+++
status = "fixed"
+++

# `fence` says that locks are free while they wait for proof

## How it showed

An independent tester of the operator's tools found it, at 64a21240.

On a farm with no fence agent, a node's three processes are killed together while a program maps one of its files, and it is mounted again. The dead member's locks wait for proof, and `status` lists the name twice.
`glockworks fence NODE` then fences the new, healthy mount, says "its locks are free" and exits with 0. The dead member still has its locks. That breaks P70.

## The cause

`find_member` in `crates/cli/src/orders.rs` takes the live member of that name, and the command waits only for that one to leave the view.

## The fix

It waits for every member that had that name when it began. If one is left after 30 s, it fails, says that the locks are not free yet, and points to `status`.

Refusing at once was not chosen: most dead members are gone within seconds, and the live one may be the one that the operator wants fenced.

## The cost

None.

## The test

[`fence-says-held-locks-are-free`](../../tests/bugs/wrong/fence-says-held-locks-are-free.py).

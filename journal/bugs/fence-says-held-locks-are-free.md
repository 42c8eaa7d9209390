+++
status = "open"
class = "false-errors"
issue = "**`glockworks fence NODE` says that its locks are free while they wait for proof**, if the node has mounted again meanwhile. It fences only the new mount. See `status` first."
scripts = ["fence-says-held-locks-are-free"]
+++

# `fence` says that locks are free while they wait for proof

## How it shows

An independent tester of the operator's tools found it, at 64a21240.

On a farm with no fence agent, a node's three processes are killed together while a program maps one of its files, and it is mounted again. The dead member's locks wait for proof, and `status` lists the name twice.
`glockworks fence NODE` then fences the new, healthy mount, says "its locks are free" and exits with 0. The dead member still has its locks. That breaks P70.

## The cause

`find_member` in `crates/cli/src/orders.rs` takes the live member of that name, and the command waits only for that one to leave the view.

## The test

[`fence-says-held-locks-are-free`](../../tests/bugs/wrong/fence-says-held-locks-are-free.py).

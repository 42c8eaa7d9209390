+++
status = "open"
class = "lost-data"
issue = "**A read through an `io_uring` into a shared mapping can be lost on a starved machine**, while the node logs that too many pages are pinned. Read into private memory, or with `read`."
no_test_yet = "`reads_and_writes_do_what_was_asked…` shows it when two run at once beside 24 busy loops on four cores. A script would need the trigger itself."
+++

# A ring's read into a mapping is lost on a starved machine

## How it shows

The suite found it on a starved machine. In `reads_and_writes_do_what_was_asked…`, a read through an `io_uring` returned its count, and another node did not see the bytes.
A model repeated that in six of six runs, two at once beside 20 or 24 busy loops on four cores. All three kinds of ring and all three disturbances met it, and no other way of reading did.
Each time the daemon had logged [a flood of suspects](suspect-flood-fails-sync.md), and recorded a loss. Whether the bytes come later was not checked, and 0.7.0 was not tried.

## The cause

It has not been traced.

## What was tried

The guess was that `keeps_stores`, in `pages::direct_reads`, is true of a file whose frames have gone. By reading that is so. But each of these, added to the last, still lost reads in two of two runs, and all were reverted. The commits are e79893fb b3baa932 eb1414f0.

1. Giving frames up counts as failing to retain them, and their stores are merged first.
2. So does letting them go in a search that is short of room.
3. No read counts on retained pages while over half of the room is taken.

So the read is probably answered by another path: no write-back is counted since its start, or `find_destination` finds no mapping, or takes another thread's entry. Logging which would be the next step.

+++
status = "fixed"
+++

# A walk found a name that another node had renamed, beside a starved thread

## How it showed

In one of 4,000 seeds of the simulator's `moves`, an `open` with `O_CREAT` opened a file under a name that it had lost before the call began.

## The cause

Another thread had looked the name up, and then got no processor for over a second. The walk found no guard on the directory, and waited for [the name to lapse](../recalling-names.md).
The lapse gave up on that thread, guarded the directory, and ended when the name's timeout would have. The walk then went on without asking about guards again, and found the name as the late thread brought it in.

## The fix

A walk that has waited for a lapse also waits for any guard that stands by then.

## The test

`a_walk_that_has_waited_for_a_name_to_lapse_does_not_find_it_brought_in_by_a_straggler`, in `sim/tests/scripts/late_replies.rs`.

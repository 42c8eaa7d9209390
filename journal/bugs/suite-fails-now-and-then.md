+++
status = "open"
class = "hangs"
issue = "**Some tests fail now and then on a busy machine.**"
no_test_yet = "It has no known trigger."
+++

# Some tests fail now and then on a busy machine

## How it shows

The last whole run passed 716 of 718. These have also failed: `clients_work_on_while_others_are_killed_paused_and_cut_off`, `sqlite_written_from_four_nodes`, `the_kernel_follows_what_other_nodes_do_to_directories`, the first test of `starved-thread-is-handed-a-directory`, two tests of deadlines, and the bad links of `audit short`.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/soak-runs.md](../soak-runs.md), [journal/changes-to-tests.md](../changes-to-tests.md).
It takes plain use, under load. The promises: P136.

## The cause

It has not been traced.

`shedding-after-a-masters-death-fences-node` was once killed in its setup, at 400 s, on a busy machine, and once took 373 s. So the eight longest scripts now have three times their usual time, and none is held to 400 s.

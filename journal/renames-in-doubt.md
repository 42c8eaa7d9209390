+++
topic = "files"
+++

# A rename in doubt

Work on a hot directory rests on one rule: whoever holds an inode's lock can trust its names. Creates
and unlinks keep the rule through a timeout or a crash by leaving an unsure link. A plain rename
changes no link count, so it left nothing, and it could take effect after its inode's lock had moved.
The next holder would then trust the old name. Unlinking that would remove nothing at the host, and
free an inode that still had the new name.

This was found by reading the code, while the simulator's random seeds were passing. Two scripts in
`crates/sim/tests/scripts/overlaps.rs` then showed a node that saw both names at once. There are two
ways in, and each script fails when only its own fix is taken out:

- **Done, but not yet durable.** The host answered lookups from its durable view. Now, if the current
  view has another answer for that name, it waits for the commit. Other names wait for nothing.
- **Not yet at the host.** A rename that runs out of time now keeps its locks, in the background,
  until its node has been the host. Then no earlier request can be taken. A dead caller's requests
  were refused already.

The other option, reasoned about but not built, was an unsure link for every rename. It would add a
commit to each task of the main job, for a case that needs a fault.

Two scripts came later, and each was seen to fail with its fix taken out.
`a_rename_whose_caller_dies_before_its_commit_takes_the_old_name_away` covers the first way in for a dead
caller. `a_write_in_doubt_cannot_land_after_a_newer_one` covers the same commit's fix for data: a batch that
was sent again under the same tenure let its first copy, held up on a cut link, undo a newer write.

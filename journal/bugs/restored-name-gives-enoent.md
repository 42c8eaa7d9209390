+++
status = "fixed"
+++

# A name gave `ENOENT` after another node had put it back

## How it showed

One program looks a name up, and sends no further request. Another on its node removes the name, and finds it missing. A second node then links the same file under that name again.
The first node gave `ENOENT` for it after that `link` had returned, until the missing name had been expired. It needed no fault.

The simulator found it at b8222f7, with the `growth` seed 355220763. The script showed it at 5eb8357 too.

## The cause

This is by reading, and agrees with the seed's timeline. The first program's answer, which says that the name stands for the file, is still awaited: `forget_name` drops only answers that say that a name is missing.
When the directory's lock is recalled, each awaited answer is recorded afresh, and the old answer replaced the newer record that the name is missing.
The name [lapses](../../crates/mount/src/metadata/lapses.rs), and `see_past` lets a walk through if every lapsed name is still right. By the record this one was, but the kernel had it as missing.

Without the first program's lookup, the script showed nothing in 90 trials.

## The fix

An answer that is recorded afresh prolongs the name's record, but no longer changes what that says the name stands for. An answer from before a recall is covered by that recall's lapse, or by its guard.

## The test

[`restored-name-gives-enoent`](../../tests/bugs/answers/restored-name-gives-enoent.py). Without the fix it shows the bug in about a third of its 30 trials, and with it in none of 300. The seed passes too.

## The cost

None is known.

## Attempts to break it

Nothing broke. By reading: a rename forgets the records of both its names and carries the newest one across, which an old answer now leaves alone. After a recall has taken the record,
an old answer can still make a new one with its old inode, but that recall's lapse has the newest, and a straggler's guard expires the name whatever it stands for.

The simulator passed 1,700 fresh seeds each of `names`, `moves` and `growth`, and 1,200 of `permissions`. The script passed nine more runs, three at a time on four cores.

+++
status = "fixed"
+++

# Files that were moved onto a volume without lists could be read by users whom those barred

## How it showed

`mv` onto a volume from `format --no-access-lists`, or from before 0.4.0, warned that it could not keep a list, and exited with 0. The file was then open to a user whom its list had barred (P91).

## The fix

`--no-access-lists` and `upgrade --access-lists` are gone, and no node mounts a volume without the feature. At protocol 16 the first node [sets it](../gaining-features-in-use.md).
Below that, a node of 0.6.0 may be mounted, and its kernel would ignore any list. So the mount is refused, and the message names `glockworks upgrade`.

A volume whose nodes had crashed would have been stuck: `upgrade` set bits only after clean unmounts, and no node could mount to recover it. So `upgrade --fence-crashed` now fences them and sets the bits. The next mount replays their journals.

## The cost

A farm without lists must stop for this upgrade. A render task by a user who owns none of the folders makes 142 requests, where such a volume needed 86.

## The test

`a_volume_without_lists_is_not_mounted_beside_older_nodes_and_an_upgrade_gives_it_them`, in `crates/cli/tests/real/upgrades.rs`, on a crashed volume that 0.6.0 made without lists.
It replaces the scripts `older-volume-takes-lists` and `upgrade-turns-refused-lists-on`, which needed the option.

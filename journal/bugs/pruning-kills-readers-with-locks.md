+++
status = "fixed"
+++

# Pruning a snapshot killed the programs that had a lock in it

The manual promises its readers errors. But a snapshot is mounted by an ordinary node, which kills a lock's holder when it stops. HDF5 locks every file that it reads, so a program with an old cache open would die on the hour, with its unsaved work. `flock -s FILE sleep 15` showed it, on the store and on Ceph.

The killing keeps two nodes from having one lock, and a snapshot's mount shares none. So its handshake now leaves files' locks to the kernel, and the daemon never hears of them. Leaving them out of the daemon's lists instead would have needed an exception in each of the two killers.

A `flock` on a directory takes another path, and its holder is [still killed](pruning-kills-directory-lockers.md).

The test is `an_artist_gets_a_file_back`, in [schedules.rs](../../crates/cli/tests/real/schedules.rs).

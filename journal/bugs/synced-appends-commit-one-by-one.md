+++
status = "fixed"
+++

# Synced appends to a shared log did not share commits

## How it showed

On a disk 10 ms away, 24 nodes that each appended a line and synced it made 104 to 123 lines a second, and 96 nodes made 124. Release 0.5.0 made about 570.

## The cause

A host answers early only to the [keepers that the file's record lists](two-deaths-hide-lost-append.md), and a sync strikes its node off. So each line needed a new listing. That waited for a commit of its own, under a mutex, and so no two nodes shared one.

## The fix

A listing asks for no commit. It counts once it is durable, and until then its node's append is not answered early. So the append's own commit, which others share, carries the listing too.
A node that has just been struck off by a sync is listed again only at its second append with no sync between. One that syncs every line is thus never listed, and its sync has nothing to commit.

An earlier patch kept the separate commit, and let all who were waiting share it. It made 282 to 355 lines a second, since each line still waited for three commits.

Side by side on 24 nodes, with quick builds on a crowded machine, the old code made 125 and 103 lines a second, and the new 531 and 615.

## The tests

`crowds::synced_appends_to_one_log_share_commits` counts the disk's writes for 200 synced lines from 40 nodes, on a disk 10 ms away. There are 80, and the limit is 160. It was not run on the old code, which needed a commit for each line.
It first used the simulator's usual disk, on which little gathers. There the count rose from 93 to 164 once [groups of appends were written sooner](../what-an-append-costs.md).

Two tests changed, and [were found as strict](../changes-to-tests.md#from-af7a1229-on). `tails::log_with_a_tail` expected a node's very first append to be answered early. It now asserts that the first is durable, and makes its tail of the second.
`two-deaths-hide-lost-append` appends three lines before its last sync, where it appended one, so that the sync still has a listing to strike off.

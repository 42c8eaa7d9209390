+++
status = "open"
class = "wrong-data"
issue = "**A file with names in two trees counts in neither once the quota that had it ends**, by `quota remove` or with its folder. Remove the other tree's quota, and set it again."
scripts = ["ended-quota-frees-linked-files"]
+++

# A linked file escapes its second tree's quota when the first one ends

## How it shows

A model, as a tester, found it in an attack on [the rule for linked files](later-quota-takes-linked-files.md).

Two folders share a file, as after `cp -al`, and then each gets a quota of 4 MiB. The first one's quota ends. The file then takes 16 MiB through its name in the second, and a link within that folder gives `EXDEV`. Promises: P370, P372.

| What ends | 0.7.0 | With the rule |
|---|---|---|
| The earlier quota, by `quota remove` | Escapes | Escapes |
| The later quota, by `quota remove` | Escapes | Bound |
| The earlier quota's folder, by `rm -r` | Bound | Escapes |
| The later quota's folder, by `rm -r` | Escapes | Bound |

So the rule mends two cases, and breaks one. It stays, since the bug that it fixed needed no quota to end.

## The cause

An inode has one tag, and does not know its names. The walk that removes a quota gives it the tree around, and a removed folder is not walked at all.

## What was tried

Nothing yet. The other trees would have to be counted again when a quota that has had such a file ends.

## The test

[`ended-quota-frees-linked-files`](../../tests/bugs/wrong/ended-quota-frees-linked-files.py).

+++
status = "open"
class = "wrong-data"
issue = "**`getcwd` can keep a directory's old path** on a healthy node, if the node that renamed or removed it was fenced before it had told that one. Any call in the directory puts it right."
scripts = ["cut-off-rename-leaves-old-path-for-good"]
+++

# A rename on a node that is then fenced leaves other nodes the old path

A model found it, as a tester of 0.7.0. No fix has been tried yet.

## The cause

Only the node that made the change owes the announcement, and that ends with its incarnation.

## A fix to try

After another node's fencing, have each node run the catching up that it runs after its own. That empties the kernel's cache of all that is not in use, and takes a lock for each directory that is left, on every node at once. So it must be measured on a full farm.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`cut-off-rename-leaves-old-path-for-good`](../../tests/bugs/wrong/cut-off-rename-leaves-old-path-for-good.py).

# needs: kind=waits cores=2 seconds=5
"""Calls in a directory that another node has removed give other errors than they do after their own node's removal, and /proc says "(deleted)" of a file
that another node has only renamed. Right: it makes no difference which node did it."""
from tools import *


def outcomes(node):
    """Of calls on node 0, after this node's changes."""
    here, there = f"{M[0]}/{node}", f"{M[node]}/{node}"
    os.makedirs(here + "/gone"), os.mkdir(here + "/folder"), save(here + "/file", b""), save(here + "/old", b"")
    gone, renamed = os.open(here + "/gone", os.O_RDONLY), os.open(here + "/old", os.O_RDONLY)
    os.rmdir(there + "/gone"), os.rename(there + "/old", there + "/new"); assert not os.path.exists(here + "/old")
    name = f"/proc/self/fd/{gone}/name"
    calls = {"mkdir": (os.mkdir, name), "create": (os.open, name, os.O_CREAT), "symlink": (os.symlink, "x", name), "unlink": (os.unlink, name),
             "link": (os.link, here + "/file", name), "link a folder": (os.link, here + "/folder", name), "rename": (os.rename, here + "/folder", name)}
    return {what: attempt(*call) for what, call in calls.items()} | {"deleted": "(deleted)" in os.readlink(f"/proc/self/fd/{renamed}")}


def main():
    print(own := outcomes(0), other := outcomes(1), sep="\n")
    return own != other


del M[2:]
run(main, "--size", "1G")

# needs: kind=busy cores=2 seconds=10
"""A file with names in two trees counts in the one whose quota was set first. When that quota ends, it counts in neither, and can grow without limit.

The first quota ends by `quota remove`, or by `rm -r` of its tree, after which the file has no name outside the second. `ln` within its folder gives EXDEV too.

Right: every file of a tree is bound by its limit. Promises: P370, P372. It takes plain use, after `cp -al`.

Cause: an inode has one tag, and does not know its names. `Walker::take_in` (crates/fs/src/calls/quotas/walk.rs) gives it the tree around the one that has ended,
and a removed tree is not walked at all.

CONTROL=1 sets the quota that stays first.
"""
from tools import *

CONTROL, MIB = bool(os.environ.get("CONTROL")), 1 << 20


def quota(*words):
    gw("quota", *words).check_returncode()


def escapes(name, end):
    ends, stays = trees = [f"{M[0]}/{name}-{it}" for it in ("ends", "stays")]
    os.mkdir(ends), os.mkdir(stays), save(ends + "/file", bytes(MIB)), os.link(ends + "/file", stays + "/file")
    for tree in reversed(trees) if CONTROL else trees: quota("set", tree, "--bytes", "4M")
    end(ends)
    os.mkdir(other := f"{M[0]}/{name}-other"), quota("set", other)   # the table keeps a removed tree until the next count
    answer = attempt(os.posix_fallocate, os.open(stays + "/file", os.O_WRONLY), 0, 16 * MIB)
    print(f"after {name}, 16 MiB under a limit of 4 give {answer or 0}, and a link in one folder {attempt(os.link, stays + '/file', stays + '/again') or 0}")
    assert answer in (None, "EDQUOT")
    return answer is None


def main():
    return any([escapes("remove", lambda tree: quota("remove", tree)), escapes("rm", shutil.rmtree)])


del M[2:]
run(main)

# needs: kind=busy cores=2 seconds=35
"""Jobs look for files in their folders while another node removes those. Some of the folders are never freed, and count against the quota after the jobs have ended.

Right (P371, P372): a deleted file counts until it is closed, and on other nodes for a few seconds more.
It takes plain use, and a race.

Cause, by reading: a lookup that is answered just before word of the removal still has its entry in use while `Follower::discard` runs, so that entry stays.
`Follower::drop_entry_if_removed` (crates/mount/src/metadata/removed.rs) drops only those that are answered after it.

With CONTROL=1 the jobs look before and after the removals, but not during them."""
from tools import *
import json

IS_CONTROL, JOBS = bool(os.environ.get("CONTROL")), 100


def main() -> bool:
    os.mkdir(show := M[0] + "/show"), gw("quota", "set", show).check_returncode()
    for number in range(JOBS): os.mkdir(f"{show}/{number}")
    orders, (ready, is_ready) = mmap.mmap(-1, 1), os.pipe()

    def job(number):
        os.chdir(f"{M[1]}/show/{number}"), os.write(is_ready, b"!")
        while orders[:] != b"e":
            if orders[:] != b"w": assert attempt(os.stat, f"frame-{time.monotonic_ns()}") == "ENOENT"
            time.sleep(0.003)

    jobs = [fork(lambda: job(number)) for number in range(JOBS)]
    for _ in jobs: os.read(ready, 1)
    time.sleep(1)
    if IS_CONTROL: orders[:] = b"w"; time.sleep(1)
    for number in range(JOBS): os.rmdir(f"{show}/{number}")
    orders[:] = b"l"; time.sleep(1); orders[:] = b"e"
    assert not any([wait(it) for it in jobs]) and os.listdir(show) == []
    time.sleep(20)
    counted = json.loads(gw("quota", "get", "--json", show).stdout)["quotas"][0]["files"]
    print(f"the tree is empty, and its quota counts {counted} files")
    return counted > 1


del M[2:]
run(main, "--size", "1G")

# needs: kind=busy cores=4 seconds=10
"""The store let `nbdcopy` copy a volume that was being written, and the copy succeeded, but `fsck` found it damaged.
Right: such a copy fails, even if it is made a piece at a time, while a copy of the stopped volume can be put back."""
from tools import *
import tomllib
def main():
    export = f"nbds://{tomllib.load(open(DIR + '/cluster.toml', 'rb'))['store']['address']}?tls-certificates={DIR}/tls"
    def render(mount):
        for n in range(10**9): save(f"{mount}/frame.{mount[-1]}.{n}", b"x" * 20000), time.sleep(0.005)
    copy = lambda *words: subprocess.run(["nbdcopy", *words]).returncode
    jobs = [fork(lambda: render(mount)) for mount in M]; time.sleep(3)
    failures = [copy(export, "/dev/shm/image"), copy("--connections=4", export, "/dev/shm/image"), subprocess.run(f"nbddump -n 512 '{export}'", shell=True).returncode]
    for job in jobs: os.kill(job, signal.SIGKILL), wait(job)
    if not all(failures): return True
    assert logged("the disk is changing under it", "store")
    leave_only_the_store(); assert copy(export, "/dev/shm/image") == 0
    start(); save(M[0] + "/later", b"later"); leave_only_the_store()
    assert copy("/dev/shm/image", export) == 0
    leave_only_the_store(); check = gw("fsck", "--config", DIR); assert check.returncode == 0, check
    assert copy(export, "/dev/shm/again") == 0 and subprocess.run(["cmp", "/dev/shm/image", "/dev/shm/again"]).returncode == 0
run(main, "--size", "1G")

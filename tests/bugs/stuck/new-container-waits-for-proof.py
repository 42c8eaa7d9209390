# needs: kind=waits cores=2 seconds=40
"""`up` runs in a container, which is killed. A new container on the same host, with a /run of its own, runs `up` on the same folder. Nothing is left of
the old mounts, but their locks wait for proof, and no node ever mounts. Right: the cluster is up again in seconds.
CONTROL=1 gives both containers the same /run."""
from proofs import *


def start_container(number, work):
    run_folder = f"/dev/shm/run-{0 if os.environ.get('CONTROL') else number}"; os.makedirs(run_folder, exist_ok=True)
    script = f"mount --bind {run_folder} /run && {BIN} up {DIR} --nodes 2 --size 1G && {work} && touch /dev/shm/done-{number}; exec sleep 300"
    return subprocess.Popen(["unshare", "-m", "-p", "-f", "--mount-proc", "--kill-child", "sh", "-c", script])


def processes():
    return set(glob.glob("/proc/[0-9]*"))


os.makedirs(DIR); before = processes()
first = start_container(1, f"echo kept | dd of={M[0]}/scene conv=fsync status=none"); until(lambda: os.path.exists("/dev/shm/done-1"))
first.kill(), first.wait(), until(lambda: processes() <= before)

began = time.time(); start_container(2, f"grep -q kept {M[1]}/scene")
is_back = within(35, lambda: os.path.exists("/dev/shm/done-2"))
print(f"back after {time.time() - began:.0f} s:", is_back)
if not is_back: print(gw("status", "--config", DIR).stdout); assert logged("no proof that the old pages are gone")
verdict(not is_back)

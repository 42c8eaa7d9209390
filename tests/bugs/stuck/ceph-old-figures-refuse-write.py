# needs: kind=waits cores=4 seconds=45 gigabytes=3
"""Two nodes last looked at a Ceph pool when its quota had a few megabytes left. Then there is room again, but an idle node's next write gave ENOSPC.
Right: nobody is refused on old figures. The monitors are a little slow here, so that the new figures never win the race.
With CONTROL=1 the nodes last saw no room at all."""
from tools import *
import json
M[2:], MIB = [], 1 << 20


def ceph(*words: str) -> str:
    return subprocess.run(["ceph", "-c", DIR + "/ceph.conf", "--format=json", *words], check=True, capture_output=True, text=True, timeout=60).stdout


def set_quota(size: int) -> None:
    ceph("osd", "pool", "set-quota", "glockworks", "max_bytes", str(size)), time.sleep(2)


def leave_room(megabytes: int) -> None:
    """Beyond the reserve of 256 MiB."""
    counted = json.loads(ceph("osd", "pool", "get-quota", "glockworks"))["current_num_bytes"]
    set_quota(counted + (256 + megabytes) * MIB)


def signal_monitors(number: int) -> None:
    monitors = [name.removesuffix(".pid") for name in os.listdir(DIR + "/run") if re.fullmatch(r"mon-\d+\.pid", name)]
    assert monitors
    for name in monitors: os.kill(pid(name), number)


def write(mount: str) -> None:
    with open(f"{mount}/{os.urandom(8).hex()}", "wb") as file: file.write(os.urandom(8 * MIB))


def be_refused() -> None:
    for mount in M: until(lambda: time.sleep(1.5) or attempt(write, mount) == "ENOSPC")   # slowly, or old shares would overrun the quota


def main() -> bool:
    set_quota(500 * MIB), be_refused()   # which takes back the nodes' shares; a new volume counts for about 250 MiB
    time.sleep(12)   # until Ceph has counted all that they wrote
    leave_room(-1 if os.environ.get("CONTROL") else 3), be_refused()
    leave_room(500)
    signal_monitors(signal.SIGSTOP), threading.Timer(0.3, signal_monitors, [signal.SIGCONT]).start()
    outcomes = []
    writers = [threading.Thread(target=lambda mount: outcomes.append(attempt(write, mount)), args=[mount]) for mount in M]
    [writer.start() for writer in writers], [writer.join() for writer in writers]
    print("the writes gave", outcomes)
    assert set(outcomes) <= {None, "ENOSPC"}
    return "ENOSPC" in outcomes


run(main, "--disk", "ceph", "--size", "4G")

# needs: kind=waits cores=2 seconds=8
"""A lock client takes a free slot whose journal header has one bad bit, and is killed. It never wrote to that journal, but the replay
refuses the header, so the dead member stays, with its locks, until the whole farm is unmounted for a repair. Right: it is removed."""
from tools import *
def main():
    slot = len(M)
    assert all(slot_of(f"node-{n}") < slot for n in range(len(M)))
    poke(journal(slot) + 100, b"\1")
    client = subprocess.Popen([BIN, "bench", "locks", "--config", DIR, "--nodes", "1", "--seconds", "60", "--rate", "10"],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    until(lambda: "client-0" in gw("status", "--config", DIR).stdout); time.sleep(1)
    os.killpg(client.pid, signal.SIGKILL)
    until(lambda: logged("member removed", "master") or len(logged("recovery failed")) >= 3)
    print(*logged("recovery failed")[:1])
    return not logged("member removed", "master")
run(main, "--size", "1G")

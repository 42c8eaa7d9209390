# needs: kind=waits cores=2 seconds=30
"""A farm has no fence agent. A machine, which has a boot and a /run of its own, is frozen and fenced. Its locks move, and its mapping shows old data.
Right: they stay, and `status` says why, until it wakes and joins again, or an operator says that it is off."""
from proofs import *
from power import Program, mapping
import uuid
FAR, ADDRESS = "/dev/shm/far", "192.0.2.7"


def boot():
    """Its mount propagates to us, and nothing else does."""
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    os.mkdir(FAR), subprocess.run(f"ip address add {ADDRESS}/32 dev lo && mount --make-shared /dev/shm", shell=True, check=True)
    apart = 'mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs none /run && exec "$@"'
    command = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR]
    subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", apart, "sh", *command], env={**os.environ, "RIG_MARK": "far"})
    until(lambda: os.path.exists(FAR + "/scene"))
    marked = lambda: [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/environ") if "RIG_MARK=far" in attempt(lambda: open(path, errors="replace").read())]
    until(lambda: len(marked()) == 3)
    return marked()


def main():
    save(M[0] + "/scene", b"old"); machine, reader = boot(), Program(lambda: mapping(FAR + "/scene")); assert reader.first == "old"
    word = lambda: gw("fence", "far", "--is-off", "--config", DIR)
    assert word().returncode, "nothing waits for a live node"

    signal_all(machine, signal.SIGSTOP); change = Change(save, M[0] + "/scene", b"new")
    if change.is_done: assert reader.sees() == "old"; return True
    signal_all(machine, signal.SIGCONT), change.must_end(); assert reader.sees(20) == "new"

    signal_all(machine, signal.SIGSTOP); change = Change(save, M[0] + "/scene", b"end"); assert not change.is_done
    signal_all([reader.process, *machine], signal.SIGKILL), word().check_returncode(), change.must_end()


use_nodes(2)
run(main, "--size", "1G")

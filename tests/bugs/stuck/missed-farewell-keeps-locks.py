# needs: kind=waits cores=2 seconds=40
"""A farm has no fence agent. The daemon of a machine, which has a boot and a /run of its own, crashes while etcd stands still for 1.5 s, as in an election.
The supervisor empties the cache at once, but has gone before anybody asks, and the locks stay for good. Right: they move within seconds.
CONTROL=1 leaves etcd alone."""
from proofs import *
import uuid
FAR, ADDRESS = "/dev/shm/far", "192.0.2.7"


def boot():
    """Its mount propagates to us, and nothing else does."""
    with open("/dev/shm/boot", "w") as file: print(uuid.uuid4(), file=file)
    os.mkdir(FAR), subprocess.run(f"ip address add {ADDRESS}/32 dev lo && mount --make-shared /dev/shm", shell=True, check=True)
    apart = 'mount --bind /dev/shm/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs none /run && exec "$@"'
    command = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR]
    daemon = subprocess.Popen(["unshare", "-m", "--propagation", "unchanged", "sh", "-c", apart, "sh", *command], stderr=subprocess.DEVNULL)
    until(lambda: os.path.exists(FAR + "/scene"))
    return daemon


def main():
    save(M[0] + "/scene", b"old"); daemon = boot()
    with open(FAR + "/scene") as file: assert file.read() == "old"
    etcd = [] if os.environ.get("CONTROL") else [pid("etcd-0")]
    signal_all(etcd, signal.SIGSTOP), daemon.kill(), time.sleep(1.5), signal_all(etcd, signal.SIGCONT)

    began = time.time(); change = Change(save, M[0] + "/scene", b"new"); is_stuck = not within(30, lambda: change.is_done)
    print(f"after {time.time() - began:.1f} s, another node's write has succeeded:", not is_stuck)
    if is_stuck: gw("fence", "far", "--is-off", "--config", DIR).check_returncode(), change.must_end()
    until(lambda: not [it for it in glob.glob("/proc/[0-9]*/comm") if attempt(lambda: open(it).read()) == "last-sentry\n" and attempt(os.readlink, it[:-4] + "exe") != "ENOENT"])
    return is_stuck


use_nodes(2)
run(main, "--size", "1G")

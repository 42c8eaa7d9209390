# needs: kind=waits cores=2 seconds=8
"""A volume that was mounted by hand is served from that login's scope. At a shutdown systemd sends every process of such a scope SIGTERM and,
at once, SIGHUP. The node dies of the second. It loses what was not synced, and its machine is switched off. Right: it writes everything back and leaves."""
from power import *
from holders import is_dead
HELPER = "/dev/shm/mount.glockworks"


def about(process: str, name: str) -> str:
    return attempt(lambda: open(f"/proc/{process}/{name}", errors="replace").read())


def scope() -> list[int]:
    """The undertaker leaves its control group."""
    marked = [it for it in os.listdir("/proc") if it.isdigit() and "RIG_SCOPE" in about(it, "environ")]
    return [int(it) for it in marked if "undertaker" not in about(it, "cmdline")]


def main() -> bool:
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
    use_agent(f"touch {POWERED_OFF}")
    address = open(DIR + "/run/node-0.ip").read().strip()
    stop("node-0"), os.symlink(BIN, HELPER)
    options = f"_netdev,name=node-0,address={address},log=/dev/shm/mount.log"
    subprocess.run([HELPER, DIR, M[0], "-o", options], env={**os.environ, "RIG_SCOPE": "1"}, check=True)
    until(lambda: len(scope()) == 3)
    processes, frame = scope(), os.open(M[0] + "/frame", os.O_CREAT | os.O_WRONLY)
    os.write(frame, b"rendered")

    signal_all(processes, signal.SIGTERM), signal_all(processes, signal.SIGHUP)
    until(lambda: all(map(is_dead, processes)))
    found, has_lost_power = attempt(lambda: open(M[1] + "/frame").read()), os.path.exists(POWERED_OFF)
    print(f"the other node reads {found!r}; the agent has switched the machine off: {has_lost_power}")
    return found != "rendered" or has_lost_power


use_nodes(2)
run(main, "--size", "1G")

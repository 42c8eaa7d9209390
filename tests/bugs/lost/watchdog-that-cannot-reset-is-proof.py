# needs: kind=waits cores=2 seconds=10
"""A farm's watchdog only raises an alarm, or stops when its feeder is killed, or is IPMI's with no action. The node mounts, and the masters count on a reset that will never come.
Right: a silent machine's locks move only once it is clean or reset (P387), so the node refuses such a device, and leaves it stopped. One that does reset is accepted.
The watchdog is a plain file. No real one is opened."""
from watchdog import *
FAR, SETTINGS = "/dev/shm/far", "/sys/module/ipmi_watchdog/parameters"


def is_accepted(options="WDIOF_MAGICCLOSE", identity="mock", action=None):
    build_library(options=options, identity=identity), open(DEVICE, "w").close()
    ipmi = f"mount -t tmpfs none /sys/module && mkdir -p {SETTINGS} && echo {action} > {SETTINGS}/action && " if action else ""
    command, members = [BIN, "mount", FAR, "--name", "far", "--address", ADDRESS, "--config", DIR], len(logged("member has a watchdog"))
    node = subprocess.Popen(["unshare", "-m", "sh", "-c", ipmi + 'exec "$@"', "sh", *command], env=ENVIRONMENT, stderr=open("/dev/shm/far.log", "w"))
    until(lambda: node.poll() is not None or len(logged("member has a watchdog")) > members, 120)
    if node.poll() is None:
        node.terminate(), node.wait(120), until(lambda: not marked())
        return True
    assert "would not reset" in open("/dev/shm/far.log").read() and open(DEVICE).read() == "V"
    return False


def main():
    install_watchdog(), os.mkdir(FAR)
    if is_accepted("WDIOF_MAGICCLOSE|WDIOF_ALARMONLY") or is_accepted("0") or is_accepted(identity="IPMI", action="none"): return True
    assert is_accepted(identity="IPMI", action="power_cycle")
    # Linux's driver declares no options.
    return is_accepted("0", "IPMI", "none") or not is_accepted("0", "IPMI", "reset")


use_nodes(1)
run(main, "--size", "1G")

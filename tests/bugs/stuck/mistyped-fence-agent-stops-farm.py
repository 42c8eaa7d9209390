# needs: kind=waits cores=2 seconds=8
"""A fence agent that does not exist is accepted: nodes mount with no warning, and `status` says that all is well. The first node that dies is then never fenced,
and whoever wants its files gets EIO. Right: the mount says that the agent cannot be run, before it is needed. One with arguments is refused without being run."""
from power import *
def main():
    for agent, expected in ("fence_ipmilna", "cannot run the fence agent fence_ipmilna"), (f"touch {POWERED_OFF}", "no arguments"):
        configure(f'fence_agent = "{agent}"'); up = gw("up", DIR); print(up.stderr)
        if up.returncode == 0: return True
        assert expected in up.stderr and not any(map(os.path.ismount, M)) and not os.path.exists(POWERED_OFF)
    configure('fence_agent = ""'), start()                       # as in a folder that version 0.1.0's `up` made
del M[2:]
run(main, "--size", "1G")

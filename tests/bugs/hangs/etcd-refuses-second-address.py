# needs: kind=waits cores=2 seconds=10
"""The machines of etcd connect from other addresses than the configured ones, as they do if those move with the role. The members refuse each other's certificates.
Right: they elect a leader, as they do with CONTROL=1, where each connects from its own."""
from tools import *
ADDRESSES, FIRST = ["192.0.2.1", "192.0.2.2", "192.0.2.3"], "192.0.2.100"


def ip(words): subprocess.run(["ip", *words.split()], check=True)


ip(f"address add {FIRST}/32 dev lo")
for address in ADDRESSES:
    ip(f"address add {address}/32 dev lo")
    if not os.environ.get("CONTROL"): ip(f"route replace local {address} dev lo src {FIRST} table local")
gw("init", DIR, "--store", ADDRESSES[0], "--masters", ADDRESSES[0], "--etcd", ",".join(ADDRESSES)).check_returncode(), os.mkdir(DIR + "/log")
for member in range(3):
    subprocess.Popen([BIN, "etcd", "--config", DIR, f"--index={member}", f"--data={DIR}/etcd-{member}"], stderr=open(f"{DIR}/log/etcd-{member}", "w"))
refusals = lambda: [line for line in logged("does not match any of") if FIRST in line]
until(lambda: logged("elected leader") or len(refusals()) > 1000); print(*refusals()[:1])
verdict(not logged("elected leader"))

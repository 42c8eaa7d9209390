# needs: kind=waits cores=2 seconds=15
"""An NFS gateway is given a single IPv6 address among its clients, or a prefix of 0, or of 100 or more. It ran on, but exported nothing to anybody.

Right: the listed workstations are served and no others, or `gateway` refuses the option and says what to give (P163, P460).

Cause: Ganesha reads only prefixes from 1 to 99, and drops an export that it cannot read."""
from gateway import *

SERVED, DENIED, REFUSED = [b"take 1"] * 2, [b""] * 2, "refused"
CASES = {"127.0.0.1,::1": SERVED, "0.0.0.0/0": SERVED, "::/0,2001:db8::/99,127.0.0.0/8": SERVED, "192.0.2.1,2001:db8::1": DENIED, "127.0.0.1,2001:db8::/112": REFUSED}


def outcome(clients: str, name: str):
    words = gateway_command("nfs", name); words[words.index("--clients") + 1] = clients
    with open(f"{DIR}/log/{name}.log", "wb") as log: gateway = subprocess.Popen(words, stdout=log, stderr=log)
    until(lambda: gateway.poll() is not None or logged("SERVER INITIALIZED", name))
    if gateway.poll() is not None:
        assert logged("list the addresses", name), logged("", name)[-9:]
        return REFUSED
    read = [sh("nfs-cat", url("frame", version)).stdout for version in (3, 4)]
    gateway.terminate(); assert gateway.wait(90) == 0
    return read


def main():
    make("/frame", b"take 1")
    print(outcomes := {clients: outcome(clients, f"try-{n}") for n, clients in enumerate(CASES)})
    return outcomes != CASES


del M[2:]
run_gateway(main)

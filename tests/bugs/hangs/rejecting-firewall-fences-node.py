# needs: kind=waits cores=2 seconds=10
"""For two seconds, a firewall answers all TCP packets for one healthy node with resets, and drops its datagrams. The node is fenced, because "its process is gone".
Right: no node is fenced for a lost link of under about 4 s (P73)."""
from holders import *


def main():
    address = open(f"{DIR}/run/node-0.ip").read().strip()
    for rule in "-p udp -j DROP", "-p tcp ! --tcp-flags RST RST -j REJECT --reject-with tcp-reset":
        subprocess.run(f"iptables -A INPUT -d {address} {rule}".split(), check=True)
    time.sleep(2), subprocess.run("iptables -F INPUT".split(), check=True), time.sleep(3)
    print(*(verdicts := logged("member marked dead", "master")))
    assert all("its process is gone" in line for line in verdicts) and not is_dead(pid("node-0"))
    return verdicts


del M[2:]
run(main, "--size", "1G")

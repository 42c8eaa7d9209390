# needs: cores=2 seconds=10
"""Two workstations, on two gateways, each open a guard file for reading by SMB and ask for an exclusive lock, as the `flock` command does. Both are granted it.

Right: the second is refused (P30).

Cause: the kernel gives no write lock through a descriptor for reading, so Samba takes a read lock there.

With CONTROL=1 they open it for writing too."""
from smb_client import *


def main():
    start_samba(), start_second_samba(), make("/guard", b"")
    desks = Station(), Station(446)
    answers = [desk.lock(desk.open("guard", READ | WRITE if CONTROL else READ), EXCLUSIVE, 2**63) for desk in desks]
    print("they are told", *map(hex, answers)); assert answers[0] == 0
    return answers[1] == 0


del M[2:]
run_gateway(main)

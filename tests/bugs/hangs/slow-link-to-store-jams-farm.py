# needs: kind=busy cores=3 seconds=60
"""The store's link carries about 13 tasks of the main job a second, and 100 are offered. About half of the 13 are done, and calls fail with EIO or SIGBUS.
Right: the farm is only slow."""
from watch import *
import json


def sh(command): subprocess.run(command, shell=True, check=True)


def main():
    store = open(f"{DIR}/run/store.ip").read().strip()
    sh("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb default 9")
    for number, side in (1, "src"), (2, "dst"):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate 20mbit quantum 1514 && tc qdisc add dev lo parent 1:{number} pfifo limit 200 && "
           f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {store} flowid 1:{number}")
    job = gw("bench", "render", *M, "--textures=8", "--procs=160", "--rate=100", "--seconds=15", "--json"); print(job.stdout, job.stderr)
    figures = json.loads(job.stdout.splitlines()[-1]); assert not figures["wrong"]
    return figures["errors"]


use_nodes(8)
run(main, "--size", "8G")

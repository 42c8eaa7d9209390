# needs: kind=busy cores=3 seconds=60
"""The store's link carries 20 Mbit/s each way, and the main job offers many times that. Calls fail with EIO or SIGBUS. Right: the farm is only slow."""
from watch import *
import json


def sh(command): subprocess.run(command, shell=True, check=True)


def main():
    store = open(f"{DIR}/run/store.ip").read().strip()
    sh("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb default 9")
    for number, side in (1, "src"), (2, "dst"):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate 20mbit quantum 1514 && tc qdisc add dev lo parent 1:{number} pfifo limit 200 && "
           f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {store} flowid 1:{number}")
    job = gw("bench", "render", *M, "--textures=8", "--procs=256", "--rate=100", "--seconds=15", "--json"); print(job.stdout, job.stderr), sh("tc -s class show dev lo")
    figures = json.loads(job.stdout.splitlines()[-1]); assert not figures["wrong"]
    return figures["errors"]


use_nodes(8)
run(main, "--size", "8G")

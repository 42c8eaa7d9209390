# needs: kind=waits cores=2 seconds=15
"""No published tree can be given to `glockworks remove`. The farm may not rename it, and the gateway may not write a record in `.removals`, which is the farm's.
Right: it works on the gateway's mount, where root may change those folders (P410)."""
from gateway import *


def main():
    gateway = start_ganesha(); old = gateway.mount + "/by-nfs/old"
    os.makedirs(old + "/scenes"), os.mkdir(M[1] + "/renders"), gw("remove", M[1] + "/renders").check_returncode()
    done = gw("remove", old); print(done.stderr or "removed")
    if done.returncode: assert "Read-only" in done.stderr and os.path.isdir(old + "/scenes")
    else: until(lambda: not os.listdir(M[1] + "/by-nfs"))
    return done.returncode != 0


del M[2:]
run_gateway(main)

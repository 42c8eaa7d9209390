# needs: kind=waits cores=2 seconds=6
"""A user with no rights takes every free UDP port on the node that is to fence another, which then cannot ask about the dead node's pages.
Right: the dead node's locks move all the same."""
from tools import *
import socket
def take_ports():
    while attempt((taken := socket.socket(type=socket.SOCK_DGRAM)).bind, ("", 0)) is None: sockets.append(taken)
    os.write(told, b"."), time.sleep(60)
sockets, (heard, told) = [], os.pipe()
def main():
    save(M[0] + "/frame", b"old")
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as ports: ports.write("40000 40500")     # of this script's own network
    fork(take_ports, 54321), os.read(heard, 1), os.kill(pid("node-0"), signal.SIGKILL)
    failures = lambda: logged("recovery failed")
    until(lambda: logged("fencing done") or len(failures()) >= 3); print(*failures()[:1])
    return not logged("fencing done")
del M[2:]
run(main)

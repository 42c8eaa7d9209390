# needs: kind=waits cores=2 seconds=12
"""A user with no rights takes every free UDP port on the node that is to fence another, whose kernel is slow to drop its pages. The fencing node then
cannot ask about those, and its locks move too soon. Right: its write waits until no page is left."""
from tools import *
import queue, socket
FILES, waiting, is_slow, sockets, (heard, told) = 120, queue.Queue(), threading.Event(), [], os.pipe()
libc.mmap.restype = ctypes.c_void_p
def pace():
    while True: waiting.get()(), time.sleep(0.05)
def take_ports():
    while attempt((taken := socket.socket(type=socket.SOCK_DGRAM)).bind, ("", 0)) is None: sockets.append(taken)
    os.write(told, b"."), time.sleep(400)
def main():
    for n in range(FILES): save(f"{M[1]}/{n}", b"old")
    stop("node-0"), intercept_recalls(lambda answer: waiting.put(answer) if is_slow.is_set() else answer()); assert gw("up", DIR).returncode == 0
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as ports: ports.write("40000 40500")     # of this script's own network
    fork(take_ports, 54321), os.read(heard, 1), threading.Thread(target=pace, daemon=True).start()
    pages = [libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, os.open(f"{M[0]}/{n}", os.O_RDONLY), ctypes.c_long(0)) for n in range(FILES)]
    is_slow.set(), os.kill(pid("node-0"), signal.SIGKILL), save(M[1] + "/0", b"new")
    print("the write was synced with", left := sum(map(is_cached, pages)), "pages still cached")
    return left
del M[2:]
run(main)

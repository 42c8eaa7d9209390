# needs: kind=waits cores=2 seconds=3
"""A stranger calls the store two thousand times, and hangs up. The log gets a line for each. Right: refusals are summed up."""
from rig import *
import socket

CALLS = 2000


def main():
    listening = subprocess.run(["ss", "-ltnH", "-p"], capture_output=True, text=True).stdout.splitlines()
    (host, port), *_ = [line.split()[3].rsplit(":", 1) for line in listening if f"pid={pid('store')}," in line]
    for _ in range(CALLS):
        socket.create_connection((host, int(port)), 20, ("127.250.0.1", 0)).close()
    is_flooded = lambda: len(logged("peer=127.250.0.1:", "store")) > CALLS // 2
    with contextlib.suppress(TimeoutError):
        until(is_flooded, 10)
    return is_flooded()


del M[1:]
run(main)

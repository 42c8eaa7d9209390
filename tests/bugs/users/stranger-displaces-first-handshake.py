# needs: kind=waits cores=2 seconds=4
"""A machine calls the store for the first time, and is slow with its handshake. A stranger with a thousand addresses then calls once from each.
The first caller is hung up on. Right: it has the 10 s that a handshake may take."""
from rig import *
import resource, socket


def main():
    listening = subprocess.run(["ss", "-ltnH", "-p"], capture_output=True, text=True).stdout.splitlines()
    (host, port), *_ = [line.split()[3].rsplit(":", 1) for line in listening if f"pid={pid('store')}," in line]
    call = lambda source: socket.create_connection((host, int(port)), 20, (source, 0))
    began, slow = time.time(), call("127.251.0.1")
    _held = [call(f"127.250.{number // 250}.{number % 250 + 1}") for number in range(1100)]
    with contextlib.suppress(OSError):
        while slow.recv(4096): pass
    return time.time() - began < 9


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
del M[1:]
run(main)

# needs: kind=waits cores=2 seconds=13
"""A stranger with a thousand addresses calls the store once from each. A caller who is slow with its handshake is hung up on, and the log
gets a line for each refusal. Right: a member's handshake cannot be displaced."""
from rig import *
import resource, socket


def main():
    listening = subprocess.run(["ss", "-ltnH", "-p"], capture_output=True, text=True).stdout.splitlines()
    (host, port), *_ = [line.split()[3].rsplit(":", 1) for line in listening if f"pid={pid('store')}," in line]
    call = lambda source: socket.create_connection((host, int(port)), 20, (source, 0))
    # The node's own address.
    slow = call(subprocess.run(["ss", "-tnHp", "dst", f"{host}:{port}"], capture_output=True, text=True).stdout.split()[3].rsplit(":", 1)[0])
    name = "%s:%d" % slow.getsockname()
    _held = [call(f"127.250.{number // 250}.{number % 250 + 1}") for number in range(1100)]
    until(lambda: logged(f"peer={name} ", "store"))
    print(*(said := logged(f"peer={name} ", "store")))
    return "too many connections" in said[0]


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
del M[1:]
run(main)

# needs: kind=waits cores=2 seconds=10
"""A gateway is restarted, and gets a loop device whose last user is still in libblkid's cache. Every handle that workstations had was then "stale".
Here the cache is written directly, and kept fresh, with another UUID for each device.

Right: clients go on with their handles (P162, P315).

Cause: Ganesha puts the device's UUID into each handle, and asked the cache for it."""
from nfs_client import *

STALE = 70


def main():
    make("/frame", b"take 1"); gateway = start_ganesha(); handle = xdr(22, Desk(0).on("frame", xdr(10))); gateway.stop()
    os.makedirs("/run/blkid", exist_ok=True)
    def fill_cache():
        while True:
            now, devices = int(time.time()), [it for it in os.listdir("/dev") if re.fullmatch(r"loop\d+", it)]
            entry = '<device DEVNO="{:#06x}" TIME="{}.999999" UUID="11111111-2222-3333-4444-555555555555" TYPE="DM_verity_hash">/dev/{}</device>\n'
            write("/run/blkid/new", "".join(entry.format(os.makedev(7, int(it[4:])), now, it) for it in devices).encode()), os.rename("/run/blkid/new", "/run/blkid/blkid.tab"), time.sleep(0.05)
    fork(fill_cache), until(lambda: os.path.exists("/run/blkid/blkid.tab")), start_ganesha()
    print("the old handle gives", status := status_of(Desk(0).call, handle, xdr(25, ANYBODY, bytes(8), 99)))
    assert status in (0, STALE)
    return status == STALE


del M[2:]
run_gateway(main)

# needs: kind=waits cores=2 seconds=12
"""On a device that only an agent fences, nothing can stop an earlier repair that is only paused, and a second one went ahead all the same.
Right: the second is refused until the operator says, with `--fence-crashed`, that the first has ended."""
from shared_device import *
REPAIR = "fsck", *CONFIG, "--repair", "--yes"
def checksum(data):
    value = 0xffffffff
    for byte in data:
        value ^= byte
        for _ in range(8): value = value >> 1 ^ 0x82f63b78 * (value & 1)
    return struct.pack("<I", value ^ 0xffffffff)
for node in nodes: node.terminate(); assert node.wait() == 0
disk = os.open(DISK, os.O_RDWR); superblock = bytearray(os.pread(disk, 512, 0))
superblock[52] = 1; superblock[4:8] = checksum(superblock[8:])   # as a repair marks it
for address in 60 << 10, 0: os.pwrite(disk, superblock, address)
assert "has not finished" in gw("fsck", *CONFIG).stderr
second = gw(*REPAIR); print(second.stderr)
if second.returncode: assert "--fence-crashed" in second.stderr and gw(*REPAIR, "--fence-crashed").returncode == 0
assert gw("fsck", *CONFIG).returncode == 0
verdict(second.returncode == 0)

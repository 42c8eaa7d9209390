# needs: kind=waits cores=2 seconds=25
"""A directory's inode rots on a volume whose bitmaps have no free block, not even in the reserve. A repair needs blocks for the names that it adds to
`/lost+found`, and was refused. Right: it mends the volume, and keeps the files. The reserve is hard to use up, so the script sets the bits itself."""
from tools import *
FILES = 300
def checksum_entry(value):
    for _ in range(8): value = value >> 1 ^ 0x82f63b78 * (value & 1)
    return value
TABLE = [checksum_entry(byte) for byte in range(256)]
def checksum(data):
    value = 0xffffffff
    for byte in data: value = value >> 8 ^ TABLE[(value ^ byte) & 255]
    return struct.pack("<I", value ^ 0xffffffff)
def mark_every_block():
    slots, map_blocks, groups, group_blocks = struct.unpack_from("<4I", peek(0), 32)
    for group in range(groups):
        address = journal(slots) + (map_blocks + group * group_blocks) * 4096
        header = bytearray(peek(address, 4096)); assert header[4:8] == checksum(header[8:]), group
        blocks = struct.unpack_from("<I", header, 48)[0]
        header[40:44], header[72:72 + 3072] = bytes(4), (2**blocks - 1).to_bytes(3072, "little")
        header[4:8] = checksum(header[8:]); poke(address, header)
def main():
    os.mkdir(M[0] + "/shots"); address = os.stat(M[0] + "/shots").st_ino % 2**41 * 512
    for n in range(FILES): os.close(os.open(f"{M[0]}/shots/{n}", os.O_CREAT))
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    assert attempt(os.posix_fallocate, filler, 0, 1 << 30) == "ENOSPC"; os.close(filler)
    leave_only_the_store(); mark_every_block(); flip(address + 100)
    repair = gw("fsck", "--config", DIR, "--repair", "--yes"); print(repair.stderr.strip())
    if "too little room" in repair.stderr: return True
    assert gw("up", DIR).returncode == 0 and len(os.listdir(M[0] + "/lost+found")) == FILES
del M[1:]
run(main, "--size", "1G")

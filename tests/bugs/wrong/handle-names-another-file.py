# needs: kind=waits cores=2 seconds=12
"""A new file has the id of a deleted one once in 4 million uses of its sector, and the old handle then opened it.
The script gives a file another time of birth on the disk, which is all that would tell the two apart.
Right: a handle is the same on every node, hot or cold, and gives ESTALE for any later file (P162)."""
from tools import *

BORN = 124


def handle_of(path: str) -> bytes:
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle.raw


def contents(handle: bytes) -> bytes | str:
    root = os.open(M[1], os.O_RDONLY)
    file = libc.open_by_handle_at(root, handle, os.O_RDONLY)
    os.close(root)
    if file < 0:
        return errno.errorcode[ctypes.get_errno()]
    with open(file, "rb") as opened:
        return opened.read()


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def check_while_hot() -> None:
    os.mkdir(M[0] + "/hot"), save(M[0] + "/hot/log", b"")
    for turn in range(60):
        with open(M[turn % 2] + "/hot/log", "ab") as log:
            log.write(b"line\n")
        save(f"{M[turn % 2]}/hot/{turn}", b"")
    for name in ("/hot", "/hot/log"):
        assert len({handle_of(mount + name) for mount in M[::-1]}) == 1, name


def main() -> bool:
    check_while_hot()
    began = time.time_ns()
    save(M[0] + "/plate", b"plate")
    handle, address = handle_of(M[0] + "/plate"), os.stat(M[0] + "/plate").st_ino % 2**41 * 512
    assert contents(handle) == b"plate"

    leave_only_the_store()
    sector = bytearray(peek(address))
    (born,) = struct.unpack_from("<Q", sector, BORN)
    struct.pack_into("<Q", sector, BORN, time.time_ns())
    struct.pack_into("<I", sector, 4, crc32c(sector[8:]))
    poke(address, bytes(sector)), start()

    print("born", born - began, "ns after the call began, and the old handle gives", contents(handle))
    assert contents(handle_of(M[0] + "/plate")) == b"plate"
    return contents(handle) != "ESTALE" or not began <= born <= time.time_ns()


del M[3:]
run(main, "--size", "1G")

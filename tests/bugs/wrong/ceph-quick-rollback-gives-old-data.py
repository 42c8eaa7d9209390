# needs: kind=waits cores=2 seconds=30
"""As `ceph-rollback-gives-old-data`, but only the leases' object and then the file's go back, so no renewal is likely to come between them.
Right: no read is stale (P3, P83), though the node has come to trust the stamp of the file's object."""
import ctypes
import json
from tools import *
del M[1:]
OLD = (b"old" * 4096)[:4096]
# They differ by the polynomial of CRC-32C. Otherwise the block's checksum would stop the read, which it cannot once the inode has gone back too.
NEW = bytes(a ^ b for a, b in zip(OLD, bytes.fromhex("f176ec0501").ljust(4096, b"\0")))


def ceph(program, *words): return subprocess.run([program, "-c", DIR + "/ceph.conf", *words], check=True, capture_output=True, timeout=200).stdout


def main():
    save(M[0] + "/shot", b"old" * 40960), ceph("rbd", "snap", "create", "glockworks/volume@old")
    snapshot = ctypes.c_uint64(json.loads(ceph("rbd", "snap", "ls", "glockworks/volume", "--format", "json"))[0]["id"])
    file, page, found = os.open(M[0] + "/shot", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 4096), set()
    page[:] = NEW
    # The wait lets the node renew its lease.
    time.sleep(3), os.pwrite(file, page, 0), os.fsync(file)

    rados, client, pool, contents = ctypes.CDLL("librados.so.2"), ctypes.c_void_p(), ctypes.c_void_p(), ctypes.create_string_buffer(4 << 20)
    assert not (rados.rados_create(ctypes.byref(client), None) or rados.rados_conf_read_file(client, (DIR + "/ceph.conf").encode()) or rados.rados_connect(client))
    assert not (rados.rados_ioctx_create(client, b"glockworks", ctypes.byref(pool)) or rados.rados_ioctx_selfmanaged_snap_set_write_ctx(pool, snapshot, ctypes.byref(snapshot), 1))
    def holds_file(name):
        length = rados.rados_read(pool, name, contents, ctypes.c_size_t(4 << 20), ctypes.c_uint64(0))
        return b"old" * 4096 in contents.raw[:length]
    objects = sorted(name for name in ceph("rados", "-p", "glockworks", "ls").split() if name.startswith(b"rbd_data"))
    # The last, since a journal may have a copy.
    leases, shot = objects[1], next(filter(holds_file, reversed(objects)))
    assert leases.endswith(b"00001")

    def read():
        while attempt(os.preadv, file, [page], 0) == 4096: found.add({OLD: "old", NEW: "new"}.get(page[:]))
    threading.Thread(target=read, daemon=True).start(), until(lambda: found)
    for name in leases, shot: assert not rados.rados_ioctx_selfmanaged_snap_rollback(pool, name, snapshot)
    with contextlib.suppress(TimeoutError): until(lambda: logged("old or empty disk", "node"), 10)
    print("it read", found); assert found <= {"old", "new"}
    # A rollback that falls inside a renewal is never noticed, and is `device-goes-back-unnoticed`.
    return "old" in found and bool(logged("lost writes that it had confirmed", "node"))


run(main, "--disk", "ceph", "--size", "1G")

"""Pins that last as long as a script likes: direct reads into a mapping from a tiny FUSE server, which answers when it is told to."""
from tools import *

OLD, NEW, MEGABYTE, SIZE = b"old." * 1024, b"new!" * 256, 1 << 20, 16 << 20
KEPT = NEW + OLD[len(NEW) :]
IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT = {"x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}[os.uname().machine]
SLOW = "/dev/shm/slow"
device, held_reads = os.open("/dev/fuse", os.O_RDWR), []


def reply(unique, body=b"", error=0):
    os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)


def serve():
    LOOKUP, GETATTR, OPEN, READ, INIT, WITHOUT_REPLY = 1, 3, 14, 15, 26, (2, 36, 42)
    # A child that `vfork` has made would wait for our answer to its flush, while its parent holds the interpreter.
    ASYNC_DIO, DIRECT_IO, NO_FLUSH = 1 << 15, 1, 1 << 5
    attributes = lambda node: struct.pack("6Q10I", node, SIZE, 0, 0, 0, 0, 0, 0, 0, 0o40755 if node == 1 else 0o100644, 1, 0, 0, 0, 0, 0)
    while True:
        try:
            _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
        except OSError:
            return
        if code == READ:
            held_reads.append(unique)
        elif code not in WITHOUT_REPLY:
            body = {
                INIT: struct.pack("4I2HI", 7, 22, 0, ASYNC_DIO, 0, 0, 4096),
                LOOKUP: struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attributes(2),
                GETATTR: struct.pack("Q2I", 999, 0, 0) + attributes(node),
                OPEN: struct.pack("Q2I", 0, DIRECT_IO | NO_FLUSH, 0),
            }.get(code)
            reply(unique, body or b"", 0 if body else errno.ENOSYS)


def read_a_page(source, mapping):
    os.preadv(source, [memoryview(mapping)[: len(NEW)]], 0)


def read_everything(source, mapping):
    os.preadv(source, [mapping], 0)


def read_by_aio(source, mapping, once_submitted=lambda source: None):
    context, event, one = ctypes.c_ulong(), ctypes.create_string_buffer(32), ctypes.c_long(1)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQQ", 0, 0, 0, 0, 0, source, address, len(NEW), 0), 64)
    assert libc.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    assert libc.syscall(IO_SUBMIT, context, one, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    once_submitted(source)
    assert libc.syscall(IO_GETEVENTS, context, one, one, event, None) == 1
    libc.syscall(IO_DESTROY, context)


def read_unseen(source, mapping):
    """With its descriptor closed, nothing in `/proc` shows this read."""
    read_by_aio(source, mapping, os.close)


def create(name):
    file = os.open(f"{M[0]}/{name}", os.O_RDWR | os.O_CREAT)
    os.write(file, OLD), os.ftruncate(file, SIZE), os.fsync(file)
    return mmap.mmap(file, SIZE)


def first_page(name):
    with open(f"{M[1]}/{name}", "rb") as file:
        return file.read(len(OLD))


def write_elsewhere(name, offset, data=b"mine"):
    file = os.open(f"{M[1]}/{name}", os.O_WRONLY)
    os.pwrite(file, data, offset), os.fsync(file), os.close(file)


def flood(mapping):
    for start in range(MEGABYTE, SIZE, MEGABYTE):
        mapping[start : start + MEGABYTE] = b"f" * MEGABYTE


def syncs(mapping):
    with contextlib.suppress(OSError):
        return mapping.flush() is None
    return False


def pinned(name, read=read_a_page, meanwhile=lambda mapping: None, afterwards=lambda: None, sync=True):
    """Another node's look takes the page out of the cache while it is pinned. Returns whether `msync` succeeds, and what that node sees then."""
    mapping, source = create(name), os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    reader = threading.Thread(target=read, args=(source, mapping))
    reader.start(), until(lambda: held_reads), first_page(name)
    meanwhile(mapping)
    reply(held_reads.pop(), NEW), reader.join()
    afterwards()
    return not sync or syncs(mapping), first_page(name)


def read_late(mapping, data, meanwhile):
    """Reads `data` into the start of the mapping, whose page is pinned all through `meanwhile`."""
    reader = threading.Thread(target=os.preadv, args=(os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT), [memoryview(mapping)[: len(data)]], 0))
    reader.start(), until(lambda: held_reads), meanwhile()
    reply(held_reads.pop(), data), reader.join()


def heat(name, offset):
    for turn in range(10):
        with open(f"{M[turn % 2]}/{name}", "r+b", 0) as file: os.pwrite(file.fileno(), b"\0", offset)


def start_source():
    os.mkdir(SLOW)
    assert libc.mount(b"slow", SLOW.encode(), b"fuse.glockworks-source", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) == 0
    threading.Thread(target=serve, daemon=True).start()


def pinned_through_a_pause(name, ends_in_the_pause):
    """The daemon pauses for long enough that the supervisor drops the page. Returns whether the store is lost in silence."""
    mapping, source = create(name), os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    reader = threading.Thread(target=read_a_page, args=(source, mapping))
    reader.start(), until(lambda: held_reads)
    os.kill(pid("node-0"), signal.SIGSTOP), time.sleep(2.6)
    if not ends_in_the_pause:
        os.kill(pid("node-0"), signal.SIGCONT), time.sleep(4)
    reply(held_reads.pop(), NEW), reader.join()
    os.kill(pid("node-0"), signal.SIGCONT)
    return syncs(mapping) and first_page(name) != KEPT

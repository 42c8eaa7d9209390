# needs: kind=waits cores=2 seconds=6
"""The daemon pauses while a direct read has a mapped page pinned, and the supervisor drops the page. The read ends and its descriptor is closed before the daemon is back,
so nothing shows that there was a pin. Right: the store is kept, and `msync` succeeds."""
from pins import *


def main() -> bool:
    start_source()
    mapping, source = create("paused"), os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    reader = threading.Thread(target=read_a_page, args=(source, mapping))
    reader.start(), until(lambda: held_reads)
    # With the masters paused too, nobody is fenced however long this takes.
    paused = [pid("node-0")] + [pid(f"master-{n}") for n in range(3)]
    covers = len(logged("the node has no lease", "node-0"))
    signal_all(paused, signal.SIGSTOP)
    until(lambda: len(logged("the node has no lease", "node-0")) > covers)
    until(lambda: not is_resident(mapping))
    reply(held_reads.pop(), NEW), reader.join(), os.close(source)
    signal_all(paused, signal.SIGCONT)
    mapping.flush()
    return first_page("paused") != KEPT


def is_resident(mapping: mmap.mmap) -> bool:
    flags, address = ctypes.create_string_buffer(1), ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    assert libc.mincore(ctypes.c_void_p(address), ctypes.c_size_t(4096), flags) == 0
    return bool(flags.raw[0] & 1)


run(main)

"""A page leaves the cache during a direct read into it, which ends a moment later. Once the read has returned, others still see the old bytes,
or their write of the same bytes makes `msync` fail. Right: they see the store at once, a later write wins, and there is no error."""
from pins import *

MOMENT, LONGEST_WAIT = 0.05, 0.4                                 # the daemon waits for a pin a little longer than that


def load(mapping):
    """Unlike a slice, this lets the other threads go on during a fault."""
    page = ctypes.create_string_buffer(len(OLD))
    libc.memcpy(page, ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping))), ctypes.c_size_t(len(OLD)))
    return page.raw


def load_after_a_drop(name, mapping):
    """The kernel drops a file's pages at each `mmap`."""
    mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), SIZE), load(mapping)


def is_wrong(name, meanwhile, is_right):
    mapping, source = create(name), os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    reader, other = threading.Thread(target=read_a_page, args=(source, mapping)), threading.Thread(target=meanwhile, args=(name, mapping))
    reader.start(), until(lambda: held_reads)
    began = time.monotonic()
    other.start(), other.join(MOMENT)
    reply(held_reads.pop(), NEW), reader.join()
    was_short = time.monotonic() - began < LONGEST_WAIT
    right = is_right(name, mapping)
    other.join()
    return was_short and not right


def main():
    start_source()
    read_elsewhere = lambda name, _: first_page(name)
    overwritten = lambda name, mapping: write_elsewhere(name, 0) or syncs(mapping) and first_page(name) == b"mine" + KEPT[4:]
    cases = {
        "read": (read_elsewhere, lambda name, _: first_page(name) == KEPT),
        "write": (read_elsewhere, overwritten),
        "load": (load_after_a_drop, lambda _, mapping: load(mapping) == KEPT),
    }
    wrong = {case: sum(is_wrong(f"{case}-{number}", *how) for number in range(5)) for case, how in cases.items()}
    print(wrong)
    return any(wrong.values())


run(main)

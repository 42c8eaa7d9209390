# needs: kind=waits cores=2 seconds=4
"""A direct read into a shared mapping returns, after the mapped page has left the cache. Another node then writes a record there and syncs it.
The file ended up with a mixture of the two, or with the earlier one, and no call failed. The pins are direct reads from a tiny FUSE server, which answers when it is told to.
Right: the file has the later record. And a store is still kept, with no error, beside a write to the next sector or an append."""
from pins import *


def after_later_write(name, old, stored, later, offset=0):
    """Returns whether `msync` succeeds, and what the file has then."""
    save(f"{M[0]}/{name}", old)
    mapping = mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), len(old))
    source, elsewhere = os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT), os.open(f"{M[1]}/{name}", os.O_WRONLY)
    reader = threading.Thread(target=lambda: os.preadv(source, [memoryview(mapping)[: len(stored)]], 0))
    reader.start(), until(lambda: held_reads), first_page(name)
    reply(held_reads.pop(), stored), reader.join()
    os.pwrite(elsewhere, later, offset), os.fsync(elsewhere), os.close(elsewhere)
    return syncs(mapping), first_page(name)


def main():
    start_source()
    blank = b"." * 4096
    rivals = {
        "records": (b"ab.." * 1024, b"..yz" * 1024),
        "word": (b"ab" + blank[2:], b"a" + blank[1:]),
        "between": (b"a" + blank[2:] + b"b", blank[:2048] + b"yz" + blank[2050:]),
    }
    wrong = {}
    # The daemon merges once a second, so now and then the store is in the file before the write.
    for number in range(3):
        for name, (stored, later) in rivals.items():
            synced, page = after_later_write(f"{name}-{number}", blank, stored, later)
            if page != later:
                wrong[f"{name}-{number}"] = (synced, page[:4])
    assert after_later_write("next", blank, b"a" * 512, b"yz", 512) == (True, b"a" * 512 + b"yz" + blank[514:])
    assert after_later_write("log", b"....", b"ab..", b"yz", 4) == (True, b"ab..yz")
    print(wrong)
    return bool(wrong)


run(main)

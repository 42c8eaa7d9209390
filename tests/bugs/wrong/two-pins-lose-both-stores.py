# needs: kind=busy cores=4 seconds=2
"""Two direct reads fill the first and the last sector of a mapped page, while another node writes a sector between them. No two share a sector.
Both stores are dropped, and `msync` gives EIO. Right: all three are kept, with no error."""
from pins import *
def trial(name):
    save(f"{M[0]}/{name}", b"." * 4096); mapping = mmap.mmap(os.open(f"{M[0]}/{name}", os.O_RDWR), 4096)
    source, places = os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT), (0, 3584)
    readers = [threading.Thread(target=os.preadv, args=(source, [memoryview(mapping)[at : at + 512]], 0)) for at in places]
    [reader.start() for reader in readers], until(lambda: len(held_reads) == len(places))
    write_elsewhere(name, 2048)
    while held_reads: reply(held_reads.pop(), b"r" * 512)
    [reader.join() for reader in readers]
    synced, page = syncs(mapping), first_page(name); print("synced:", synced, "; the three sectors:", page[:4], page[2048:2052], page[3584:3588])
    return not synced or page.count(b"r") != 512 * len(places)
def main():
    start_source()
    return any([trial(f"table-{number}") for number in range(5)])
run(main)

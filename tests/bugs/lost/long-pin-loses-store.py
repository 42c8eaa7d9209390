# needs: kind=waits cores=2 seconds=25
"""A store to a pinned page must outlast all that makes the daemon let go of pages: time, and a flood of other stores.
Nor may keeping it undo another node's write. The pins are direct reads from a tiny FUSE server, which answers when it is told to.
Right: each store is kept, and the flood meets no error. `msync` fails only if another node has overwritten some of the file, or too much is pinned."""
from pins import *


def main():
    start_source()

    # Another program does it, since one with AIO under way may have pinned any page that it maps.
    def flood_another_file(_):
        code = f"import mmap; f = open('{M[0]}/flood', 'wb+'); f.truncate({SIZE}); m = mmap.mmap(f.fileno(), 0); m.write(b'f' * {SIZE}); m.flush()"
        subprocess.run([sys.executable, "-c", code], check=True)

    def write_here(name, offset):
        with open(f"{M[0]}/{name}", "r+b", 0) as file: os.pwrite(file.fileno(), b"mine", offset)

    mine = lambda page, offset: page[:offset] + b"mine" + page[offset + 4 :]
    cases = {
        "long": (pinned("long", meanwhile=lambda _: time.sleep(9)), (True, KEPT)),
        "flood": (pinned("flooded", meanwhile=flood), (True, KEPT)),
        "aio": (pinned("aio", read_by_aio, flood_another_file), (True, KEPT)),
        "beside": (pinned("beside", afterwards=lambda: write_here("beside", 2048)), (True, mine(KEPT, 2048))),
        "unasked": (pinned("unasked", afterwards=lambda: time.sleep(3), sync=False), (True, KEPT)),
        "same-bytes": (pinned("same", meanwhile=lambda _: write_elsewhere("same", 0)), (False, mine(OLD, 0))),
    }
    wrong = {name: (got[0], got[1][:8]) for name, (got, right) in cases.items() if got != right}
    # The daemon merges once a second, so now and then the store is in the file before the write.
    far = pinned("far", afterwards=lambda: write_elsewhere("far", 2048))
    if far not in [(True, mine(KEPT, 2048)), (False, mine(OLD, 2048))]:
        wrong["far"] = (far[0], far[1][:8])
    synced, page = pinned("too-much", read_everything, flood)
    if synced and page != KEPT:
        wrong["too-much"] = (synced, page[:8])
    print(wrong)
    return bool(wrong)


run(main, "--node-memory", "64M")

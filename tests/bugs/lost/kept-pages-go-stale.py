# needs: kind=busy cores=4 seconds=20
"""Three nodes take turns to change one file in every way, and to read it in every way, through handles that come and go. One file has two zones, which its readers keep mapped,
and one has a few spans. Right: each read, size and position is what one machine would give."""
import random
from tools import *
SEED, SECONDS = [int(word) for word in sys.argv[1:]] or [1, 5]
ZONE, SPAN, PUNCH, ZERO = 64 << 20, 128 << 10, 3, 16
FLAGS = {"read": os.O_RDONLY, "both": os.O_RDWR, "append": os.O_WRONLY | os.O_APPEND}
def is_wrong(name, least, places):
    dice, model, files, views, story = random.Random(SEED), bytearray(least), {}, {}, []
    save(M[0] + name, b""), os.truncate(M[0] + name, least); spool = os.memfd_create("spool")
    def file(kind):
        if (node, kind) not in files: files[node, kind] = os.open(M[node] + name, FLAGS[kind])
        return files[node, kind]
    def view(kind):
        if (node, kind) not in views: views[node, kind] = mmap.mmap(file(kind), least, prot=mmap.PROT_READ | mmap.PROT_WRITE * (kind == "both"))
        return views[node, kind]
    def write(): os.pwrite(file("both"), data, at); model[at:end] = data
    def store(): view("both")[at:end] = data; model[at:end] = data
    def clear():
        assert libc.fallocate(file("both"), dice.choice([PUNCH, ZERO]), ctypes.c_long(at), ctypes.c_long(end - at)) == 0; model[at:end] = bytes(end - at)
    def resize():
        size = least + dice.randrange(20000); os.truncate(M[node] + name, size); del model[size:]; model.extend(bytes(size - len(model)))
    def append(): os.write(file("append"), data[:5000]), model.extend(data[:5000]); return os.lseek(file("append"), 0, os.SEEK_CUR) != len(model)
    def close():
        for key in [(node, it) for it in FLAGS if dice.random() < 0.7 and (node, it) in files]:
            if key in views: views.pop(key).close()
            os.close(files.pop(key))
    def read(): return os.pread(file(kind), end - at, at) != model[at:end]
    def revise(): return read() or dice.choice([write, store, clear])() or read()
    def tail(): return os.pread(file(kind), 40000, len(model) - 9000) != model[-9000:]
    def send(): os.lseek(spool, 0, 0); return os.pread(spool, os.sendfile(spool, file(kind), len(model) - 9000, 40000), 0) != model[-9000:]
    def load(): return view(kind)[at:end] != model[at:end]
    def survey(): return any(view("read")[it:it + 2 * SPAN] != model[it:it + 2 * SPAN] for it in places)
    def warm(): return view("read")[:least:4096] != model[:least:4096]
    def size(): return os.stat(M[node] + name).st_size != len(model) or os.lseek(file("append"), 0, os.SEEK_END) != len(model)
    weights = {write: 8, store: 8, clear: 2, resize: 0.5, append: 8, close: 3, read: 10, revise: 10, tail: 6, send: 6, load: 10, survey: 15, size: 3}
    stop = time.time() + SECONDS
    while time.time() < stop:
        # In each act some nodes only read, so that the file cools and they keep their zones.
        writers = dice.sample(range(3), dice.choice([1, 1, 2, 3]))
        for it in views.values(): it.close()
        for it in files.values(): os.close(it)
        views.clear(), files.clear(); node = dice.randrange(3); resize()
        for node in sorted({0, 1, 2} - {*writers})[:1]: assert not warm()
        for _ in range(150):
            node = dice.randrange(3); kind = dice.choice(["read", "both"]) if node in writers else "read"
            [step] = dice.choices([*weights], weights.values()) if node in writers else dice.choices([load, survey, send], [5, 5, 1])
            at = dice.choice(places) + dice.randrange(SPAN); data = dice.randbytes(dice.choice([1, 100, 4096, 9000, 60000, SPAN])); end = at + len(data)
            story.append((node, step.__name__, kind, at, end))
            if step(): print(name, "was wrong at the last of", *story[-25:], sep="\n"); return True
    print(name, "was right in", len(story), "steps")
del M[3:]
run(lambda: is_wrong("/small", 4 * SPAN, [0, SPAN, 2 * SPAN]) or is_wrong("/large", 2 * ZONE + SPAN, [0, ZONE - SPAN, 2 * ZONE - SPAN]))

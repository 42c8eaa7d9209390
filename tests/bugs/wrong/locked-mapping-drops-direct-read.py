# needs: kind=waits cores=2 seconds=10
"""A job locks and maps a file of 1 MiB, which another node only has open. It reads into the mapping, again and again, from another file system with O_DIRECT.
Its node recalls the pages by itself, so a read returns its whole length while the mapping has older bytes. Right: nobody else has touched the file, so each read arrives.
With CONTROL=1 the job takes no lock."""
from tools import *
SIZE, SECONDS = 1 << 20, 7
def main():
    frames = [bytes([number + 1]) * SIZE for number in range(4)]
    with tempfile.NamedTemporaryFile() as file:
        file.write(b"".join(frames)), file.flush(), os.fsync(file.fileno()); source = attempt(os.open, file.name, os.O_DIRECT)
    if source == "EINVAL": return print("TMPDIR has no direct reads")
    save(M[0] + "/frame", bytes(SIZE)); frame = os.open(M[0] + "/frame", os.O_RDWR); os.open(M[1] + "/frame", os.O_RDONLY)
    if not os.environ.get("CONTROL"): fcntl.flock(frame, fcntl.LOCK_EX)
    view, end, reads = mmap.mmap(frame, SIZE), time.time() + SECONDS, 0
    while time.time() < end:
        number = reads % len(frames); reads += 1
        assert os.preadv(source, [view], number * SIZE) == SIZE
        if view[:] != frames[number]:
            synced = attempt(view.flush); missing = SIZE - open(M[1] + "/frame", "rb").read().count(frames[number][:1])
            print(f"read {reads} is not in the mapping. msync gave {synced}, and the file lacks {missing} of its bytes"); return True
    print(reads, "reads arrived")
del M[2:]
run(main)

# needs: kind=busy cores=2 seconds=6
"""A program writes 64 MiB with one `write`, and another node empties the file once that has begun. The truncate comes between two pieces, so the file ends up
at its full length with zeros at its start. Right: as on a local disk, the truncate waits for the write, and the file is empty."""
from tools import *
def is_split(here, there):
    writer, cutter = [os.open(path, os.O_CREAT | os.O_RDWR) for path in (here, there)]
    child = fork(lambda: os.write(writer, b"a" * (64 << 20)) != 64 << 20)
    end = time.time() + 40
    while os.fstat(cutter).st_size == 0: assert time.time() < end
    os.ftruncate(cutter, 0); assert wait(child) == 0
    found = open(here, "rb").read(); print(there, "has", len(found), "bytes, and", found.count(0), "are zeros")
    assert not found or len(found) == 64 << 20 and found[0] == 0
    return len(found) > 0
def main():
    assert not is_split(M[0] + "/alone", M[0] + "/alone")
    return is_split(M[0] + "/file", M[1] + "/file")
run(main)

# needs: kind=busy cores=4 seconds=7
"""One sector of the group map that is not in use yet cannot be read. It might list live groups, so `grow` must not write over it.
Right: it fails with the disk's error and names the way out, and the volume goes on working."""
from bad_block import *
def main():
    leave_only_the_store(); second = journal(struct.unpack_from("<I", peek(0), 32)[0]) + 512; assert not any(peek(second)); start()
    (file, bad), bad_path = on_disk(second), place_of(second)[0]
    def is_blank(): os.lseek(file, bad, 0); return not any(os.read(file, 512))   # not by `pread`, which the filter would hold
    start_store_whose_reads_fail(lambda path, at, length: path == bad_path and at < bad + 512 and bad < at + length and is_blank())
    save(M[0] + "/file", b"x"); growth = gw("grow", "--size", "32G", "--config", DIR); print(growth.stdout, growth.stderr)
    assert growth.returncode and "the disk failed" in growth.stderr and is_blank()
    save(M[1] + "/other", b"y"); assert open(M[1] + "/file").read() == "x"
    return "skips bad sectors" not in growth.stderr
del M[2:]
run(main, "--size", "1G")

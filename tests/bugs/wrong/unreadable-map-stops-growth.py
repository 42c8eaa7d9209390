# needs: kind=busy cores=4 seconds=30
"""One sector of the group map that is not in use yet cannot be read. `grow` needs only to write it, but reads it first, and fails. Right: the volume grows."""
from bad_block import *
def main():
    leave_only_the_store(); second = journal(struct.unpack_from("<I", peek(0), 32)[0]) + 512; assert not any(peek(second)); start()
    (file, bad), bad_path = on_disk(second), place_of(second)[0]
    def is_blank(): os.lseek(file, bad, 0); return not any(os.read(file, 512))   # not by `pread`, which the filter would hold
    start_store_whose_reads_fail(lambda path, at, length: path == bad_path and at < bad + 512 and bad < at + length and is_blank())
    save(M[0] + "/file", b"x"); growth = gw("grow", "--size", "32G", "--config", DIR); print(growth.stdout, growth.stderr)
    assert growth.returncode == 0 or "the disk failed" in growth.stderr
    return growth.returncode
del M[2:]
run(main, "--size", "1G")

# needs: kind=waits cores=2 seconds=15
"""The store's own disk changes a bit of one synced file's data, and puts another file's inode back to a copy from before a synced `chmod`. Both were believed.
Right: those files give EIO and no others do, the store's log names the place, and an overwrite mends the data."""
from tools import *
TEXT, OTHER = b"a frame that was synced.".ljust(4096), b"the frame beside it.".ljust(8192)
def contents(path): return attempt(lambda: open(path, "rb").read())
def main():
    save(M[0] + "/frame", TEXT + bytes(4096)), save(M[0] + "/other", OTHER), save(M[0] + "/secret", b"secret"); address = os.stat(M[0] + "/secret").st_ino % 2**41 * 512
    leave_only_the_store(); old = peek(address); start()
    os.chmod(M[0] + "/secret", 0o600), save(M[0] + "/secret", b"")
    leave_only_the_store(); place = max(addresses_of(TEXT)); rot(address, old), rot(place, b"A"); start()   # a journal may have it too
    data, mode = contents(M[1] + "/frame"), attempt(lambda: oct(os.stat(M[1] + "/secret").st_mode))
    print(f"the frame reads {data[:7]}, and the other file's mode is {mode}", *logged("checksums", "store"), sep="\n")
    if data != "EIO" or mode != "EIO": return True
    file, at = on_disk(place)
    assert logged(f"offset={place} bytes=512 file={os.readlink(f'/proc/self/fd/{file}')} at={at} ", "store")
    assert contents(M[1] + "/other") == OTHER and os.pread(os.open(M[0] + "/frame", os.O_RDONLY), 4096, 4096) == bytes(4096)
    search = subprocess.run(f"find {M[0]} -type f -exec cat {{}} + >/dev/null", shell=True, capture_output=True, text=True).stderr; print(search)
    assert "/frame" in search and "/other" not in search
    save(M[1] + "/frame", TEXT); assert contents(M[0] + "/frame") == TEXT + bytes(4096)
    assert not logged("member marked dead")
del M[2:]
run(main, "--size", "1G")

# needs: kind=busy cores=4 seconds=10
"""The disk puts an inode's sector back to a copy from before a truncate. The inode is believed, and shows the data of the file that has its blocks now.
Right: it gives EIO."""
from tools import *
def main():
    save(M[0] + "/public", b"public.." * (1 << 20)); address = os.stat(M[0] + "/public").st_ino % 2**41 * 512
    leave_only_the_store(); old = peek(address); assert gw("up", DIR).returncode == 0
    os.truncate(M[0] + "/public", 0), save(M[0] + "/public", b""), time.sleep(2)
    private = os.open(M[0] + "/private", os.O_CREAT | os.O_WRONLY, 0o600)
    while attempt(os.write, private, b"private." * (1 << 17)) == 1 << 20: pass
    attempt(os.fsync, private), attempt(os.close, private)
    leave_only_the_store(); poke(address, old); assert gw("up", DIR).returncode == 0
    shown = attempt(lambda: open(M[1] + "/public", "rb").read().count(b"private.") * 8); print("bytes of the other file that it shows:", shown)
    return shown not in (0, "EIO")
run(main, "--size", "1G")

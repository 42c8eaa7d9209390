# needs: kind=waits cores=2 seconds=10
"""The inode of a directory that is seconds old is zeroed, unknown to the store. Its maker has yet to write the bitmap in place, so another node takes it for removed, and lists it as empty.
Right: a damaged inode gives EIO (P54)."""
from tools import *
def main():
    os.mkdir(M[0] + "/shots"), os.chdir(M[1] + "/shots"); address = os.stat(".").st_ino % 2**41 * 512
    save(M[2] + "/shots/frame", b"frame"), stop("node-2"), poke(address, bytes(512))
    listing = attempt(os.listdir, "."); print("it lists as", listing); assert listing in ([], ["frame"], "EIO")
    return listing == []
run(main, "--size", "1G")

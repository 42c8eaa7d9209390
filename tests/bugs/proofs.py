"""For scripts in which a failed node can give no proof, so that its locks must stay."""
from watch import *


def waits_for_proof():
    return re.search(r"glockworks fence \S* ?--\S+-off", gw("status", "--config", DIR).stdout)


class Change:
    """Another node's work, which needs a failed node's lock. This returns once it is done, or has waited for proof for 3 s."""
    def __init__(self, work, *words, is_waiting=waits_for_proof):
        self.is_done = False
        threading.Thread(target=self.insist, args=(work, *words), daemon=True).start()
        until(lambda: self.is_done or is_waiting(), 60), within(3, lambda: self.is_done)

    def insist(self, *call):
        while (outcome := attempt(*call)) == "EIO": time.sleep(0.2)
        self.is_done = not isinstance(outcome, str)

    def must_end(self):
        until(lambda: self.is_done)


def registered_with_a_ring(path):
    """Leaves the file no descriptor. The result reads it, at most twice."""
    file, (out, into), rings = os.open(path, os.O_RDONLY), os.pipe(), [Ring(), Ring()]
    for ring in rings: assert libc.syscall(427, ring.file, 2, struct.pack("i", file), 1) == 0   # IORING_REGISTER_FILES
    os.close(file)
    def look():
        ring = rings.pop(); ring.entry[:] = struct.pack("BBHiQQII", 30, 0, 0, into, 2**64 - 1, 0, 3, 1 << 31).ljust(64, b"\0")   # IORING_OP_SPLICE
        ring.submit(); length = ring.result()
        return os.read(out, length).decode() if length > 0 else length
    return look


def expect_no_proof():
    """Has the supervisors hide the ends of files at a mere lapse, as they do if the node had no room for its proof file."""
    proofs = glob.glob(f"/run/glockworks/{os.stat('/proc/self/ns/pid').st_ino}-{open('/proc/1/stat').read().rsplit(')')[-1].split()[19]}-*.proof"); assert proofs
    for path in proofs:
        with open(path, "r+b") as file: file.seek(72), file.write(bytes(8))   # `Word::Guarded`

# needs: kind=waits cores=2 seconds=3
"""`chown(-1, -1)` leaves a program's set-id bits. Right: as on a local disk, it clears them."""
from tools import *
def mode_after_chown(path):
    save(path, b"data"); os.chmod(path, 0o6755); os.chown(path, -1, -1)
    return os.stat(path).st_mode & 0o7777
def main():
    assert mode_after_chown("/dev/shm/local") == 0o755
    found = mode_after_chown(M[0] + "/program"); print(oct(found)); assert found in (0o755, 0o6755)
    return found != 0o755
run(main)

# needs: kind=waits cores=2 seconds=20
"""Workstations list a folder by SMB, and the gateway's node is killed. The gateway's own process is paused, so that it cannot be the one that ends Samba. The listing ended with "no more files" and no error, and lacked many frames.

Right: every frame is listed, or the listing fails (P6, P26, P163).

Cause: Samba leaves out each entry that it cannot `stat`, and takes a failed `readdir` for the end."""
from smb_listing import *


def lists_short(mark: str) -> int:
    """Lists until that fails."""
    desk = connect(); assert count_frames(desk) == FRAMES; write(mark, b"")
    with contextlib.suppress(AssertionError, OSError, struct.error):
        while (count := count_frames(desk)) == FRAMES: pass
        if count is not None: return print("a listing has", count, "frames, and no error") or 1
    return 0


def main():
    gateway, marks = serve_frames(), [f"{HERE}/listing-{n}" for n in range(3)]
    listers = [fork(lambda: lists_short(mark)) for mark in marks]
    until(lambda: all(map(os.path.exists, marks)), 200), time.sleep(0.3)
    gateway.process.send_signal(signal.SIGSTOP), os.kill(gateway.node, signal.SIGKILL)
    endings = {wait(it) for it in listers}; assert endings <= {0, 1}
    gateway.process.send_signal(signal.SIGCONT); assert gateway.process.wait(90) == 1
    return 1 in endings


del M[2:]
run_gateway(main)

# needs: kind=waits cores=2 seconds=50
"""A workstation lists a folder by SMB, and the block store is paused for longer than a call may take. The listing ended with "no more files" and no error, and lacked many frames.

Right: every frame is listed, or the listing fails (P6, P26, P163).

Cause: Samba leaves out each entry that it cannot `stat`, and takes a failed `readdir` for the end."""
from smb_listing import *


def main():
    serve_frames()
    return is_short_without(pid("store"))


del M[2:]
run_gateway(main)

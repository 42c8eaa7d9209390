# needs: cores=2 seconds=10
"""A program that uses libnfs lists a folder by NFS 4. The farm removes its drafts from it while Ganesha is looking at the first name (x86-64). The listing fails.

Right: every frame is listed (P26).

Cause: Ganesha opens each file by its handle, and libnfs does not ask for errors entry by entry, as Linux's client does."""
from gateway import *
from tools import attempt, intercept, memory_of


def main():
    drafts = [f"draft-{n}" for n in range(3)]
    for name in ["scene", "frame-0"] + drafts: make("/" + name, b"")
    def judge(thread, arguments, answer):
        while drafts and attempt(memory_of, thread, arguments[1], 6) in (b"frame-", b"draft-"): os.unlink(f"{M[1]}/{drafts.pop()}")
        answer()
    intercept(303, judge), start_ganesha()                       # name_to_handle_at
    client, folder = Remote(4, "/scene", os.O_RDONLY).both[0], ctypes.c_void_p()
    print("the listing gives", outcome := nfs.nfs_opendir(client, b"/", ctypes.byref(folder)), nfs.nfs_get_error(client))
    assert not drafts
    return outcome != 0


del M[2:]
run_gateway(main)

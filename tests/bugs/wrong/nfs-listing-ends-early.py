# needs: cores=2 seconds=10
"""A workstation lists a folder of frames by NFS. The farm removes its drafts from it while Ganesha is looking at the first name (x86-64). The listing gives `ENOENT`.
Linux's client hands that on, and glibc's `readdir` takes it for the folder's end. So a program gets some of the frames, or none, and no error.

Right: every frame is listed (P26, P163).

Cause: Ganesha looks each name up after it has read it, and gives up if one has gone.

With CONTROL=1 the drafts are removed first."""
from gateway import *
from tools import attempt, intercept, memory_of


def main():
    frames, drafts = [f"frame-{n}" for n in range(3)], [f"draft-{n}" for n in range(3)]
    for name in frames + drafts: make("/" + name, b"")
    def remove_drafts():
        while drafts: os.unlink(f"{M[1]}/{drafts.pop()}")
    def judge(thread, arguments, answer):
        if attempt(memory_of, thread, arguments[1], 6) in (b"frame-", b"draft-"): remove_drafts()
        answer()
    intercept(303, judge), start_ganesha()                       # name_to_handle_at
    if CONTROL: remove_drafts()
    client, folder = ctypes.c_void_p(nfs.nfs_init_context()), ctypes.c_void_p()
    assert nfs.nfs_mount(client, b"127.0.0.1", b"/farm") == 0
    print("the listing gives", outcome := nfs.nfs_opendir(client, b"/", ctypes.byref(folder)))
    assert not drafts and outcome in (0, -errno.ENOENT)
    return outcome != 0


del M[2:]
run_gateway(main)

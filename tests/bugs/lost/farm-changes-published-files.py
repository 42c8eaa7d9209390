# needs: kind=waits cores=2 seconds=10
"""A workstation has a published file open, and the farm tries every way to change it, its name or its folder's name. The workstation's next append, reconnection or close could then undo the farm's synced change.

Right: each call gives `EROFS`, to root too, and on a node that first meets the file by a handle (P2).

Cause: both sides could write one file."""
from smb_client import *


def with_file(path: str, work) -> None:
    with open(path, "rb") as file: work(file)


def open_by_handle(path: str, mount: str) -> int:
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    if (file := libc.open_by_handle_at(os.open(mount, os.O_RDONLY), handle, os.O_RDWR)) < 0: raise OSError(ctypes.get_errno(), "refused")
    return file


def main():
    gateway = start_samba(); desk = Station("by-smb")
    desk.write(held := desk.open("scene", READ | WRITE, expect=NEW), b"take 1"); assert "NT_STATUS" not in smbclient("mkdir empty", "by-smb")
    top, own, scene = M[1] + "/by-smb", M[1] + "/own", M[1] + "/by-smb/scene"
    make("/own", b""), os.mkdir(M[1] + "/folder")
    calls = {
        "open by a handle": lambda: open_by_handle(scene, M[0]),
        **{f"open with {flags:#o}": lambda flags=flags: os.open(scene, flags) for flags in (os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_TRUNC)},
        "truncate": lambda: os.truncate(scene, 0), "chmod": lambda: os.chmod(scene, 0o600), "utime": lambda: os.utime(scene), "setxattr": lambda: os.setxattr(scene, "user.a", b""),
        "flock": lambda: with_file(scene, lambda file: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)),
        "create": lambda: os.open(top + "/new", os.O_CREAT), "O_TMPFILE": lambda: os.open(top, os.O_TMPFILE | os.O_WRONLY),
        "mkdir": lambda: os.mkdir(top + "/sub"), "symlink": lambda: os.symlink("a", top + "/link"), "mkfifo": lambda: os.mkfifo(top + "/pipe"),
        "link in": lambda: os.link(own, top + "/in"), "link out": lambda: os.link(scene, own + "2"),
        "rename in": lambda: os.rename(own, scene), "rename out": lambda: os.rename(scene, own), "unlink": lambda: os.unlink(scene), "rmdir": lambda: os.rmdir(top + "/empty"),
        "move the folder": lambda: os.rename(top, M[1] + "/moved"), "move it down": lambda: os.rename(top, M[1] + "/folder/moved"),
        "replace it": lambda: os.rename(M[1] + "/folder", top), "remove it": lambda: os.rmdir(top),
    }
    if wrong := {name: answer for name, call in calls.items() if (answer := attempt(call)) != "EROFS"}: return print("not refused:", wrong) or True
    desk.write(held, b"take 2"); assert contents("/by-smb/scene") == b"take 2" and os.stat(scene).st_rdev == 0
    # A device has no room for a side.
    assert attempt(os.mknod, gateway.mount + "/by-smb/null", 0o20666, os.makedev(1, 3)) == "EPERM"
    # No other user can borrow the gateway's side.
    assert wait(fork(lambda: attempt(os.listdir, gateway.mount) != "EACCES" or os.listdir(HERE + "/by-smb/farm") != [], ARTIST)) == 0


del M[2:]
run_gateway(main)

# needs: kind=waits cores=2 seconds=3
"""A container's runtime binds a folder of the volume with mapped ids, and gets EINVAL. Right: it succeeds, as on a local disk."""
from holders import *
from local_disk import differs_from_local_disks
CLONE_NEWUSER, OPEN_TREE, OPEN_TREE_CLONE, MOUNT_SETATTR, MOUNT_ATTR_IDMAP, AT_EMPTY_PATH = 0x10000000, 428, 1, 442, 0x100000, 0x1000


def new_user_namespace():
    def inhabit():
        assert libc.unshare(CLONE_NEWUSER) == 0
        idle("container")
    fork(inhabit); process = marker("container")
    for ids in "uid_map", "gid_map":
        with open(f"/proc/{process}/{ids}", "w") as file: file.write("0 100000 65536")
    return os.open(f"/proc/{process}/ns/user", os.O_RDONLY)


def main():
    settings = struct.pack("4Q", MOUNT_ATTR_IDMAP, 0, 0, new_user_namespace())
    def bind(folder):
        tree = libc.syscall(OPEN_TREE, -1, folder.encode(), OPEN_TREE_CLONE); assert tree >= 0
        error = libc.syscall(MOUNT_SETATTR, tree, b"", AT_EMPTY_PATH, settings, len(settings)) and ctypes.get_errno()
        os.close(tree); assert error in (0, errno.EINVAL)
        return error
    return differs_from_local_disks(bind(M[0]), lambda disk: bind(disk.top))


del M[1:]
run(main, "--size", "1G")

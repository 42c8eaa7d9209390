# needs: kind=waits cores=2 seconds=10
"""Workstations try to change and to lock a file of the farm's, and another gateway's, by SMB and by NFS. Each such call could undo a synced change of the farm's, or give a lock two holders:
a client chooses where its append goes, writes whole pages back, opens its files again by name and takes its locks again in silence, and Samba puts a deletion off, and looks at a name before it replaces it.

Right: each call is refused at once, and every file can be read (P2, P30).

Cause: both sides could write one file."""
from smb_client import *
from nfs_client import Desk, READING, READ_ONLY, status_of, xdr


def by_smb(folder: str) -> dict[str, bool]:
    """Whether each call was refused."""
    desk, frame = Station(), folder + r"\frame"
    viewer = desk.open(frame, READ); assert desk.read(viewer) == b"take 1"
    return {
        "open to write": desk.ask(5, opening(frame, READ | WRITE))[0] != 0,
        "create": desk.ask(5, opening(folder + r"\new", WRITE, expect=NEW))[0] != 0,
        "delete while it is open": "NT_STATUS" in smbclient(f"del {folder}/frame"),
        "rename": "NT_STATUS" in smbclient(f"rename {folder}/frame {folder}/other"),
        "shared lock": desk.lock(viewer, SHARED) != 0,
        "exclusive lock": desk.lock(viewer, EXCLUSIVE, 2**63) != 0,
        "a close that deletes": desk.try_to_close(viewer) == 0,
    }


def by_nfs(folder: str) -> dict[str, bool]:
    desk = Desk(1, folder); assert desk.read("frame") == b"take 1"
    refusals = {
        "open to write": status_of(desk.open, "frame"),
        "write": status_of(desk.write, "frame", "take 2"),
        "create": status_of(desk.call, *desk.folder, xdr(6, 2, "new", 0, 0)),
        "delete": status_of(desk.call, *desk.folder, xdr(28, "frame")),
        "rename": status_of(desk.call, *desk.folder, xdr(32), xdr(29, "frame", "other")),
        "lock": status_of(desk.lock, "frame", desk.open("frame", 1), READING),
    }
    return {call: status == READ_ONLY for call, status in refusals.items()}


def main():
    start_samba(), start_ganesha(), os.mkdir(M[1] + "/shot")
    for folder in "shot", "by-smb", "by-nfs": make(f"/{folder}/frame", b"take 1")
    tries = [(by_smb, "shot"), (by_smb, "by-nfs"), (by_nfs, "shot"), (by_nfs, "by-smb")]
    for attempts, folder in tries:
        if wrong := [call for call, is_refused in attempts(folder).items() if not is_refused]:
            return print(attempts.__name__, "in", folder, "these were not refused:", wrong) or True
        assert os.listdir(f"{M[1]}/{folder}") == ["frame"] and contents(f"/{folder}/frame") == b"take 1"


del M[2:]
run_gateway(main)

# needs: kind=waits cores=2 seconds=8
"""A program writes files, and its node crashes and is started again. Right (P201): a rename or a link of one that has lost its write fails, and leaves the error for a sync too.
One that was synced, or has been written anew, or whose sync has reported the loss, can be renamed."""
from holders import *
def main():
    path = lambda name: f"{M[0]}/{name}"
    def write(name):
        with open(path(name), "wb") as file: file.write(b"new")
    def sync(name):
        with open(path(name), "rb") as file: return attempt(os.fsync, file)
    unsynced = "renamed", "linked", "written anew", "reported"
    for name in unsynced: save(path(name), b"")
    save(path("synced"), b"new"), os.chmod(path("synced"), 0o600)
    for name in unsynced: os.write(os.open(path(name), os.O_WRONLY), b"new")   # a close would commit it
    lose_locks("crash"), write("written anew"), sync("reported")
    for name in "synced", "written anew", "reported": os.rename(path(name), path(name + ".done"))
    lost = {name: publish for name, publish in (("renamed", os.rename), ("linked", os.link)) if open(path(name), "rb").read() != b"new"}
    errors = {name: attempt(publish, path(name), path(name + ".done")) for name, publish in lost.items()}; print("those that had lost their write gave", errors)
    assert all(error is None or error == sync(name) == "EIO" for name, error in errors.items())
    return None in errors.values()
del M[2:]
run(main, "--size", "1G")

# needs: kind=waits cores=2 seconds=25
"""After a crash of everything, the store's own files hold what they did some seconds before, as on a replica or after `cp -a`. etcd has not heard of the later state.
Right: the masters' notes have the copy refused. They refuse neither the right disk, whatever has become of them, nor a copy that the operator has chosen."""
from going_back import *
STORE, OLD, RIGHT = DIR + "/store", "/dev/shm/old", "/dev/shm/right"
def copy(source, target): subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)
def take_copy():
    os.kill(pid("store"), signal.SIGSTOP), copy(STORE, OLD), os.kill(pid("store"), signal.SIGCONT)
    attempt(shutil.copy, DIR + "/master-0.notes", "/dev/shm/old-notes")
def put_back(folder):
    gw("down", DIR), attempt(os.unlink, STORE + "/old-copy"), copy(folder, STORE)
def main():
    sync_and_crash(take_copy, ["store"]), copy(STORE, RIGHT), copy(OLD, STORE)
    if is_believed(["store"]): return True

    put_back(RIGHT), shutil.copy("/dev/shm/old-notes", DIR + "/master-0.notes"), os.unlink(DIR + "/master-1.notes")
    start(); assert open(M[0] + "/tuesday").read() == "frame"

    put_back(OLD), shutil.rmtree(DIR + "/etcd-0")
    start(); assert os.listdir(M[0]) == ["monday"]
run(main, "--size", "1G")

# needs: kind=waits cores=2 seconds=6
"""Programs hold a `flock` on one file to change another, and their node is fenced. They go on changing it, though the lock may be another's by now.
Right: each gets EIO until it has given the lock up, however it came by it. Other programs on that node go on, and can take the lock."""
from tools import *
WORK = 'echo ready; read line; echo changed >> "$0.data" && echo changed || echo refused'
HOLDERS = {
    "parent": f'''flock -o "$0" sh -c '{WORK}' "$0"''',
    "shell": f'exec 9> "$0"; flock 9; {WORK}',
    "orphan": f'''exec 3<&0 9> "$0"; flock 9; sh -c '{WORK}' "$0" <&3 &''',
}
def begin(script, name):
    shell = subprocess.Popen(["sh", "-c", script, f"{M[0]}/{name}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert shell.stdout.readline() == "ready\n"
    return shell
def finish(shell): return shell.communicate("\n")[0].strip()
def main():
    for name in HOLDERS: save(f"{M[1]}/{name}", b"")
    holders = {name: begin(script, name) for name, script in HOLDERS.items()}; holders["orphan"].wait()
    bystanders = [begin(WORK, "unrelated"), begin(f'exec 8< "$0"; {WORK}', "parent")]
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 1)
    bystanders.append(begin(HOLDERS["shell"], "shell"))
    assert [finish(shell) for shell in bystanders] == ["changed"] * 3
    outcomes = {name: finish(shell) for name, shell in holders.items()}; print(outcomes)
    if set(outcomes.values()) != {"refused"}: return True

    save(M[1] + "/mapped", bytes(4096)); view = mmap.mmap(os.open(M[0] + "/mapped", os.O_RDWR), 4096)
    lock = os.open(M[0] + "/parent", os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
    assert gw("fence", "node-0", "--config", DIR).returncode == 0; until(lambda: len(logged("joined", "node-0")) > 2)
    def store(): view[0] = 1
    told = [attempt(os.unlink, M[0] + "/mapped"), wait(fork(store)), attempt(fcntl.flock, lock, fcntl.LOCK_UN)]; print(told)
    if told != ["EIO", -signal.SIGBUS, "EIO"]: return True
    assert wait(fork(store)) == 0; os.unlink(M[0] + "/mapped")
    return False
run(main)

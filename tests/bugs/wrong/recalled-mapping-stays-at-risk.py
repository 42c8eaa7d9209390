# needs: kind=waits cores=2 seconds=8
"""One node stores to its mapping of a hot file, and another reads that and syncs it. The program unmaps and closes the file, and its node crashes.
Right: the file has left its list of those at risk by then, so the next `fsync` succeeds. So it does after a clean stop with the file still mapped."""
from tools import *
def store_and_share(name):
    save(M[0] + name, bytes(8192))
    for n in range(40):
        with open(M[n % 2] + name, "a") as file: file.write("hot")
    with open(M[0] + name, "r+b") as file: view = mmap.mmap(file.fileno(), 8192); view[:3] = b"new"
    with open(M[1] + name, "rb", 0) as file: assert file.read(3) == b"new"; os.fsync(file.fileno())
    return view
def is_any_listed(): return any(any(open(it, "rb").read()) for it in glob.glob("/run/glockworks/*.inodes"))
def sync_after_a_restart(name):
    start(); assert open(M[0] + name, "rb").read(3) == b"new"
    return attempt(os.fsync, os.open(M[0] + name, os.O_RDONLY))
def main():
    store_and_share("/crashed").close()
    with contextlib.suppress(TimeoutError): until(lambda: not is_any_listed())
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    errors = [sync_after_a_restart("/crashed")]
    view = store_and_share("/stopped"); stop("node-0")
    errors.append(sync_after_a_restart("/stopped")); print(errors)
    return any(errors)
del M[2:]
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
run(main, "--size", "1G")

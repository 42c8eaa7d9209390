# needs: kind=waits cores=2 seconds=20
"""A job has stored to a mapping. The operator detaches the mount, and mounts the folder again. The old node then crashes, or hangs until it is fenced.
Right (P48): the store is there, or a `syncfs` on the new mount fails."""
from watch import *
use_nodes(1)


def helper(name, *words): subprocess.run([f"{name}.glockworks", *words], executable=BIN, check=True, timeout=100)


def is_hidden(fault, number):
    place, (heard, told) = f"/dev/shm/{fault}", os.pipe()
    def mount(): helper("mount", DIR, place, "-o", f"_netdev,name={fault},log={DIR}/log/{fault}")
    def job(): view = mmap.mmap(os.open(f"{place}/{fault}", os.O_RDWR), 3); view[:] = b"new"; os.write(told, b"!"), time.sleep(400)
    os.mkdir(place), mount(), save(f"{place}/{fault}", b"old"), fork(job), os.read(heard, 1)
    daemon = int(subprocess.check_output(["pgrep", "-f", f"^glockworks mount .*--name={fault}"]))
    helper("umount", "-l", place), mount(), os.kill(daemon, number)
    failed, found = libc.syncfs(os.open(place, os.O_RDONLY)) != 0, open(f"{M[0]}/{fault}", "rb").read()
    print(f"after a {fault}, syncfs {'failed' if failed else 'gave 0'}, and the file has {found}")
    return not failed and found == b"old"


def main():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run"], check=True)
    return any([is_hidden("crash", signal.SIGKILL), is_hidden("hang", signal.SIGSTOP)])


run(main, "--size", "1G")

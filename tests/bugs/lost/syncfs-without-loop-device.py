"""On a machine with no loop devices, as on any before Linux 6.18, `syncfs` returns 0 and confirms nothing: a crash then loses the files that it covered.
Right: they survive, or `syncfs` fails, or the mount is refused."""
from tools import *
def main():
    stop("node-0"), subprocess.run(["mount", "--bind", "/dev/null", "/dev/loop-control"], check=True)
    if gw("up", DIR).returncode: return print("the mount was refused, which loses nothing")
    top = os.open(M[0], os.O_RDONLY)
    for n in range(200):
        with open(f"{M[0]}/{n}", "wb") as file: file.write(b"x" * 20000)
    confirmed = libc.syncfs(top) == 0
    os.kill(pid("node-0"), signal.SIGKILL)
    whole = sum(os.stat(f"{M[1]}/{name}").st_size == 20000 for name in os.listdir(M[1]))
    print(f"syncfs confirmed: {confirmed}; {whole} of 200 files are whole")
    return confirmed and whole < 200
run(main)

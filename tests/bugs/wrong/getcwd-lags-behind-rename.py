"""After another node's rename of a directory has returned, `getcwd` in it still gives the old path for a moment. Right: it gives the new one."""
from tools import *
def main():
    os.mkdir(M[0] + "/0"), os.chdir(M[0] + "/0"); old = 0
    for n in range(50):
        os.rename(f"{M[1]}/{n}", f"{M[1]}/{n + 1}"); old += attempt(os.getcwd) == f"{M[0]}/{n}"
        os.stat(f"{M[0]}/{n + 1}"), time.sleep(0.02)
    print(old, "of 50 paths were old")
    return old
run(main)

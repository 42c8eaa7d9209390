# needs: kind=busy cores=3 seconds=40
"""A folder's list bars its group, and `setfacl -b` leaves a mode that bars it too. Members of the group keep trying to enter it meanwhile, on two nodes.
It is the top folder, whose list the kernel asks for each time. Right: every attempt gives EACCES."""
from rig import *
BARRED = 1001
def pry(folder):
    while True:
        with contextlib.suppress(PermissionError): return os.chdir(folder) or 1
def setfacl(*words): subprocess.run(["setfacl", *words, M[1]], check=True)
def main():
    os.chmod(M[1], 0o700), os.chown(M[1], 1000, BARRED)
    places = {fork(lambda: pry(folder), BARRED): folder for folder in M * 3}
    for turn in range(1000):
        setfacl("-m", "u:1002:rwx"), setfacl("-b")
        assert os.stat(M[1]).st_mode & 0o777 == 0o700
        ended, status = os.waitpid(-1, os.WNOHANG)
        if ended:
            assert os.waitstatus_to_exitcode(status) == 1
            print(f"a barred user entered {places[ended]} by removal {turn + 1}")
            return True
del M[2:]
run(main, "--size", "1G")

# needs: kind=busy cores=4 seconds=6
"""Node 1 moves a directory and removes it, while a locked parent keeps node 0's kernel from following. A program in it on node 0 then walks
to `..`, and `getcwd` gave a path of tildes meanwhile. Right: `getcwd` gives ENOENT, and the walk finds the last parent or nothing."""
from watch import *

ROUNDS = 10
is_over, paths = Figures(1), Figures(1)


def ask(directory: int) -> None:
    os.fchdir(directory)
    buffer = ctypes.create_string_buffer(4096)
    while not is_over[0]:
        if libc.syscall(79, buffer, 4096) >= 0 and b"~" in buffer.value:  # getcwd, without the library's second try
            paths[0] += 1


def main() -> bool:
    os.mkdir(M[1] + "/to")
    parent, held = os.stat(M[0] + "/to").st_ino, []
    for number in range(ROUNDS):
        os.makedirs(f"{M[1]}/from/{number}")
        held.append(os.open(f"{M[0]}/from/{number}", os.O_RDONLY))
    unlock = lock_folders([M[0] + "/to"])
    for number in range(ROUNDS):
        os.rename(f"{M[1]}/from/{number}", f"{M[1]}/to/{number}")
        os.rmdir(f"{M[1]}/to/{number}")
    unlock()
    time.sleep(0.5)
    for directory in held:
        is_over[0] = False
        asker = fork(lambda: ask(directory))
        time.sleep(0.05)
        try:
            assert os.stat("..", dir_fd=directory).st_ino == parent
        except FileNotFoundError:
            pass
        assert os.fstat(directory).st_nlink == 0
        is_over[0] = True
        wait(asker)
    print(f"getcwd gave tildes {paths[0]:.0f} times")
    return paths[0] > 0


run(main)

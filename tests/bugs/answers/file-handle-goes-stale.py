# needs: kind=busy cores=2 seconds=10
"""A file handle, such as an NFS server gives its clients, gave ESTALE once another node had rewritten the file. And inode numbers overflowed a signed 64-bit integer.
Right: a handle works on every node for just as long as its file exists, through renames and remounts, and every number fits in 63 bits."""
from rig import *
def handle_of(path):
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle
def contents(handle, mount):
    root = os.open(mount, os.O_RDONLY); file = libc.open_by_handle_at(root, handle, os.O_RDONLY); os.close(root)
    if file < 0: return errno.errorcode[ctypes.get_errno()]
    try: return os.read(file, 99).decode()
    except IsADirectoryError: return os.listdir(file)
    finally: os.close(file)
def write(path, text):
    with open(path, "w") as file: file.write(text)
def move_about(n):
    places = [f"{M[0]}/{folder}/moving-{n}-{turn}" for turn, folder in enumerate(["a", "a", "."])]
    while True:
        for turn in range(3): os.rename(places[turn], places[turn - 2])
def main():
    wrong = []
    def expect(when, handle, right): wrong.extend((when, mount, seen) for mount in M[::-1] if (seen := contents(handle, mount)) != right)
    os.makedirs(M[0] + "/a/b/c"), write(M[0] + "/a/b/c/plate", "one")
    file, folder = handle_of(M[1] + "/a/b/c/plate"), handle_of(M[1] + "/a/b/c")
    write(M[0] + "/a/b/c/plate", "take two"), expect("rewritten", file, "take two")
    os.rename(M[0] + "/a/b/c/plate", M[0] + "/a/b/c/final"), os.rename(M[0] + "/a/b", M[0] + "/z")
    expect("renamed", file, "take two"), expect("renamed", folder, ["final"])
    gw("down", DIR).check_returncode(), start()
    expect("remounted", file, "take two"), expect("remounted", folder, ["final"])
    for n in range(40):
        os.mkdir(path := f"{M[0]}/a/moving-{n}-0"); moving, mover = handle_of(path), fork(lambda: move_about(n))
        time.sleep(0.01), expect("while it moves", moving, []), os.kill(mover, signal.SIGKILL), wait(mover)
    number = os.stat(M[0] + "/z/c/final").st_ino
    for never in (2, 1 << 41, 1 << 43, number ^ 1 << 50, number + 1000, number + 100_000, 2**64 - 1):
        expect(f"never made: {never:#x}", struct.pack("5I", 12, 0x81, never >> 32, never % 2**32, 0), "ESTALE")
    shutil.rmtree(M[0] + "/z")
    for n, mount in enumerate(M * 20): write(f"{mount}/{n}", "another file")
    expect("deleted", file, "ESTALE"), expect("deleted", folder, "ESTALE")
    wrong += [entry for entry in os.scandir(M[1]) if (entry.inode() | entry.stat().st_ino) >> 63]
    print(wrong, logged("damaged"))
    return wrong or logged("damaged")
run(main, "--size", "1G")

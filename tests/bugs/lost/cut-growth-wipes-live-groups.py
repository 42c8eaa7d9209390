# needs: kind=busy cores=4 seconds=14
"""A volume is grown a long way and used. Then both superblocks go back to before the growth. `grow` blanks the sectors of the map that list the live groups,
and is killed before it writes the superblock. Run again, it takes those groups for abandoned, and wipes them. Right (P115): every file is there, and `fsck` is clean."""
from tools import *
CONFIG = "--config", DIR + "/cluster.toml"
def main():
    leave_only_the_store(); head = peek(0, 65536); start()
    assert "Grew" in gw("grow", "--size", "32G", *CONFIG).stdout    # several sectors of the map
    assert gw("down", DIR).returncode == 0; start()   # after a restart, nodes choose among all the groups
    files = {f"/{n}/{file}": os.urandom(50000) for n in range(4) for file in range(20)}
    for n in range(4): os.mkdir(f"{M[n]}/{n}")
    for name, data in files.items(): save(M[int(name[1])] + name, data)
    leave_only_the_store(); poke(0, head); assert gw("down", DIR).returncode == 0
    assert gw("up", DIR, "--only", "store,etcd-0,master-0,master-1,master-2").returncode == 0; time.sleep(2)
    at = journal(struct.unpack_from("<I", head, 32)[0]); listing, started = peek(at, 4096), []
    def judge(thread, arguments, answer):
        if peek(at, 4096) != listing: started[0].kill()
        else: answer()
    def begin():                                                 # in a thread of its own, so that the filter is for this one child
        intercept(44, judge), started.append(subprocess.Popen([BIN, "grow", *CONFIG]))   # sendto
    starter = threading.Thread(target=begin); starter.start(), starter.join(); print("the first growth:", started[0].wait(100))
    growth = gw("grow", *CONFIG); print(growth.stdout, growth.stderr); assert growth.returncode == 0
    start()
    lost = [name for name, data in files.items() if attempt(lambda: open(M[0] + name, "rb").read()) != data]
    print(len(lost), "of", len(files), "synced files are lost")
    leave_only_the_store()
    return lost or gw("fsck", *CONFIG).returncode
run(main, "--size", "1G")

# needs: kind=busy cores=4 seconds=25 gigabytes=8
"""The allowance of record locks was for each user number. Somebody who had a range of them, as `/etc/subuid` gives, used up the masters' memory,
and another user's first lock was refused. Right: other users are not affected."""
from tools import *
from user_numbers import denies_another_user
for folder in "upper", "work": os.mkdir("/dev/shm/" + folder)
subprocess.run("mount -t overlay -o lowerdir=/etc,upperdir=/dev/shm/upper,workdir=/dev/shm/work none /etc".split(), check=True)
with open("/etc/subuid", "w") as ranges: ranges.write("1001:100000:65536\n")
run(lambda: denies_another_user(100000), "--masters", "1", "--master-memory", "2M")

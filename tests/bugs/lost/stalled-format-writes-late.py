# needs: kind=waits cores=2 seconds=10
"""A format stands still after its first writes, so the operator formats again, and the farm works. The first format woke while the volume was unmounted,
and wrote its empty volume over the new one. Right: the first format fails, and synced files stay."""
from stalled_tool import *
def main():
    leave_only_the_store()
    for folder in glob.glob(DIR + "/etcd-?"): shutil.rmtree(folder)   # a format that is cut short has wiped the ledger
    return loses_later_files("format", "--config", DIR, "--force")
del M[1:]
run(main, "--size", "1G")

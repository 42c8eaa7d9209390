"""Ties verdicts to the numbered promises of tests/promise-check/promises.md."""
import re
from spots import SPOTS
from trials import TRIALS

NODE = "power_off power_off_all umount_fencer storm kill_node kill_three kill_all kill_node_and_store fence freeze pause_node cut_node cut_disk cut_masters new_era kill_two kill_node_and_master lost_on_bridge"
CUT, ANY = "freeze pause_node cut_node cut_disk cut_masters node_gone node_stuck", "connect"
# Number: (what it says, the calls of which a run needs one to check it, the faults of which it needs one).
PROMISES = {
    1: ("no conflicting modes", "trace", ""), 2: ("synced data survives", "fsync msync sudden", NODE + " kill_store"), 3: ("no read is stale", "read tail mload", ""),
    4: ("30 s for a lock request", ANY, ""), 5: ("locks move only after the fence", "trace", CUT), 6: ("no stale data on a cut-off node", "read tail lstat", CUT),
    13: ("30 s for every call", ANY, ""), 14: ("no early EIO", ANY, ""), 16: ("late writes never land", "write append", CUT + " fence"),
    17: ("one failure: no error, 10 s", ANY, "power_off kill_node fence pause_node cut_node kill_master pause_master cut_master kill_store"),
    19: ("like one Linux machine", "connect twin", ""), 20: ("changes are seen everywhere", "read stat lstat tail", ""), 21: ("renames are atomic", "rename move", ""),
    22: ("a directory's times change", "times", ""), 23: ("O_EXCL has one winner", "excl", ""), 24: ("appends", "whole", ""), 25: ("mappings are coherent", "mswap", ""),
    26: ("listings", "census list", ""), 27: ("deleted files stay usable", "content", ""), 28: ("space comes back", ANY, ""), 29: ("getcwd", "cwd", ""),
    30: ("file locks", "lock lockend", ""), 32: ("a dead node's locks are freed", "free", NODE),
    33: ("close frees locks", "lock", ""), 34: ("ETXTBSY", "program", ""), 35: ("permissions", "try", ""), 37: ("answers that Linux could give", "connect twin", ""),
    38: ("what fsync covers", "fsync sudden", NODE), 39: ("fsync of a directory", "syncdirs sudden", NODE), 40: ("syncfs", "syncfs sudden", NODE), 41: ("only 5 s are lost", "connect sudden", NODE),
    42: ("what was seen stays", "connect sudden", NODE), 43: ("no other file's bytes", "read view", ""), 44: ("a failed call acts at most once", "append", NODE),
    45: ("a node without a lease", ANY, CUT + " store_away hiccups"), 46: ("a fenced node rejoins", ANY, CUT + " fence"), 47: ("dead handles give EIO", "put", CUT + " fence"),
    48: ("a loss is reported", "fsync sudden", CUT + " fence"), 49: ("a daemon dies", ANY, "kill_node kill_three"), 50: ("a supervisor dies", ANY, "kill_supervisor"),
    51: ("both die", ANY, "kill_node"), 52: ("a full volume", ANY, "fill"), 53: ("a full store", ANY, "fill_store"),
    55: ("SEEK_DATA", "seekdata twin", ""), 59: ("SEEK_END", "seekend", ""),
    60: ("EAGAIN only when in doubt", "append", ""), 62: ("..", "dotdot", ""), 63: ("a frozen machine", ANY, "freeze"), 64: ("a starved program", ANY, "starve stop_clients"), 70: ("the fence command", ANY, "fence"),
    73: ("no healthy node is fenced", ANY, ""), 74: ("nodes cut off from each other", ANY, "cut_peers slow_peers"),
    76: ("losing a master", ANY, "kill_master pause_master cut_master cut_one_master"), 78: ("draining", ANY, "drain"),
    79: ("a bad link is one failure", ANY, "slow_node slow_master lossy small_packets"), 80: ("slowness fences nobody", ANY, "slow_disk slow_all bad_store_link"),
    81: ("no error outlasts its cause", ANY, CUT + " store_away resets"), 82: ("the disk is away", ANY, "store_away store_gone"), 84: ("etcd is away", ANY, "kill_etcd master_stuck node_stuck"),
    85: ("etcd is emptied", ANY, "empty_etcd"), 86: ("a new era", ANY, "new_era"), 87: ("everything at once", ANY, "kill_all power_off_all"),
    88: ("no master serves", ANY, "masters_away kill_masters"), 89: ("no panic, and fsck is clean", ANY, ""), 104: ("the store restarts", ANY, "kill_store"),
    112: ("unmounting", ANY, "term_node lazy_umount umount umount_all"), 115: ("grow", ANY, "grow"), 121: ("status and locks answer", ANY, NODE),
    160: ("access control lists", "lists", ""), 161: ("O_TMPFILE", "tmplink", ""), 162: ("file handles", "byhandle", ""),
    170: ("a snapshot is whole", "frozen sudden", "snapshot"), 171: ("a snapshot fails no call", ANY, "snapshot"), 190: ("the shared cache is never old", "peers", ""),
    200: ("a shared log gets no hole", "whole sudden", NODE), 201: ("no rename outlives its data", "slot sudden", NODE), 203: ("rmdir is durable", "rmdir sudden", NODE),
    220: ("one OSD or monitor fails", ANY, "kill_osd kill_mon pause_osd"), 231: ("a snapshot mounts", "connect sudden", "snapshot"),
    255: ("fsync covers others' stores", "mswap sudden", NODE), 256: ("a log outlives its host", "whole sudden", NODE),
    257: ("no outage loses stores", "mswap", "store_away store_gone masters_away master_stuck"), 258: ("a crash's loss is reported", "sudden", NODE),
    261: ("mappers of lost stores die", "sudden", "fence pause_node"), 262: ("nobody else is killed", "connect sudden", NODE), 263: ("each kill is logged", "killed", ""),
    275: ("punches", "fallocate", ""), 276: ("no size that is out of reach", "peek", ""), 279: ("shortening a mapped file", "truncate", ""),
    280: ("a lock from SEEK_END", "lockend", ""), 286: ("lists are inherited", "inherited got", ""),
    69: ("the steps of a fencing", "fencing", ""), 71: ("locks wait for the agent", "agent", NODE), 111: ("mount and remount", "agent", ""),
    132: ("only an agent fences", "device", NODE), 138: ("a crashed node is restarted", "agent", "kill_node"), 139: ("umount's flags", "agent", "force_umount second_mount"),
    140: ("a read-only mount", "agent", "remount"), 260: ("holders of lost locks die", "holders", NODE), 264: ("proof spares a machine", "agent", "fence kill_node"), 267: ("what the agent is told", "agent", "power_off freeze kill_three"),
    269: ("a failed agent is tried again", "agent", "failing_agent"), 352: ("each fencing is logged", "fencing", ""),
    370: ("no quota is exceeded", "charge", ""), 371: ("EDQUOT only when full", "charge", ""), 372: ("a quota's counts are exact", "counted", ""),
    373: ("a full quota still syncs", "charge", ""), 374: ("a quota's border", "cross", ""), 377: ("hard mounts", "hard", "store_gone"), 379: ("the immutable flag", "seal", ""),
    381: ("damage is never believed", "inspect", "rot"), 382: ("scrub names just the damage", "scrubbed", ""), 384: ("a store that goes back", ANY, "go_back"),
    391: ("scan lists what find does", "scanned", ""), 399: ("close makes writes durable", "write sudden", NODE), 400: ("sizes and positions in a log", "position", "")}
PROMISES |= {number: (check.__name__.replace("_", " "), f"spot{number}", "") for number, check in SPOTS.items()}
PROMISES |= {number: (trial.__name__.replace("_", " "), f"trial{number}", "") for number, trial in TRIALS.items()}

# These are about one kind of fault. An error, a long wait or a fencing that the fault does not excuse breaks them too.
ABOUT_A_FAULT, SERVICE = [17, 46, 49, 50, 51, 52, 53, 63, 64, 70, 74, 76, 78, 79, 80, 82, 84, 85, 86, 87, 88, 104, 112, 115, 139, 171, 220, 269, 384], \
    "^(30 s|10 s|healthy node fenced|error on a healthy|an error long before|no recovery|nodes did not work|a command fails)"
LOST = [2, 3, 6, 16, 38, 40, 41, 42, 45, 48, 255, 399]  # The judge cannot tell which of these an old value after a fault breaks.

# (A pattern, the promises that it breaks, the bug.) The first that matches a violation's name counts.
# A bug's name is that of its file in the project's journal/bugs, or of its script. A violation that has none is shown under its own name.
BREAKS = [
    ("^harness", [], "the recorder failed"),
    ("through /proc/PID/mem", [3, 25], "late-store-is-merged-late"),
    ("though the dead writer lost nothing", [17, 19], "dead-mapper-fails-others-sync"),
    ("killed for another node's death", [17, 19, 262], "crash-kills-other-nodes-mappers"),
    ("^a kill for stores that were not lost", [19, 46, 262], "surviving-stores-kill-mapper"),
    ("^a sync fails after a pinned", [14, 19], "overwritten-late-store-gives-eio"),
    ("^a sync fails after a punch", [19, 25, 37], "punch-beside-faults-gives-ebusy"),
    ("FIONREAD", [19, 37], "fionread-beside-truncate, -growth, or spared-machine-gives-old-fionread"),
    ("^locks on a directory: refused", [30], "the turns of journal/locks-on-directories.md"),
    ("^ETXTBSY: refused because", [34, 37], "refused-writer-refuses-exec"),
    ("undertaker killed too", [13, 49], "killed-node-leaves-unkillable-programs"),
    ("^EAGAIN through an io_uring", [19, 37], "racing-ring-write-is-in-doubt"),
    ("^a punch gives EBUSY", [19, 37, 275], "punch-beside-faults-gives-ebusy"),
    ("^a zeroing gives EBUSY", [19, 37, 275], "zeroing-beside-truncate-gives-ebusy"),
    ("^healthy node fenced, as faults overlapped", [73], "overlapping-faults-fence-nodes"),
    ("^impossible error: byhandle ENOMEM .(fault|its node)", [37, 49], "the price of outage-makes-handle-stale"),
    ("^a lone append's position is wrong, as its node was fenced", [19, 400], "racing-append-position-is-wrong"),
] + [(pattern, numbers, None) for pattern, numbers in [
    *((f"^the spot check of P{number} ", [number]) for number in SPOTS), *((f"^the trial of P{number} ", [number]) for number in TRIALS),
    ("^quota: the limit", [370]), ("^quota: refused", [371]), ("^quota: the count", [372]), ("^quota: a name", [374]), ("(fsync|empty) EDQUOT", [373]),
    ("^a hard mount", [377]), ("immutable", [379]), ("^damaged data|healthy node: inspect", [381]), ("^scrub", [382]), ("gone back is believed", [2, 83, 384]), ("^scan", [391]),
    ("^a lone append", [19, 400]), ("counts an append that failed", [44, 59, 400]), ("^a handle is stale on a dead mount", [49, 162]),
    ("its undertaker were killed", [3, 6, 49]), ("frozen machine woke", [3, 6]), ("^a ring's append gives EAGAIN after", [19, 60]), ("^an append leaves the position at 2", [19, 45]),
    ("^the handle of a directory.*at once, beside a rename", [162]), ("^impossible error: inherited E(NOENT|STALE) .its node was fenced", [19, 27]), ("^a handle is stale where any other call would give EIO", [45, 162]),
    ("^(10 s|error on a healthy).*[(]umount_without_etcd", [84, 112]), ("^a new mount kills", [139, 262]), ("^a new mount reports", [37, 139]),
    ("an append that several deaths lost", [38, 48]), ("misses another node's loss", [38, 48]), ("reported twice", [19, 48]),
    ("^a fencing skips", [69]), ("^a fencing is not logged", [352]), ("^locks leave a machine", [5, 71, 132]), ("^a healthy machine loses", [73]),
    ("could bring proof", [264]), ("^the agent is told", [267]), ("^(re)?mount fails", [111]), ("^umount (fails|returns)", [112]), ("^umount -|^a detached node", [139]),
    ("^a read-only mount", [140]), ("is not started again", [138]), ("^a holder outlives", [30, 260]),
    ("snapshot cannot", [231]), ("of a snapshot|^a snapshot has|in a snapshot", [170]), ("^sudden.*hides a loss", [48, 258]), ("^sudden.*node saw", [42]),
    ("^sudden.*rmdir made", [203]), ("rename that survived|rename outlived", [21, 201]), ("^sudden.*syncdir", [2, 39]), ("^sudden.*syncfs", [2, 40]),
    ("^sudden.*close covered", [41, 399]), ("^sudden.*store that another node's", [2, 255]), ("^sudden.*(idle|survivor did)", [41]), ("^sudden.*covered", [2, 38]), ("^sudden.*hole", [200]),
    ("^sudden: (fsck|panic)", [89]), ("^a kill |^sudden.*is killed", [19, 46, 262]), ("^a client died", [262, 263]), ("lives on", [261]), ("^sudden.*old (handle|mapping)", [3, 46]),
    ("^the handle of", [162]), ("inherit", [160, 286]), ("tmplink", [37, 161]), ("^with lists", [35, 160]), ("^with the shared cache", [3, 190]),
    ("masters are away", [25, 41, 257]), ("from SEEK_END", [30, 280]), ("truncate or punch in flight|truncate EBUSY", [25, 37, 275, 279]), ("^appends overwritten", [24, 200]),
    ("^conflicting modes", [1, 5]), ("cannot exit", [13, 51]), ("^30 s", [4, 13]), ("^10 s .no fault", [19]), ("^10 s", [17]), ("^a starved", [64]),
    ("^healthy node fenced", [73]), ("^no recovery|did not work within", [81]), ("^an error long before", [14]),
    ("^error on a healthy.*no fault", [14, 19]), ("^error on a healthy", [14]), ("full volume", [52]),
    ("^locks: two", [30, 47]), ("under a lock", [3, 30]), ("^locks: never", [32]), ("^locks: refused", [30, 33]), ("^locks on", [30]), ("^ETXTBSY", [34]), ("rights", [35]),
    ("getcwd", [29]), ("directory's times|time of a directory", [22]), ("punch|store past the end", [25, 37]), ("^SIGBUS", [20, 25, 276]),
    ("^sendfile|^copy", [20]), ("^a change in flight", [37]), ("^appends.*another reader", [3, 37, 276]), ("^appends.*missed", [3, 20]), ("^appends.*not there now", [3, 24, 42]),
    ("^appends doubled", [24, 44, 256]), ("^appends lost", [2, 24, 38, 41, 256]), ("^appends", [24]), (": seekdata", [3, 55]), (": seekend", [3, 59]),
    ("^stale or lost data.*no fault", [3, 25]), ("^stale or lost.*no fault", [3, 20]), ("^stale or lost", LOST), ("^another (file|inode)", [43]), ("^contents of", [27]),
    ("listing|^names: list", [26]), ("^tree: dotdot", [62]), ("rename|^tree", [21, 37]), ("^names: (excl|creat)|creat EEXIST", [23, 37]), ("^names.*[(]fault", [20, 37, 39]),
    ("^names|link count|name vanished|live directory|^impossible|^twin", [37]), ("^space returns", [28, 161]), ("^cannot delete", [28]),
    ("^fsck|^panic|ended by itself|^error logged", [89]), ("^status or locks", [121]), ("", [19])]]
assert set(PROMISES) == {*ABOUT_A_FAULT, *(n for _, numbers, _ in BREAKS for n in numbers)}, "a promise that nothing can break is not checked"


def broken_by(name):
    """The promises that a violation breaks, and the bug's name if it has one."""
    numbers, bug = next(x[1:] for x in BREAKS if re.search(x[0], name))
    faults = re.findall(r"\((\w+)\)$", name) if re.search(SERVICE, name) else []
    return sorted({*numbers, *(n for n in ABOUT_A_FAULT if set(faults) & set(PROMISES[n][2].split()))}), bug


def checked_by(verdict):
    ops, faults = set(verdict.get("ops", [])), set(verdict.get("faults", []))
    return [n for n, (_, some, needs) in PROMISES.items() if ops & set(some.split()) and (not needs or faults & set(needs.split()))]

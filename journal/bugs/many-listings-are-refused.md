+++
status = "open"
class = "false-errors"
issue = "**A user who has 4,096 directories open on a node can list no other,** and gets `ENFILE`. So does root. Close some."
scripts = ["many-listings-are-refused"]
+++

# A user can have only 4,096 directories open

0.6.0 counted them among a user's 131,072 open files. Since [listings are guarded](listing-handle-lock-two-holders.md), the limit on guards holds for every `opendir`. The manual states it, but a program that kept more open no longer works.

Each directory can need two of the daemon's descriptors, and all need them at once after a fencing.

**Next:** derive the limit from the descriptors that the daemon may have. By reading, that alone is unsafe, since four other things hold only for a few thousand guards:

- Tags take the descriptor numbers from 16,384 on, so guards that reach those would fail programs' locks.
- The vault is packed whole after every 64 guards, and its socket has room for some tens of thousands. After a fencing, a guard that does not fit would hold all calls for good.
- Those guards are opened one at a time, while calls wait.
- Each directory whose turn is elsewhere asks a master once a second.

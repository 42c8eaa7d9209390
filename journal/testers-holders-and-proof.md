+++
topic = "proof"
about = "kills for lost locks, the last sentry, access lists and shed directories, and the leads that are left"
+++

# A tester of the fixes for holders and proof, for 0.6.0

A model that had not written the code tested c99eac45 for about 20 minutes, on four cores of a busy machine.

## What it found

| Bug | Takes | Caused by a fix |
|---|---|---|
| [A signal at the end of a long wait gives `ENOLCK`](bugs/signal-at-grant-gives-enolck.md) | Plain use | Yes |
| [Thousands of locks stall their node](bugs/many-locks-stall-their-node.md) | Plain use | Yes |
| [A crash after `umount -l` keeps the locks](bugs/detached-crash-keeps-locks.md) | A crash, with no fence agent | No |

## What held

| Part | What was run |
|---|---|
| Holders | 11 kinds of holder and 2 of bystander, through 16 faults or pairs of faults. No lock moved while its holder lived, and no bystander died. After all three processes were killed, the locks waited for a reader, as documented |
| A mix with 0.5.0 | A new node under old masters through 6 faults, and an old node among new masters through 4. The new node's holders outlived their locks only in a pause and a cut, as documented for level 14 |
| Outages of 30 s | 26 kinds of unlock, close and conversion, in 3 outages. Each left the right locks, and nobody was killed |
| Conversions | 24,000 changes from a write lock to a read lock, each followed at once by another program's request or test |
| A machine with its own boot and `/run` | 16 kinds of crash, stop, pause and cut. Where the locks moved, no last sentry stayed behind |
| Access lists | 314 removals beside six users on three nodes, with no false refusal, and no stand-in list shown to `getxattr` |
| Shed directories | A walk of 20,000 directories on a node with 32 MiB, beside renames, mappings, `O_PATH` handles and watches |

## Leads

- Certificates, the sign-off on a device, the wait for booting machines and badges in a new era were only read. No fence agent was run.
- In the walk, one idle file's page was no longer cached at the end (P36). Four directed runs did not repeat that.
- `note_letting_go` is never taken back. By reading, a taker that moves its descriptor during the look can be taken to have handed the lock on.
- `begin_shedding` sorts every directory on the event loop. That was not timed with a large budget.
- The search for readers may miss a loop device over one of the mount's files.
- A return to 0.5.0 after all three processes were killed would read the new list of locks in the old way.

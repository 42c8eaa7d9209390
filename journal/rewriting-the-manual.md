+++
topic = "working"
about = "from 75,000 words in one folder to pages for users, pages on the internals, and a generated reference"
+++

# Rewriting the manual

**The problem.** The documents had grown by a sentence for each fix, to 75,276 words. Three quarters of the README was a list of bug titles. `semantics.md` gave 41 cases after a crash and no rule, and fencing, which every farm must set up, was explained on the page for SANs.

## What was done

| Words, when it was first done | Before | After |
|---|---|---|
| The README | 2,655 | 1,262, of which 550 are the generated list of losses and wrong answers |
| Pages for users, in `docs/` | 56,000 with the next two rows | 20,900 |
| `docs/internals`, with the format's 4,600 | | 10,100 |
| Moved beside their code: the numbered promises, the audit, the simulator, the fuzzers | | 18,400 |
| Generated: known issues, and the reference | 5,100 | 9,700 |

**The aim was 20,000 words for all of it, with the internals, and that is missed by half again.** Much of the fall is text that moved, and was not cut.

- Each user's page starts with its rule. The cases that a rule leaves out went to `corner-cases.md`. Those that are only a bug's symptoms were cut, since the known issues have them.
- `scripts/links` fails the tests if a link is broken, or if a user's page links into the journal. A rule in prose had not kept those links out.
- The reference is a unit test's output, so it cannot fall behind. A crate that renders clap's help as Markdown would have saved ten lines and added a dependency. Metrics are not in it: `/metrics` explains each.

## What was not cut, and why

The runbook, backups, gateways, security and watching are 7,300 words of steps and tables that an operator needs at the time. Tests run the backup's and the runbook's commands from those pages.

## What was tried for the new pages

A bind of the mount point gave `ENOTCONN` after its node's restart. A bind of the folder above it, with slave propagation, read the file again. So the page on containers says to do the second.

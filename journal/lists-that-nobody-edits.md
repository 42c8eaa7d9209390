+++
topic = "working"
+++

# Lists that nobody edits

**The problem.** A bug's status was written in four places, and a script's needs in a fifth. Of the 400 commits before 77438c8, this many changed each list:

| File | Commits |
|---|---|
| `journal/README.md` | 194 |
| `README.md` | 156 |
| `tests/bugs/open.toml` | 139 |
| `tests/bugs/schedule.toml` | 133 |
| `journal/changes-to-tests.md` | 82 |
| The most changed source file | 21 |

The runner checked that three of them had the same entries in the same order. That kept them true, and made two fixes that shared no code conflict all the same.
The schedule was not checked, and over 30 scripts were missing from it. The journal's hundred or so decisions were lost among some 350 files on bugs.

**The choice** (816fcf5c). Each fact is in the file that it is about.

- A bug's status, class, sentence for users and tests are keys at the top of its file, which is now in `journal/bugs`. A decision has one key, its topic.
- A script's needs are its first line.
- `scripts/lists` writes the known issues, the journal's index and the README's gravest issues. It also refuses an unknown key, and a script or story that does not exist. Stories' names had never been checked.
- [Changes to tests](changes-to-tests.md) is closed. A changed test is now recorded with its bug or decision.

The generated files are committed, since people read them without building anything. So `make test` fails if they are old, but a run of a few tests does not look.
Branches should leave them alone, and whoever merges runs `make lists`. A conflict in one is mended the same way.

**Other ways, which were weighed and not built.**

| Way | Why not |
|---|---|
| Keep `open.toml`, and generate the rest from it | Every fix would still edit one shared file, and the status would still be apart from the story |
| Put the status in the script's header | A bug can have several scripts or none |
| YAML for the keys | Python reads TOML with nothing installed |
| A number for each bug, to keep "worst first" | The numbers would be one more shared list |

**What it cost.** The old lists were ordered by hand, worst first. Now there is only the class, and whether a bug is grave. The index no longer joins related decisions in one sentence.
Which bugs are grave, and which are limits, was model-labelled when the files were converted.

+++
status = "fixed"
+++

# A repair of one very large tree on a full volume is refused, or is unsafe to interrupt

## How it shows

It is what [repairing in passes](repair-unsafe-to-interrupt.md) had left. The repair was refused without `--risk-interruption` (P118).

## The cause

On a full volume new trees go over old ones, by way of the journals. A tree is replaced whole, so each pass had at least one, and one tree can be larger than all the journals.

## The fix

A repair works out every write before it makes one. If a new tree lies over an old one, those writes are first saved in a file beside the configuration (`repair::redo`), and the superblock names the file by its checksum.
The next repair reads the volume through that file, as it would through the journals, and so finishes the work. The passes, the use of the journals and `--risk-interruption` are gone.

The price is that such a repair must be finished on the same machine, or with a copy of the file. If that is lost too, `--give-up-redo` takes the half-written trees for damage, and lists the losses.

## What else was considered

| Option | Why not |
|---|---|
| Keep the old tree's sound leaves, and write only the branches anew | Much more code, and no help if a block has two owners |
| Keep the passes, and use the file only for a tree that is too large | Two mechanisms, of which the second would hardly ever run |
| Name the file by the volume, or by the repair's stamp | An older file on another machine would fit the first, and the next repair draws a new stamp |
| Always refuse, and say to grow the volume | A SAN's may be unable to grow, and a damaged volume cannot be emptied |

## The tests

`a_repair_with_no_free_block_can_be_cut_short_however_large_one_tree_is`, in `crates/format/tests/format/repairing.rs`, cuts the power at every request. It fails if the file is not saved.
`a_repair_goes_on_without_its_redo_file_only_if_told_to` is beside it. [`repair-outgrows-reserve`](../../tests/bugs/wrong/repair-outgrows-reserve.py) has a real volume, and a folder with no room for the file.

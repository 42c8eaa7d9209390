+++
topic = "working"
about = "the layers of `mount` and `fs`, and the list of what breaks them"
+++

# Folders by topic, in one-way layers

## The problem

At 77438c8, `Session`, `KernelCache` and `Node` had 659 methods in 109 files, and each could reach all the others' fields. `mount` cut every topic in two, between
`session` and `cache`: both had a `sizes`, a `punches` and an `own_calls`. In `fs`, 18 pairs of top-level modules imported each other. The store's server
lay in `disk`, so an edit to it rebuilt five crates above.

## The choice

One commit, 67203f0, moved the files and changed no logic. A script resolved each import to the module that defines it, and the compiler's errors said which
items needed a wider visibility. That came to about 300, which is a fair measure of how much the topics share.

| Option | |
|---|---|
| Move each file as it is rewritten | Every branch would have had to merge across moves, for as long as the work lasts |
| Move, and cut the cycles in the same commit | The moves could not have been reviewed as moves, and the hot path is to be rewritten anyway |
| A crate for each layer | The compiler would hold the walls, but `impl Session` cannot span crates. That can follow once each folder has its own type |
| **Move first, and list what breaks the layers** | The layers are a goal until the list is empty, but nothing can make them worse unseen |

The list began with 162 lines, 72 in `mount` and 90 in `fs`. Of those, 108 are a file that uses `Node`, `Session` or `KernelCache`, mostly to add methods to it.
The test fails on a line that is missing, and on one that is no longer true.

## What it does not do

The test reads paths, so it does not see a call of a higher layer's method on `Node` or `Session`. Those show only once a file has stopped using that type.
The move made the walls no stronger: fields that were private to `session` or `cache` are now visible to the whole crate.

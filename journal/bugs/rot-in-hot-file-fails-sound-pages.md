+++
status = "fixed"
+++

# A rotten sector of a hot file failed the sound pages before it

A model found it, as a tester of 0.7.0.

## How it showed

A viewer read a hot frame page by page, and got `EIO` for up to 15 pages before the rotten one.

## The cause

A fill guesses 16 pages ahead, and fell back to the page that was wanted only after a wrong checksum.

## The fix

[A bad sector is damage too](write-on-rot-fences-its-node.md), and a fill that has guessed falls back after any damage, in data or metadata.

## The cost

None without damage.

## The test

[`rot-in-hot-file-fails-sound-pages`](../../tests/bugs/answers/rot-in-hot-file-fails-sound-pages.py) fails without the fix.

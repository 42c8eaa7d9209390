+++
status = "open"
class = "false-errors"
issue = "**`FALLOC_FL_ZERO_RANGE` can give `EBUSY` during another node's truncate,** if it ends within the file's last page and the file is open for cached reads on its node. Call it again, or add `FALLOC_FL_KEEP_SIZE`."
races = ["zeroing-beside-truncate-gives-ebusy"]
+++

# A zeroing gives `EBUSY` during another node's truncate

The kernel takes no smaller size from before it sends such a request until the call returns. A reader would [see zeros past the end](punch-shows-zeros-past-the-end.md) meanwhile, so the call is refused, and changes no byte.

[`zeroing-beside-truncate-gives-ebusy`](../../tests/bugs/wrong/zeroing-beside-truncate-gives-ebusy.py) is expected to fail. Beside a node that never stops cutting the file, about a quarter of its calls are refused.

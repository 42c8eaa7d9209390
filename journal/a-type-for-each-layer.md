+++
topic = "working"
about = "how `fs` was divided"
+++

# A type for each layer of the file system

**Conclusion.** `Node` had 258 methods, and any could call any other. It is now nine types of under 50 each. Each holds the one below and dereferences to it, so a call upwards does not compile.
The list of breaches, which had 91 lines, is empty.

## Options

| Option | Verdict |
|---|---|
| Free functions that take the node | The list would empty, and every function could still reach every field. Not built |
| Types that name the layer in each call, as in `self.hosts.locks.node.storage` | The same walls, and a change to most lines while the hot path was being rewritten. Not built |
| **Types that dereference downwards** | Few bodies changed. But the top types can still use all that is below them |

## What pointed upwards

- **Transactions' helpers**, such as `resize` and `attributes_of`, need no node. They moved to `volume`.
- **Three things that a stopped transaction wants**: a doubt settled, claims recalled, a new version saved. They are the trait `node::Remedies`.
- **An inode's state held the upper layers' types.** Moving those down would have made all their fields public. They are now `coherence::notes`, found by type and made at their first use.
- **Demotes and watchers use hosts**, so they moved up to `hot`.

The test's order changed with that. `node` and the pure rules of `access` went down, and may use less. `peers` went above `coherence`, which no longer uses it.

## What is left

Only `lock::rivalry` decides that an inode is hot. But the calls still ask whether it is, wherever they then take another way.

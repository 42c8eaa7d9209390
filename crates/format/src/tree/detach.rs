//! Taking whole branches out of a tree, with work that grows only with its height.

use std::ops::Range;

use super::{BlocksMut, Branch, Key, Tree, read};

impl Tree {
    /// Takes out every branch that lies between the two leaves in which `keys` starts and ends.
    /// Only those two can have such keys afterwards. The branches are not read, and their blocks are
    /// the caller's to free. Never allocates.
    pub(crate) fn detach<B: BlocksMut>(
        self,
        blocks: &mut B,
        keys: &Range<Key>,
    ) -> Result<Vec<Branch>, B::Error> {
        let mut detached = Vec::new();
        loop {
            let (first, last) =
                (self.descend(blocks, keys.start)?, self.descend(blocks, keys.end)?);
            // From the root down. A node that loses children may merge with a neighbour, and that
            // must not be one which could have gone whole.
            let mut between = None;
            for (depth, (&left, &right)) in first.above.iter().zip(&last.above).enumerate() {
                let left_end =
                    if left.0 == right.0 { right.1 } else { read(blocks, left.0)?.count() };
                if left.1 + 1 < left_end {
                    between = Some((&first.above[..depth], left.0, left.1 + 1));
                } else if left.0 != right.0 && right.1 > 0 {
                    between = Some((&last.above[..depth], right.0, right.1 - 1));
                } else {
                    continue;
                }
                break;
            }
            let Some((above, parent, index)) = between else { return Ok(detached) };
            detached.push(read(blocks, parent)?.branch(self.root.owner, index));
            self.remove_at(blocks, above, parent, index)?;
        }
    }
}

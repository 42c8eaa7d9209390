+++
status = "fixed"
+++

# A healthy node was fenced while its write gathered busy pages

## How it showed

Programs on two nodes kept storing to each page of a mapping, and their nodes took a moment to give one up. A third node wrote those pages with one call. It was fenced after 5.4 s, because it "would not give up" one of the first.

## The cause

A call takes its pages' locks in order, and keeps each while it waits for the rest. Only a wait of over a second excuses a late lock. Here each wait was short, and there were dozens.

## The fix

Each page that a call has had to wait for counts as progress for the pages that it holds, and for their inode (`Node::lock_pages`). A call that gains no page earns nothing.

## The test

`gathering-pages-fences-writer` failed in three of three runs before the fix. It has passed seven times since, with a write of 12 to 17 s.

## The cost

By reading, others wait for those first pages until the call ends, within its deadline, where they used to wait for a fencing. No format or protocol changed.

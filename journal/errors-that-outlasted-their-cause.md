+++
topic = "fencing"
+++

# Errors that outlasted their cause

**Conclusion.** Only an authenticated refusal is final. Whatever else comes from the network is either retried or ends the
incarnation, so that the node joins again; nothing is left half alive, and nothing aborts the process.

| What happened | Why | Now |
|---|---|---|
| A stranger answered on the store's port for 0.7 s, and every mount was dead for good | A reply that made no sense was taken for a wrong setting. That is right for the first connection, but the same code made every later one. The handle failed, with an error that did not end the incarnation. | Once the store has answered, nonsense is retried. Any handle that has failed for good ends its incarnation. |
| A message over 4 MB was sent again for ever | The connection closed, and the new session said the same. | The member gives up, with the size in its log. The tables that could grow so far have bounds of their own. |
| A node fenced for hanging stayed out for 19 s after the hang | It waits for its recalls before it joins. One of them waited for a page that a read had locked, and the read waited for the node to join. | After half a second of that, the supervisor fails the calls that it holds. The node was fenced, so its calls may fail. |
| A node stopped while it waited to join left its key on the disk | The key is registered first, and the future that owned it was dropped. | `Member::join_unless` withdraws the key of every attempt that fails. |

The third had been seen once, in a soak. It shows every time if a fault on the very page that is being recalled comes while the node
is out: 19.8 s before, and 1.6 s after. My first test faulted on another page, and passed without the fix. I considered joining at once and letting the recall end afterwards. But a recall that is really stuck
cannot be told from one that waits for a held call, and joining with it costs the farm a second fencing.

## Messages that no honest peer sends

The masters had a fuzz test, and the members had none. Reading every assertion that a message can reach found these.

- A grant during a demote was an assertion. A grant that *lowered* the mode was accepted, with no demote. Both now end the
  incarnation (`ImpossibleGrant`), and the model checker still fails on either.
- A host's answer of the wrong kind was a panic. It is now `EIO`.
- A call with an empty name aborted its host. Reading had missed that; a test that makes calls up found it in its 21st seed.
  Hosts now vet what they are asked (`fs::hosting::vetting`). [Answers are vetted too](bugs/members-message-aborts-node.md).
- A call that named a view from the far future held up every relayed call behind it for good. It is dropped after 15 s.
- A master relayed calls to a slow member until 256 MB were queued for it, and could be made to close a third member's
  connection with a call that fitted only on the way in. It refuses both.
- A member's name, lease and list of lost masters had no bound but the frame's.

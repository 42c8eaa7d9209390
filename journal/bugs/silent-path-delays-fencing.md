+++
status = "fixed"
+++

# A silent path slowed every fencing

Each fencing ended with a preempt of the parked key. As a rule nobody has that, so each path answered with a conflict, and the command went on to the next path. One silent path then held the fencing up.

| | The preempt | The survivor's wait |
|---|---|---|
| No silent path | 1.1 s | 5.1 s |
| A silent standby path | 10.5 s, 15.4 s | 15.4 s, 20.4 s |
| The same, with the fix | 1.4 s | 8.4 s |

Now only keys that the device lists are preempted. It was shown, and the fix tried once, in a guest with Linux's own target behind iSCSI and dm-multipath. The suite has no such guest yet. The model of an array counts the preempts, in `only_keys_that_the_device_has_are_preempted`.

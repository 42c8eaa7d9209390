+++
status = "open"
class = "hangs"
issue = "**A node that keeps pausing for under 4 s is never fenced, and stalls all who share its files**, as on a machine that is swapping. Unmount it, or run `glockworks fence`."
races = ["stuttering-node-is-kept"]
+++

# A node that keeps pausing is never fenced

A node that only followed a log stood still for 3 s at a time, and ran for 0.3 s. Other nodes' appends waited for 24 s of 26, in both runs. Each pulse sets a member's silence back to zero.

To add the silences up would be short. But it would fence a node that holds nobody up, and one pause of 4 s must cost nothing. The cure is to add up the time that other nodes' calls wait for it, which no message carries yet.
A host should first lose its hosting, which needs no fencing.

+++
topic = "fencing"
+++

# What one failure costs

With the shorter silences alone, on 16 nodes at 60 tasks a second, the longest call on a healthy node took 0.99 and 1.35 s for a frozen master, 5.1 s for a frozen node, and 5.2 s for five.

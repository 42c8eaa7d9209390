+++
status = "open"
class = "hangs"
issue = "**A healthy node is fenced at once if its connections are refused and its sentry's datagrams are lost too.** Have firewalls drop packets, and not reject them."
scripts = ["rejecting-firewall-fences-node"]
+++

# A brief firewall that resets TCP and stops UDP gets a healthy node fenced

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for brief resets](brief-resets-fence-node.md) has left, and breaks P73.

## The cause

`Sentry::says_alive` takes 0.2 s of silence for a no.

## What is left to try

Take only a refusal of the datagram or the sentry's own word for a death, and give silence its 5 s.

## The test

[`rejecting-firewall-fences-node`](../../tests/bugs/hangs/rejecting-firewall-fences-node.py) does that for two seconds.

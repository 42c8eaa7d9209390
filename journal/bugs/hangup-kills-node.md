+++
status = "fixed"
+++

# A shutdown's `SIGHUP` kills a node that was mounted by hand

Found by running the manual's steps under systemd.

## How it shows

The manual had the operator type `mount /mnt/farm`, so the node lived in that login's scope. At a shutdown systemd sends each process of such a scope `SIGTERM`, and at once `SIGHUP`.
The node died of the second, in the middle of its clean stop. A file that had not been synced was gone in 3 runs of 3, and the fence agent was run, so a machine that was told to reboot stayed off.

## The fix

`SIGHUP` is a clean stop, as `SIGTERM` is, and the process that restarts a node outlives it. To ignore it in the node would have cured the shutdown too, but would leave a node in the foreground running after its terminal had gone.

By reading, a login's scope is stopped without regard to the jobs' runner. So the manual now says `systemctl start mnt-farm.mount`.

## The test

[`hangup-kills-node`](../../tests/bugs/lost/hangup-kills-node.py) sends both signals to the three processes of the scope.

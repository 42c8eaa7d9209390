+++
status = "fixed"
+++

# libblkid's cache makes every NFS handle stale

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

After a quick restart on a machine with another mount, each handle gives `ESTALE`. The tester met it unaided in 7 of 228 restarts.

## The cause

Ganesha puts the UUID of the mount's loop device into each handle. libblkid believes its cache for 2 s, and so gave the UUID of that device's last user.

## The fix

Ganesha runs with `BLKID_FILE=/dev/null`, so it reads the device.

## The test

[`blkids-cache-makes-nfs-handles-stale`](../../tests/bugs/wrong/blkids-cache-makes-nfs-handles-stale.py) shows it on release 0.7.0, and passes now. It writes the cache itself, since the tester's script had to wait for a device to be reused.

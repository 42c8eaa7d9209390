+++
status = "fixed"
+++

# `snapshot mount` reads another configuration than it was given

## How it shows

An independent tester, with the recorder, found it in a run on loop devices. The folder had a `server.toml` for the device, and a `cluster.toml` for a store. Three snapshots passed `fsck`, and their mounts failed with "holds no disk; restore it, or make a blank one".

In the script the only configuration is `farm.toml`, and the mount fails with "cannot read cluster.toml". It showed in 3 runs of 3, and in 0 of 3 with the usual name.

## The promise

P231: a snapshot mounts. `docs/deployment.md` lets `--config` say where the file is.

## The cause

`Config` remembers only its folder, and `Config::path` (`crates/cli/src/config.rs`) adds the usual name. `start_server` (`crates/cli/src/snapshot/mount.rs`) gives that path to the server, so by reading `--foreground` avoids it.
By reading, `certify` copies the wrong file for the same reason.

## The fix

`Config` keeps its file's name.

## The cost

None.

## The test

[`snapshot-mount-ignores-config-name`](../../tests/bugs/answers/snapshot-mount-ignores-config-name.py) showed it on release 0.5.0, and passes now.

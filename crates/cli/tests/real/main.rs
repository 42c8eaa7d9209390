//! Tests of the real program: real processes, sockets, etcd and mounts. They need root.

mod commands;
mod farm;
mod lock_faults;
mod self_checks;
mod strangers;

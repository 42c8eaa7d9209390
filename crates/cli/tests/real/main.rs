//! Tests of the real program: real processes, sockets, etcd and mounts. They need root.

mod commands;
mod deployment;
mod farm;
mod lock_faults;
mod mishaps;
mod self_checks;
mod starved;
mod strangers;
mod upkeep;
mod workloads;

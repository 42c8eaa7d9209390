// needs: kind=busy cores=4 seconds=10
//! Tests of the real program: real processes, sockets, etcd and mounts. They need root.

mod backups;
mod bad_input;
mod bystanders;
mod ceph;
mod closes;
mod commands;
mod deployment;
mod device;
mod durability;
mod farm;
mod floods;
mod fstab;
mod large_packets;
mod lock_faults;
mod mishaps;
mod monitoring;
mod names;
mod orders;
mod permissions;
mod publishers;
mod rejoining;
mod releases;
mod revoking;
mod seeing;
mod self_checks;
mod sizes;
mod snapshots;
mod starved;
mod strangers;
mod transfers;
mod unprivileged;
mod upgrades;
mod upkeep;
mod ways;
mod workloads;

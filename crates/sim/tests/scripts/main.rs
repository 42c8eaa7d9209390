//! Short stories about the file system, each told under several seeds' timings.
//!
//! After each, everything is deleted, the space must come back, and fsck must find nothing.

mod bad_links;
mod births;
mod bridges;
mod claims;
mod contention;
mod crashes;
mod crowds;
mod dead_controllers;
mod directory_locks;
mod economy;
mod followers;
mod full;
mod full_store;
mod going_back;
mod growing;
mod guesses;
mod hostile_peers;
mod late_replies;
mod late_writes;
mod long_queues;
mod long_scans;
mod lost_masters;
mod lost_races;
mod moves;
mod opens;
mod outages;
mod overlaps;
mod punches;
mod races;
mod reaping;
mod refusals;
mod regressions;
mod second_passes;
mod shared_cache;
mod slow_disks;
mod spares;
mod stage;
mod stalls;
mod stores;
mod sums;
mod tails;
mod working_directories;
mod young_files;
mod zeros;

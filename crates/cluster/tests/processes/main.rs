//! Real masters and members on real sockets, with the disk and the view store in memory. Faults
//! that need a network of their own, and the timings, are the simulator's to check.

mod agents;
mod calls;
mod damage;
mod etcd;
mod leaving;
mod membership;
mod oversize;
mod power;
mod records;
mod rig;
mod the_past;
mod turns;

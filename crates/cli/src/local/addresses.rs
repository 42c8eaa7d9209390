//! A loopback address for each process, so that a firewall rule can cut off exactly one.

use std::net::{IpAddr, Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

use super::Service;
use super::ceph::Daemon;
use crate::config::{MASTER_PORT, STORE_PORT};

pub const MAX_MASTERS: u16 = 64;
pub const MAX_NODES: u16 = 1750;
pub const MAX_CLIENTS: u16 = 2000;

const BLOCK_BITS: u32 = 12;

/// One cluster's 4,096 addresses.
#[derive(Clone, Copy)]
pub struct Block(pub Ipv4Addr);

impl Block {
    /// Any block but the first and last, in which no other cluster is running.
    pub fn pick() -> Result<Self> {
        let loopback = Ipv4Addr::new(127, 0, 0, 0).to_bits();
        std::iter::repeat_with(|| rand::random_range(1..4095) << BLOCK_BITS)
            .take(100)
            .map(|offset| Self(Ipv4Addr::from_bits(loopback | offset)))
            .find(|block| {
                TcpListener::bind((block.of(Service::Store), STORE_PORT)).is_ok()
                    && TcpListener::bind((block.of(Service::Master(0)), MASTER_PORT)).is_ok()
            })
            .context("cannot listen on loopback addresses; is the interface lo up?")
    }

    pub fn of(self, service: Service) -> IpAddr {
        match service {
            Service::Store => self.at(0, 0),
            Service::Ceph(Daemon::Manager) => self.at(0, 19),
            Service::Ceph(Daemon::Monitor(index)) => self.at(0, 29 + index),
            Service::Ceph(Daemon::Osd(index)) => self.at(0, 39 + index),
            Service::Etcd(index) => self.at(0, 9 + index),
            Service::Master(index) => self.at(0, 99 + index),
            Service::Node(index) => self.at(1, index),
        }
    }

    pub fn of_client(self, index: u16) -> IpAddr {
        self.at(8, index)
    }

    /// Rows of 250, so that no address ends in 0 or 255.
    fn at(self, row: u16, index: u16) -> IpAddr {
        let offset = (row + index / 250) * 256 + index % 250 + 1;
        Ipv4Addr::from_bits(self.0.to_bits().wrapping_add(offset.into())).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_largest_cluster_fits_in_its_block_with_no_address_used_twice() {
        let block = Block(Ipv4Addr::new(127, 3, 16, 0));
        let all: Vec<_> = (0..MAX_NODES)
            .map(Service::Node)
            .chain((0..MAX_MASTERS).map(Service::Master))
            .chain((0..5).map(Service::Etcd))
            .chain([Service::Store])
            .map(|service| block.of(service))
            .chain((0..MAX_CLIENTS).map(|client| block.of_client(client)))
            .collect();
        let distinct: BTreeSet<_> = all.iter().collect();
        assert_eq!(distinct.len(), all.len());
        assert!(**distinct.last().unwrap() < Ipv4Addr::new(127, 3, 32, 0));
    }
}

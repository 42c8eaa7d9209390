//! Servers' addresses as people write them: an IP address or a machine's name, with or without a port.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use serde::{Deserialize, Deserializer};

/// The kernel refuses TCP to a multicast address at once, and sends nothing.
const FIRST_STAND_IN: Ipv4Addr = Ipv4Addr::new(239, 255, 255, 0);

/// With the text that it came from, so that a file which is saved again keeps its names.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address<const USUAL_PORT: u16> {
    pub socket: SocketAddr,
    pub typed: String,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAddress {
    #[error("{0:?} is no address; write one such as 192.0.2.1, nas or nas:7400")]
    Malformed(String),
    #[error("cannot find the machine {0} ({1}); check its name, or add it to /etc/hosts")]
    Unknown(String, String),
    #[error("{0} has several addresses, {1:?}; write the one that the cluster is to use")]
    Ambiguous(String, BTreeSet<IpAddr>),
    #[error("{0} is {1} here, which no other machine can reach; correct that in /etc/hosts")]
    OnlyLocal(String, IpAddr),
}

impl<const USUAL_PORT: u16> std::str::FromStr for Address<USUAL_PORT> {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let typed = text.trim().to_owned();
        let bare = typed.parse::<IpAddr>().map(|ip| (ip, USUAL_PORT).into());
        let literal =
            bare.or_else(|_| typed.parse()).or_else(|_| format!("{typed}:{USUAL_PORT}").parse());
        let socket = literal.or_else(|_| {
            let (name, port) =
                name_and_port(&typed, USUAL_PORT).ok_or(BadAddress::Malformed(typed.clone()))?;
            let found = (name, port).to_socket_addrs();
            let found =
                found.map_err(|error| BadAddress::Unknown(name.into(), error.to_string()))?;
            choose(name, found.map(|it| it.ip()).collect()).map(|ip| (ip, port).into())
        })?;
        Ok(Self { socket, typed })
    }
}

impl<const USUAL_PORT: u16> TryFrom<String> for Address<USUAL_PORT> {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

/// The resolver would take a mistyped address such as `10.1` or `10.0.0.010` for some other machine's.
fn name_and_port(text: &str, usual_port: u16) -> Option<(&str, u16)> {
    let (name, port) = match text.split_once(':') {
        Some((name, port)) => (name, port.parse().ok()?),
        None => (text, usual_port),
    };
    let is_a_name = name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        && name.contains(|it: char| it.is_ascii_alphabetic());
    is_a_name.then_some((name, port))
}

/// Every machine must choose the same, whatever order its resolver prefers.
fn choose(name: &str, mut found: BTreeSet<IpAddr>) -> Result<IpAddr, BadAddress> {
    if found.iter().any(IpAddr::is_ipv4) {
        found.retain(IpAddr::is_ipv4);
    }
    match found.first().filter(|_| found.len() == 1) {
        // Debian gives a machine's own name such an address.
        Some(&ip) if ip.is_loopback() && name != "localhost" => {
            Err(BadAddress::OnlyLocal(name.into(), ip))
        }
        Some(&ip) => Ok(ip),
        None => Err(BadAddress::Ambiguous(name.into(), found)),
    }
}

pub fn one<'a, D: Deserializer<'a>, const PORT: u16>(from: D) -> Result<SocketAddr, D::Error> {
    Ok(Address::<PORT>::deserialize(from)?.socket)
}

/// A machine whose name has gone keeps its place in the list, with an address that nothing can reach.
pub fn list<'a, D: Deserializer<'a>, const PORT: u16>(
    from: D,
) -> Result<Vec<SocketAddr>, D::Error> {
    let found = Vec::from_iter(Vec::<String>::deserialize(from)?.iter().map(|it| it.parse()));
    // Any quorum then has a member that is known, so the name need not be looked up again.
    let most_are_known = 2 * found.iter().flatten().count() >= found.len();
    let place = |(index, found): (usize, Result<Address<PORT>, _>)| match found {
        Ok(address) => Ok(address.socket),
        Err(error @ BadAddress::Unknown(..)) if most_are_known => {
            eprintln!("Going on without one server: {error}.");
            Ok((Ipv4Addr::from_bits(FIRST_STAND_IN.to_bits() + index as u32), PORT).into())
        }
        Err(error) => Err(serde::de::Error::custom(error)),
    };
    found.into_iter().enumerate().map(place).collect()
}

/// False for what [`list`] gives a machine that it cannot find.
pub fn is_known(address: &SocketAddr) -> bool {
    !matches!(address.ip(), IpAddr::V4(ip) if ip.is_multicast() && ip >= FIRST_STAND_IN)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<String, BadAddress> {
        text.parse::<Address<7400>>().map(|it| it.socket.to_string())
    }

    #[test]
    fn the_port_may_be_left_out() {
        for text in ["127.0.0.1", " 127.0.0.1:7400 ", "localhost", "localhost:7400"] {
            assert_eq!(read(text).unwrap(), "127.0.0.1:7400");
        }
        for text in ["::1", "[::1]", "[::1]:7400"] {
            assert_eq!(read(text).unwrap(), "[::1]:7400");
        }
        assert_eq!(read("localhost:9").unwrap(), "127.0.0.1:9");
    }

    #[test]
    fn a_mistyped_address_is_not_taken_for_another() {
        for text in [
            "",
            "10.1",
            "10.0.0.010",
            "10.0.0.256",
            "7400",
            "nas:",
            "nas:99999",
            "a, b",
            "tcp://nas",
        ] {
            assert_eq!(read(text), Err(BadAddress::Malformed(text.into())));
        }
    }

    #[test]
    fn a_name_must_mean_one_address_that_others_can_reach() {
        let among =
            |ips: &[&str]| choose("nas", ips.iter().map(|ip| ip.parse().unwrap()).collect());
        assert_eq!(among(&["2001:db8::1", "192.0.2.1"]), Ok([192, 0, 2, 1].into()));
        assert!(matches!(among(&["192.0.2.1", "192.0.2.2"]), Err(BadAddress::Ambiguous(..))));
        assert!(matches!(among(&["127.0.1.1"]), Err(BadAddress::OnlyLocal(..))));
    }
}

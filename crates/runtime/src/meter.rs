//! What the kernel knows about how well a TCP connection carries what is sent on it.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

/// In bytes a second. The probes of a link that is in doubt need about this much.
const LEAST_PACE: u64 = 64 << 10;

/// The other machine's kernel acknowledges packets by itself, so a busy or paused process at either
/// end changes none of this. The counts are of the connection's whole life, and wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    /// Tells this connection from the ones before it.
    pub connection: u64,
    /// A smoothed average, and the mean deviation from it.
    pub round_trip: Duration,
    pub deviation: Duration,
    pub delivered_packets: u32,
    pub delivered_bytes: u64,
    /// Those that were sent again, less those that the other side says it got twice.
    pub lost_packets: u32,
    /// A packet has timed out, and has not got through yet.
    pub is_stalled: bool,
}

/// Reads one socket, from any thread. It does not keep the socket open.
#[derive(Clone)]
pub struct Meter {
    socket: Weak<OwnedFd>,
    connection: u64,
}

impl Meter {
    pub(crate) fn new(socket: &Arc<OwnedFd>) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let connection = CONNECTIONS.fetch_add(1, Ordering::Relaxed);
        Self { socket: Arc::downgrade(socket), connection }
    }

    /// What the largest packet that it sends can carry.
    pub fn packet_bytes(&self) -> Option<usize> {
        Some(tcp_state(&*self.socket.upgrade()?)?.tcpi_snd_mss as usize)
    }

    /// Starts congestion control afresh if it has slowed the connection to a crawl. BBR can take heavy
    /// loss for a policer, and then keeps to a few packets a second for long after the loss has ended.
    pub fn end_crawl(&self) {
        let Some(socket) = self.socket.upgrade() else { return };
        if tcp_state(&socket).is_some_and(|state| is_crawling(&state))
            && let Ok(usual) = tcp_congestion(&*socket)
        {
            // Only a change of algorithm resets it. Every kernel has this one, and it will do if
            // there is no way back.
            _ = set_tcp_congestion(&*socket, "reno");
            _ = set_tcp_congestion(&*socket, &usual);
        }
    }

    /// `None` if the socket has been closed, or is not TCP.
    pub fn read(&self) -> Option<Reading> {
        let state = tcp_state(&*self.socket.upgrade()?)?;
        Some(Reading {
            connection: self.connection,
            round_trip: Duration::from_micros(state.tcpi_rtt.into()),
            deviation: Duration::from_micros(state.tcpi_rttvar.into()),
            delivered_packets: state.tcpi_delivered,
            delivered_bytes: state.tcpi_bytes_acked,
            lost_packets: state.tcpi_total_retrans.wrapping_sub(state.tcpi_dsack_dups),
            is_stalled: state.tcpi_retransmits > 0,
        })
    }
}

/// A link that is really slow still carries a packet in each round trip.
fn is_crawling(state: &libc::tcp_info) -> bool {
    state.tcpi_pacing_rate < LEAST_PACE
        && state.tcpi_pacing_rate * u64::from(state.tcpi_rtt) / 1_000_000
            < u64::from(state.tcpi_snd_mss)
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this option")]
fn tcp_state(socket: &OwnedFd) -> Option<libc::tcp_info> {
    let (socket, mut size) = (socket.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the structure is all integers, and the call writes no more than `size` bytes of it.
    unsafe {
        let mut state: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut state).cast();
        let result = libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut size);
        (result == 0).then_some(state)
    }
}

//! Asking a fenced machine whether its kernel still has pages of the volume.
//!
//! A node begins to drop them before its lease ends, but gigabytes take seconds. So a *sentry* on
//! its machine, which outlives the daemon, says whether that is still going on, and the node's locks
//! wait for that, up to a limit. A machine that cannot be heard leaves only the lease to go by.
//!
//! The datagrams carry two secrets from the view, so a stranger can neither ask nor answer.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use glockworks_runtime::{now, random, sleep};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};

const ASKING_INTERVAL: Duration = Duration::from_millis(10);
/// Questions are counted, and not timed, so that a pause of the asker is not taken for silence.
/// Each dead machine costs the first count. The second applies once the sentry has been heard.
const UNANSWERED_AT_FIRST: u32 = 20;
const UNANSWERED_LATER: u32 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sentry {
    pub port: u16,
    pub question: u64,
    pub answer: u64,
}

impl Sentry {
    /// A new sentry, and the socket on which it is to stand.
    pub fn bind(ip: IpAddr) -> io::Result<(Self, UdpSocket)> {
        let (question, answer) = (random(), random());
        let socket = listen_for(question, SocketAddr::new(ip, 0))?;
        // Only now, or it could have been given the port of another sentry.
        socket.set_reuse_port(true)?;
        let socket = UdpSocket::from(socket);
        Ok((Self { port: socket.local_addr()?.port(), question, answer }, socket))
    }

    /// Blocks for good, and answers on the socket that has this sentry's port.
    pub fn stand(self, socket: &UdpSocket, is_dropping_pages: impl Fn() -> bool) -> ! {
        loop {
            let mut heard = [0; 8];
            if let Ok((8, asker)) = socket.recv_from(&mut heard)
                && heard == self.question.to_le_bytes()
            {
                let _asked_again = socket.send_to(&self.reply(is_dropping_pages()), asker);
            }
        }
    }

    /// Ends when `machine` is no longer dropping pages, or does not say. Fails if no route leads there,
    /// or if after `limit` it is still at it, or there is still no socket to ask with.
    pub(crate) async fn outwait(
        self,
        (own_ip, own_sentry): (IpAddr, Option<Self>),
        machine: IpAddr,
        limit: Duration,
    ) -> io::Result<()> {
        let began = now();
        let socket = loop {
            let listen = |port| listen_for(self.answer, SocketAddr::new(own_ip, port));
            // A user can take every free port, but cannot share our own sentry's. Once the new socket
            // is connected, it gets only what its peer sends.
            match listen(0).or_else(|error| listen(own_sentry.ok_or(error)?.port)) {
                Err(_) if began.elapsed() < limit => sleep(ASKING_INTERVAL).await,
                outcome => break UdpSocket::from(outcome?),
            }
        };
        socket.set_nonblocking(true)?;
        socket.connect(SocketAddr::new(machine, self.port))?;
        let (mut questions_left, mut heard) = (UNANSWERED_AT_FIRST, [0; 9]);
        while questions_left > 0 {
            let _as_if_lost = socket.send(&self.question.to_le_bytes());
            questions_left -= 1;
            sleep(ASKING_INTERVAL).await;
            match socket.recv(&mut heard) {
                Ok(9) if heard == self.reply(true) && began.elapsed() > limit => {
                    return Err(io::Error::other("it is still dropping them"));
                }
                Ok(9) if heard == self.reply(true) => questions_left = UNANSWERED_LATER,
                Ok(9) if heard == self.reply(false) => break,
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => break,
                Ok(_) | Err(_) => {}
            }
        }
        Ok(())
    }

    fn reply(self, is_dropping_pages: bool) -> [u8; 9] {
        let mut reply = [is_dropping_pages.into(); 9];
        reply[..8].copy_from_slice(&self.answer.to_le_bytes());
        reply
    }
}

/// The kernel drops whatever does not begin with `secret`, so a stranger's flood cannot fill the queue.
fn listen_for(secret: u64, address: SocketAddr) -> io::Result<Socket> {
    const UDP_HEADER_BYTES: u32 = 8;
    let load = |offset| SockFilter::new(0x20, 0, 0, UDP_HEADER_BYTES + offset);
    let skip_unless = |word, steps| SockFilter::new(0x15, 0, steps, word);
    let keep = |bytes| SockFilter::new(0x06, 0, 0, bytes);
    // A filter reads its words with the high byte first.
    let words = secret.swap_bytes();
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.attach_filter(&[
        load(0),
        skip_unless((words >> 32) as u32, 3),
        load(4),
        skip_unless(words as u32, 1),
        keep(u32::MAX),
        keep(0),
    ])?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::SeqCst;

    use glockworks_runtime::{block_on, timeout};

    use super::*;

    const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    /// Waits for a sentry that knows the secret `answer`, and always says that pages are being
    /// dropped. Also returns how often it was asked.
    fn outwait_an_endless_purge(answer: u64) -> (io::Result<()>, u32) {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let sentry = Sentry { answer: 2, ..sentry };
        let asked = Arc::new(AtomicU32::new(0));
        let count = Arc::clone(&asked);
        std::thread::spawn(move || {
            Sentry { answer, ..sentry }.stand(&socket, || count.fetch_add(1, SeqCst) < u32::MAX)
        });
        let wait = sentry.outwait((HERE, None), HERE, Duration::from_millis(500));
        let outcome = block_on(async { timeout(Duration::from_secs(60), wait).await }).unwrap();
        (outcome, asked.load(SeqCst))
    }

    #[test]
    fn a_stranger_on_the_sentrys_port_cannot_hold_the_locks() {
        let (outcome, asked) = outwait_an_endless_purge(3);
        assert!(outcome.is_ok() && asked <= UNANSWERED_AT_FIRST);
    }

    #[test]
    fn only_a_question_takes_room_in_the_queue() {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let asker = UdpSocket::bind((HERE, 0)).unwrap();
        asker.connect((HERE, sentry.port)).unwrap();
        for bit in 0..64 {
            asker.send(&(sentry.question ^ 1 << bit).to_le_bytes()).unwrap();
        }
        asker.send(&sentry.question.to_le_bytes()).unwrap();
        let mut heard = [0; 8];
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.recv(&mut heard).unwrap();
        assert_eq!(heard, sentry.question.to_le_bytes());
    }

    /// The wait may also end because the sentry's thread is too late to be heard.
    #[test]
    fn an_endless_purge_does_not_hold_the_locks_for_good() {
        let _ends_either_way = outwait_an_endless_purge(2);
    }
}

//! Asking a fenced machine whether its kernel still has pages of the volume.
//!
//! A node begins to drop them before its lease ends, but gigabytes take seconds. So a *sentry* on
//! its machine, which outlives the daemon, says whether that is still going on, and the node's locks
//! wait for that, up to a limit. A machine that cannot be heard leaves only the lease to go by.
//!
//! When the daemon is dead and the kernel has nothing left, the sentry says that too. Nothing can then
//! use the lease, so the locks need not wait for it.
//!
//! From level 15, a master that is refused at a member's port also asks it whether that member lives.
//!
//! Every datagram carries a secret from the view, so a stranger can neither ask nor answer. That last
//! answer carries a second, which has never been sent before, so not even an eavesdropper can give it.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use glockworks_lock::Incarnation;
use glockworks_runtime::{now, random, sleep, timeout};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};

const ASKING_INTERVAL: Duration = Duration::from_millis(10);
/// Questions are counted, and not timed, so that a pause of the asker is not taken for silence.
/// Each dead machine costs the first count. The second applies once the sentry has been heard.
const UNANSWERED_AT_FIRST: u32 = 20;
const UNANSWERED_LATER: u32 = 200;
/// So that a flood of them cannot stop the event loop.
const MOST_WAITING_ANSWERS: u32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sentry {
    pub port: u16,
    pub question: u64,
    pub farewell: u64,
}

/// What is left of a node on its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remains {
    /// Whatever it may have under its lease.
    Leased,
    BeingDropped,
    /// The daemon is dead, and no call, name, attribute or page will ever be served again.
    Nothing,
}

/// A member's own address and sentry.
type Asker = (IpAddr, Option<Sentry>);

impl Sentry {
    /// A new sentry, and the socket on which it is to stand.
    pub fn bind(ip: IpAddr) -> io::Result<(Self, UdpSocket)> {
        let (question, farewell) = (random(), random().max(2));
        let socket = listen_for(question, SocketAddr::new(ip, 0))?;
        // Only now, or it could have been given the port of another sentry.
        socket.set_reuse_port(true)?;
        let socket = UdpSocket::from(socket);
        Ok((Self { port: socket.local_addr()?.port(), question, farewell }, socket))
    }

    /// Blocks for good, and answers on the socket that has this sentry's port.
    pub fn stand(
        self,
        socket: &UdpSocket,
        remains: impl Fn() -> Remains,
        after_farewell: impl Fn(),
        is_alive: impl Fn(Incarnation) -> bool,
    ) -> ! {
        loop {
            let mut heard = [0; 16];
            let Ok((length, asker)) = socket.recv_from(&mut heard) else { continue };
            let word = (u128::from_le_bytes(heard) >> 64) as u64;
            if heard != self.datagram(word) {
                continue;
            }
            if length == heard.len() {
                let answer = if is_alive(Incarnation(word)) { word } else { 0 };
                let _asked_again = socket.send_to(&self.datagram(answer), asker);
            } else {
                let remains = remains();
                let _asked_again = socket.send_to(&self.reply(remains), asker);
                if remains == Remains::Nothing {
                    after_farewell();
                }
            }
        }
    }

    /// Ends when `machine` is no longer dropping pages, or does not say. Fails if no route leads there,
    /// or if after `limit` it is still at it, or there is still no socket to ask with.
    pub(crate) async fn outwait(
        self,
        asker: Asker,
        machine: IpAddr,
        limit: Duration,
    ) -> io::Result<()> {
        let began = now();
        let socket = self.connect(asker, machine, limit).await?;
        let mut questions_left = UNANSWERED_AT_FIRST;
        while questions_left > 0 {
            questions_left -= 1;
            match self.ask(&socket).await {
                Ok(Some(Remains::BeingDropped)) if began.elapsed() > limit => {
                    return Err(io::Error::other("it is still dropping them"));
                }
                Ok(Some(Remains::BeingDropped)) => questions_left = UNANSWERED_LATER,
                Ok(Some(Remains::Leased | Remains::Nothing)) | Err(_) => break,
                Ok(None) => {}
            }
        }
        Ok(())
    }

    /// Whether `machine` says that `member` lives. No answer counts as a no.
    pub(crate) async fn says_alive(
        self,
        own: IpAddr,
        machine: IpAddr,
        member: Incarnation,
    ) -> bool {
        let Ok(socket) = self.connect((own, None), machine, Duration::ZERO).await else {
            return false;
        };
        let (question, mut heard) = (self.datagram(member.0), [0; 16]);
        for _ in 0..UNANSWERED_AT_FIRST {
            let _as_if_lost = socket.send(&question);
            sleep(ASKING_INTERVAL).await;
            match socket.recv(&mut heard) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return outcome.is_ok() && heard == question,
            }
        }
        false
    }

    /// Whether `machine` says within `limit` that nothing is left of its node.
    pub(crate) async fn hears_farewell(
        self,
        asker: Asker,
        machine: IpAddr,
        limit: Duration,
    ) -> bool {
        let farewell = async {
            let socket = self.connect(asker, machine, limit).await?;
            while self.ask(&socket).await? != Some(Remains::Nothing) {}
            io::Result::Ok(())
        };
        matches!(timeout(limit, farewell).await, Ok(Ok(())))
    }

    async fn connect(
        self,
        (own_ip, own_sentry): Asker,
        machine: IpAddr,
        limit: Duration,
    ) -> io::Result<UdpSocket> {
        let began = now();
        let socket = loop {
            let listen = |port| listen_for(self.question, SocketAddr::new(own_ip, port));
            // A user can take every free port, but cannot share our own sentry's. Once the new socket
            // is connected, it gets only what its peer sends.
            match listen(0).or_else(|error| listen(own_sentry.ok_or(error)?.port)) {
                Err(_) if began.elapsed() < limit => sleep(ASKING_INTERVAL).await,
                outcome => break UdpSocket::from(outcome?),
            }
        };
        socket.set_nonblocking(true)?;
        socket.connect(SocketAddr::new(machine, self.port))?;
        Ok(socket)
    }

    /// Fails if the machine says that no sentry is there.
    async fn ask(self, socket: &UdpSocket) -> io::Result<Option<Remains>> {
        let _as_if_lost = socket.send(&self.question.to_le_bytes());
        sleep(ASKING_INTERVAL).await;
        let (answers, mut heard) = ([Remains::Leased, Remains::BeingDropped], [0; 16]);
        let mut latest = Ok(None);
        // A sentry leaves after its farewell, and the kernel reports that ahead of answers that are waiting.
        for _ in 0..MOST_WAITING_ANSWERS {
            match socket.recv(&mut heard) {
                Ok(16) if heard == self.reply(Remains::Nothing) => {
                    return Ok(Some(Remains::Nothing));
                }
                Ok(16) if latest.is_ok() => {
                    let answer = answers.into_iter().find(|&remains| heard == self.reply(remains));
                    latest = latest.map(|earlier| answer.or(earlier));
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    latest = Err(error)
                }
                Ok(_) => {}
                Err(_) => break,
            }
        }
        latest
    }

    fn reply(self, remains: Remains) -> [u8; 16] {
        self.datagram(match remains {
            Remains::Leased => 0,
            Remains::BeingDropped => 1,
            Remains::Nothing => self.farewell,
        })
    }

    fn datagram(self, word: u64) -> [u8; 16] {
        (u128::from(word) << 64 | u128::from(self.question)).to_le_bytes()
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

    use glockworks_runtime::block_on;

    use super::*;

    const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    const LIMIT: Duration = Duration::from_millis(500);

    /// A sentry whose port always gives this reply. Also returns how often it has been asked.
    fn always(reply: fn(Sentry) -> [u8; 16]) -> (Sentry, Arc<AtomicU32>) {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let asked = Arc::new(AtomicU32::new(0));
        let count = Arc::clone(&asked);
        std::thread::spawn(move || {
            while let Ok((_, asker)) = socket.recv_from(&mut [0; 8]) {
                count.fetch_add(1, SeqCst);
                let _asked_again = socket.send_to(&reply(sentry), asker);
            }
        });
        (sentry, asked)
    }

    fn outwait(sentry: Sentry) -> io::Result<()> {
        let wait = sentry.outwait((HERE, None), HERE, LIMIT);
        block_on(async { timeout(Duration::from_secs(60), wait).await }).unwrap()
    }

    #[test]
    fn a_stranger_on_the_sentrys_port_cannot_hold_the_locks() {
        let (sentry, asked) =
            always(|it| Sentry { question: !it.question, ..it }.reply(Remains::BeingDropped));
        assert!(outwait(sentry).is_ok() && asked.load(SeqCst) <= UNANSWERED_AT_FIRST);
    }

    #[test]
    fn only_the_secret_that_was_never_sent_ends_a_lease_early() {
        let hears =
            |reply, limit| block_on(always(reply).0.hears_farewell((HERE, None), HERE, limit));
        assert!(hears(|it| it.reply(Remains::Nothing), 100 * LIMIT));
        assert!(!hears(|it| it.reply(Remains::Leased), LIMIT));
        assert!(!hears(|it| Sentry { farewell: it.question, ..it }.reply(Remains::Nothing), LIMIT));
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
        let _ends_either_way = outwait(always(|it| it.reply(Remains::BeingDropped)).0);
    }
}

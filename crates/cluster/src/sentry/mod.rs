//! Asking a fenced machine whether its kernel still has pages of the volume.
//!
//! A node begins to drop them before its lease ends, but gigabytes take seconds. So a *sentry* on
//! its machine, which outlives the daemon, says whether that is still going on, and the node's locks
//! wait for that, up to a limit. A machine that cannot be heard leaves only the lease to go by.
//!
//! When the daemon is dead and the kernel has nothing left, the sentry says that too. Nothing can then
//! use the lease, so the locks need not wait for it.
//!
//! A master that is refused at a member's port also asks it whether that member lives.
//!
//! Only those who have the secrets in the view can ask or answer: see [`datagram`].

mod datagram;

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use glockworks_lock::Incarnation;
use glockworks_runtime::{now, random, sleep, timeout};
use serde::{Deserialize, Serialize};

use self::datagram::{MOST_BYTES, Saying};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remains {
    /// Whatever it may have under its lease.
    Leased,
    BeingDropped,
    /// The daemon is dead, and no call, name, attribute or page will ever be served again.
    Nothing,
    /// The same, but programs have files open, so an agent is to cut the power.
    OpenFiles,
}

impl Remains {
    fn is_farewell(self) -> bool {
        matches!(self, Self::Nothing | Self::OpenFiles)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub ip: IpAddr,
    /// Its own, whose port it shares if there is no free one.
    pub sentry: Option<Sentry>,
}

impl Sentry {
    /// A new sentry, and the socket on which it is to stand.
    pub fn bind(ip: IpAddr) -> io::Result<(Self, UdpSocket)> {
        let sentry = Self { port: 0, question: random(), farewell: random().max(2) };
        let socket = sentry.listen(SocketAddr::new(ip, 0))?;
        // Only now, or it could have been given the port of another sentry.
        socket.set_reuse_port(true)?;
        let socket = UdpSocket::from(socket);
        Ok((Self { port: socket.local_addr()?.port(), ..sentry }, socket))
    }

    /// Answers on the socket that has this sentry's port. Blocks until nothing remains, and nobody
    /// needs to hear that any more.
    pub fn stand(
        self,
        socket: &UdpSocket,
        remains: impl Fn() -> Remains,
        after_farewell: impl Fn(),
        is_alive: impl Fn(Incarnation) -> bool,
    ) {
        let mut room = [0; MOST_BYTES];
        loop {
            let Ok((length, asker)) = socket.recv_from(&mut room) else { continue };
            let (heard, remains) = (&room[..length], remains());
            let (answer, is_of_remains) = match self.verify(heard) {
                Some((number, Saying::WhatRemains)) => {
                    (self.sign(number, Saying::Remains(remains)), true)
                }
                Some((number, Saying::DoesItLive(member))) => {
                    (self.sign(number, Saying::Lives(is_alive(member))), false)
                }
                Some((_, Saying::Dismissed)) if remains.is_farewell() => return,
                _ => continue,
            };
            let _asked_again = socket.send_to(&answer, asker);
            if is_of_remains && remains.is_farewell() {
                after_farewell();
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
        let mut talk = self.connect(asker, machine, limit).await?;
        let mut questions_left = UNANSWERED_AT_FIRST;
        while questions_left > 0 {
            questions_left -= 1;
            match talk.ask(Saying::WhatRemains).await {
                Ok(Some(Saying::Remains(Remains::BeingDropped))) => {
                    if began.elapsed() > limit {
                        return Err(io::Error::other("it is still dropping them"));
                    }
                    questions_left = UNANSWERED_LATER;
                }
                Ok(Some(_)) | Err(_) => break,
                Ok(None) => {}
            }
        }
        Ok(())
    }

    /// Whether `machine` says that `member` lives. No answer counts as a no.
    pub(crate) async fn says_alive(self, ip: IpAddr, machine: IpAddr, member: Incarnation) -> bool {
        self.insist(ip, machine, Saying::DoesItLive(member)).await == Some(Saying::Lives(true))
    }

    /// Lets a sentry go that has stayed for its farewell.
    pub(crate) async fn dismiss(self, ip: IpAddr, machine: IpAddr) {
        self.insist(ip, machine, Saying::Dismissed).await;
    }

    /// Waits up to `limit` for `machine` to say that nothing is left which could use its node's lease.
    pub(crate) async fn hear_farewell(
        self,
        asker: Asker,
        machine: IpAddr,
        limit: Duration,
    ) -> Option<Remains> {
        let farewell = async {
            let mut talk = self.connect(asker, machine, limit).await?;
            loop {
                if let Some(Saying::Remains(remains)) = talk.ask(Saying::WhatRemains).await?
                    && remains.is_farewell()
                {
                    return io::Result::Ok(remains);
                }
            }
        };
        timeout(limit, farewell).await.ok()?.ok()
    }

    /// Says it a few times, until there is an answer or no sentry.
    async fn insist(self, ip: IpAddr, machine: IpAddr, saying: Saying) -> Option<Saying> {
        let asker = Asker { ip, sentry: None };
        let mut talk = self.connect(asker, machine, Duration::ZERO).await.ok()?;
        for _ in 0..UNANSWERED_AT_FIRST {
            if let Some(answer) = talk.ask(saying).await.ok()? {
                return Some(answer);
            }
        }
        None
    }

    async fn connect(self, asker: Asker, machine: IpAddr, limit: Duration) -> io::Result<Talk> {
        let began = now();
        let socket = loop {
            let listen = |port| self.listen(SocketAddr::new(asker.ip, port));
            // A user can take every free port, but cannot share our own sentry's. Once the new socket
            // is connected, it gets only what its peer sends.
            match listen(0).or_else(|error| listen(asker.sentry.ok_or(error)?.port)) {
                Err(_) if began.elapsed() < limit => sleep(ASKING_INTERVAL).await,
                outcome => break UdpSocket::from(outcome?),
            }
        };
        socket.set_nonblocking(true)?;
        socket.connect(SocketAddr::new(machine, self.port))?;
        let first = random() >> 1;
        Ok(Talk { sentry: self, socket, open: first..first })
    }
}

struct Talk {
    sentry: Sentry,
    socket: UdpSocket,

    /// The numbers of the questions since the last that was answered. So no answer counts twice.
    open: Range<u64>,
}

impl Talk {
    /// Fails if the machine says that no sentry is there.
    async fn ask(&mut self, saying: Saying) -> io::Result<Option<Saying>> {
        let _as_if_lost = self.socket.send(&self.sentry.sign(self.open.end, saying));
        self.open.end += 1;
        sleep(ASKING_INTERVAL).await;
        let (mut latest, mut refusal, mut room) = (None, None, [0; MOST_BYTES]);
        // A sentry leaves after its farewell, and the kernel reports that ahead of answers that are waiting.
        for _ in 0..MOST_WAITING_ANSWERS {
            match self.socket.recv(&mut room) {
                Ok(length) => latest = self.answer_in(&room[..length]).or(latest),
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    refusal = Some(error)
                }
                Err(_) => break,
            }
            if matches!(latest, Some(Saying::Remains(it)) if it.is_farewell()) {
                return Ok(latest);
            }
        }
        refusal.map_or(Ok(latest), Err)
    }

    fn answer_in(&mut self, datagram: &[u8]) -> Option<Saying> {
        let (number, saying) = self.sentry.verify(datagram)?;
        // Our own question is signed too, and could be sent back.
        let is_answer = matches!(saying, Saying::Remains(_) | Saying::Lives(_));
        (is_answer && self.open.contains(&number)).then(|| {
            self.open.start = number + 1;
            saying
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::SeqCst;

    use glockworks_runtime::block_on;

    use super::datagram::PREFIX_BYTES;
    use super::*;

    const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    const ASKER: Asker = Asker { ip: HERE, sentry: None };

    const LIMIT: Duration = Duration::from_millis(500);

    /// A sentry whose port gives every question the same answer, signed with the secrets that `signer`
    /// makes of the true ones. Also returns how often it has been asked.
    fn always(remains: Remains, signer: fn(Sentry) -> Sentry) -> (Sentry, Arc<AtomicU32>) {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let asked = Arc::new(AtomicU32::new(0));
        let count = Arc::clone(&asked);
        std::thread::spawn(move || {
            let mut room = [0; MOST_BYTES];
            while let Ok((length, asker)) = socket.recv_from(&mut room) {
                count.fetch_add(1, SeqCst);
                let (number, _) = sentry.verify(&room[..length]).unwrap();
                let mut answer = signer(sentry).sign(number, Saying::Remains(remains));
                // Anybody can copy the part that passes the asker's filter.
                answer[..PREFIX_BYTES].copy_from_slice(&room[..PREFIX_BYTES]);
                let _asked_again = socket.send_to(&answer, asker);
            }
        });
        (sentry, asked)
    }

    fn outwait(sentry: Sentry) -> io::Result<()> {
        let wait = sentry.outwait(ASKER, HERE, LIMIT);
        block_on(async { timeout(Duration::from_secs(60), wait).await }).unwrap()
    }

    #[test]
    fn a_stranger_on_the_sentrys_port_cannot_hold_the_locks() {
        let (sentry, asked) =
            always(Remains::BeingDropped, |it| Sentry { question: !it.question, ..it });
        assert!(outwait(sentry).is_ok() && asked.load(SeqCst) <= UNANSWERED_AT_FIRST);
    }

    #[test]
    fn only_a_farewell_that_is_signed_with_both_secrets_ends_a_lease_early() {
        let hears = |remains, signer, limit| {
            block_on(always(remains, signer).0.hear_farewell(ASKER, HERE, limit)).is_some()
        };
        assert!(hears(Remains::Nothing, |it| it, 100 * LIMIT));
        assert!(!hears(Remains::Leased, |it| it, LIMIT));
        assert!(!hears(Remains::Nothing, |it| Sentry { farewell: it.question, ..it }, LIMIT));
    }

    #[test]
    fn only_a_question_takes_room_in_the_queue() {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let asker = UdpSocket::bind((HERE, 0)).unwrap();
        asker.connect((HERE, sentry.port)).unwrap();
        let question = sentry.sign(0, Saying::WhatRemains);
        for bit in 0..8 * PREFIX_BYTES {
            let mut other = question.clone();
            other[bit / 8] ^= 1 << (bit % 8);
            asker.send(&other).unwrap();
        }
        asker.send(&question).unwrap();
        let mut heard = [0; MOST_BYTES];
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let length = socket.recv(&mut heard).unwrap();
        assert_eq!(heard[..length], question);
    }

    /// The wait may also end because the sentry's thread is too late to be heard.
    #[test]
    fn an_endless_purge_does_not_hold_the_locks_for_good() {
        let _ends_either_way = outwait(always(Remains::BeingDropped, |it| it).0);
    }

    /// What an asker makes of `answer`, which is given its datagram, to each of two questions.
    fn heard(mut answer: impl FnMut(Sentry, &[u8]) -> Vec<u8>) -> [Option<Saying>; 2] {
        let (sentry, socket) = Sentry::bind(HERE).unwrap();
        let mut talk = block_on(sentry.connect(ASKER, HERE, LIMIT)).unwrap();
        [(); 2].map(|()| {
            let mut room = [0; MOST_BYTES];
            block_on(talk.ask(Saying::WhatRemains)).unwrap();
            let length = socket.recv(&mut room).unwrap();
            talk.answer_in(&answer(sentry, &room[..length]))
        })
    }

    #[test]
    fn whoever_reads_the_datagrams_can_neither_forge_an_answer_nor_repeat_one() {
        let dropping = Saying::Remains(Remains::BeingDropped);
        let true_answer = |it: Sentry, asked: &[u8]| it.sign(it.verify(asked).unwrap().0, dropping);
        assert_eq!(heard(true_answer), [Some(dropping); 2]);

        let mut first = None;
        let repeated = heard(|it, asked| first.get_or_insert(true_answer(it, asked)).clone());
        assert_eq!(repeated, [Some(dropping), None]);
        assert_eq!(heard(|_, asked| asked.to_vec()), [None; 2]);
        assert_eq!(heard(|_, asked| [&asked[..8], &1_u64.to_le_bytes()].concat()), [None; 2]);
        let altered = |it, asked: &[u8]| {
            let mut answer = true_answer(it, asked);
            *answer.last_mut().unwrap() = Remains::Nothing as u8;
            answer
        };
        assert_eq!(heard(altered), [None; 2]);
    }
}

//! Links that work, but badly: they delay packets, lose some, drop the large ones, or are reset.
//! And strangers, who talk nonsense to the cluster's ports or answer on one of them.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::inject::Injection;
use crate::cluster::process::names;
use crate::cluster::{Cut, Delay, Process};
use crate::time::{MILLISECOND, SECOND, now, pause, seconds, wait_until};

/// Long enough for a node that was fenced to come back and do its harm again, if it can.
const LENGTH: Range<u64> = 24_000..28_000;
/// The packets that a tunnel would still carry, of ordinary frames and of jumbo ones. The first is too
/// small for TLS to shake hands, and the last passes most of what a small farm says about locks.
const LARGEST_PACKETS: [u32; 3] = [1450, 3000, 8950];
const ANSWERS_OF_STRANGERS: [&[u8]; 3] =
    [b"SSH-2.0-stranger\r\n", b"NBDMAGICIHAVEOPT\0\x03and then nonsense, at some length", b""];

#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    /// Of 80 ms.
    SlightDelay,
    /// Of 0.2 s or more.
    Delay,
    /// Of 3 s.
    LongDelay,
    /// Of a quarter of the packets.
    Loss,
    SmallMtu,
}

/// What keeps one direction flawed.
#[expect(dead_code, reason = "they are only kept, and dropped")]
enum Spoiled {
    Delay(Delay),
    Cut(Cut),
}

impl Injection<'_> {
    fn any_flaw(&mut self) -> Flaw {
        [Flaw::Delay, Flaw::LongDelay, Flaw::Loss, Flaw::SmallMtu][self.random.random_range(0..4)]
    }

    /// Spoils a machine's own link, outwards, inwards or both.
    pub fn spoil_machine(&mut self, one: Process, flaw: Flaw) -> Result<()> {
        let others = self.stage.cluster.processes();
        let ways = [(true, false), (false, true), (true, true)][self.random.random_range(0..3)];
        self.spoil(one, &others, flaw, ways)
    }

    /// With any flaw, if none is given.
    pub fn spoil_between(
        &mut self,
        one: Process,
        others: &[Process],
        flaw: Option<Flaw>,
    ) -> Result<()> {
        let flaw = flaw.unwrap_or_else(|| self.any_flaw());
        self.spoil(one, others, flaw, (true, true))
    }

    pub fn spoil_way(&mut self, from: Process, to: Process, flaw: Flaw) -> Result<()> {
        self.spoil(from, &[to], flaw, (true, false))
    }

    fn spoil(
        &mut self,
        one: Process,
        others: &[Process],
        flaw: Flaw,
        (out, back): (bool, bool),
    ) -> Result<()> {
        let others: Vec<_> = others.iter().copied().filter(|&other| other != one).collect();
        let cluster = self.stage.cluster;
        let (near, far) = (cluster.addresses(&[one])?, cluster.addresses(&others)?);
        let largest = LARGEST_PACKETS[self.random.random_range(0..LARGEST_PACKETS.len())];
        let delay = match flaw {
            Flaw::SlightDelay => 80 * MILLISECOND,
            Flaw::LongDelay => 3 * SECOND,
            _ => [200, 200, 500, 1000][self.random.random_range(0..4)] * MILLISECOND,
        };
        let what = match flaw {
            Flaw::SlightDelay | Flaw::Delay | Flaw::LongDelay => {
                format!("delay packets by {:.2} s", seconds(delay))
            }
            Flaw::Loss => "drop a quarter of the packets".to_owned(),
            Flaw::SmallMtu => format!("drop packets of over {largest} bytes"),
        };
        let whom =
            if others.len() == 1 { names(&others) } else { format!("{} others", others.len()) };
        let mut spoiled = Vec::new();
        for (is_chosen, way, from, to) in [(out, "to", &near, &far), (back, "from", &far, &near)] {
            if is_chosen {
                self.note(format!("{what}, on {one}'s way {way} {whom}"));
                spoiled.push(match flaw {
                    Flaw::SlightDelay | Flaw::Delay | Flaw::LongDelay => {
                        Spoiled::Delay(Delay::new(from, to, delay)?)
                    }
                    Flaw::Loss => Spoiled::Cut(Cut::of_share(from, to, 25)?),
                    Flaw::SmallMtu => Spoiled::Cut(Cut::of_large_packets(from, to, largest)?),
                });
            }
        }
        (self.fault.costs_once, self.fault.ends_cleanly) = (true, true);
        // A link between two processes may carry nothing long until it has to start afresh.
        if let (Flaw::SmallMtu, [_]) = (flaw, &others[..]) {
            let ended = end_connections(&["src", &near[0], "dst", &far[0]])?;
            if ended == 0 {
                self.report_no_effect("no connection could be ended");
            }
        }
        pause(self.length(LENGTH)).inspect(|()| self.note("heal"))
    }

    /// Ends all of a process's connections a few times, as a firewall that restarts would.
    pub fn reset_connections(&mut self, process: Process) -> Result<()> {
        let address = self.stage.cluster.addresses(&[process])?.remove(0);
        let mut ended_in_all = 0;
        self.fault.ends_cleanly = true;
        for _ in 0..self.random.random_range(1..=4) {
            let ended = end_connections(&["src", &address])?;
            self.note(format!("reset {ended} connections of {process}"));
            ended_in_all += ended;
            pause(self.length(0..1500))?;
        }
        if ended_in_all == 0 {
            self.report_no_effect(format!("no connection of {process} could be ended"));
        }
        Ok(())
    }

    /// Some connections hang up after their nonsense, and some stay.
    pub fn send_garbage(&mut self) -> Result<()> {
        let mut processes = self.stage.cluster.processes();
        processes.retain(|process| !matches!(process, Process::Etcd(_)));
        let (mut ports, mut lingering) = (Vec::new(), Vec::new());
        for process in processes {
            ports.extend(self.ports_of(process)?);
        }
        self.note(format!("send garbage to {} ports", ports.len()));
        let mut sent = 0;
        for turn in 0..200 {
            let Some(port) = ports.choose(&mut self.random) else { break };
            let Ok(mut stream) = TcpStream::connect_timeout(port, Duration::from_millis(100))
            else {
                continue;
            };
            let mut garbage = vec![0; 1 << self.random.random_range(0..17)];
            self.random.fill(&mut garbage[..]);
            // How TLS, NBD and the cluster's own protocol begin.
            let opening: &[u8] =
                [&b"\x16\x03\x01"[..], b"\0\0\0\x03IHAVEOPT", b"glockwrk", b""][turn % 4];
            stream.set_nonblocking(true)?;
            let _hung_up = stream.write_all(&[opening, &garbage].concat());
            sent += 1;
            lingering.extend(self.random.random::<bool>().then_some(stream));
            pause(15 * MILLISECOND)?;
        }
        if sent == 0 {
            self.report_no_effect("no port took a connection");
        }
        Ok(())
    }

    /// Restarts the store, and lets a stranger answer on its port in between.
    pub fn squat_on_store(&mut self) -> Result<()> {
        let ports = self.ports_of(Process::Store)?;
        (self.fault.costs_once, self.fault.ends_cleanly) = (true, true);
        self.kill(&[Process::Store])?;
        let listeners = ports.iter().map(TcpListener::bind).collect::<io::Result<Vec<_>>>();
        let listeners = listeners.context("a stranger cannot have the store's port")?;
        listeners.iter().try_for_each(|listener| listener.set_nonblocking(true))?;
        let (began, mut callers) = (now(), Vec::new());
        // Each kind of answer must have been given, however long the nodes take to call.
        let has_answered = wait_until(5 * SECOND, || {
            for listener in &listeners {
                while let Ok((mut caller, _)) = listener.accept() {
                    let _hung_up = caller.write_all(ANSWERS_OF_STRANGERS[callers.len() % 3]);
                    callers.push(caller);
                }
            }
            now() - began >= 700 * MILLISECOND && callers.len() >= ANSWERS_OF_STRANGERS.len()
        })?;
        if !has_answered {
            self.report_no_effect("too few nodes called the stranger");
        }
        let took = seconds(now() - began);
        self.note(format!("a stranger answered {} callers in {took:.1} s", callers.len()));
        drop((listeners, callers));
        self.start(&[Process::Store])
    }

    fn ports_of(&self, process: Process) -> Result<Vec<SocketAddr>> {
        let address = self.stage.cluster.addresses(&[process])?.remove(0);
        let listening = sockets(&["state", "listening", "src", &address])?;
        Ok(listening.iter().filter_map(|addresses| addresses.first().copied()).collect())
    }
}

/// Returns how many of the connections that `filter` picks have really ended. `ss` succeeds even
/// on a kernel that cannot end any.
fn end_connections(filter: &[&str]) -> Result<usize> {
    let filter = [&["state", "established"], filter].concat();
    let before = sockets(&filter)?;
    let killed = sockets(&[&["--kill"], &filter[..]].concat())?;
    let after = sockets(&filter)?;
    Ok(killed.iter().filter(|it| before.contains(it) && !after.contains(it)).count())
}

/// The addresses of each TCP socket that `ss` lists: its own, and then its peer's if it has one.
fn sockets(arguments: &[&str]) -> Result<Vec<Vec<SocketAddr>>> {
    let mut command = Command::new("ss");
    command.args(["--no-header", "--numeric", "--tcp"]).args(arguments);
    let output = command.output().context("install iproute2")?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    let addresses = |line: &str| line.split_whitespace().flat_map(str::parse).collect();
    Ok(String::from_utf8(output.stdout)?.lines().map(addresses).collect())
}

//! Delays packets between the cluster's loopback addresses. Not every kernel has `netem`, so the
//! firewall queues them for this process, which lets each go on when its time has come.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nfq::{Queue, Verdict};

use crate::time::{Nanos, now};

/// Far more than TCP keeps in flight, so that the queue never drops a packet.
const MOST_PACKETS: u32 = 1 << 20;
const POLL: Duration = Duration::from_millis(1);

/// Delays packets for as long as it lives.
pub struct Delay {
    rule: Vec<String>,
    is_over: Arc<AtomicBool>,
    line: Option<JoinHandle<()>>,
}

impl Delay {
    pub fn new(from: &[String], to: &[String], length: Nanos) -> Result<Self> {
        let mut queue = Queue::open()?;
        let number = (0..1000).find(|&number| queue.bind(number).is_ok());
        let number = number.context("cannot have packets queued; the kernel needs NFQUEUE")?;
        queue.set_copy_range(number, 0)?;
        queue.set_queue_max_len(number, MOST_PACKETS)?;
        queue.set_recv_gso(number, true)?;
        queue.set_fail_open(number, true)?;
        queue.set_nonblocking(true);

        let (from, to) = (from.join(","), to.join(","));
        let rule =
            format!("INPUT -s {from} -d {to} -j NFQUEUE --queue-num {number} --queue-bypass");
        let (rule, is_over) = (rule.split(' ').map(String::from).collect(), Arc::default());
        let ending = Arc::clone(&is_over);
        let line = Some(thread::spawn(move || hold_back(queue, length, &ending)));
        let delay = Self { rule, is_over, line };
        iptables("--append", &delay.rule)?;
        Ok(delay)
    }
}

impl Drop for Delay {
    fn drop(&mut self) {
        if let Err(error) = iptables("--delete", &self.rule) {
            eprintln!("audit: {error:#}");
        }
        self.is_over.store(true, Ordering::Relaxed);
        self.line.take().map(JoinHandle::join);
    }
}

/// At the end, whatever is still held goes on at once.
fn hold_back(mut queue: Queue, length: Nanos, is_over: &AtomicBool) {
    let mut held = VecDeque::new();
    loop {
        let is_last_turn = is_over.load(Ordering::Relaxed);
        loop {
            match queue.recv() {
                Ok(packet) => held.push_back((now() + length, packet)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The answer to a verdict on a packet that the kernel has dropped, as below.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => break eprintln!("audit: cannot take a packet to delay: {error}"),
            }
        }
        while let Some((_, mut packet)) =
            held.pop_front_if(|(due, _)| is_last_turn || *due <= now())
        {
            packet.set_verdict(Verdict::Accept);
            // The kernel drops what is queued when a firewall table goes, as any network may.
            let _ = queue.verdict(packet);
        }
        if is_last_turn {
            return;
        }
        thread::sleep(POLL);
    }
}

fn iptables(verb: &str, rule: &[String]) -> Result<()> {
    let mut command = Command::new("iptables");
    let output = command.args(["--wait", verb]).args(rule).output().context("install iptables")?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

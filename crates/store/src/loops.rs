//! The event loops, and how many of them are in use.
//!
//! Waking a sleeping thread costs about as much as serving a request, for the store and for the
//! node that wakes it. A busy loop seldom sleeps and keeps its caches warm, so connections are
//! packed onto as few loops as can carry them, and move when that number changes.

use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use glockworks_net::Admission;
use glockworks_runtime::{BusyTime, sleep, spawn};
use tokio::sync::mpsc;

use super::connection::{self, Client};
use super::export::Export;

const FEWEST_LOOPS: usize = 2;
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// Shares of a loop's time. Beyond this on any one loop, nobody can tell how much is wanted.
const SATURATED: f64 = 0.92;
/// Beyond this on average, requests queue for longer than another loop would take to wake.
const CROWDED: f64 = 0.75;
/// One loop is given up if the rest would be below this, for [`CALM_REVIEWS`] in a row.
const CALM: f64 = 0.7;
const CALM_REVIEWS: u32 = 6;

pub enum Message {
    Accepted(TcpStream, SocketAddr, Admission),
    Moved(Client),
    Stop,
}

pub struct Loops {
    loops: Vec<EventLoop>,
    in_use: AtomicUsize,
}

struct EventLoop {
    inbox: mpsc::UnboundedSender<Message>,
    busy: BusyTime,
}

impl Loops {
    /// Also returns each loop's inbox, to [run](Self::run) it with.
    pub fn new(count: usize) -> (Arc<Self>, Vec<mpsc::UnboundedReceiver<Message>>) {
        let (loops, inboxes) = (0..count)
            .map(|_| mpsc::unbounded_channel())
            .map(|(inbox, receiver)| (EventLoop { inbox, busy: BusyTime::default() }, receiver))
            .unzip();
        (Arc::new(Self { loops, in_use: AtomicUsize::new(count) }), inboxes)
    }

    /// The loop on which the connection with this serial number now belongs.
    pub fn home(&self, serial: u64) -> usize {
        serial as usize % self.in_use.load(Ordering::Relaxed)
    }

    pub fn send(&self, index: usize, message: Message) {
        // A loop that has stopped drops the connection, as it has all its others.
        let _ = self.loops[index].inbox.send(message);
    }

    pub fn stop(&self) {
        (0..self.loops.len()).for_each(|index| self.send(index, Message::Stop));
    }

    pub async fn run(
        self: Arc<Self>,
        index: usize,
        export: Arc<Export>,
        mut inbox: mpsc::UnboundedReceiver<Message>,
    ) {
        self.loops[index].busy.measure_this_loop();
        loop {
            let host = connection::Host { export: Arc::clone(&export), loops: self.clone(), index };
            match inbox.recv().await {
                Some(Message::Accepted(socket, peer, admission)) => {
                    spawn(host.welcome(socket, peer, admission))
                }
                Some(Message::Moved(client)) => spawn(host.serve(client)),
                Some(Message::Stop) | None => return,
            }
        }
    }

    /// Keeps the number of loops in use matched to the load.
    pub async fn balance(&self) {
        // Time spent waiting for a core or for the page cache counts too, since clients wait it out.
        let busy_times = || Vec::from_iter(self.loops.iter().map(|it| it.busy.total()));
        let mut packing = Packing { in_use: self.loops.len(), calm_reviews: 0 };
        loop {
            let (began, before) = (Instant::now(), busy_times());
            sleep(REVIEW_INTERVAL).await;
            let (after, elapsed) = (busy_times(), began.elapsed());
            let shares =
                after.iter().zip(before).map(|(to, from)| (*to - from).div_duration_f64(elapsed));
            packing.review(&Vec::from_iter(shares));
            let all = std::env::var_os("LOOPS").map(|_| self.loops.len());
            self.in_use.store(all.unwrap_or(packing.in_use), Ordering::Relaxed);
        }
    }
}

/// Quick to spread out, and slow to close up.
struct Packing {
    in_use: usize,
    calm_reviews: u32,
}

impl Packing {
    /// `shares` says how busy each loop has been since the last review, from 0 to 1.
    fn review(&mut self, shares: &[f64]) {
        let total: f64 = shares.iter().sum();
        let busiest = shares.iter().copied().fold(0.0, f64::max);
        let calm = total.max(busiest * self.in_use as f64) < CALM * (self.in_use - 1) as f64;
        self.calm_reviews = if calm { self.calm_reviews + 1 } else { 0 };
        let wanted = if busiest > SATURATED {
            self.in_use + self.in_use.div_ceil(2)
        } else if total > CROWDED * self.in_use as f64 {
            self.in_use + 1
        } else if self.calm_reviews == CALM_REVIEWS {
            self.calm_reviews = 0;
            self.in_use - 1
        } else {
            self.in_use
        };
        self.in_use = wanted.max(FEWEST_LOOPS).min(shares.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of loops in use after each review, with `load` spread evenly over them.
    fn history(packing: &mut Packing, load: f64, reviews: usize) -> Vec<usize> {
        let review = |_| {
            let mut shares = [0.0; 8];
            shares[..packing.in_use].fill((load / packing.in_use as f64).min(1.0));
            packing.review(&shares);
            packing.in_use
        };
        (0..reviews).map(review).collect()
    }

    #[test]
    fn loops_close_up_when_calm_and_spread_at_once_under_a_burst() {
        let mut packing = Packing { in_use: 8, calm_reviews: 0 };
        assert_eq!(history(&mut packing, 2.5, 100)[50..], [4; 50]);
        assert_eq!(history(&mut packing, 0.0, 100)[50..], [FEWEST_LOOPS; 50]);
        assert_eq!(history(&mut packing, 20.0, 4), [3, 5, 8, 8]);
    }

    #[test]
    fn one_saturated_loop_is_left_to_as_few_connections_as_possible() {
        let mut packing = Packing { in_use: 2, calm_reviews: 0 };
        (0..100).for_each(|_| packing.review(&[1.0, 0.0, 0.0, 0.0]));
        assert_eq!(packing.in_use, 4);
    }
}

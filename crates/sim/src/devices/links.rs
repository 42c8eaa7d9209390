//! The wires between machines, which delay everything, and can be cut or flawed in either direction.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

use super::flaws::{FIRST_TIMEOUT, Flaw, Meter};
use crate::world::world;

/// After a cut, TCP takes up to this long to try again.
const LONGEST_RETRANSMISSION: Duration = Duration::from_millis(400);

/// A machine. It keeps its address when the program on it is restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Disk,
    ViewStore,
    Master(u8),
    Node(u16),
}

impl Host {
    pub fn address(self) -> IpAddr {
        IpAddr::V4(match self {
            Self::Disk => Ipv4Addr::new(10, 0, 0, 1),
            Self::ViewStore => Ipv4Addr::new(10, 0, 0, 2),
            Self::Master(index) => Ipv4Addr::new(10, 0, 1, index),
            Self::Node(index) => Ipv4Addr::new(10, 0, 2 + (index >> 8) as u8, index as u8),
        })
    }
}

impl std::fmt::Display for Host {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Disk => write!(formatter, "disk"),
            Self::ViewStore => write!(formatter, "view-store"),
            Self::Master(index) => write!(formatter, "master-{index}"),
            Self::Node(index) => write!(formatter, "node-{index}"),
        }
    }
}

/// One direction of one link.
pub type Route = (IpAddr, IpAddr);

pub struct Packet {
    pub route: Route,
    pub bytes: usize,
    pub meter: Rc<Meter>,
}

#[derive(Default)]
struct Cut {
    /// Overlapping faults may cut the same route.
    times: u32,
    held_up: Vec<Box<dyn FnOnce()>>,
}

/// What has been sent since somebody last took the count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub frames: u64,
    pub frame_bytes: u64,
    pub connections: u64,
    pub views: u64,
    pub store_bytes: u64,
    pub disk_bytes: u64,
}

pub struct Links {
    pub traffic: RefCell<Traffic>,
    usual_delay: Duration,
    /// A straggler may take as long as in a congestion, and so is overtaken by whole exchanges.
    odds_of_straggling: Cell<u64>,
    /// While this is above zero, a packet may take up to `CONGESTED_DELAY`.
    congestions: Cell<u32>,
    cuts: RefCell<BTreeMap<Route, Cut>>,
    /// Overlapping faults may give one route several.
    flaws: RefCell<BTreeMap<Route, Vec<Flaw>>>,
    meters_made: Cell<u64>,
}

const CONGESTED_DELAY: Duration = Duration::from_millis(100);

impl Links {
    pub fn new(usual_delay: Duration, odds_of_straggling: u64) -> Rc<Self> {
        Rc::new(Self {
            traffic: RefCell::default(),
            usual_delay,
            odds_of_straggling: Cell::new(odds_of_straggling),
            congestions: Cell::new(0),
            cuts: RefCell::default(),
            flaws: RefCell::default(),
            meters_made: Cell::new(0),
        })
    }

    /// For a script that must tell a slight flaw from bad luck.
    pub fn stop_straggling(&self) {
        self.odds_of_straggling.set(u64::MAX);
    }

    /// Calls `arrive` after the route's delay, or else soon after the route has been mended.
    /// Packets may overtake each other.
    pub fn carry(self: &Rc<Self>, route: Route, arrive: impl FnOnce() + 'static) {
        let world = world();
        let extra = match self.congestions.get() {
            0 if !world.dice.one_in(self.odds_of_straggling.get()) => self.usual_delay,
            _ => CONGESTED_DELAY,
        };
        let links = Rc::clone(self);
        world.after(
            self.lag_of(route) + self.usual_delay / 2 + world.dice.delay(extra),
            move || {
                if let Some(cut) = links.cuts.borrow_mut().get_mut(&route) {
                    return cut.held_up.push(Box::new(arrive));
                }
                arrive();
            },
        );
    }

    /// [`Links::send`] for a task to wait on.
    pub fn cross(self: &Rc<Self>, route: Route, bytes: usize) -> impl Future<Output = ()> + use<> {
        let (arrived, arrival) = futures::channel::oneshot::channel();
        self.send(Packet { route, bytes, meter: self.new_meter() }, move || _ = arrived.send(()));
        async { _ = arrival.await }
    }

    pub fn is_cut(&self, route: Route) -> bool {
        self.cuts.borrow().contains_key(&route)
    }

    pub fn cut(&self, route: Route) {
        self.cuts.borrow_mut().entry(route).or_default().times += 1;
    }

    pub fn mend(self: &Rc<Self>, route: Route) {
        let mut cuts = self.cuts.borrow_mut();
        let cut = cuts.get_mut(&route).expect("only a cut route can be mended");
        cut.times -= 1;
        if cut.times == 0 {
            let world = world();
            for arrive in cuts.remove(&route).unwrap_or_default().held_up {
                let links = Rc::clone(self);
                let wait = world.dice.delay(LONGEST_RETRANSMISSION);
                world.after(wait, move || links.carry(route, arrive));
            }
        }
    }

    pub fn spoil(&self, route: Route, flaw: Flaw) {
        self.flaws.borrow_mut().entry(route).or_default().push(flaw);
    }

    pub fn restore(&self, route: Route, flaw: Flaw) {
        let mut routes = self.flaws.borrow_mut();
        let flaws = routes.entry(route).or_default();
        flaws.remove(flaws.iter().position(|&it| it == flaw).expect("the route has that flaw"));
    }

    fn lag_of(&self, route: Route) -> Duration {
        let lag =
            |flaw: &Flaw| if let Flaw::Delay(milliseconds) = *flaw { milliseconds } else { 0 };
        Duration::from_millis(self.flaws.borrow().get(&route).into_iter().flatten().map(lag).sum())
    }

    /// Draws the fate of one packet.
    pub fn loses(&self, route: Route, bytes: usize) -> bool {
        self.flaws.borrow().get(&route).into_iter().flatten().any(|flaw| match *flaw {
            Flaw::Delay(_) => false,
            Flaw::Loss(percent) => world().dice.percent(percent),
            Flaw::SmallMtu(largest) => bytes > largest,
        })
    }

    pub fn new_meter(&self) -> Rc<Meter> {
        self.meters_made.update(|count| count + 1);
        Rc::new(Meter::new(self.meters_made.get()))
    }

    /// [`Links::carry`] for a packet that has been lost so many times already, as [`Links::loses`]
    /// decides. It is sent again until it gets through, and its sender's meter learns of that.
    pub fn deliver(self: &Rc<Self>, packet: Packet, losses: u32, arrive: impl FnOnce() + 'static) {
        let links = Rc::clone(self);
        if losses == 0 {
            return self.carry(packet.route, move || links.acknowledge(packet, 0, arrive));
        }
        if losses == 1 {
            packet.meter.note_timeout();
        }
        // Real waits grow longer still, but a new connection takes over before they do.
        world().after(FIRST_TIMEOUT * (1 << (losses - 1).min(3)), move || {
            if links.loses(packet.route, packet.bytes) {
                return links.deliver(packet, losses + 1, Box::new(arrive) as Box<dyn FnOnce()>);
            }
            Rc::clone(&links)
                .carry(packet.route, move || links.acknowledge(packet, losses, arrive));
        });
    }

    fn acknowledge(
        &self,
        Packet { route, bytes, meter }: Packet,
        losses: u32,
        arrive: impl FnOnce(),
    ) {
        let way_back = self.lag_of((route.1, route.0));
        let round_trip = self.lag_of(route) + way_back;
        if way_back.is_zero() {
            meter.note_delivery(bytes, losses, round_trip);
        } else {
            world().after(way_back, move || meter.note_delivery(bytes, losses, round_trip));
        }
        arrive();
    }

    /// [`Links::deliver`] for a packet that keeps no order with others.
    pub fn send(self: &Rc<Self>, packet: Packet, arrive: impl FnOnce() + 'static) {
        let losses = self.loses(packet.route, packet.bytes).into();
        self.deliver(packet, losses, arrive);
    }

    pub fn congest(&self) {
        self.congestions.set(self.congestions.get() + 1);
    }

    pub fn decongest(&self) {
        self.congestions.set(self.congestions.get() - 1);
    }
}

//! The wires between machines, which delay everything and can be cut in either direction.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::rc::Rc;
use std::time::Duration;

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
    odds_of_straggling: u64,
    /// While this is above zero, a packet may take up to `CONGESTED_DELAY`.
    congestions: Cell<u32>,
    cuts: RefCell<BTreeMap<Route, Cut>>,
    /// A machine, and how long all that it sends is held up.
    lag: Cell<Option<(IpAddr, Duration)>>,
}

const CONGESTED_DELAY: Duration = Duration::from_millis(100);

impl Links {
    pub fn new(usual_delay: Duration, odds_of_straggling: u64) -> Rc<Self> {
        Rc::new(Self {
            traffic: RefCell::default(),
            usual_delay,
            odds_of_straggling,
            congestions: Cell::new(0),
            cuts: RefCell::default(),
            lag: Cell::default(),
        })
    }

    /// Calls `arrive` after the route's delay, or else soon after the route has been mended.
    /// Packets may overtake each other.
    pub fn carry(self: &Rc<Self>, route: Route, arrive: impl FnOnce() + 'static) {
        let world = world();
        let extra = match self.congestions.get() {
            0 if !world.dice.one_in(self.odds_of_straggling) => self.usual_delay,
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

    /// [`Links::carry`] for a task to wait on.
    pub fn cross(self: &Rc<Self>, route: Route) -> impl Future<Output = ()> + use<> {
        let (arrived, arrival) = futures::channel::oneshot::channel();
        self.carry(route, move || _ = arrived.send(()));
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

    pub fn set_lag(&self, lag: Option<(IpAddr, Duration)>) {
        self.lag.set(lag);
    }

    pub fn lag_of(&self, (from, _): Route) -> Duration {
        self.lag.get().filter(|&(slow, _)| slow == from).map_or(Duration::ZERO, |(_, lag)| lag)
    }

    pub fn congest(&self) {
        self.congestions.set(self.congestions.get() + 1);
    }

    pub fn decongest(&self) {
        self.congestions.set(self.congestions.get() - 1);
    }
}

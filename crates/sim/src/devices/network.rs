//! Connections over the simulated links, with TCP's habits: in order, and a tail lost at a reset.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::LocalBoxFuture;
use glockworks_net::{
    Connection, FULL_SIZE_BYTES, FrameSink, FrameSource, Listener, MAX_FRAME_BYTES, NetError,
    Network, Reading, Receiver, Sender, Service,
};
use glockworks_runtime::timeout;
use rustc_hash::FxBuildHasher;

use super::flaws::Meter;
use super::links::{Host, Links, Packet, Route};
use crate::world::{ProcessId, world};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const SHARED_PACKET_BYTES: usize = 500;

/// All the listeners and connections in the world.
pub struct Switch {
    links: Rc<Links>,
    ports: RefCell<BTreeMap<SocketAddr, Port>>,
    ports_given: Cell<u16>,
    sockets: RefCell<BTreeMap<ProcessId, Vec<Weak<Socket>>>>,
}

struct Port {
    owner: ProcessId,
    service: Service,
    backlog: mpsc::UnboundedSender<Connection>,
}

impl Switch {
    pub fn new(links: Rc<Links>) -> Rc<Self> {
        let (ports, ports_given, sockets) = Default::default();
        Rc::new(Self { links, ports, ports_given, sockets })
    }

    pub fn plug_in(self: &Rc<Self>, host: Host, process: ProcessId) -> Rc<dyn Network> {
        Rc::new(Interface { switch: Rc::clone(self), address: host.address(), process })
    }

    /// What the kernel does for a process that has died.
    pub fn close_sockets_of(&self, process: ProcessId) {
        let sockets = self.sockets.borrow_mut().remove(&process).unwrap_or_default();
        sockets.iter().filter_map(Weak::upgrade).for_each(|socket| socket.reset());
    }

    /// Breaks about `percent` in a hundred of the connections of `host`. Each end finds out in its
    /// own time.
    pub fn reset_connections(&self, host: Host, percent: u64) {
        for socket in self.open_sockets() {
            if socket.outgoing.route.0 == host.address() && world().dice.percent(percent) {
                socket.reset();
            }
        }
    }

    /// Has every listener of `host` accept a connection that then says what no peer would.
    pub fn send_garbage(&self, host: Host) {
        let dice = &world().dice;
        for (&address, port) in self.ports.borrow().iter() {
            if address.ip() == host.address() && port.is_open() {
                let route = (address.ip(), address.ip());
                let (there, back) = (Pipe::new(&self.links, route), Pipe::new(&self.links, route));
                for _ in 0..dice.within(1..4) {
                    // The first byte of a real opening is small, and one that is is parsed further.
                    let first = [dice.pick(&[0, 1, 2, 200])].into_iter();
                    let rest = (0..dice.magnitude(0..2000)).map(|_| dice.roll() as u8);
                    there.push(Some(first.chain(rest).collect()));
                }
                there.push(None);
                _ = port.backlog.unbounded_send(self.socket(port.owner, [&back, &there], address));
            }
        }
    }

    fn open_sockets(&self) -> Vec<Rc<Socket>> {
        self.sockets.borrow().values().flatten().filter_map(Weak::upgrade).collect()
    }

    fn free_port(&self) -> u16 {
        self.ports_given.set(self.ports_given.get() % 30_000 + 1);
        32_768 + self.ports_given.get()
    }

    fn socket(&self, owner: ProcessId, pipes: [&Rc<Pipe>; 2], peer: SocketAddr) -> Connection {
        let [outgoing, incoming] = pipes.map(Rc::clone);
        let socket = Rc::new(Socket { owner, outgoing, incoming });
        self.sockets.borrow_mut().entry(owner).or_default().push(Rc::downgrade(&socket));
        let sender = Sender::new(Sink(Rc::clone(&socket)));
        Connection { sender, receiver: Receiver::new(Source(socket)), peer }
    }
}

#[derive(Clone)]
struct Interface {
    switch: Rc<Switch>,
    address: IpAddr,
    process: ProcessId,
}

impl Interface {
    async fn handshake(&self, peer: SocketAddr, service: Service) -> Result<Connection, NetError> {
        let (switch, there, back) =
            (&self.switch, (self.address, peer.ip()), (peer.ip(), self.address));
        // A refusal is small, and a real handshake is padded.
        let is_open = switch.ports.borrow().get(&peer).is_some_and(Port::is_open);
        let bytes = if is_open { FULL_SIZE_BYTES } else { 0 };
        switch.links.cross(there, bytes).await;
        switch.links.cross(back, bytes).await;
        let ports = switch.ports.borrow();
        let port = ports.get(&peer).filter(|port| port.is_open()).ok_or_else(|| {
            NetError::Connect { address: peer, source: ErrorKind::ConnectionRefused.into() }
        })?;
        if port.service != service {
            return Err(NetError::WrongService(service));
        }
        let (there, back) = (Pipe::new(&switch.links, there), Pipe::new(&switch.links, back));
        switch.links.traffic.borrow_mut().connections += 1;
        let own = SocketAddr::new(self.address, switch.free_port());
        let (accepted, backlog) =
            (switch.socket(port.owner, [&back, &there], own), port.backlog.clone());
        // The server may see two connections in another order than the client made them.
        switch.links.carry(there.route, move || drop(backlog.unbounded_send(accepted)));
        Ok(switch.socket(self.process, [&there, &back], peer))
    }
}

impl Port {
    fn is_open(&self) -> bool {
        world().is_alive(self.owner) && !self.backlog.is_closed()
    }
}

impl Network for Interface {
    fn listen(&self, asked: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        let port = if asked.port() == 0 { self.switch.free_port() } else { asked.port() };
        let address = SocketAddr::new(self.address, port);
        let mut ports = self.switch.ports.borrow_mut();
        if ports.get(&address).is_some_and(Port::is_open) {
            return Err(NetError::Listen { address, source: ErrorKind::AddrInUse.into() });
        }
        let (backlog, arrivals) = mpsc::unbounded();
        ports.insert(address, Port { owner: self.process, service, backlog });
        Ok(Box::new(Backlog { address, arrivals }))
    }

    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        let interface = self.clone();
        Box::pin(async move {
            timeout(CONNECT_TIMEOUT, interface.handshake(address, service))
                .await
                .unwrap_or(Err(NetError::Connect { address, source: ErrorKind::TimedOut.into() }))
        })
    }
}

struct Backlog {
    address: SocketAddr,
    arrivals: mpsc::UnboundedReceiver<Connection>,
}

impl Listener for Backlog {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn accept(&mut self) -> LocalBoxFuture<'_, Connection> {
        Box::pin(async { self.arrivals.next().await.expect("the port of a live process stays") })
    }
}

/// One direction of a connection.
struct Pipe {
    links: Rc<Links>,
    route: Route,
    stream: RefCell<Stream>,
    meter: Rc<Meter>,
}

#[derive(Default)]
struct Stream {
    /// With the times at which they were sent. `None` is the end of the stream.
    frames: VecDeque<(Duration, Option<Bytes>)>,
    last_sent: Option<Duration>,
    /// What was sent up to this time has arrived, which keeps order though packets overtake.
    arrived: Option<Duration>,
    /// When the packets were sent that are lost for now. What follows them cannot be read yet.
    gaps: Vec<Duration>,
    has_ended: bool,
    reader: Option<Waker>,
}

impl Pipe {
    fn new(links: &Rc<Links>, route: Route) -> Rc<Self> {
        Rc::new(Self {
            links: Rc::clone(links),
            route,
            stream: RefCell::default(),
            meter: links.new_meter(),
        })
    }

    fn push(self: &Rc<Self>, frame: Option<Bytes>) {
        let now = world().now();
        let mut stream = self.stream.borrow_mut();
        if stream.has_ended {
            return;
        }
        stream.has_ended = frame.is_none();
        let bytes = frame.as_ref().map_or(0, Bytes::len);
        stream.frames.push_back((now, frame));
        // What is sent in one moment shares a packet, unless it is too long for that.
        if stream.last_sent.replace(now) != Some(now) || bytes > SHARED_PACKET_BYTES {
            let (pipe, is_lost) = (Rc::clone(self), self.links.loses(self.route, bytes));
            stream.gaps.extend(is_lost.then_some(now));
            let packet = Packet { route: self.route, bytes, meter: Rc::clone(&self.meter) };
            self.links.deliver(packet, is_lost.into(), move || {
                if is_lost {
                    let gaps = &mut pipe.stream.borrow_mut().gaps;
                    gaps.iter().position(|&sent| sent == now).map(|place| gaps.remove(place));
                }
                pipe.arrive(now);
            });
        }
    }

    fn arrive(&self, sent: Duration) {
        let mut stream = self.stream.borrow_mut();
        stream.arrived = stream.arrived.max(Some(sent));
        if let Some(reader) = stream.reader.take() {
            reader.wake();
        }
    }

    /// Keeps only the first `frames` of those that have not been read.
    fn end_after(self: &Rc<Self>, frames: usize) {
        let mut stream = self.stream.borrow_mut();
        if frames < stream.frames.len() {
            stream.frames.truncate(frames);
            stream.has_ended = false;
            stream.last_sent = None;
        }
        drop(stream);
        self.push(None);
    }
}

struct Socket {
    owner: ProcessId,
    outgoing: Rc<Pipe>,
    incoming: Rc<Pipe>,
}

impl Socket {
    fn reset(&self) {
        let unread = self.outgoing.stream.borrow().frames.len();
        self.outgoing.end_after(world().dice.index(unread + 1));
        self.incoming.end_after(0);
        self.incoming.stream.borrow_mut().gaps.clear();
        self.incoming.arrive(world().now());
    }
}

struct Sink(Rc<Socket>);

impl FrameSink for Sink {
    fn send(&self, encode: &mut dyn FnMut(&mut Vec<u8>)) {
        let world = world();
        if world.is_alive(self.0.owner) {
            let mut frame = Vec::with_capacity(64);
            encode(&mut frame);
            assert!(frame.len() <= MAX_FRAME_BYTES, "a frame of {} bytes was sent", frame.len());
            world.trace(FxBuildHasher.hash_one(&frame));
            let mut traffic = self.0.outgoing.links.traffic.borrow_mut();
            traffic.frames += 1;
            traffic.frame_bytes += frame.len() as u64;
            self.0.outgoing.push(Some(frame.into()));
        }
    }

    /// What is sent goes straight to the kernel, whose buffers have no limit here.
    fn queued_bytes(&self) -> usize {
        0
    }

    fn reading(&self) -> Option<Reading> {
        Some(self.0.outgoing.meter.read())
    }

    fn close(&self) {
        self.0.reset();
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.0.outgoing.push(None);
    }
}

struct Source(Rc<Socket>);

impl FrameSource for Source {
    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        decode: &mut dyn FnMut(&[u8]),
    ) -> Poll<Result<(), NetError>> {
        let stream = &mut *self.0.incoming.stream.borrow_mut();
        match stream.frames.front_mut() {
            Some((sent, frame))
                if Some(*sent) <= stream.arrived
                    && stream.gaps.first().is_none_or(|gap| *sent < *gap) =>
            {
                let frame = frame.take().ok_or(NetError::Closed)?;
                stream.frames.pop_front();
                decode(&frame);
                Poll::Ready(Ok(()))
            }
            _ => {
                stream.reader = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}

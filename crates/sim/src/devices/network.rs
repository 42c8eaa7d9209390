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
    Connection, FrameSink, FrameSource, Listener, MAX_FRAME_BYTES, NetError, Network, Receiver,
    Sender, Service,
};
use glockworks_runtime::timeout;
use rustc_hash::FxBuildHasher;

use super::links::{Host, Links, Route};
use crate::world::{ProcessId, world};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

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
        switch.links.cross(there).await;
        switch.links.cross(back).await;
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
}

#[derive(Default)]
struct Stream {
    /// With the times at which they were sent. `None` is the end of the stream.
    frames: VecDeque<(Duration, Option<Bytes>)>,
    last_sent: Option<Duration>,
    /// What was sent up to this time has arrived, which keeps order though packets overtake.
    arrived: Option<Duration>,
    has_ended: bool,
    reader: Option<Waker>,
}

impl Pipe {
    fn new(links: &Rc<Links>, route: Route) -> Rc<Self> {
        Rc::new(Self { links: Rc::clone(links), route, stream: RefCell::default() })
    }

    fn push(self: &Rc<Self>, frame: Option<Bytes>) {
        let now = world().now();
        let mut stream = self.stream.borrow_mut();
        if stream.has_ended {
            return;
        }
        stream.has_ended = frame.is_none();
        stream.frames.push_back((now, frame));
        if stream.last_sent.replace(now) != Some(now) {
            let pipe = Rc::clone(self);
            self.links.carry(self.route, move || pipe.arrive(now));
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

    fn queued_bytes(&self) -> usize {
        let stream = self.0.outgoing.stream.borrow();
        let waiting = stream.frames.iter().rev().take_while(|(at, _)| Some(*at) > stream.arrived);
        waiting.map(|(_, frame)| frame.as_ref().map_or(0, Bytes::len)).sum()
    }

    fn round_trip(&self) -> Option<Duration> {
        let Socket { outgoing, incoming, .. } = &*self.0;
        Some([outgoing, incoming].map(|pipe| pipe.links.lag_of(pipe.route)).into_iter().sum())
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
            Some((sent, frame)) if Some(*sent) <= stream.arrived => {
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

//! The real [`Network`].

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_runtime::{Tasks, timeout};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::{
    Connection, Listener, Lobby, NetError, Network, Revoked, Service, Stream, Transport, framing,
    hello,
};

/// Generous, since a thousand nodes may all be shaking hands with one new master.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Without TLS, each connection has a buffer of its own.
const READ_BUFFER_BYTES: usize = 4 << 10;

/// Use it only inside `glockworks_runtime::block_on`.
pub struct TcpNetwork {
    transport: Transport,
}

impl TcpNetwork {
    pub fn new(transport: Transport) -> Self {
        Self { transport }
    }
}

impl Network for TcpNetwork {
    fn revoked(&self) -> Option<&Revoked> {
        self.transport.tls.as_ref().map(|tls| &tls.revoked)
    }

    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        let listener = TcpListener::from_std(Transport::bind(address)?)?;
        let address = listener.local_addr()?;
        let (admitted, accepted) = mpsc::unbounded_channel();
        let tasks = Tasks::default();
        tasks.spawn(admit(listener, self.transport.clone(), service, admitted));
        Ok(Box::new(Listening { address, accepted, _tasks: tasks }))
    }

    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        let transport = self.transport.clone();
        Box::pin(async move {
            let socket = transport.dial(address).await?;
            let securing = async {
                let stream = transport.secure_outgoing(socket, READ_BUFFER_BYTES).await?;
                let is_impostor = service == Service::Locks && stream.is_with_a_node();
                if is_impostor { Err(NetError::NoServer) } else { Ok(stream) }
            };
            greet(securing, transport.cluster_id, service, address, service == Service::Calls).await
        })
    }
}

async fn admit(
    listener: TcpListener,
    transport: Transport,
    service: Service,
    admitted: mpsc::UnboundedSender<Connection>,
) {
    let (handshakes, mut lobby) = (Tasks::default(), Lobby::default());
    loop {
        let (socket, peer) = Transport::accept(&listener).await;
        let admission = lobby.admit(peer.ip()).await;
        let (transport, admitted) = (transport.clone(), admitted.clone());
        handshakes.spawn(async move {
            let securing = transport.secure_incoming(socket, READ_BUFFER_BYTES);
            let handshake = greet(securing, transport.cluster_id, service, peer, true);
            let refusals = admission.refusals.clone();
            match admission.shake_hands(handshake).await {
                Ok(connection) => drop(admitted.send(connection)),
                Err(error) => refusals.log(peer, &error),
            }
        });
    }
}

/// Hosts and masters answer a whole farm at once, so they have the courier: a lost answer is only a
/// broken connection. A member's last words to a master must leave before its process ends.
async fn greet(
    securing: impl Future<Output = Result<Stream, NetError>>,
    cluster_id: u128,
    service: Service,
    peer: SocketAddr,
    has_courier: bool,
) -> Result<Connection, NetError> {
    let handshake = async {
        let mut stream = securing.await?;
        hello::exchange(&mut stream, cluster_id, service).await?;
        if has_courier {
            stream.socket().allow_courier();
        }
        Ok(framing::frame(stream, peer))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake)
        .await
        .unwrap_or_else(|_| Err(NetError::Broken(io::ErrorKind::TimedOut.into())))
}

struct Listening {
    address: SocketAddr,
    accepted: mpsc::UnboundedReceiver<Connection>,
    _tasks: Tasks,
}

impl Listener for Listening {
    fn address(&self) -> SocketAddr {
        self.address
    }

    fn accept(&mut self) -> LocalBoxFuture<'_, Connection> {
        Box::pin(async { self.accepted.recv().await.expect("admission lasts as long as we do") })
    }
}

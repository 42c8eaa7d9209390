//! Byte streams: TCP from a chosen address, with or without TLS on top.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use glockworks_runtime::{Socket, sleep, timeout};
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use socket2::{Domain, SockRef, TcpKeepalive, Type};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::certificates::member_name;
use crate::handshake::{Side, shake_hands};
use crate::records::refusal;
use crate::{NetError, Stream, Tls};

/// Short, because a fresh attempt notices a mended link sooner than TCP's own back-off does.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Frees the sockets of a peer that vanished. Protocols that must know sooner send heartbeats.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_PAUSE: Duration = Duration::from_millis(100);
const LISTEN_BACKLOG: i32 = 4096;

/// How one process makes and accepts connections.
#[derive(Clone, Debug)]
pub struct Transport {
    /// Peers of any other cluster are turned away, even without TLS.
    pub cluster_id: u128,
    /// The address to connect from; `None` leaves the choice to the kernel.
    pub source: Option<IpAddr>,
    /// `None` means plain TCP, on which anyone who can reach a port is trusted.
    pub tls: Option<Tls>,
}

impl Transport {
    /// A non-blocking listener that is not yet tied to any thread's event loop.
    pub fn bind(address: SocketAddr) -> Result<std::net::TcpListener, NetError> {
        let bind = || {
            let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into())?;
            socket.listen(LISTEN_BACKLOG)?;
            Ok(socket.into())
        };
        bind().map_err(|source| NetError::Listen { address, source })
    }

    /// Rides out failures such as a shortage of file descriptors.
    pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
        loop {
            match listener.accept().await.and_then(|(socket, peer)| Ok((tune(socket)?, peer))) {
                Ok(accepted) => return accepted,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(ACCEPT_RETRY_PAUSE).await;
        }
    }

    pub async fn dial(&self, address: SocketAddr) -> Result<TcpStream, NetError> {
        let dial = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if let Some(source) = self.source {
                // A port that this socket happens to pick must not keep a listener from restarting.
                socket.set_reuseaddr(true)?;
                socket.bind(SocketAddr::new(source, 0))?;
            }
            tune(socket.connect(address).await?)
        };
        timeout(CONNECT_TIMEOUT, dial)
            .await
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
            .map_err(|source| NetError::Connect { address, source })
    }

    /// Runs the client's side of the handshake, if TLS is on. One read of the socket can then take
    /// `buffer_bytes`.
    pub async fn secure_outgoing(
        &self,
        socket: TcpStream,
        buffer_bytes: usize,
    ) -> Result<Stream, NetError> {
        let side = |tls: &Tls| UnbufferedClientConnection::new(tls.client.clone(), member_name());
        self.secure(side, socket, buffer_bytes).await
    }

    /// The server's side of [`Self::secure_outgoing`].
    pub async fn secure_incoming(
        &self,
        socket: TcpStream,
        buffer_bytes: usize,
    ) -> Result<Stream, NetError> {
        let side = |tls: &Tls| UnbufferedServerConnection::new(tls.server.clone());
        let stream = self.secure(side, socket, buffer_bytes).await?;
        // It is only hung up on, since a refusal would tell a sound machine that it is revoked.
        if stream.can_be_revoked() && self.tls.as_ref().is_some_and(|it| it.revoked.lacks_list()) {
            let why = "this process has yet to learn which certificates are revoked";
            return Err(io::Error::other(why).into());
        }
        Ok(stream)
    }

    async fn secure<S: Side>(
        &self,
        side: impl FnOnce(&Tls) -> Result<S, rustls::Error>,
        socket: TcpStream,
        buffer_bytes: usize,
    ) -> Result<Stream, NetError> {
        // It moves from the side thread's loop, which connected it, to whichever loop polls it.
        let socket = Socket::new(socket.into_std()?)?;
        let Some(tls) = &self.tls else {
            return Ok(Box::new(BufReader::with_capacity(buffer_bytes, socket)));
        };
        let side = side(tls).map_err(refusal).map_err(NetError::Tls)?;
        let (mut stream, peer) =
            Box::pin(shake_hands(side, socket, buffer_bytes)).await.map_err(NetError::Tls)?;
        stream.peer = peer.map(|peer| tls.revoked.watch(peer));
        Ok(Box::new(stream))
    }
}

fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let keepalive =
        TcpKeepalive::new().with_time(DEAD_PEER_TIMEOUT / 2).with_interval(DEAD_PEER_TIMEOUT / 6);
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(&keepalive)?;
    options.set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    Ok(socket)
}

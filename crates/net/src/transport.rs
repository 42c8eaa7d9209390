//! Byte streams: TCP from a chosen address, with or without TLS on top.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use glockworks_runtime::{Socket, sleep, timeout};
use rustls::CommonState;
use socket2::{Domain, SockRef, TcpKeepalive, Type};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::certificates::member_name;
use crate::{NetError, Serial, Stream, Tls};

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

    /// Runs the client's side of the handshake, if TLS is on. rustls reads 4 KiB at a time, so a
    /// buffer of `buffer_bytes` goes between it and the socket.
    pub async fn secure_outgoing(
        &self,
        socket: TcpStream,
        buffer_bytes: usize,
    ) -> Result<Stream, NetError> {
        let socket = buffered(socket, buffer_bytes)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        let connector = TlsConnector::from(tls.client.clone());
        let mut stream = connector.connect(member_name(), socket).await.map_err(NetError::Tls)?;
        stream.get_mut().1.set_buffer_limit(None);
        Ok(guarded(tls, serial_of_peer(stream.get_ref().1), Box::new(stream)))
    }

    /// The server's side of [`Self::secure_outgoing`].
    pub async fn secure_incoming(
        &self,
        socket: TcpStream,
        buffer_bytes: usize,
    ) -> Result<Stream, NetError> {
        let socket = buffered(socket, buffer_bytes)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        let acceptor = TlsAcceptor::from(tls.server.clone());
        let mut stream = acceptor.accept(socket).await.map_err(NetError::Tls)?;
        // The default would cut a batch into writes of 64 KiB. The outbox bounds it instead.
        stream.get_mut().1.set_buffer_limit(None);
        Ok(guarded(tls, serial_of_peer(stream.get_ref().1), Box::new(stream)))
    }
}

fn serial_of_peer(session: &CommonState) -> Option<Serial> {
    Serial::of(session.peer_certificates()?.first()?)
}

fn guarded(tls: &Tls, serial: Option<Serial>, stream: Stream) -> Stream {
    match serial {
        Some(serial) => tls.revoked.guard(stream, serial),
        None => stream,
    }
}

/// Moves a socket from the side thread's loop, which connected it, to whichever loop polls it.
fn buffered(socket: TcpStream, buffer_bytes: usize) -> io::Result<BufReader<Socket>> {
    Ok(BufReader::with_capacity(buffer_bytes, Socket::new(socket.into_std()?)?))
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

//! A member with no data starts only once it has met every other member with no data either.
//!
//! etcd asks its peers whether it has run before, but goes on if none answers. Two emptied members
//! would then form a cluster with the old one's identities, and the third would later join it with
//! another history.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_net::Transport;
use glockworks_runtime::{Tasks, sleep, timeout};
use hyper::body::Incoming;
use hyper::header::HOST;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use super::peer_address;
use crate::config::Config;

const PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(200);
const BUFFER_BYTES: usize = 16 << 10;
/// Each request and answer of a member that is waiting here has this header, with its number.
const EMPTY_MEMBER: &str = "glockworks-empty-member";

/// The members that have yet to be met. A meeting counts for both sides, whoever asked.
type Unmet = Rc<RefCell<BTreeSet<usize>>>;

pub async fn meet_the_others(config: &Config, transport: Transport, own: usize) -> Result<()> {
    let others = (0..config.etcd.addresses.len()).filter(|&other| other != own);
    let unmet = Unmet::new(RefCell::new(others.clone().collect()));
    let listener = TcpListener::from_std(Transport::bind(peer_address(config, own))?)?;
    let tasks = Tasks::default();
    tasks.spawn(answer(listener, transport.clone(), own, Rc::clone(&unmet)));

    let mut has_warned = false;
    while !unmet.borrow().is_empty() {
        for other in others.clone() {
            match greet(&transport, peer_address(config, other), Some(own)).await {
                Ok(answer) => {
                    // One that has met us, and has started since, is of the same founding.
                    let was_unmet = unmet.borrow_mut().remove(&other);
                    ensure!(
                        answer.headers().contains_key(EMPTY_MEMBER) || !was_unmet,
                        "etcd-{own} has no data, but etcd-{other} has; replace this member, or if \
                         most have lost their data, empty them all (docs/runbook.md)"
                    );
                }
                Err(error) if !has_warned && unmet.borrow().contains(&other) => {
                    has_warned = true;
                    eprintln!(
                        "etcd-{own} has no data, so it starts only once every other member \
                         answers; waiting for etcd-{other} ({error})"
                    );
                }
                Err(_) => {}
            }
        }
        // Also after the last meeting, since its answer may not have gone out yet.
        sleep(POLL).await;
    }
    Ok(())
}

/// Asks at a member's address for peers, which needs no quorum.
pub async fn greet(
    transport: &Transport,
    address: SocketAddr,
    as_empty_member: Option<usize>,
) -> Result<Response<Incoming>> {
    let asking = async {
        let socket = transport.dial(address).await?;
        let stream = TokioIo::new(transport.secure_outgoing(socket, BUFFER_BYTES).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let tasks = Tasks::default();
        tasks.spawn(async move { _ = connection.await });
        let request = Request::get("/version").header(HOST, address.to_string());
        let request = as_empty_member.iter().fold(request, |it, &own| it.header(EMPTY_MEMBER, own));
        Ok(sender.send_request(request.body(String::new())?).await?)
    };
    timeout(PATIENCE, asking).await.ok().context("no answer")?
}

async fn answer(listener: TcpListener, transport: Transport, own: usize, unmet: Unmet) {
    let tasks = Tasks::default();
    loop {
        let (socket, _) = Transport::accept(&listener).await;
        let (transport, unmet) = (transport.clone(), Rc::clone(&unmet));
        let serving = async move {
            let stream = TokioIo::new(transport.secure_incoming(socket, BUFFER_BYTES).await?);
            let service = service_fn(async |request: Request<Incoming>| {
                let header = request.headers().get(EMPTY_MEMBER);
                if let Some(other) = header.and_then(|it| it.to_str().ok()?.parse().ok()) {
                    unmet.borrow_mut().remove(&other);
                }
                // Members that have started ask too, and try again after this status.
                let mut response = Response::new(String::new());
                *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
                response.headers_mut().insert(EMPTY_MEMBER, own.into());
                Ok::<_, Infallible>(response)
            });
            let server = hyper::server::conn::http1::Builder::new();
            anyhow::Ok(server.serve_connection(stream, service).await?)
        };
        tasks.spawn(async move { _ = timeout(PATIENCE, serving).await });
    }
}

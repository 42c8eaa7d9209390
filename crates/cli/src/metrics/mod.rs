//! Metrics for Prometheus, from every role. `monitoring/` has rules and a dashboard for them.
//!
//! A scrape reads counters that the role keeps anyway. It is served on the role's own thread, so a
//! role that hangs fails its scrapes. Anyone may ask, so no metric names a file or a process.

mod page;
mod roles;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use glockworks_net::Transport;
use glockworks_runtime::{spawn, timeout};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

pub use self::page::Page;
pub use self::roles::{master, node, store};

const SCRAPE_LIMIT: Duration = Duration::from_secs(10);
const MOST_CONNECTIONS: usize = 32;
/// However many ask, the role spends time on no more than one page in this long.
const SHORTEST_GAP: Duration = Duration::from_millis(50);

/// Starts to serve. A port that is taken is no reason for a role not to run.
pub fn serve(address: SocketAddr, role: &str, name: &str, fill: impl AsyncFn(&mut Page) + 'static) {
    let listener = match Transport::bind(address).and_then(|it| Ok(TcpListener::from_std(it)?)) {
        Ok(listener) => listener,
        Err(error) => return tracing::warn!(%error, "going on without metrics"),
    };
    let (role, name, turn) = (role.to_owned(), name.to_owned(), Mutex::new(()));
    let answer = Rc::new(async move |request: Request<_>| {
        let mut response = Response::new(String::new());
        if request.uri().path() != "/metrics" {
            *response.status_mut() = StatusCode::NOT_FOUND;
            return Ok::<_, Infallible>(response);
        }
        let _turn = turn.lock().await;
        glockworks_runtime::sleep(SHORTEST_GAP).await;
        let mut page = Page::default();
        roles::process(&mut page, &role, &name);
        fill(&mut page).await;
        *response.body_mut() = page.into_text();
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(page::MEDIA_TYPE));
        Ok(response)
    });
    spawn(async move {
        let room = Arc::new(tokio::sync::Semaphore::new(MOST_CONNECTIONS));
        while let Ok(place) = Arc::clone(&room).acquire_owned().await {
            let (socket, answer) = (Transport::accept(&listener).await.0, Rc::clone(&answer));
            spawn(async move {
                let service = service_fn(|request| answer(request));
                let exchange = http1::Builder::new()
                    .keep_alive(false)
                    .serve_connection(TokioIo::new(socket), service);
                let _the_scrapers_trouble = timeout(SCRAPE_LIMIT, exchange).await;
                drop(place);
            });
        }
    });
}

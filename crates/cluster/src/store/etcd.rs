//! The view store on etcd: one key, a linearizable get, and a transaction.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{AlarmAction, AlarmType, Channel, Client, Compare, CompareOp, Txn, TxnOp};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use glockworks_runtime::timeout;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::{StoreError, StoreFuture, ViewStore};

/// How long one member of etcd has to answer before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub struct EtcdSettings {
    pub endpoints: Vec<SocketAddr>,
    /// Clusters that share one etcd need different keys.
    pub key: String,
    /// The address to connect from.
    pub source: Option<IpAddr>,
    pub tls: Option<EtcdTls>,
}

#[derive(Clone, Debug)]
pub struct EtcdTls {
    pub authority_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
    /// The name in etcd's certificate, if that does not list its IP address.
    pub server_name: Option<String>,
}

/// Connects on first use, and again after a failure.
pub struct EtcdStore(Rc<Etcd>);

struct Etcd {
    key: String,
    servers: Vec<Server>,
    /// The one that answered last.
    favourite: Cell<usize>,
}

struct Server {
    address: SocketAddr,
    endpoint: Endpoint,
    /// Put back only after an answer, so that a connection that went silent is never used again.
    idle: RefCell<Option<Client>>,
}

impl EtcdStore {
    pub fn new(settings: EtcdSettings) -> Result<Self, StoreError> {
        if settings.endpoints.is_empty() {
            return Err(StoreError::Unavailable("no etcd endpoint is configured".into()));
        }
        let server = |&address| match endpoint(address, &settings) {
            Ok(endpoint) => Ok(Server { address, endpoint, idle: RefCell::new(None) }),
            Err(error) => Err(describe(address, &error)),
        };
        let servers = settings.endpoints.iter().map(server).collect::<Result<_, _>>()?;
        Ok(Self(Rc::new(Etcd { key: settings.key, servers, favourite: Cell::new(0) })))
    }

    /// Fails while etcd has an alarm raised. It then answers reads as usual, but refuses writes.
    pub async fn check_alarms(&self) -> Result<(), StoreError> {
        let list =
            async |client: &mut Client| client.alarm(AlarmAction::Get, AlarmType::None, None).await;
        let cause = match self.0.ask_any(list).await?.alarms().first().map(|it| it.alarm()) {
            None => return Ok(()),
            Some(AlarmType::Nospace) => "is full",
            Some(_) => "has found its data corrupt",
        };
        Err(StoreError::Unavailable(format!(
            "etcd {cause} and refuses writes, so no node can join or be fenced; see \"etcd refuses \
             writes\" in the runbook"
        )))
    }
}

fn endpoint(
    address: SocketAddr,
    settings: &EtcdSettings,
) -> Result<Endpoint, tonic::transport::Error> {
    let scheme = if settings.tls.is_some() { "https" } else { "http" };
    let endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))?;
    let endpoint = endpoint.local_address(settings.source).tcp_nodelay(true);
    let Some(tls) = &settings.tls else { return Ok(endpoint) };
    endpoint.tls_config(
        ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&tls.authority_pem))
            .identity(Identity::from_pem(&tls.certificate_pem, &tls.key_pem))
            .domain_name(tls.server_name.clone().unwrap_or_else(|| address.ip().to_string())),
    )
}

/// The outer errors say only "transport error"; the innermost says what to mend.
fn describe(address: SocketAddr, error: &dyn std::error::Error) -> StoreError {
    match error.source() {
        Some(source) => describe(address, source),
        None => StoreError::Unavailable(format!("etcd at {address}: {error}")),
    }
}

impl Server {
    async fn ask<T>(
        &self,
        request: &impl AsyncFn(&mut Client) -> Result<T, etcd_client::Error>,
    ) -> Result<T, StoreError> {
        let failed = |error| match error {
            etcd_client::Error::GRpcStatus(status) => describe(self.address, &status),
            other => describe(self.address, &other),
        };
        let mut client = match self.idle.take() {
            Some(client) => client,
            None => {
                let channel = Channel::Tonic(self.endpoint.connect_lazy());
                Client::from_channel(channel, None).await.map_err(failed)?
            }
        };
        let answer = request(&mut client).await.map_err(failed)?;
        self.idle.replace(Some(client));
        Ok(answer)
    }
}

impl Etcd {
    /// A paused member accepts a request and never answers, so waiting for it to fail is too slow.
    /// Repeating a swap is harmless: the second finds another value there.
    async fn ask_any<T>(
        &self,
        request: impl AsyncFn(&mut Client) -> Result<T, etcd_client::Error>,
    ) -> Result<T, StoreError> {
        let (count, first) = (self.servers.len(), self.favourite.get());
        let mut unasked = (0..count).map(|step| (first + step) % count);
        let mut attempts = FuturesUnordered::new();
        let request = &request;
        loop {
            if let Some(index) = unasked.next() {
                attempts.push(async move { (index, self.servers[index].ask(request).await) });
            }
            match timeout(HEAD_START, attempts.next()).await {
                Ok(Some((index, Ok(answer)))) => {
                    self.favourite.set(index);
                    return Ok(answer);
                }
                Ok(Some((_, Err(error)))) if attempts.is_empty() && unasked.len() == 0 => {
                    return Err(error);
                }
                Ok(_) | Err(_) => {}
            }
        }
    }
}

impl ViewStore for EtcdStore {
    fn read(&self) -> StoreFuture<Option<Bytes>> {
        let etcd = Rc::clone(&self.0);
        Box::pin(async move {
            let found = etcd.ask_any(async |client| client.get(&*etcd.key, None).await).await?;
            Ok(found.kvs().first().map(|pair| Bytes::copy_from_slice(pair.value())))
        })
    }

    fn swap(&self, expected: Option<Bytes>, value: Bytes) -> StoreFuture<bool> {
        let etcd = Rc::clone(&self.0);
        let unchanged = match expected {
            Some(expected) => Compare::value(&*etcd.key, CompareOp::Equal, expected),
            None => Compare::create_revision(&*etcd.key, CompareOp::Equal, 0),
        };
        let swap = Txn::new().when([unchanged]).and_then([TxnOp::put(&*etcd.key, value, None)]);
        Box::pin(async move {
            Ok(etcd.ask_any(async |client| client.txn(swap.clone()).await).await?.succeeded())
        })
    }
}

//! The view store on etcd: one key for the view, and one for its [`patch`], always used together in a
//! transaction.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{
    AlarmAction, AlarmType, Channel, Client, Compare, CompareOp, KeyValue, Txn, TxnOp,
    TxnOpResponse,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use glockworks_runtime::timeout;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::{StoreError, StoreFuture, ViewStore, patch};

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
    patch_key: String,
    /// As last read or written. It saves a swap its read, and the transaction checks it.
    latest: RefCell<Option<Stored>>,
    servers: Vec<Server>,
    /// The one that answered last.
    favourite: Cell<usize>,
}

#[derive(Clone)]
struct Stored {
    base: Bytes,
    base_revision: i64,
    patch: Option<Vec<u8>>,
}

impl Stored {
    fn patched(&self) -> Option<Bytes> {
        patch::apply(&self.base, self.patch.as_ref()?)
    }

    fn value(&self) -> Bytes {
        self.patched().unwrap_or_else(|| self.base.clone())
    }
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
        let (patch_key, latest) = (format!("{}/patch", settings.key), RefCell::default());
        Ok(Self(Rc::new(Etcd {
            key: settings.key,
            patch_key,
            latest,
            servers,
            favourite: Cell::new(0),
        })))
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

impl Etcd {
    async fn read(&self) -> Result<Option<Stored>, StoreError> {
        let both =
            Txn::new().and_then([&self.key, &self.patch_key].map(|key| TxnOp::get(&**key, None)));
        let found = self.ask_any(async |client| client.txn(both.clone()).await).await?;
        let mut pairs = found.op_responses().into_iter().map(|answer| match answer {
            TxnOpResponse::Get(mut answer) => answer.take_kvs().pop(),
            _ => None,
        });
        let value = |pair: KeyValue| pair.into_key_value().1;
        let stored = pairs.next().flatten().map(|base| Stored {
            base_revision: base.mod_revision(),
            base: value(base).into(),
            patch: pairs.next().flatten().map(value),
        });
        self.latest.replace(stored.clone());
        Ok(stored)
    }

    async fn swap(&self, expected: Option<Bytes>, value: Bytes) -> Result<bool, StoreError> {
        let is_expected = |stored: &Option<Stored>| stored.as_ref().map(Stored::value) == expected;
        let latest = self.latest.take();
        let stored = if is_expected(&latest) { latest } else { self.read().await? };
        if !is_expected(&stored) {
            return Ok(false);
        }
        let (key, patch_key) = (&*self.key, &*self.patch_key);
        let patch = stored.as_ref().and_then(|stored| patch::between(&stored.base, &value));
        let swap = Txn::new().when(self.is_still(stored.as_ref())).and_then(match &patch {
            Some(patch) => vec![TxnOp::put(patch_key, &**patch, None)],
            None => vec![TxnOp::put(key, value.clone(), None), TxnOp::delete(patch_key, None)],
        });
        let answer = self.ask_any(async |client| client.txn(swap.clone()).await).await?;
        if let Some(header) = answer.header().filter(|_| answer.succeeded()) {
            self.latest.replace(Some(match stored.filter(|_| patch.is_some()) {
                Some(stored) => Stored { patch, ..stored },
                None => Stored { base: value, base_revision: header.revision(), patch },
            }));
        }
        Ok(answer.succeeded())
    }

    /// Revisions repeat after a restore. So one stands for the base only beside a patch, which has the
    /// base's checksum and the view's own era, epoch and stamps.
    fn is_still(&self, stored: Option<&Stored>) -> Vec<Compare> {
        let (key, patch_key, equal) = (&*self.key, &*self.patch_key, CompareOp::Equal);
        let Some(stored) = stored else { return vec![Compare::create_revision(key, equal, 0)] };
        let base = match stored.patched() {
            Some(_) => Compare::mod_revision(key, equal, stored.base_revision),
            None => Compare::value(key, equal, stored.base.clone()),
        };
        let patch = match &stored.patch {
            Some(patch) => Compare::value(patch_key, equal, &**patch),
            None => Compare::create_revision(patch_key, equal, 0),
        };
        vec![base, patch]
    }
}

impl ViewStore for EtcdStore {
    fn read(&self) -> StoreFuture<Option<Bytes>> {
        let etcd = Rc::clone(&self.0);
        Box::pin(async move { Ok(etcd.read().await?.as_ref().map(Stored::value)) })
    }

    fn swap(&self, expected: Option<Bytes>, value: Bytes) -> StoreFuture<bool> {
        let etcd = Rc::clone(&self.0);
        Box::pin(async move { etcd.swap(expected, value).await })
    }
}

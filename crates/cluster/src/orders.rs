//! What an operator can tell the masters to do.

use std::net::SocketAddr;

use glockworks_lock::Incarnation;
use glockworks_net::{NetError, Network, Service};
use serde::{Deserialize, Serialize};

use crate::Duty;
use crate::protocol::Opening;
use crate::status::ask;

/// A master remembers an order for as long as it runs, and acts on it when the view can change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Mark this member dead. Any one master can.
    Fence(Incarnation),
    /// Hand all shards to the other masters, and serve only if none of them does.
    Drain,
    /// Undoes that.
    Serve,
    /// Speak this level from now on. It is forgotten at once if some master or member cannot.
    RaiseLevel(u16),
    /// The machines that this duty waits for have been off.
    TakeAsOff(Duty),
    /// From level 16. The machine of this name, which was fenced, has been off.
    Forget(String),
}

/// Returns once the master has taken note. It waits for as long as the master is silent.
pub async fn give_order(
    network: &dyn Network,
    master: SocketAddr,
    order: Order,
) -> Result<(), NetError> {
    ask(network, master, Service::Locks, &Opening::Order(order)).await
}

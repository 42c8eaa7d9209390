//! Both ends of a [bridged lease](crate::lease): pleading with the masters while the disk is late, and
//! having them stop vouching for a member that is being fenced.

use std::convert::Infallible;
use std::future::pending;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use glockworks_net::Service;
use glockworks_runtime::{Instant, now, sleep_until, timeout, timeout_at};

use super::Standing;
use crate::fencing::lease_end;
use crate::lease::{Bridge, Revocation, Revoked, Vouchers};
use crate::protocol::{Opening, ToMaster};
use crate::status::ask;
use crate::timing::{ATTEMPT, Backoff, renewal_interval};

impl Standing {
    /// Pleads during `work`, from when the next renewal is overdue.
    pub(super) async fn bridging<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            output = work => output,
            never = self.plead() => match never {},
        }
    }

    async fn plead(&self) -> Infallible {
        let lease = &self.life.lease;
        loop {
            let Some(begin) = lease.machine.borrow().pleas_begin(now()) else { break };
            let interval = renewal_interval(self.life.candidate.lease);
            sleep_until(begin.max(lease.pleaded_at.get() + interval)).await;
            lease.pleaded_at.set(now());
            self.life.masters.broadcast(&ToMaster::Plea(lease.pleaded_at.get().as_nanoseconds()));
        }
        pending().await
    }

    /// Each one more could break the bridge, and could spare a fencer the wait for its limit.
    pub(super) fn fit_vouchers(&self) -> Vouchers {
        let view = self.life.view.borrow();
        let fit =
            view.masters.iter().filter(|(id, it)| it.serving || self.life.masters.is_sound(**id));
        fit.map(|(&id, entry)| (id, entry.address)).collect()
    }

    /// Apart from the renewals, since a forced write waits while the disk's flushes stall.
    pub(super) fn review_vouchers(self: &Rc<Self>) {
        if self.life.lease.machine.borrow().would_name(&self.fit_vouchers()) {
            self.life.tasks.spawn(Rc::clone(self).name_vouchers());
        }
    }

    /// Ends when no lease of theirs rests on a master's word. `bridge` is from a record that was read
    /// after the preempt. Without one, any master may have been named, so all that serve must answer.
    pub(super) async fn outwait_bridge(
        &self,
        whom: Revoked,
        bridge: Option<&Bridge>,
        (last_renewal, lease): (Instant, Duration),
    ) {
        let limit = bridge.map_or(self.life.timing.disk_outage, |bridge| bridge.limit);
        let outwait = |address| self.outwait_voucher(address, Revocation::of(whom, lease, bridge));
        let revoked = async {
            if let Some(Bridge { vouchers, .. }) = bridge {
                let mut each: FuturesUnordered<_> = vouchers.iter().copied().map(outwait).collect();
                return each.next().await.unwrap_or(());
            }
            let view = self.life.view();
            let unless_benched = async |master| {
                tokio::select! {
                    biased;
                    () = outwait(view.masters[&master].address) => {}
                    () = self.life.until(|| !self.life.view.borrow().is_serving(master)) => {}
                }
            };
            join_all(view.serving().map(unless_benched)).await;
        };
        if timeout_at(lease_end(last_renewal, limit), revoked).await.is_err() && limit > lease {
            let by = &self.life.candidate.name;
            tracing::warn!(by, ?whom, "none of its masters answered, so its bridge was waited out");
        }
    }

    /// A refused connection proves nothing, since a firewall may refuse only this member.
    async fn outwait_voucher(&self, address: SocketAddr, revocation: Revocation) {
        let (opening, mut backoff) = (Opening::Revoke(revocation), Backoff::new());
        loop {
            let answer = ask(&*self.life.environment.network, address, Service::Locks, &opening);
            if let Ok(Ok(left)) = timeout(ATTEMPT, answer).await {
                return sleep_until(lease_end(now(), left)).await;
            }
            backoff.wait().await;
        }
    }
}

//! Putting one question to many processes at once, and doing without those that do not answer.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{join_all, select_ok};
use glockworks_cluster::observer::Question;
use glockworks_cluster::{
    Incarnation, MasterId, MasterReport, View, ViewStore, ask_master_for_hosts, ask_member,
    inspect, read_view,
};
use glockworks_net::Network;
use glockworks_runtime::{sleep, timeout};
use serde::de::DeserializeOwned;

use super::{Misfit, why_no_view};
use crate::config::Config;
use crate::wiring::Wiring;

const PATIENCE: Duration = Duration::from_millis(1_500);
/// A master that has been cut off has an old view, so etcd gets to answer first.
const ETCD_HEAD_START: Duration = Duration::from_millis(400);

pub struct Asker {
    network: Rc<dyn Network>,
    etcd: Rc<dyn ViewStore>,
    masters: Vec<SocketAddr>,
}

impl Asker {
    pub fn new(config: &Config) -> Result<Self> {
        let wiring = Wiring::for_any_machine(config, None)?;
        let masters = config.masters.addresses.clone();
        Ok(Self { network: wiring.network(), etcd: wiring.view_store()?, masters })
    }

    pub async fn view(&self) -> Result<View> {
        let (refusal, misfit) = (Cell::new(None), &Cell::new(None));
        let stored = async {
            let read = read_view(&*self.etcd).await;
            read.inspect_err(|error| refusal.set(Some(error.clone())))?
                .context("no master has started")
        };
        let copies = self.masters.iter().map(|&address| {
            async move {
                sleep(ETCD_HEAD_START).await;
                let note =
                    |error: &_| misfit.set(misfit.take().or(Misfit::shown_by(address, error)));
                Ok(inspect(&*self.network, address, 0).await.inspect_err(note)?.view)
            }
            .boxed_local()
        });
        let first = select_ok(copies.chain([stored.boxed_local()]));
        let found = timeout(ETCD_HEAD_START + PATIENCE, first).await;
        match (found.ok().and_then(Result::ok), misfit.take()) {
            (None, Some(misfit)) => Err(misfit.into()),
            (found, _) => Ok(found.with_context(|| why_no_view(refusal.take().as_ref()))?.0),
        }
    }

    pub async fn member<Answer: DeserializeOwned>(
        &self,
        member: (Incarnation, SocketAddr),
        question: Question,
    ) -> Option<Answer> {
        let limit = match question {
            Question::Sample(length) | Question::Paths(length) => length + PATIENCE,
            _ => PATIENCE,
        };
        timeout(limit, ask_member(&*self.network, member, question)).await.ok()?.ok()
    }

    /// Asks the live members for which there is a question. Those that do not answer are left out.
    pub async fn members<Answer: DeserializeOwned>(
        &self,
        view: &View,
        question_for: impl Fn(Incarnation) -> Option<Question>,
    ) -> BTreeMap<Incarnation, Answer> {
        let answers = view.live().map(async |(member, entry)| {
            Some((member, self.member((member, entry.address), question_for(member)?).await?))
        });
        join_all(answers).await.into_iter().flatten().collect()
    }

    /// Of the serving masters that answer.
    pub async fn reports(&self, view: &View) -> BTreeMap<MasterId, MasterReport> {
        let reports = view.serving().map(async |id| {
            let report = inspect(&*self.network, view.masters[&id].address, usize::MAX);
            Some((id, timeout(PATIENCE, report).await.ok()?.ok().filter(|it| it.id == id)?))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }

    pub async fn hosts(
        &self,
        masters: impl Iterator<Item = SocketAddr>,
        inodes: &[u64],
    ) -> BTreeMap<u64, Incarnation> {
        let answers = masters.filter(|_| !inodes.is_empty()).map(async |address| {
            let hosts = ask_master_for_hosts(&*self.network, address, inodes.to_vec());
            timeout(PATIENCE, hosts).await.ok()?.ok()
        });
        join_all(answers).await.into_iter().flatten().flatten().collect()
    }
}

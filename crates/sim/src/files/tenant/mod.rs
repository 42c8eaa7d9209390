//! A workload that makes one call at a time, through any node, and knows every answer.

mod choice;
mod survey;

use std::collections::BTreeSet;
use std::rc::Rc;

use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId};
use libc::S_IFDIR;

use super::Simulation;
use super::call::{Answer, Call};
use super::model::Model;
use super::mount::{Failure, Mount};
use crate::world::{detail, world};
use choice::Habits;

pub struct Tenant {
    simulation: Rc<Simulation>,
    habits: Habits,
    model: Model,
    mount: Rc<Mount>,
    handles: Vec<(Rc<Mount>, InodeId)>,
    /// Nodes that may have changes of this tenant's that are not safe yet.
    authors: BTreeSet<Incarnation>,
}

impl Tenant {
    /// Works until the trouble is over, and closes its files.
    pub async fn live(simulation: &Rc<Simulation>) -> Self {
        let (_, top) = simulation.make_safely(simulation.root(), S_IFDIR).await;
        let mut tenant = Self {
            simulation: Rc::clone(simulation),
            habits: Habits::draw(simulation.shape.volume.is_tiny()),
            model: Model::new(top, simulation.root()),
            mount: simulation.any_mount().await,
            handles: Vec::new(),
            authors: BTreeSet::new(),
        };
        while !simulation.is_over.get() {
            simulation.rest().await;
            tenant.step().await;
        }
        tenant.take_stock(None).await;
        for (mount, inode) in std::mem::take(&mut tenant.handles) {
            _ = mount.must(Call::Close(inode)).await;
        }
        tenant
    }

    async fn step(&mut self) {
        let world = world();
        if !self.mount.is_up() || world.dice.one_in(self.habits.calls_per_visit) {
            self.mount = self.simulation.any_mount().await;
        }
        self.handles.retain(|(mount, _)| mount.is_up());
        if self.authors.iter().any(|&who| self.simulation.is_lost(who)) || world.dice.one_in(500) {
            return self.take_stock(None).await;
        }
        let call = self.choose();
        let (inode, is_open) = (call.inode(), self.is_open_here(call.inode()));
        let directories = call.names().into_iter().map(|at| at.directory);
        let reached = directories.chain(inode.filter(|_| !is_open));
        let path: Vec<_> = reached.flat_map(|inode| self.model.path_to(inode)).collect();
        let mut calls: Vec<Call> = path.into_iter().map(Call::Lookup).collect();
        let needs_handle = matches!(call, Call::Store(..) | Call::Read { cached: true, .. });
        match inode {
            Some(inode) if needs_handle && !is_open => calls.extend([Call::Open(inode), call]),
            _ => calls.push(call),
        }
        for call in calls {
            if !self.make(call).await {
                break;
            }
        }
    }

    fn is_open_here(&self, inode: Option<InodeId>) -> bool {
        self.handles
            .iter()
            .any(|(mount, open)| Rc::ptr_eq(mount, &self.mount) && inode == Some(*open))
    }

    /// False if the model has had to catch up with a crash, which voids the caller's plans.
    async fn make(&mut self, call: Call) -> bool {
        let mount = Rc::clone(&self.mount);
        if let Call::Close(inode) = call {
            let is_it = |(at, open): &(Rc<Mount>, _)| Rc::ptr_eq(at, &mount) && *open == inode;
            self.handles.iter().position(is_it).map(|index| self.handles.swap_remove(index));
        }
        let outcome = mount.call(call.clone()).await;
        world().count("calls checked against the model", 1);
        let is_shaken = self.is_shaken(mount.who());
        if call.changes_something() {
            self.authors.insert(mount.who());
        }
        let result = match outcome {
            _ if is_shaken => {
                detail(format_args!("a crash may have undone what {call:x?} was meant for"));
                self.model.forget_effects_of(&call);
                self.close_stray_handle(&call, outcome.ok()).await;
                None
            }
            Err(Failure::Interrupted) => {
                self.model.suppose(mount.who(), &call);
                None
            }
            Err(Failure::Refused(Error::NoSpace)) if self.may_run_out_of_space(&call) => {
                if let Call::ChangeSpace(..) = call {
                    // It is done in steps, of which some may have been taken.
                    self.model.suppose(mount.who(), &call);
                    self.take_stock(Some(mount.who())).await;
                }
                return false;
            }
            Err(Failure::Refused(error)) => Some(Err(error)),
            Ok(answer) => Some(Ok(answer)),
        };
        let Some(result) = result else {
            if call.changes_something() {
                self.simulation.until_calm().await;
            }
            self.take_stock(Some(mount.who())).await;
            return false;
        };
        self.handles.extend(opened(&call, result.clone().ok()).map(|inode| (mount.clone(), inode)));
        self.model.check(mount.who(), &call, result);
        true
    }

    /// Whether `caller` may have met a state that another node's crash had set back.
    fn is_shaken(&self, caller: Incarnation) -> bool {
        let others = self.authors.iter().filter(|&&who| who != caller);
        let mut lives = others.filter_map(|&who| self.simulation.farm.lives.get(who));
        lives.any(|life| life.is_lost() && life.is_preempted())
    }

    fn may_run_out_of_space(&self, call: &Call) -> bool {
        self.simulation.shape.volume.is_tiny() && call.may_need_space()
    }

    async fn close_stray_handle(&self, call: &Call, answer: Option<Answer>) {
        if let Some(inode) = opened(call, answer) {
            _ = self.mount.must(Call::Close(inode)).await;
        }
    }
}

fn opened(call: &Call, answer: Option<Answer>) -> Option<InodeId> {
    match (call, answer?) {
        (Call::Open(inode), _) => Some(*inode),
        (Call::Create { open: true, .. }, answer) => Some(answer.status().inode),
        _ => None,
    }
}

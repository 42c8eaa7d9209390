//! Lets a call be written as plain code, and yet be run one atomic step at a time.
//!
//! To take a call's next step, its code is run from the top. Steps that it has taken before return
//! what they returned then, the next one acts on the world, and the one after that stops the run.

use super::world::{Descriptor, Id, Inode, World};
use super::{Case, Protections};
use crate::races::call::{Reply, Slot, User};

pub enum Stop {
    /// The call has taken its one step, and has more to take.
    Later,
    /// The call ends with this error.
    Fails(i32),
    /// Another call holds a lock that this step needs.
    Waits,
    /// This part of the recorded reply is not what the world holds now.
    Differs(&'static str),
}

pub type Step<T = ()> = Result<T, Stop>;

pub fn fail_if(condition: bool, error: i32) -> Step {
    if condition { Err(Stop::Fails(error)) } else { Ok(()) }
}

pub fn agree(condition: bool, what: &'static str) -> Step {
    if condition { Ok(()) } else { Err(Stop::Differs(what)) }
}

/// Takes the kernel's lock on an inode, until the call ends.
pub fn lock(world: &mut World, id: Id, racer: usize) -> Step<&mut Inode> {
    if world.inode(id).locked_by.is_some_and(|holder| holder != racer) {
        return Err(Stop::Waits);
    }
    let inode = world.change(id);
    inode.locked_by = Some(racer);
    Ok(inode)
}

pub struct Steps<'a> {
    world: &'a mut World,
    /// What each step so far returned.
    log: &'a mut Vec<u64>,
    replayed: usize,
    has_stepped: bool,
    /// Whether no later instant could have served better for the step that was taken.
    pub was_inevitable: bool,
    pub case: &'a Case,
    pub reply: &'a Reply,
    pub racer: usize,
    pub user: User,
    pub in_namespace: bool,
    pub protections: Protections,
}

impl<'a> Steps<'a> {
    pub fn new(
        world: &'a mut World,
        log: &'a mut Vec<u64>,
        case: &'a Case,
        protections: Protections,
    ) -> Self {
        let racer = case.entry.racer;
        let process = world.process(racer);
        let (user, in_namespace) = (process.user, process.in_namespace);
        Self {
            world,
            log,
            replayed: 0,
            has_stepped: false,
            was_inevitable: false,
            case,
            reply: &case.entry.reply,
            racer,
            user,
            in_namespace,
            protections,
        }
    }

    /// Only for what no other racer can change, such as an inode's type.
    pub fn fixed(&self) -> &World {
        self.world
    }

    pub fn descriptor(&self, slot: Slot) -> Descriptor {
        self.world.process(self.racer).descriptors[&slot]
    }

    pub fn failed_with(&self, error: i32) -> bool {
        *self.reply == Reply::Error(error)
    }

    /// One atomic step, whose result the rest of the call depends on.
    pub fn learn(
        &mut self,
        is_inevitable: bool,
        step: impl FnOnce(&mut World) -> Step<u64>,
    ) -> Step<u64> {
        if self.replayed == self.log.len() {
            if std::mem::replace(&mut self.has_stepped, true) {
                return Err(Stop::Later);
            }
            self.was_inevitable = is_inevitable;
            self.log.push(step(self.world)?);
        }
        self.replayed += 1;
        Ok(self.log[self.replayed - 1])
    }

    /// One atomic step.
    pub fn act(&mut self, step: impl FnOnce(&mut World) -> Step) -> Step {
        self.learn(false, |world| step(world).map(|()| 0)).map(drop)
    }

    /// A step that takes an inode's lock, unless the call has it already.
    pub fn locked(&mut self, id: Id, step: impl FnOnce(&mut Inode) -> Step) -> Step {
        let racer = self.racer;
        self.act(|world| step(lock(world, id, racer)?))
    }

    /// A step that fails the call with `error` unless the condition holds.
    pub fn require(&mut self, error: i32, condition: impl FnOnce(&World) -> bool) -> Step {
        let must_pass = !self.failed_with(error);
        self.learn(must_pass, |world| fail_if(!condition(world), error).map(|()| 0)).map(drop)
    }

    /// A step that can be taken only while the world agrees with a part of the reply.
    pub fn see(&mut self, what: &'static str, agrees: impl FnOnce(&mut World) -> bool) -> Step {
        self.learn(true, |world| agree(agrees(world), what).map(|()| 0)).map(drop)
    }

    /// Sees each of several parts of the reply at an instant of its own, in any order.
    /// Seeing one may change the world, by settling what was left open.
    pub fn see_each(
        &mut self,
        parts: &[&'static str],
        agrees: impl Fn(&mut World, usize) -> bool,
    ) -> Step {
        let mut unseen: u64 = (1 << parts.len()) - 1;
        while unseen != 0 {
            unseen = self.learn(true, |world| {
                let (mut left, mut settled) = (unseen, None);
                for part in (0..parts.len()).filter(|part| unseen >> part & 1 == 1) {
                    let mut after = world.clone();
                    match agrees(&mut after, part) {
                        true if after == *world => left &= !(1 << part),
                        true => settled = settled.or(Some((part, after))),
                        false => {}
                    }
                }
                if left == unseen {
                    let first = parts[unseen.trailing_zeros() as usize];
                    let (part, after) = settled.ok_or(Stop::Differs(first))?;
                    (*world, left) = (after, left & !(1 << part));
                }
                Ok(left)
            })?;
        }
        Ok(())
    }
}

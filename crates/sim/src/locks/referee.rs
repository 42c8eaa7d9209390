//! Sees every client's modes and holders at the instant that they change, and judges them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_cluster::{Incarnation, LockId, Mode, ModeTrace, Tenure, TraceEvent};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::farm::{Life, Lives, Stage};
use crate::world::world;

/// One client's belief about one lock.
struct Claim {
    life: Rc<Life>,
    mode: Mode,
    /// The least that its caches need: the mode, or what the demoter has since cut them down to.
    cached_for: Mode,
    holders: SmallVec<[Mode; 2]>,
    tenure: Option<Tenure>,
}

pub struct Referee {
    lives: Rc<Lives>,
    claims: RefCell<FxHashMap<LockId, Vec<Claim>>>,
    /// For each client, the last dead one whose lock it was granted.
    inherited_from: RefCell<FxHashMap<Incarnation, Incarnation>>,
}

impl Referee {
    pub fn new(lives: Rc<Lives>) -> Rc<Self> {
        Rc::new(Self { lives, claims: RefCell::default(), inherited_from: RefCell::default() })
    }

    pub fn holder_entered(&self, life: &Life, lock: LockId, mode: Mode, tenure: Option<Tenure>) {
        let who = life.incarnation;
        assert!(life.has_lease(), "{who} was given a holder of {lock} outside its lease");
        let found = self.with_claim(who, lock, |claim| {
            assert!(claim.mode.covers(mode), "{who} holds {lock} {mode} under {}", claim.mode);
            assert!(claim.cached_for.covers(mode), "{who} holds {lock} {mode} past its demote");
            let clash = claim.holders.iter().find(|other| !other.is_compatible_with(mode));
            assert!(clash.is_none(), "{who} has holders of {lock} in {mode} and {clash:?}");
            assert!(tenure >= claim.tenure, "{who}'s tenure of {lock} went back to {tenure:?}");
            claim.tenure = tenure;
            claim.holders.push(mode);
        });
        assert!(found, "{who} was given a holder of {lock}, which it has not been granted");
    }

    pub fn holder_left(&self, who: Incarnation, lock: LockId, mode: Mode) {
        self.with_claim(who, lock, |claim| {
            let position = claim.holders.iter().position(|&held| held == mode);
            position.map(|position| claim.holders.swap_remove(position));
        });
    }

    pub fn demote_began(&self, who: Incarnation, lock: LockId, to: Mode) {
        self.with_claim(who, lock, |claim| {
            let in_the_way = claim.holders.iter().find(|&&held| !to.covers(held));
            assert!(in_the_way.is_none(), "{who} demotes {lock} to {to} under {in_the_way:?}");
        });
    }

    pub fn demote_ended(&self, who: Incarnation, lock: LockId, to: Mode) {
        self.demote_began(who, lock, to);
        self.with_claim(who, lock, |claim| claim.cached_for = to);
    }

    pub fn inherited_from(&self, who: Incarnation) -> Option<Incarnation> {
        self.inherited_from.borrow().get(&who).copied()
    }

    pub fn claimants(&self, lock: LockId) -> Vec<(Incarnation, Mode)> {
        let claims = self.claims.borrow();
        let claims = claims.get(&lock).into_iter().flatten();
        claims.map(|claim| (claim.life.incarnation, claim.mode)).collect()
    }

    /// What the clients that are still at work believe that they hold.
    pub fn beliefs(&self) -> BTreeMap<(LockId, Incarnation), Mode> {
        let mut beliefs = BTreeMap::new();
        for (&lock, claims) in self.claims.borrow().iter() {
            for claim in claims.iter().filter(|claim| claim.life.is_working()) {
                beliefs.insert((lock, claim.life.incarnation), claim.mode);
            }
        }
        beliefs
    }

    fn with_claim(&self, who: Incarnation, lock: LockId, act: impl FnOnce(&mut Claim)) -> bool {
        let mut claims = self.claims.borrow_mut();
        let mut claims = claims.get_mut(&lock).into_iter().flatten();
        claims.find(|claim| claim.life.incarnation == who).map(act).is_some()
    }

    fn mode_changed(&self, life: Rc<Life>, lock: LockId, mode: Mode) {
        let who = life.incarnation;
        let mut all_claims = self.claims.borrow_mut();
        let claims = all_claims.entry(lock).or_default();
        let position = claims.iter().position(|claim| claim.life.incarnation == who);
        let mut claim = position.map(|position| claims.swap_remove(position)).unwrap_or(Claim {
            life,
            mode: Mode::Unlocked,
            cached_for: Mode::Unlocked,
            holders: SmallVec::new(),
            tenure: None,
        });
        assert!(mode.covers(claim.cached_for), "{who} cut {lock} to {mode} without its demoter");
        if !claim.mode.covers(mode) {
            world().count("requests granted by a master", 1);
            claims.retain(|other| {
                let conflicts = !other.mode.is_compatible_with(mode);
                if conflicts {
                    assert!(
                        other.life.stage.get() == Stage::Replayed,
                        "{who} was granted {lock} {mode}, but {} has it {} and is {}",
                        other.life.incarnation,
                        other.mode,
                        if other.life.is_lost() { "not yet replayed" } else { "alive" },
                    );
                    self.inherited_from.borrow_mut().insert(who, other.life.incarnation);
                    world().count("locks taken over from the dead", 1);
                }
                !conflicts
            });
        }
        (claim.mode, claim.cached_for) = (mode, mode);
        if mode != Mode::Unlocked {
            claims.push(claim);
        } else if claims.is_empty() {
            all_claims.remove(&lock);
        }
    }
}

impl ModeTrace for Referee {
    fn record(&self, who: Incarnation, event: TraceEvent) {
        let TraceEvent::Mode { lock, mode } = event else { return };
        let life = self.lives.get(who).expect("a member has no locks until it has joined");
        // Destructors run in a killed process, and one that was paused through its own fencing
        // may read grants from long ago. Neither has a lease to use them under.
        if world().is_alive(life.process) && life.stage.get() != Stage::Replayed {
            self.mode_changed(life, lock, mode);
        }
    }

    fn flush(&self) {}
}

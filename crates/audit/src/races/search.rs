//! Looks for an order of the calls' steps that the model allows and the clock does not forbid.
//!
//! This is a depth-first search that remembers the states it has left, as in Wing and Gong's test
//! of linearizability with Lowe's cache. A step that changes nothing and cannot be improved on by
//! waiting is taken at once, which leaves few choices to search.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use super::call::{Call, Entry, Reply};
use super::model::{self, Case, Progress, Protections, Refusal, World};
use crate::time::Nanos;

/// Stands for each byte that nobody ever saw. Racers do not write it.
const UNSEEN: u8 = 255;

pub enum Judgement {
    Legal,
    Illegal(Impasse),
    /// The search visited as many states as it was allowed.
    Undecided,
}

/// How far the best order got.
pub struct Impasse {
    /// The place in the history of the first call that no order explains.
    pub culprit: usize,
    pub refusal: Refusal,
    /// What that order left.
    pub world: World,
}

#[derive(Clone)]
struct State {
    world: World,
    /// For each racer, how many calls it has finished, and the steps that its next has taken.
    racers: Vec<(usize, Vec<u64>)>,
}

impl State {
    fn fingerprint(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.racers.hash(&mut hasher);
        let is_in_use = |id| self.racers.iter().any(|(_, log)| log.contains(&id));
        self.world.fingerprint(is_in_use, &mut hasher);
        hasher.finish()
    }
}

struct Search {
    /// Each racer's calls in order.
    cases: Vec<Vec<Case>>,
    protections: Protections,
    /// The best impasse so far, ranked by when its call ended and how many steps it took.
    furthest: Option<((Nanos, usize, bool), Impasse)>,
}

pub fn judge(history: &[Entry], protections: Protections, most_states: usize) -> Judgement {
    let cases = prepare(history);
    let start = State { world: World::new(cases.len()), racers: vec![(0, vec![]); cases.len()] };
    let mut search = Search { cases, protections, furthest: None };
    let (mut stack, mut visited) = (vec![start], HashSet::new());
    while let Some(state) = stack.pop() {
        let (state, choices) = search.run_on(state);
        if search.ready(&state).is_empty() {
            return Judgement::Legal;
        }
        if !choices.is_empty() && visited.insert(state.fingerprint()) {
            if visited.len() > most_states {
                return Judgement::Undecided;
            }
            stack.extend(choices.into_iter().rev());
        }
    }
    Judgement::Illegal(search.furthest.expect("a search ends only at refusals").1)
}

impl Search {
    /// The calls that may take a step, which are those that began before any unfinished call ended.
    /// The one that ends first comes first.
    fn ready(&self, state: &State) -> Vec<&Case> {
        let next = self.cases.iter().zip(&state.racers).filter_map(|(all, it)| all.get(it.0));
        let mut next: Vec<_> = next.collect();
        next.sort_by_key(|case| case.entry.span.to);
        let first_end = next.first().map_or(0, |case| case.entry.span.to);
        next.retain(|case| case.entry.span.from <= first_end);
        next
    }

    /// Takes steps for as long as there is no choice. Returns where that ends, and the choices.
    fn run_on(&mut self, mut state: State) -> (State, Vec<State>) {
        'steps: loop {
            let (mut choices, mut impasse) = (Vec::new(), None);
            let ready = self.ready(&state);
            let is_alone = ready.len() == 1;
            for (rank, case) in ready.into_iter().enumerate() {
                let mut next = state.clone();
                let (finished, log) = &mut next.racers[case.entry.racer];
                let taken = log.len();
                let progress = model::advance(&mut next.world, log, case, self.protections);
                let is_inevitable = match progress {
                    Progress::Stepped { is_inevitable } => is_inevitable,
                    Progress::Finished { is_inevitable } => {
                        *finished += 1;
                        log.clear();
                        is_inevitable
                    }
                    Progress::Refused(refusal) => {
                        let depth = (case.entry.span.to, taken, refusal != Refusal::Waits);
                        impasse = impasse.or((rank == 0).then_some((depth, case.place, refusal)));
                        continue;
                    }
                };
                if is_alone || is_inevitable && next.world == state.world {
                    state = next;
                    continue 'steps;
                }
                choices.push(next);
            }
            if let Some((depth, culprit, refusal)) = impasse
                && self.furthest.as_ref().is_none_or(|(furthest, _)| depth > *furthest)
            {
                let world = state.world.clone();
                self.furthest = Some((depth, Impasse { culprit, refusal, world }));
            }
            return (state, choices);
        }
    }
}

/// Without these hints, each order of a burst of appends would be a state of its own until the
/// file was read at the end. They rule out only orders that would be refused later.
fn prepare(history: &[Entry]) -> Vec<Vec<Case>> {
    let mut found = HashMap::<u8, BTreeSet<u64>>::new();
    let mut writes = HashMap::<u8, usize>::new();
    for Entry { call, reply, .. } in history {
        let mut find = |offset, value| found.entry(value).or_default().insert(offset);
        match (call, reply) {
            (Call::Read(_, at, _), &Reply::Byte(value)) => _ = find(at.offset(), value),
            (_, Reply::Contents(_, bytes)) => bytes.iter().for_each(|&(at, it)| _ = find(at, it)),
            (Call::Write(.., value) | Call::Append(_, value), _) => {
                *writes.entry(*value).or_default() += 1;
            }
            _ => {}
        }
    }

    let changers = history.iter().map(|entry| (entry, entry.call.changed_names()));
    let changers: Vec<_> = changers.filter(|(_, names)| !names.is_empty()).collect();
    let racers = history.iter().map(|entry| entry.racer + 1).max().unwrap_or(0);
    let mut cases: Vec<Vec<Case>> = (0..racers).map(|_| Vec::new()).collect();
    for (place, entry) in history.iter().enumerate() {
        let rivals = changers
            .iter()
            .filter(|(other, _)| other.racer != entry.racer && other.span.overlaps(entry.span));
        let contested: BTreeSet<_> = rivals.flat_map(|(_, names)| names.iter().copied()).collect();
        let contested = contested.into_iter().map(String::from).collect();
        let mut case = Case { entry: entry.clone(), place, contested, found_at: None };
        match &mut case.entry.call {
            Call::Write(.., value) | Call::Append(_, value)
                if !found.contains_key(value) && !found.contains_key(&UNSEEN) =>
            {
                *value = UNSEEN;
            }
            // If each write of this value was found, then this one is among them.
            Call::Append(_, value) => {
                case.found_at = found.get(value).filter(|all| all.len() >= writes[value]).cloned();
            }
            _ => {}
        }
        cases[entry.racer].push(case);
    }
    cases
}

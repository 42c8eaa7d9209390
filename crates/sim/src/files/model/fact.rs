//! One thing that the reference model knows, and what a crash may turn it back into.

use glockworks_cluster::Incarnation;

/// Who made a change, and whether the call is known to have taken effect.
#[derive(Clone, Copy, Debug)]
pub struct Author {
    pub life: Incarnation,
    pub is_certain: bool,
}

/// A value, with the earlier ones that were replaced by changes neither synced nor seen elsewhere.
#[derive(Clone, Debug, Default)]
pub struct Fact<T> {
    value: T,
    /// Oldest first, each with the author of the change that replaced it.
    earlier: Vec<(Author, T)>,
    /// A call was at work on this while a crash changed the ground under it.
    is_unknown: bool,
}

impl<T: Clone + PartialEq> Fact<T> {
    pub fn new(value: T) -> Self {
        Self { value, earlier: Vec::new(), is_unknown: false }
    }

    pub fn get(&self) -> &T {
        &self.value
    }

    pub fn set(&mut self, author: Author, value: T) {
        if value != self.value {
            if author.is_certain {
                self.seen_by(author.life);
            }
            self.earlier.push((author, std::mem::replace(&mut self.value, value)));
        }
    }

    /// What another node has seen is never undone.
    pub fn seen_by(&mut self, life: Incarnation) -> &T {
        self.earlier.retain(|(author, _)| author.life == life);
        &self.value
    }

    pub fn synced_by(&mut self, life: Incarnation) {
        self.earlier.retain(|(author, _)| author.life != life);
    }

    pub fn forget(&mut self) {
        self.is_unknown = true;
    }

    pub fn is_unknown(&self) -> bool {
        self.is_unknown
    }

    /// Every value that it has had since it was last safe.
    pub fn history(&self) -> impl Iterator<Item = &T> {
        self.earlier.iter().map(|(_, value)| value).chain([&self.value])
    }

    /// The values that it may have now, given which nodes have lost their unsynced changes.
    pub fn possible(&self, is_lost: &dyn Fn(Incarnation) -> bool) -> Vec<&T> {
        let is_safe = |(author, _): &&(Author, T)| author.is_certain && !is_lost(author.life);
        let undone = self.earlier.iter().skip_while(is_safe).map(|(_, value)| value);
        undone.chain([&self.value]).collect()
    }

    /// Takes on the value that `surveyor` found.
    pub fn settle(&mut self, surveyor: Incarnation, found: T) {
        self.earlier.retain(|(author, _)| author.life == surveyor && author.is_certain);
        self.value = found;
        self.is_unknown = false;
    }
}

impl<T: PartialEq + Copy> Fact<Option<T>> {
    /// For an entry of a directory that is gone.
    pub fn blank_out(&mut self) {
        self.value = None;
    }

    /// For an inode whose identity has only now been learnt.
    pub fn rename_value(&mut self, old: &Option<T>, new: Option<T>) {
        if self.value == *old {
            self.value = new;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: Incarnation = Incarnation(1);
    const OTHER: Incarnation = Incarnation(2);

    fn changed_twice() -> Fact<u8> {
        let mut fact = Fact::new(0);
        fact.set(Author { life: WRITER, is_certain: true }, 1);
        fact.set(Author { life: WRITER, is_certain: true }, 2);
        fact
    }

    #[test]
    fn only_the_crash_of_its_author_undoes_a_change() {
        assert_eq!(changed_twice().possible(&|life| life == OTHER), [&2]);
        assert_eq!(changed_twice().possible(&|life| life == WRITER), [&0, &1, &2]);
    }

    #[test]
    fn a_change_is_safe_once_synced_or_seen_elsewhere() {
        let (mut synced, mut seen, mut reread) =
            (changed_twice(), changed_twice(), changed_twice());
        synced.synced_by(WRITER);
        seen.seen_by(OTHER);
        reread.seen_by(WRITER);
        assert_eq!(synced.possible(&|_| true), [&2]);
        assert_eq!(seen.possible(&|_| true), [&2]);
        assert_eq!(reread.possible(&|_| true), [&0, &1, &2]);
    }
}

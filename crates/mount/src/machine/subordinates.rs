//! The ranges of user numbers that this machine gives to its users, for their containers.
//!
//! A process's user namespace would not show whose number it runs under, since a set-user-ID program
//! can take that number out of the namespace.

use std::collections::BTreeMap;
use std::sync::Arc;

/// By each range's first number: its length, and the first number of its owner's first range.
#[derive(Clone, Default)]
pub struct Subordinates(Arc<BTreeMap<u32, (u32, u32)>>);

impl Subordinates {
    pub fn read() -> Self {
        Self::parse(&String::from_utf8_lossy(&std::fs::read("/etc/subuid").unwrap_or_default()))
    }

    fn parse(text: &str) -> Self {
        let mut accounts = BTreeMap::new();
        let ranges = text.lines().filter_map(|line| {
            let [owner, first, length] = Vec::from_iter(line.trim().split(':'))[..] else {
                return None;
            };
            let (first, length) = (first.parse().ok()?, length.parse().ok()?);
            // A single number is somebody's own, lent to a container. Root's account has no limits.
            (first > 0 && length > 1)
                .then(|| (first, (length, *accounts.entry(owner).or_insert(first))))
        });
        Self(Arc::new(ranges.collect()))
    }

    pub fn account_of(&self, user: u32) -> u32 {
        let mut below = self.0.range(..=user).rev();
        below.find(|&(first, &(length, _))| user - first < length).map_or(user, |(_, it)| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_one_persons_ranges_share_an_account() {
        let all =
            Subordinates::parse("ann:100:10\nbob:110:10\nnonsense\nann:200:10\nbob:5:1\neve:0:9\n");
        let users = [0, 5, 99, 100, 109, 110, 119, 120, 209];
        assert_eq!(
            users.map(|user| all.account_of(user)),
            [0, 5, 99, 100, 100, 110, 110, 120, 100]
        );
    }
}

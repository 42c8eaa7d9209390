//! Adding files up by folder, by owner and by age.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use glockworks_format::Scanned;
use indicatif::{HumanBytes, HumanCount};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde_json::{Value, json};

use super::Facts;
use crate::inspect::text::{spelled, table};
use crate::wording::user_name;

pub const DAY: u64 = 24 * 60 * 60;
/// Each is for what is at least so many days old, and younger than the next.
const AGES: [(u64, &str); 6] = [
    (0, "within a day"),
    (1, "1 to 7 days ago"),
    (7, "7 to 30 days ago"),
    (30, "30 to 90 days ago"),
    (90, "90 to 365 days ago"),
    (365, "over a year ago"),
];
const MOST_ROWS: usize = 20;

#[derive(Clone, Copy, Default, Serialize)]
struct Sum {
    bytes: u64,
    files: u64,
}

impl Sum {
    fn add(&mut self, file: &Facts) {
        (self.bytes, self.files) = (self.bytes.saturating_add(file.bytes), self.files + 1);
    }

    fn row(self, name: String) -> [String; 3] {
        [HumanBytes(self.bytes).to_string(), HumanCount(self.files).to_string(), name]
    }
}

#[derive(Default)]
pub struct Summary {
    depth: usize,
    now: i64,
    folders: BTreeMap<Vec<u8>, Sum>,
    users: BTreeMap<u32, Sum>,
    modified: [Sum; AGES.len()],
    last_used: [Sum; AGES.len()],
    /// A bit for each file with several names that has been counted, by its id. Ids differ in their
    /// generations, so only their sectors' numbers are dense.
    linked: FxHashMap<u64, u128>,
}

impl Summary {
    pub fn new(depth: usize, now: i64) -> Self {
        Self { depth, now, ..Self::default() }
    }

    /// As `du` does, it counts a file with several names where it first meets it.
    pub fn add(&mut self, it: &Scanned, file: &Facts) {
        if !file.is_directory && it.inode.links > 1 {
            let number = it.inode.sector_number();
            let (word, bit) = (self.linked.entry(number / 128).or_default(), 1 << (number % 128));
            if std::mem::replace(word, *word | bit) & bit != 0 {
                return;
            }
        }
        let mut path = it.path;
        for depth in (0..=it.depth).rev() {
            if depth <= self.depth && (depth < it.depth || file.is_directory) {
                match self.folders.get_mut(path) {
                    Some(sum) => sum.add(file),
                    None => self.folders.entry(path.to_vec()).or_default().add(file),
                }
            }
            path = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
        }
        self.users.entry(file.user).or_default().add(file);
        if !file.is_directory {
            let age = |time: i64| {
                let days = self.now.saturating_sub(time).max(0) as u64 / DAY;
                AGES.partition_point(|&(least, _)| least <= days) - 1
            };
            let (modified, last_used) = (age(file.modified), age(file.last_used));
            self.modified[modified].add(file);
            self.last_used[last_used].add(file);
        }
    }

    fn folders(&self) -> impl Iterator<Item = (String, Sum)> {
        self.folders.iter().map(|(path, &sum)| (format!("/{}", spelled(path)), sum))
    }

    pub fn json(&self, missed: u64) -> Value {
        let by_age = |sums| BTreeMap::<_, Sum>::from_iter(AGES.iter().map(|it| it.0).zip(sums));
        json!({
            "folders": BTreeMap::from_iter(self.folders()),
            "users": self.users,
            "modified_days_ago": by_age(self.modified),
            "last_used_days_ago": by_age(self.last_used),
            "missed": missed,
        })
    }

    pub fn tables(&self) -> Vec<String> {
        let users = self.users.iter().map(|(&user, &sum)| (user_name(user), sum));
        let mut lines = largest("FOLDER", self.folders().collect());
        lines.push(String::new());
        lines.extend(largest("OWNER", users.collect()));
        for (title, sums) in [("CHANGED", self.modified), ("LAST USED", self.last_used)] {
            let rows = sums.iter().zip(AGES).filter(|(sum, _)| sum.files > 0);
            lines.push(String::new());
            lines.extend(table(
                [">BYTES", ">FILES", title],
                rows.map(|(sum, age)| sum.row(age.1.into())),
            ));
        }
        lines
    }
}

fn largest(title: &str, mut sums: Vec<(String, Sum)>) -> Vec<String> {
    sums.sort_by_key(|(_, sum)| Reverse((sum.bytes, sum.files)));
    let rest = sums.drain(sums.len().min(MOST_ROWS)..).count();
    let mut lines =
        table([">BYTES", ">FILES", title], sums.into_iter().map(|(name, sum)| sum.row(name)));
    lines.extend((rest > 0).then(|| format!("and {rest} smaller ones, which --json shows")));
    lines
}

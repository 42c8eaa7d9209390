//! `snapshot rotate`: takes the snapshot that is due, and deletes those that no rule keeps.
//!
//! It keeps no state but the snapshots' names, so it can be run at any time, and killed at any point.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use super::Listed;
use crate::config::{Config, ConfigArgument};
use crate::wiring::Wiring;

/// No release has let an operator begin a name with this, so none of theirs is ever pruned.
const MARK: &str = "_";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub config: ConfigArgument,
    /// How many to keep, and how far apart: `24x1h 7x1d` is 24 hourly ones and 7 daily ones
    #[arg(value_name = "RULE", required = true, value_parser = rule)]
    pub rules: Vec<Rule>,
}

#[derive(Clone, Copy)]
pub struct Rule {
    count: usize,
    period_seconds: u64,
}

fn rule(text: &str) -> Result<Rule, String> {
    let parsed = text.split_once('x').and_then(|(count, period)| {
        let period_seconds = humantime::parse_duration(period).ok()?.as_secs();
        Some(Rule { count: count.parse().ok()?, period_seconds })
    });
    parsed.filter(|rule| rule.count > 0 && rule.period_seconds > 0).ok_or_else(|| {
        "write how many to keep, an x, and the time between them, as in 24x1h or 7x1d".to_owned()
    })
}

/// As in `2027-01-10T110000Z`. It has no colons, which rsync, Windows and some arrays mind.
pub fn stamp(time: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(time);
    humantime::format_rfc3339_seconds(time).to_string().replace(':', "")
}

pub fn name_of(time: u64) -> String {
    format!("{MARK}{}", stamp(time))
}

/// In seconds since 1970. `None` unless the schedule made this name.
pub fn time_of(name: &str) -> Option<u64> {
    let it = name.strip_prefix(MARK)?;
    let text = [it.get(..13)?, it.get(13..15)?, it.get(15..)?].join(":");
    Some(seconds(humantime::parse_rfc3339(&text).ok()?)).filter(|&time| name_of(time) == name)
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// The times of the scheduled snapshots.
#[derive(Default)]
pub struct Scheduled {
    pub whole: BTreeSet<u64>,
    unfinished: BTreeSet<u64>,
}

impl Scheduled {
    pub async fn list(config: &Config) -> Result<Self> {
        let mut all = Self::default();
        for Listed { name, is_whole, .. } in super::list(config).await? {
            if is_whole { &mut all.whole } else { &mut all.unfinished }.extend(time_of(&name));
        }
        Ok(all)
    }

    fn lack_one(&self, rules: &[Rule], now: u64) -> bool {
        rules
            .iter()
            .any(|it| self.whole.range(now - now % it.period_seconds..=now).next().is_none())
    }

    /// A rule counts only periods that have a snapshot, so an outage costs none. One from the future
    /// is left alone, and not counted: it would take the place of a new one.
    ///
    /// Only those before the latest whole one can go. So servers that go by different lists, clocks
    /// or rules cannot each delete the one that the other keeps, and none deletes one being taken.
    fn surplus(&self, rules: &[Rule], now: u64) -> BTreeSet<u64> {
        let past = self.whole.range(..=now).copied();
        let mut surplus = BTreeSet::from_iter(past.clone().chain(self.unfinished.iter().copied()));
        for Rule { count, period_seconds } in rules {
            let mut firsts = BTreeMap::new();
            past.clone().for_each(|time| _ = firsts.entry(time / period_seconds).or_insert(time));
            firsts.values().rev().take(*count).for_each(|time| _ = surplus.remove(time));
        }
        let latest = past.max().unwrap_or_default();
        surplus.retain(|&time| time < latest);
        surplus
    }
}

pub async fn rotate(config: &Config, rules: &[Rule]) -> Result<()> {
    // Even if nothing is due.
    Wiring::new(config, None)?;
    let mut scheduled = Scheduled::list(config).await?;
    let (now, mut has_failed) = (seconds(SystemTime::now()), false);
    // The rest goes on, since a deletion may make the room that a snapshot lacks.
    let mut has_worked = |step: Result<()>| {
        has_failed |= step.is_err();
        step.inspect_err(crate::complain).is_ok()
    };
    if scheduled.lack_one(rules, now) && has_worked(super::create(config, &name_of(now)).await) {
        scheduled.whole.insert(now);
    }
    for name in scheduled.surplus(rules, now).into_iter().map(name_of) {
        has_worked(super::delete(config, &name).await.context(format!("cannot delete {name}")));
    }
    ensure!(!has_failed, crate::AlreadyReported);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;

    fn rules(text: &str) -> Vec<Rule> {
        text.split(' ').map(|it| rule(it).unwrap()).collect()
    }

    /// Returns whether it took one.
    fn run(scheduled: &mut Scheduled, rules: &[Rule], now: u64) -> bool {
        let has_taken = scheduled.lack_one(rules, now) && scheduled.whole.insert(now);
        for time in scheduled.surplus(rules, now) {
            assert!(scheduled.whole.remove(&time) || scheduled.unfinished.remove(&time));
        }
        has_taken
    }

    #[test]
    fn frequent_runs_take_one_an_hour_and_an_outage_costs_only_the_oldest() {
        let (rules, mut scheduled) = (rules("3x1h 2x1d"), Scheduled::default());
        let runs = (0..100 * HOUR).step_by(300);
        assert_eq!(runs.filter(|&now| run(&mut scheduled, &rules, now)).count(), 100);
        let hours = |it: &Scheduled| Vec::from_iter(it.whole.iter().map(|time| time / HOUR));
        assert_eq!(hours(&scheduled), [72, 96, 97, 98, 99]);
        assert!(run(&mut scheduled, &rules, 5000 * HOUR));
        assert_eq!(hours(&scheduled), [96, 98, 99, 5000]);
    }

    #[test]
    fn a_clock_that_was_ahead_neither_stops_the_schedule_nor_costs_a_snapshot() {
        let (rules, mut scheduled) = (rules("1x1h"), Scheduled::default());
        assert!([900, 5, 6].iter().all(|hour| run(&mut scheduled, &rules, hour * HOUR)));
        assert_eq!(scheduled.whole, [6 * HOUR, 900 * HOUR].into());
    }

    #[test]
    fn an_unfinished_one_counts_for_nothing_and_goes_once_a_later_one_is_whole() {
        let mut scheduled = Scheduled { unfinished: [10, 30].into(), ..Default::default() };
        assert!(run(&mut scheduled, &rules("5x1h"), 20));
        assert_eq!((scheduled.whole, scheduled.unfinished), ([20].into(), [30].into()));
    }

    #[test]
    fn two_servers_never_delete_the_latest_between_them() {
        let before = Scheduled { whole: [20].into(), unfinished: [10].into() };
        let after = Scheduled { whole: [10, 20].into(), ..Default::default() };
        assert_eq!(before.surplus(&rules("1x1h"), 30), [10].into());
        assert_eq!(after.surplus(&rules("1x1h"), 30), [].into());
    }

    #[test]
    fn no_name_that_an_operator_can_give_is_the_schedules() {
        let name = name_of(1_799_578_801);
        assert_eq!((&*name, time_of(&name)), ("_2027-01-10T110001Z", Some(1_799_578_801)));
        assert!(crate::snapshot::new_name(&name).is_err());
        for other in ["2027-01-10T110001Z", "_2027-01-10T110001.5Z", "_", "_ééééééééééé"]
        {
            assert_eq!(time_of(other), None);
        }
    }
}

//! Counts a run's races and findings, and tells the story of the first few of each symptom.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{fmt, fs, io};

use super::call::Entry;
use super::conduct::Race;
use super::differences::Difference;
use super::findings::{Finding, line};
use super::plan::Plan;
use crate::time::{Nanos, now, seconds};

/// Only the first is printed. The others are kept in files.
const STORIES_PER_SYMPTOM: usize = 8;

struct Symptom {
    races: u64,
    first_after: Nanos,
    /// The seeds whose stories have been told.
    seeds: Vec<u64>,
}

/// Each value is the program's exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Clean = 0,
    Failed = 1,
}

pub struct Tally {
    folder: PathBuf,
    began: Nanos,
    races: u64,
    failed_races: u64,
    calls: usize,
    longest_call: Nanos,
    pairs: BTreeSet<[&'static str; 2]>,
    symptoms: BTreeMap<String, Symptom>,
    /// In how many races each known difference showed.
    differences: BTreeMap<Difference, u64>,
    /// What was wrong with a cluster as a whole.
    troubles: Vec<String>,
}

impl Tally {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            began: now(),
            races: 0,
            failed_races: 0,
            calls: 0,
            longest_call: 0,
            pairs: BTreeSet::new(),
            symptoms: BTreeMap::new(),
            differences: BTreeMap::new(),
            troubles: Vec::new(),
        }
    }

    pub fn outcome(&self) -> Outcome {
        if self.races == 0 || self.failed_races > 0 || !self.troubles.is_empty() {
            Outcome::Failed
        } else {
            Outcome::Clean
        }
    }

    pub fn trouble(&mut self, text: String) {
        self.troubles.push(text);
    }

    pub fn count(
        &mut self,
        plan: &Plan,
        history: &[Entry],
        findings: &[Finding],
        differences: &[Difference],
    ) {
        differences.iter().for_each(|&it| *self.differences.entry(it).or_default() += 1);
        self.races += 1;
        self.failed_races += u64::from(!findings.is_empty());
        self.calls += history.len();
        self.longest_call =
            history.iter().map(|it| it.span.length()).fold(self.longest_call, Nanos::max);
        self.pairs.insert(plan.pair());
        for finding in findings {
            let new = Symptom { races: 0, first_after: now() - self.began, seeds: Vec::new() };
            self.symptoms.entry(finding.symptom.clone()).or_insert(new).races += 1;
        }
    }

    pub fn wants_a_story(&self, symptom: &str) -> bool {
        self.symptoms[symptom].seeds.len() < STORIES_PER_SYMPTOM
    }

    pub fn tell(
        &mut self,
        finding: &Finding,
        plan: &Plan,
        race: &Race,
        command: &str,
    ) -> io::Result<()> {
        let told: usize = self.symptoms.values().map(|symptom| symptom.seeds.len()).sum();
        let path = self.folder.join(format!("race-{}.{told}.txt", plan.seed));
        let story = format!(
            "WRONG: {}\n{plan}\n{}  To repeat it: {command}\n",
            finding.symptom,
            finding.story(plan, race.start)
        );
        let lines: Vec<_> = race.history.iter().map(|it| line(it, plan, race.start)).collect();
        fs::write(&path, format!("{story}\nThe whole history:\n{}\n", lines.join("\n")))?;
        let seeds = &mut self.symptoms.get_mut(&finding.symptom).expect("it was counted").seeds;
        if seeds.is_empty() {
            println!("{story}  The whole history is in {}\n", path.display());
        }
        seeds.push(plan.seed);
        Ok(())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (text, Symptom { races, first_after, seeds }) in &self.symptoms {
            let (first, seeds) = (seconds(*first_after), &seeds[..seeds.len().min(3)]);
            writeln!(
                out,
                "{races:6} races, the first after {first:.0} s: {text}; seeds {seeds:?}"
            )?;
        }
        for (difference, races) in &self.differences {
            writeln!(out, "{races:6} races, as documented: {}", difference.describe())?;
        }
        self.troubles.iter().try_for_each(|trouble| writeln!(out, "WRONG: {trouble}"))?;
        let Self { races, failed_races, calls, .. } = self;
        write!(
            out,
            "{}: {failed_races} of {races} races failed, in {:.0} s; {} pairs, {calls} calls, the \
             longest {:.1} s",
            match self.outcome() {
                Outcome::Clean => "PASSED",
                Outcome::Failed => "FAILED",
            },
            seconds(now() - self.began),
            self.pairs.len(),
            seconds(self.longest_call),
        )
    }
}

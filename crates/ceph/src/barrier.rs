//! Making sure that every OSD of the pool acts on the blocklist.
//!
//! An OSD serves a blocklisted client until it has the map that lists it, and may get that seconds
//! late. But it serves no request before it has the sender's map. So once each placement group has
//! answered a write that was sent under the latest map, none will take the victim's again.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;

use crate::is_full;
use crate::pool::Pool;

/// Finding a name for each placement group takes many questions, so the answers are kept here.
const NAMES: &str = "glockworks.barriers";
const MOST_BYTES_OF_A_NAME: usize = 32;

/// Victims that are fenced together share a sweep.
#[derive(Default)]
pub struct Barrier {
    sweeps_begun: AtomicU64,
    /// The number of the last that succeeded. Held during each.
    last_sweep: Mutex<u64>,
}

impl Barrier {
    pub fn pass(&self, pool: &Pool) -> io::Result<()> {
        let begun_too_early = self.sweeps_begun.load(Ordering::SeqCst);
        let mut last_sweep = self.last_sweep.lock();
        if *last_sweep <= begun_too_early {
            let number = self.sweeps_begun.fetch_add(1, Ordering::SeqCst) + 1;
            pool.fetch_latest_map()?;
            // A group that refuses for want of room has answered too, in its order of writes.
            write_if_room(pool, &name_in_each_group(pool)?, &[0])?;
            *last_sweep = number;
        }
        Ok(())
    }
}

fn write_if_room(pool: &Pool, objects: &[String], data: &[u8]) -> io::Result<()> {
    pool.write_each(objects, data)
        .into_iter()
        .filter(|it| !it.as_ref().is_err_and(is_full))
        .collect()
}

pub fn name_in_each_group(pool: &Pool) -> io::Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Place {
        pgid: String,
    }
    // Groups may split or merge meanwhile, and names that were found before that are no proof.
    'count: loop {
        let groups = count_groups(pool)?;
        let kept = match pool.read(NAMES, (groups + 1) * MOST_BYTES_OF_A_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            kept => kept?,
        };
        let kept: Vec<String> = serde_json::from_slice(&kept).unwrap_or_default();
        if kept.len() == groups {
            return Ok(kept);
        }
        let (mut names, mut tried) = (BTreeMap::new(), 0..);
        while names.len() < groups {
            for number in tried.by_ref().take(groups) {
                let name = format!("glockworks.barrier.{number}");
                let question = json!({ "prefix": "osd map", "pool": pool.name, "object": name });
                names.entry(pool.ask_monitors::<Place>(question)?.pgid).or_insert(name);
            }
            if count_groups(pool)? != groups {
                continue 'count;
            }
        }
        let names = Vec::from_iter(names.into_values());
        write_if_room(pool, &[NAMES.into()], &serde_json::to_vec(&names)?)?;
        return Ok(names);
    }
}

fn count_groups(pool: &Pool) -> io::Result<usize> {
    #[derive(Deserialize)]
    struct Count {
        pg_num: usize,
    }
    let question = json!({ "prefix": "osd pool get", "pool": pool.name, "var": "pg_num" });
    Ok(pool.ask_monitors::<Count>(question)?.pg_num)
}

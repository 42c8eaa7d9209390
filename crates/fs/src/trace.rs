//! A trace of where a hosted append waits.
#![allow(missing_docs)]
use std::cell::RefCell;
use std::collections::BTreeMap;
use glockworks_runtime::{Instant, now};
thread_local!(static ALL: RefCell<BTreeMap<&'static str, Vec<f64>>> = RefCell::default());
thread_local!(static LAST: std::cell::Cell<Option<Instant>> = const { std::cell::Cell::new(None) });
pub fn value(name: &'static str, value: f64) {
    ALL.with_borrow_mut(|all| all.entry(name).or_default().push(value));
    if std::env::var_os("TRACE").is_some() {
        let last = LAST.get().unwrap_or(now());
        LAST.set(Some(last));
        if last.elapsed().as_secs() >= 2 { LAST.set(None); dump() }
    }
}
pub fn since(name: &'static str, began: Instant) -> Instant {
    value(name, began.elapsed().as_secs_f64() * 1e3);
    now()
}
pub fn dump() {
    for (name, mut v) in ALL.take() {
        v.sort_by(f64::total_cmp);
        eprintln!("TRACE {name:18} n={:6} mean={:8.2} p50={:8.2} p99={:8.2}", v.len(), v.iter().sum::<f64>() / v.len() as f64, v[v.len() / 2], v[v.len() * 99 / 100]);
    }
}

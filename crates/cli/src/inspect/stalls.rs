//! A command that stood still has heard nobody meanwhile, and must not hold that against them.

use std::pin::pin;
use std::time::Duration;

use glockworks_cluster::AttentiveClock;
use glockworks_runtime::{now, timeout};

const TICK: Duration = Duration::from_millis(50);
/// A small part of the time that anybody is given to answer.
const HARMLESS: Duration = Duration::from_millis(300);

/// Does the work, and says whether this process stood still for long enough to miss an answer.
pub async fn noting_stalls<T>(work: impl Future<Output = T>) -> (T, bool) {
    let (clock, mut work) = (AttentiveClock::new(TICK), pin!(work));
    loop {
        let outcome = timeout(TICK, &mut work).await;
        let attended = clock.now();
        if let Ok(outcome) = outcome {
            return (outcome, now() - attended > HARMLESS);
        }
    }
}

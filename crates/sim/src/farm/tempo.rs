//! Spends the simulator's time where the bugs are: workers hurry around a fault, and rest between.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Notify;

use crate::world::world;

#[derive(Default)]
pub struct Tempo {
    hurried_until: Cell<Duration>,
    hurry: Notify,
}

impl Tempo {
    pub fn hurry_for(&self, duration: Duration) {
        self.hurried_until.set(self.hurried_until.get().max(world().now() + duration));
        self.hurry.notify_waiters();
    }

    /// A worker's pause between two calls.
    pub async fn rest(&self, longest_in_a_hurry: Duration, longest: Duration) {
        let world = world();
        if world.now() >= self.hurried_until.get() {
            tokio::select! {
                biased;
                () = world.sleep(world.dice.delay(longest)) => return,
                () = self.hurry.notified() => {}
            }
        }
        world.sleep(world.dice.delay(longest_in_a_hurry)).await;
    }
}

//! Sharing out the threads of ours that a program can block.

use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One person may have a range of subordinate user numbers, which as a rule is this long. So each
/// block of so many numbers has a share too, and it takes many people to use up the threads.
const NUMBERS_IN_A_BLOCK: u32 = 1 << 16;

/// Turns at a pool of threads that programs can block, by user and by block of user numbers.
#[derive(Default)]
pub struct Turns([RefCell<FxHashMap<u32, Arc<Semaphore>>>; 2]);

pub type Turn = [OwnedSemaphorePermit; 2];

impl Turns {
    pub async fn take_turn(&self, user: u32, of_a_user: usize, of_a_block: usize) -> Turn {
        let take = async |table: usize, whose, most| {
            let new = || Arc::new(Semaphore::new(most));
            let turns = Arc::clone(self.0[table].borrow_mut().entry(whose).or_insert_with(new));
            turns.acquire_owned().await.expect("it is never closed")
        };
        [take(0, user, of_a_user).await, take(1, user / NUMBERS_IN_A_BLOCK, of_a_block).await]
    }

    pub fn sweep(&self) {
        self.0.iter().for_each(|it| it.borrow_mut().retain(|_, it| Arc::strong_count(it) > 1));
    }
}

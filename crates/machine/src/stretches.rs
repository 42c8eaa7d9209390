//! Waiting until threads have left a short stretch of the kernel, in which they send no request.
//!
//! A thread has left if it sleeps, or has used the processor. One that is waiting for a processor
//! is also harmless if its stack shows that it is elsewhere.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{now, sleep};
use tokio::sync::Mutex;

use crate::watches::{Caller, Watch, processor_time_of};
use crate::{Lane, Machine, Worker, is_a_wait_for_a_page};

/// Far more than any stretch takes, even if interrupts are billed to its thread.
const ENOUGH_TIME: Duration = Duration::from_millis(1);
/// It must not grow with the wait: a program that cuts its loans short needs hundreds of them.
const PAUSE: Duration = Duration::from_millis(1);
/// Any user can starve a thread on purpose, and other nodes wait meanwhile. So one that takes longer
/// than this is lent a processor.
const USUAL_WAIT: Duration = Duration::from_millis(20);
/// By then our own reads have been failed, so a page that is still locked is another mount's.
const LONGEST_OWN_READ: Duration = Duration::from_secs(30);
/// How the last function of a whole stack begins. The last is for the kernel's own threads.
const ENTRIES: [&str; 4] = [" entry_", " asm_", " el0", " ret_from_fork"];

/// A process can block a look at its stacks, by stalling in an `exec`. So they go one at a time.
pub type TurnAtStacks = Arc<Mutex<()>>;

pub struct Stretch<'a> {
    pub machine: &'a (dyn Machine + 'static),
    /// A thread that is in the stretch has one of these words on its stack.
    pub functions: &'static [&'static str],
    /// The same, for one that waits for a page. That can last as long as any call, on any mount, so
    /// they must match nothing else. Empty if no thread sleeps in the stretch.
    pub sleeping_functions: &'static [&'static str],
    pub turn: TurnAtStacks,
}

struct Progress {
    watch: Watch,
    /// Its first two different processor times. The first may leave out some that it had had by then.
    times: Vec<Duration>,
}

impl Progress {
    /// [`Watch`] alone counts in ticks, which would take a hundred loans.
    fn has_run(&mut self, machine: &dyn Machine) -> bool {
        if self.watch.has_run(machine) {
            return true;
        }
        let Ok(time) = processor_time_of(machine, self.watch.caller.thread) else { return false };
        if self.times.len() < 2 && !self.times.contains(&time) {
            self.times.push(time);
        }
        self.times.get(1).is_some_and(|&start| time >= start + ENOUGH_TIME)
    }
}

impl Stretch<'_> {
    /// For all of the machine's threads.
    pub async fn outwait_everyone(&self) {
        let may_block = !self.sleeping_functions.is_empty();
        let find_suspects = async move |worker: &dyn Worker| {
            let mut suspects = Vec::new();
            for thread in worker.threads().await {
                // Only a sleeping thread shows a place.
                let place = worker.read_about_thread(thread, "wchan").await.unwrap_or_default();
                if matches!(&place[..], b"" | b"0") || may_block && is_a_wait_for_a_page(&place) {
                    suspects.push(thread);
                }
            }
            suspects
        };
        let mut suspects = self.machine.start_in(Lane::Look, find_suspects).await;
        suspects.retain(|&thread| !self.machine.is_our_thread(thread));
        let outwait = |thread| self.outwait(Caller { thread, inode: InodeId(0), may_block });
        join_all(suspects.into_iter().map(outwait)).await;
    }

    pub async fn outwait(&self, caller: Caller) {
        tokio::select! {
            biased;
            () = self.watch(caller) => {}
            () = self.see_outside(caller.thread) => {}
            () = self.see_asleep_elsewhere(caller.thread), if !self.sleeping_functions.is_empty() => {}
        }
    }

    /// It takes no turn, since a sleeper has no other way to be cleared.
    async fn see_asleep_elsewhere(&self, thread: u32) {
        let functions = self.sleeping_functions;
        let is_asleep =
            || self.machine.glance(thread, "wchan").is_ok_and(|it| is_a_wait_for_a_page(&it));
        let lacks_them = async move |worker: &dyn Worker| {
            let stack = worker.read_about_thread(thread, "stack").await.unwrap_or_default();
            let text = String::from_utf8_lossy(&stack);
            is_a_wait_for_a_page(&stack) && !functions.iter().any(|name| text.contains(name))
        };
        let began = now();
        let is_elsewhere =
            async || began.elapsed() >= LONGEST_OWN_READ || self.machine.start(lacks_them).await;
        while !(is_asleep() && is_elsewhere().await && is_asleep()) {
            sleep(USUAL_WAIT / 2).await;
        }
    }

    async fn see_outside(&self, thread: u32) {
        loop {
            sleep(USUAL_WAIT / 2).await;
            let (turn, functions) = (Arc::clone(&self.turn).lock_owned().await, self.functions);
            let look = async move |worker: &dyn Worker| {
                let _turn = turn;
                is_outside(worker, thread, functions).await
            };
            if self.machine.start(look).await {
                return;
            }
        }
    }

    /// It pauses on a timer, since every other user's calls need the threads that can block.
    async fn watch(&self, caller: Caller) {
        let began = now();
        let mut progress = Progress { watch: Watch::new(caller, began), times: Vec::new() };
        let lend = async move |worker: &dyn Worker| worker.lend_a_processor(caller.thread).await;
        while !progress.has_run(self.machine) {
            sleep(PAUSE).await;
            if began.elapsed() >= USUAL_WAIT {
                self.machine.start_in(Lane::Look, lend).await;
            }
        }
    }
}

/// For a thread that is waiting for a processor. One that has a processor shows no stack, and one that
/// gets it during the look shows part of one. So it must be the same twice, and reach the kernel's entry.
pub async fn is_outside(worker: &dyn Worker, thread: u32, functions: &[&str]) -> bool {
    let Ok(stack) = worker.read_about_thread(thread, "stack").await else { return false };
    let text = String::from_utf8_lossy(&stack);
    reaches_an_entry(&text)
        && !functions.iter().any(|name| text.contains(name))
        && worker.read_about_thread(thread, "stack").await.is_ok_and(|again| again == stack)
}

/// False for a stack that was cut short, as its thread got a processor during the look.
pub fn reaches_an_entry(stack: &str) -> bool {
    let is_an_entry = |line: &str| ENTRIES.iter().any(|it| line.contains(it));
    stack.lines().next_back().is_some_and(is_an_entry)
}

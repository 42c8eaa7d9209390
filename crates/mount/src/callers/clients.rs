//! The threads that have ever sent this mount a request.
//!
//! A census finds the blocked threads of every mount on the machine, and `/proc` does not say whose
//! lock or page each one wants. Where several nodes share a machine, this tells their callers apart.

use crate::machine::BlockedThread;

/// Linux gives no thread a higher number, so the bits take half a megabyte at most.
const MOST_THREADS: u32 = 1 << 22;

/// One bit for each thread's number. A number that is used again keeps its bit.
#[derive(Default)]
pub struct Clients(Vec<u64>);

impl Clients {
    pub fn note(&mut self, thread: u32) {
        let (word, bit) = place_of(thread);
        if self.0.len() <= word {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= bit;
    }

    /// Whether the thread, or the first thread of its process, has asked anything.
    pub fn include(&self, blocked: &BlockedThread) -> bool {
        let has_asked = |(word, bit)| self.0.get(word).is_some_and(|bits: &u64| bits & bit != 0);
        [blocked.thread, blocked.process].map(place_of).into_iter().any(has_asked)
    }
}

fn place_of(thread: u32) -> (usize, u64) {
    ((thread % MOST_THREADS / u64::BITS) as usize, 1 << (thread % u64::BITS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_a_thread_that_has_asked_or_one_of_a_process_that_has() {
        let mut clients = Clients::default();
        clients.note(700);
        let include = |(thread, process)| {
            clients.include(&BlockedThread {
                thread,
                process,
                user: 0,
                may_want_a_lock: false,
                sleeps: 0,
            })
        };
        let threads = [(700, 1), (9000, 700), (701, 701), (9000, 9000)];
        assert_eq!(threads.map(include), [true, true, false, false]);
    }
}

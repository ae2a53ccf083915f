//! A small thread pool for work that would take too long on the node's own thread.
//!
//! A thread starts only when there is a task that no idle thread can take, and ends after it has
//! been idle for a while. So hundreds of quiet nodes on one host have no pool threads at all. Tasks
//! start in the order of their arrival. The queue has no bound, because the node limits its
//! outstanding jobs.
//!
//! The thread that became idle last is woken first. Its core's caches are the most likely to be still
//! warm, and the threads that are not needed can end.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::process;

/// How long a thread waits for more work before it ends.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);

type Task = Box<dyn FnOnce() + Send>;

pub struct Pool {
    shared: Arc<Shared>,
}

struct Shared {
    name: &'static str,
    max_threads: usize,
    niceness: i32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    threads: usize,
    /// How to wake each idle thread, in the order in which they became idle.
    idle: Vec<Arc<Condvar>>,
}

impl Pool {
    pub fn new(name: &'static str, max_threads: usize, niceness: i32) -> Pool {
        let shared = Shared { name, max_threads, niceness, state: Mutex::default() };
        Pool { shared: Arc::new(shared) }
    }

    pub fn run(&self, task: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock();
        state.tasks.push_back(Box::new(task));
        if let Some(idle) = state.idle.pop() {
            drop(state);
            idle.notify_one();
            return;
        }
        if state.threads == self.shared.max_threads {
            return;
        }

        let shared = Arc::clone(&self.shared);
        match process::spawn_critical(shared.name, move || shared.work()) {
            Ok(_) => state.threads += 1,
            Err(error) if state.threads == 0 => {
                process::halt(format_args!("cannot start a thread: {error}"))
            }
            // The threads that exist will get to the task.
            Err(_) => {}
        }
    }
}

impl Shared {
    fn work(&self) {
        process::lower_thread_priority(self.niceness);
        let woken = Arc::new(Condvar::new());
        while let Some(task) = self.next_task(&woken) {
            task();
        }
    }

    fn next_task(&self, woken: &Arc<Condvar>) -> Option<Task> {
        let mut state = self.state.lock();
        while state.tasks.is_empty() {
            state.idle.push(Arc::clone(woken));
            let has_timed_out = woken.wait_for(&mut state, MAX_IDLE_TIME).timed_out();
            state.idle.retain(|idle| !Arc::ptr_eq(idle, woken));
            if has_timed_out && state.tasks.is_empty() {
                state.threads -= 1;
                return None;
            }
        }
        state.tasks.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn threads_start_as_they_are_needed_and_no_further() {
        let pool = Pool::new("test", 3, 0);
        assert_eq!(pool.shared.state.lock().threads, 0);

        let (done, finished) = mpsc::channel();
        let three_at_once = Arc::new(Barrier::new(3));
        for _ in 0..30 {
            let (done, three_at_once) = (done.clone(), Arc::clone(&three_at_once));
            pool.run(move || {
                three_at_once.wait();
                done.send(()).unwrap();
            });
        }
        assert_eq!(finished.iter().take(30).count(), 30);
        assert_eq!(pool.shared.state.lock().threads, 3);
    }
}
